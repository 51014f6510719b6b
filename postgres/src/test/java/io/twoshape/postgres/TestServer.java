package io.twoshape.postgres;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.twoshape.core.cluster.Site;
import io.twoshape.pgserver.LocalServer;
import io.twoshape.pgserver.ServerDirectory;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A temporary PostgreSQL server on loopback, with the roles admin, twoshape, owner and app. */
public final class TestServer implements AutoCloseable {
  public static final String PASSWORD = "secret 'of' the\\tests";

  private static final ThreadLocal<Map<Site, TestServer>> SHARED =
      ThreadLocal.withInitial(() -> new EnumMap<>(Site.class));
  private static final Set<Integer> ALLOCATED_PORTS = ConcurrentHashMap.newKeySet();
  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

  final Path directory;
  final int port;
  private final LocalServer local;

  /**
   * Returns a server that lasts until the JVM ends. Each thread has its own, because roles and
   * replication origins belong to a whole server.
   */
  public static TestServer getShared(Site site) throws Exception {
    Map<Site, TestServer> servers = SHARED.get();
    if (!servers.containsKey(site)) {
      TestServer server = create();
      Runtime.getRuntime().addShutdownHook(new Thread(server::close));
      servers.put(site, server);
    }
    return servers.get(site);
  }

  public static TestServer create() throws Exception {
    requireProgram("initdb");
    TestServer server = new TestServer();
    server.local.initialize(PASSWORD);
    server.appendSettings(
        """
        wal_level = logical
        max_slot_wal_keep_size = 1GB
        max_connections = 300
        max_replication_slots = 50
        max_wal_senders = 50
        max_worker_processes = 50
        max_logical_replication_workers = 40
        max_prepared_transactions = 2
        wal_retrieve_retry_interval = 200ms
        """);
    server.start();
    try (SqlSession admin = server.connect("postgres", "admin")) {
      admin.execute(
          """
          CREATE ROLE owner LOGIN PASSWORD %1$s; CREATE ROLE app LOGIN PASSWORD %1$s;
          CREATE ROLE twoshape LOGIN REPLICATION PASSWORD %1$s IN ROLE owner, pg_create_subscription, pg_signal_backend, pg_read_all_stats;
          GRANT SET ON PARAMETER session_replication_role TO twoshape
          """
              .formatted(Sql.quoteText(PASSWORD)));
    }
    return server;
  }

  /** Fails without {@code name} and PostgreSQL 17. */
  static void requireProgram(String name) throws InterruptedException {
    var _ = PostgresPrograms.findProgram(name);
    String version =
        PostgresPrograms.runProgram(
            new ProcessBuilder(PostgresPrograms.findProgram("initdb").toString(), "--version"),
            Duration.ofMinutes(1));
    if (version.matches("(?s).*\\) 1[0-6]\\..*")) {
      throw new DatabaseException("these tests need PostgreSQL 17 or later on PATH");
    }
  }

  /** Returns no port twice, because its server may be stopped or not started yet. */
  static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return ALLOCATED_PORTS.add(socket.getLocalPort()) ? socket.getLocalPort() : findFreePort();
    }
  }

  private static synchronized void createPasswordFile() throws IOException {
    if (System.getProperty("org.postgresql.pgpassfile") == null) {
      Path file =
          Files.writeString(
              Files.createTempFile("pgpass", ""),
              "127.0.0.1:*:*:*:" + PASSWORD.replace("\\", "\\\\"));
      file.toFile().deleteOnExit();
      System.setProperty("org.postgresql.pgpassfile", file.toString());
    }
  }

  private TestServer() throws IOException {
    directory = Files.createTempDirectory("twoshape-postgres-");
    port = findFreePort();
    createPasswordFile();
    local =
        new LocalServer(
            new ServerDirectory(
                directory,
                PostgresPrograms::findProgram,
                Map.of(
                    "PGPASSWORD",
                    PASSWORD,
                    "PGHOST",
                    "127.0.0.1",
                    "PGPORT",
                    Integer.toString(port))),
            port);
  }

  /** Returns the name of a new, empty database. */
  public String createDatabase() {
    String name = "shop" + DATABASE_COUNT.incrementAndGet();
    try (SqlSession admin = connect("postgres", "admin")) {
      admin.execute("CREATE DATABASE " + name + " OWNER owner");
    }
    return name;
  }

  public DatabaseUrl createUrl(String database, String user) {
    return new DatabaseUrl("127.0.0.1", port, database, user, Map.of());
  }

  public SqlSession connect(String database, String user) {
    return new SqlSession(createUrl(database, user), "test", Duration.ofMinutes(1));
  }

  void appendSettings(String settings) throws IOException {
    local.appendSettings(settings);
  }

  public void start() throws InterruptedException {
    local.start();
  }

  /** Loses whatever the server has not written to its WAL. */
  public void crash() throws InterruptedException {
    local.crash();
  }

  /** Returns the postmaster, and then its children. */
  public List<ProcessHandle> listProcesses() throws IOException {
    return local.listProcesses();
  }

  ProcessBuilder buildCommand(String name, String... arguments) {
    return local.directory().buildCommand(name, arguments);
  }

  void runProgram(String name, String... arguments) throws InterruptedException {
    local.directory().runProgram(name, arguments);
  }

  @Override
  public void close() {
    try {
      crash();
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
