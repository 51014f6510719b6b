package io.twoshape.postgres;

import static org.awaitility.Awaitility.await;

import io.twoshape.postgres.sql.DatabaseUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A PgBouncer as docs/postgres/routing.md configures it, with its files in a server's directory.
 */
public final class TestPooler implements AutoCloseable {
  private final TestServer server;
  private final int port = TestServer.findFreePort();
  private final List<Process> processes = new ArrayList<>();

  public TestPooler(TestServer server) throws IOException, InterruptedException {
    this(server, "");
  }

  /** Starts one process, with {@code settings} added to its section [pgbouncer]. */
  public TestPooler(TestServer server, String settings) throws IOException, InterruptedException {
    TestServer.requireProgram("pgbouncer");
    this.server = server;
    Files.writeString(getPoolFile(), "");
    Files.write(
        server.directory.resolve("users.txt"),
        Stream.of("app", "owner", "twoshape")
            .map(user -> "\"%s\" \"%s\"".formatted(user, TestServer.PASSWORD))
            .toList());
    Files.writeString(
        getConfigurationFile(),
        """
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %s
        unix_socket_dir =
        auth_type = scram-sha-256
        auth_file = users.txt
        admin_users = twoshape
        pool_mode = transaction
        server_login_retry = 0
        %s
        [databases]
        %%include %s
        """
            .formatted(port, settings, getPoolFile()));
    startProcess();
  }

  public Path getConfigurationFile() {
    return server.directory.resolve("pgbouncer.ini");
  }

  public Path getPoolFile() {
    return server.directory.resolve("pools.ini");
  }

  public DatabaseUrl createUrl(String pool, String user) {
    return new DatabaseUrl("127.0.0.1", port, pool, user, Map.of());
  }

  public DatabaseUrl getConsoleUrl() {
    return createUrl("pgbouncer", "twoshape");
  }

  public void restart() throws IOException {
    close();
    startProcess();
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    processes.clear();
  }

  /** A further process needs so_reuseport. */
  public void startProcess() throws IOException {
    Path log = server.directory.resolve("pgbouncer-" + processes.size() + ".log");
    Process started =
        server.buildCommand("pgbouncer", "pgbouncer.ini").redirectError(log.toFile()).start();
    processes.add(started);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.readString(log).contains("process up") || !started.isAlive());
  }
}
