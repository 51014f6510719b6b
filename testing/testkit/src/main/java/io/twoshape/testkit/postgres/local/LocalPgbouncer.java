package io.twoshape.testkit.postgres.local;

import com.google.common.base.Joiner;
import io.twoshape.core.cluster.Site;
import io.twoshape.pgserver.ServerDirectory;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.testkit.scenario.PostgresSetup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The address and the files of one PgBouncer at {@code site}. */
record LocalPgbouncer(Site site, Path directory, int port) {
  /** A Unix socket's path has at most 103 bytes on some systems, of which its name takes 15. */
  private static final String SOCKET_DIRECTORY_PATTERN = "[\\w./-]{1,88}";

  DatabaseUrl getConsoleUrl() {
    return new DatabaseUrl(
        SiteServer.getAddress(site), port, "pgbouncer", SiteServer.DRIVER_ROLE, Map.of());
  }

  /** Returns the console for the router. A front pool reaches its link pool at the same address. */
  String formatRouterUrl() {
    return "host=%s port=%s user=%s dbname=pgbouncer"
        .formatted(hasSocket() ? directory : getConsoleUrl().host(), port, SiteServer.DRIVER_ROLE);
  }

  String getName() {
    return directory.getFileName().toString();
  }

  Path getPoolFile() {
    return directory.resolve("pools.ini");
  }

  /** Writes the files, and returns the process, which has not started. */
  RouteProcess createProcess(PostgresSetup setup, String scramSecret) throws IOException {
    ServerDirectory files = new ServerDirectory(directory, PostgresPrograms::findProgram, Map.of());
    Files.createFile(getPoolFile());
    // With a plain password, each SCRAM login would cost PgBouncer's one thread milliseconds.
    Files.write(
        directory.resolve("users.txt"),
        Stream.of(SiteServer.DRIVER_ROLE, "app_v1", "app_v2")
            .map(user -> "\"%s\" \"%s\"".formatted(user, scramSecret))
            .toList());
    Map<String, Object> settings = new TreeMap<>();
    settings.put("listen_addr", getConsoleUrl().host());
    settings.put("listen_port", port);
    settings.put("listen_backlog", 4096);
    settings.put("unix_socket_dir", hasSocket() ? directory : "");
    settings.put("auth_type", "scram-sha-256");
    settings.put("auth_file", "users.txt");
    settings.put("admin_users", SiteServer.DRIVER_ROLE);
    settings.put("pool_mode", "transaction");
    settings.put("server_login_retry", 0);
    settings.put("server_check_delay", 3600);
    settings.put("tcp_keepidle", 5);
    settings.put("tcp_keepintvl", 2);
    settings.put("tcp_keepcnt", 5);
    settings.put("server_tls_sslmode", "disable");
    settings.put("default_pool_size", setup.poolSize());
    settings.put("max_client_conn", 100_000);
    settings.put("log_connections", 0);
    settings.put("log_disconnections", 0);
    settings.putAll(setup.pgbouncerSettings());
    Files.writeString(
        directory.resolve("pgbouncer.ini"),
        "[pgbouncer]\n%s\n[databases]\n%%include %s\n"
            .formatted(Joiner.on('\n').withKeyValueSeparator(" = ").join(settings), getPoolFile()));
    return new RouteProcess(
        getName(),
        files.buildCommand("pgbouncer", "pgbouncer.ini"),
        directory.resolve("log"),
        "process up",
        SessionWeight::raiseWeight);
  }

  private boolean hasSocket() {
    return directory.toString().matches(SOCKET_DIRECTORY_PATTERN);
  }
}
