package io.twoshape.postgres.routing;

import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The settings that two tiers need of a PgBouncer. Each check names all that are wrong at once. */
final class PoolerChecks {

  /** The default of server_lifetime: PgBouncer replaces a connection before it would test it. */
  private static final int CHECK_DELAY_SECONDS_MIN = 3600;

  /** A standby's link connections carry nothing else that would reveal a dead one. */
  private static final int KEEPALIVE_SECONDS_MAX = 30;

  private static final int FIRST_RELEASE_THAT_KEEPS_TLS = 24;

  private final DatabaseUrl consoleUrl;
  private final Map<String, String> settings;
  private final Set<String> users;
  private final int minorVersion;
  private final List<String> failures = new ArrayList<>();

  PoolerChecks(DatabaseUrl consoleUrl) {
    this.consoleUrl = consoleUrl;
    try (PoolerConsole console = new PoolerConsole(consoleUrl)) {
      settings = console.readSettings();
      users = console.listUsers();
      minorVersion = console.readMinorVersion();
    }
  }

  /** Returns the settings that make RELOAD slow, each with its remedy. They apply to any tier. */
  static List<String> listReloadDelays(Map<String, String> settings) {
    return !settings.getOrDefault("client_tls_sslmode", "disable").equals("disable")
            && settings.getOrDefault("client_tls_ca_file", "").isEmpty()
        ? List.of(
            "set client_tls_ca_file in PgBouncer, for example to client_tls_cert_file, or each write"
                + " pause takes about 30 ms longer to load the system's certificates")
        : List.of();
  }

  void checkFront(FrontOptions options) {
    require(!hasSetting("pool_mode", "session"), "set pool_mode = transaction");
    require(
        options.linkPooler().isPresent()
            || minorVersion >= FIRST_RELEASE_THAT_KEEPS_TLS
            || hasSetting("server_tls_sslmode", "disable"),
        "before version 1.24, each RELOAD closes all TLS connections to servers, so keep the link's"
            + " connections in a second PgBouncer with --link-pgbouncer, or upgrade");
    String authUser = settings.getOrDefault("auth_user", "");
    require(
        authUser.isEmpty() || !hasSetting("auth_dbname", "") || options.roles().contains(authUser),
        "add --role %s, because auth_query crosses the link as that role".formatted(authUser));
    throwFailures();
  }

  void checkLink(FrontOptions options, int shardCount) {
    List<String> roles = options.roles();
    require(
        hasSetting("server_check_query", "")
            || readNumber("server_check_delay") >= CHECK_DELAY_SECONDS_MIN,
        "set server_check_delay = %s, or each connection is tested across the link in the pause"
            .formatted(CHECK_DELAY_SECONDS_MIN));
    long idleSeconds = readNumber("tcp_keepidle");
    long probeSeconds = readNumber("tcp_keepintvl") * readNumber("tcp_keepcnt");
    require(
        hasSetting("tcp_keepalive", "1")
            && idleSeconds > 0
            && probeSeconds > 0
            && idleSeconds + probeSeconds <= KEEPALIVE_SECONDS_MAX,
        "set tcp_keepalive = 1, tcp_keepidle = 5, tcp_keepintvl = 2 and tcp_keepcnt = 5, or a cutover can use dead link connections");
    require(
        hasSetting("so_reuseport", "0"),
        "with so_reuseport, keep the link's connections in a single process with --link-pgbouncer");
    require(
        readNumber("max_user_connections") == 0,
        "set max_user_connections = 0, because it would count the link's idle connections");
    long poolSize =
        options.linkPoolSize().map(Integer::longValue).orElse(readNumber("default_pool_size"));
    require(poolSize > 0, "set default_pool_size above 0, or add --link-pool-size");
    long clientCount = (poolSize + 1) * shardCount * roles.size();
    require(
        readNumber("max_client_conn") > clientCount,
        "raise max_client_conn by %s, for the clients of the link's pools".formatted(clientCount));
    for (String role : roles) {
      require(
          users.contains(role),
          "add role %s to auth_file, because auth_query cannot run at a closed site"
              .formatted(role));
    }
    throwFailures();
  }

  void checkDatabaseSide() {
    require(
        readNumber("client_idle_timeout") == 0,
        "set client_idle_timeout = 0, or it closes the link's idle connections");
    throwFailures();
  }

  private boolean hasSetting(String name, String value) {
    return settings.getOrDefault(name, "").equals(value);
  }

  private long readNumber(String name) {
    return Math.round(Double.parseDouble(settings.getOrDefault(name, "0")));
  }

  private void require(boolean condition, String remedy) {
    if (!condition) {
      failures.add(remedy);
    }
  }

  private void throwFailures() {
    if (!failures.isEmpty()) {
      throw new DatabaseException(
          "at " + consoleUrl.getSingleAddress() + ", " + String.join("; ", failures));
    }
  }
}
