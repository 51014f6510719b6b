package io.twoshape.testkit.postgres.local;

import io.twoshape.core.cluster.Site;
import io.twoshape.pgserver.LocalServer;
import io.twoshape.pgserver.ServerDirectory;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.Posix;
import io.twoshape.testkit.database.ManagedProcess;
import io.twoshape.testkit.postgres.Logins;
import io.twoshape.testkit.scenario.PostgresSetup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One PostgreSQL server of a site.
 *
 * <p>The cluster has one URL for each database, but a connection must be delayed only if it comes
 * from the other site. So every URL names {@code localhost}, and each site resolves that name to an
 * address of its own. There a server of the site listens itself, and the link listens on the port
 * of each server of the other site. Subscriptions use a third address, whose bandwidth is capped.
 */
final class SiteServer implements ManagedProcess {
  static final String DRIVER_ROLE = "twoshape";

  private static final String REPLICATION_ADDRESS = "127.0.0.3";

  /** The routers of one PgBouncer and its partner, with their occasional third sessions. */
  private static final int ROUTER_CONNECTION_COUNT = 6;

  /** The driver's connections to one shard, with priority speed. */
  private static final int DRIVER_CONNECTION_COUNT = 40;

  private final Site site;
  private final LocalServer server;

  SiteServer(Site site, Path directory, int port) throws IOException {
    this.site = site;
    server =
        new LocalServer(
            new ServerDirectory(
                directory,
                PostgresPrograms::findProgram,
                Map.of("PGHOSTADDR", REPLICATION_ADDRESS)),
            port);
  }

  /** Returns the address that {@code localhost} stands for at {@code site}. */
  static String getAddress(Site site) {
    return site == Site.A ? "127.0.0.1" : "127.0.0.2";
  }

  static String formatDatabaseName(int shard) {
    return "shard" + shard;
  }

  /** Returns the URL that the cluster gets. */
  String formatUrl(int shard) {
    return "postgresql://%s@localhost:%d/%s"
        .formatted(DRIVER_ROLE, server.port(), formatDatabaseName(shard));
  }

  /** Creates and starts the server, with the roles of a run and an empty database per shard. */
  void createServer(
      PostgresSetup setup, List<Integer> shards, int pgbouncersPerShard, Credentials credentials)
      throws IOException {
    String password = credentials.password();
    server.initialize(password);
    Files.writeString(
        server.getDataDirectory().resolve("pg_hba.conf"),
        "host all all 127.0.0.0/8 scram-sha-256\n");
    int workerCount = 4 * shards.size() + 8;
    int connectionsPerShard =
        pgbouncersPerShard * (2 * setup.poolSize() + ROUTER_CONNECTION_COUNT)
            + DRIVER_CONNECTION_COUNT;
    Map<String, Object> settings = new TreeMap<>();
    settings.put("listen_addresses", getAddress(site));
    settings.put("cluster_name", site);
    settings.put("wal_level", "logical");
    settings.put("max_slot_wal_keep_size", "8GB");
    settings.put("max_connections", shards.size() * connectionsPerShard + 20);
    settings.put("max_replication_slots", workerCount);
    settings.put("max_wal_senders", workerCount);
    settings.put("max_logical_replication_workers", workerCount);
    settings.put("max_worker_processes", workerCount + 8);
    if (Files.readString(server.getDataDirectory().resolve("PG_VERSION")).compareTo("18") >= 0) {
      settings.put("max_active_replication_origins", workerCount);
    }
    settings.putAll(setup.serverSettings());
    for (Map.Entry<String, Object> setting : settings.entrySet()) {
      server.appendSettings(
          setting.getKey() + " = " + Sql.quoteText(setting.getValue().toString()));
    }
    start();
    runAsAdmin(
        password,
        """
        CREATE ROLE twoshape LOGIN REPLICATION PASSWORD %1$s
          IN ROLE pg_create_subscription, pg_signal_backend, pg_read_all_stats;
        GRANT SET ON PARAMETER session_replication_role TO twoshape;
        CREATE ROLE app_v1 LOGIN PASSWORD %1$s;
        CREATE ROLE app_v2 LOGIN PASSWORD %1$s;
        ALTER ROLE app_v2 SET search_path = shipments_v2, public
        """
            .formatted(Sql.quoteText(credentials.scramSecret())));
    runAsAdmin(password, "CREATE DATABASE twoshape_priming");
    for (int shard : shards) {
      runAsAdmin(password, "CREATE DATABASE " + formatDatabaseName(shard) + " OWNER twoshape");
    }
  }

  void addProxies(DelayedLink link) {
    InetSocketAddress own = new InetSocketAddress(getAddress(site), server.port());
    link.addProxy(new InetSocketAddress(getAddress(site.getOther()), server.port()), own, false);
    link.addProxy(new InetSocketAddress(REPLICATION_ADDRESS, server.port()), own, true);
  }

  void runAsAdmin(String password, String sql) {
    new Logins(password)
        .runSql(
            new DatabaseUrl(getAddress(site), server.port(), "postgres", "admin", Map.of()), sql);
  }

  /** Stops the server, which unlike {@link #kill} frees its shared memory. */
  void stop() {
    sendSignal(Posix.SIGCONT);
    server.crash();
  }

  Path getDataDirectory() {
    return server.getDataDirectory();
  }

  @Override
  public Role getRole() {
    return Role.SERVER;
  }

  @Override
  public String getName() {
    return server.directory().getPath().getFileName().toString();
  }

  @Override
  public Path getLogFile() {
    return server.directory().getPath().resolve("log");
  }

  @Override
  public Optional<ProcessHandle> findProcess() {
    return server.findPostmaster();
  }

  @Override
  public void kill() {
    server.kill();
  }

  /** Tries again while a killed process still holds the shared memory or the port. */
  @Override
  public void start() {
    Deadline deadline = Deadline.after(Duration.ofSeconds(10));
    while (true) {
      try {
        server.start();
        return;
      } catch (ClusterException e) {
        deadline.sleepOrFail(Duration.ofMillis(100), e.getMessage() + "; see " + getLogFile());
      }
    }
  }
}
