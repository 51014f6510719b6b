package io.twoshape.postgres;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.twoshape.postgres.routing.FrontOptions;
import io.twoshape.postgres.routing.PoolRouter;
import io.twoshape.postgres.routing.PoolerAccess;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.term.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A PgBouncer as docs/guide/routing.md configures it, with its files under a server's directory.
 */
public final class TestPooler implements AutoCloseable {
  private final TestServer server;
  private final Path directory;
  private final int port = TestServer.findFreePort();
  private final List<Process> processes = new ArrayList<>();

  public TestPooler(TestServer server) throws IOException, InterruptedException {
    this(server, "");
  }

  /** Starts one process, with {@code settings} added to its section [pgbouncer]. */
  public TestPooler(TestServer server, String settings) throws IOException, InterruptedException {
    this.server = server;
    directory = Files.createDirectory(server.directory.resolve("pgbouncer-" + port));
    Files.writeString(getPoolFile(), "");
    writeUsers(Maps.toMap(List.of("app", "owner", "twoshape"), _ -> TestServer.PASSWORD));
    Files.writeString(
        getConfigurationFile(),
        """
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %s
        unix_socket_dir =
        auth_type = scram-sha-256
        auth_file = %s
        admin_users = twoshape
        pool_mode = transaction
        server_login_retry = 0
        server_tls_sslmode = disable
        tcp_keepidle = 5
        tcp_keepintvl = 2
        tcp_keepcnt = 5
        %s
        [databases]
        %%include %s
        """
            .formatted(port, getUsersFile(), settings, getPoolFile()));
    startProcess();
  }

  public Path getConfigurationFile() {
    return directory.resolve("pgbouncer.ini");
  }

  public Path getPoolFile() {
    return directory.resolve("pools.ini");
  }

  /** Replaces auth_file, whose values are passwords or SCRAM secrets. */
  public void replaceUsers(Map<String, String> passwordsByUser) throws IOException {
    writeUsers(passwordsByUser);
    restart();
  }

  private void writeUsers(Map<String, String> passwordsByUser) throws IOException {
    Files.write(
        getUsersFile(),
        passwordsByUser.entrySet().stream()
            .map(user -> "\"%s\" \"%s\"".formatted(user.getKey(), user.getValue()))
            .toList());
  }

  private Path getUsersFile() {
    return directory.resolve("users.txt");
  }

  public PoolerAccess getAccess() {
    return new PoolerAccess(getConsoleUrl(), getPoolFile());
  }

  /** Starts a router with one tier. */
  public PoolRouter startRouter(Shard shard) throws IOException, InterruptedException {
    return PoolRouter.startAtFront(List.of(shard), "front", getAccess(), FrontOptions.ONE_TIER);
  }

  public ProcessHandle getProcess() {
    return processes.getFirst().toHandle();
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
    Path log = directory.resolve("pgbouncer-" + processes.size() + ".log");
    Process started =
        server
            .buildCommand("pgbouncer", getConfigurationFile().toString())
            .redirectError(log.toFile())
            .start();
    processes.add(started);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.readString(log).contains("process up") || !started.isAlive());
  }
}
