package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.TestPooler;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Switches a pool between two databases, under PgBouncer's faults and several processes. */
final class PoolerIT {
  /** {@code busy} holds the pool's only server, so the query of {@code result} needs a login. */
  private record BlockedLogin(
      SqlSession console,
      SqlSession busy,
      SqlSession idle,
      SqlSession lock,
      Future<String> result) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String POOL = "shard0";

  /** These clients miss one of three processes once in 60,000 runs, which fails no test. */
  private static final int CLIENT_COUNT = 30;

  private final TestServer server = TestServer.getShared(Site.A);
  private final DatabaseUrl source = server.createUrl(server.createDatabase(), "app");
  private final DatabaseUrl target = server.createUrl(server.createDatabase(), "app");
  private final List<SqlSession> sessions = new ArrayList<>();

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  private TestPooler pgbouncer;
  private Pooler pooler;

  PoolerIT() throws Exception {}

  @AfterEach
  void stopPgBouncer() {
    pooler.close();
    sessions.forEach(SqlSession::close);
    pgbouncer.close();
  }

  @Test
  void everyProcessOnASharedPortIsPausedAndSwitched() throws Exception {
    pgbouncer = new TestPooler(server, "so_reuseport = 1");
    pgbouncer.startProcess();
    startPooler();
    // This one starts after the router.
    pgbouncer.startProcess();
    List<SqlSession> clients = Stream.generate(this::connectClient).limit(CLIENT_COUNT).toList();
    List<SqlSession> consoles = Stream.generate(this::connectConsole).limit(CLIENT_COUNT).toList();

    pooler.pausePool(POOL);
    waitUntil(() -> consoles.stream().allMatch(PoolerIT::isPaused));
    List<Future<String>> results = clients.stream().map(this::startQuery).toList();
    pooler.routePool(POOL, target);
    for (Future<String> result : results) {
      assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(target.database());
    }
  }

  @Test
  void loginInProgressAtThePauseFailsNoQueryAfterIt() throws Exception {
    BlockedLogin login = startBlockedLogin();

    Future<?> pause = threads.submit(() -> pausePool());
    // The login can finish only after the router has begun to pause.
    waitUntil(
        () -> isPaused(login.console()) || hasSetting(login.console(), "max_db_connections = 1"));
    login.lock().execute("ROLLBACK");
    pause.get();
    login.busy().execute("COMMIT");

    assertQueryWaitsForTheFirstLogin(login.idle());
    assertThat(login.result()).succeedsWithin(TIMEOUT);
    assertThat(hasSetting(login.console(), "max_db_connections = 0")).isTrue();
  }

  @Test
  @ExpectedFailure("server login has been failing")
  void loginThatOutlastsTheWaitFailsNoQueryAfterThePause() throws Exception {
    BlockedLogin login = startBlockedLogin();
    pooler.pausePool(POOL);
    waitUntil(() -> isPaused(login.console()));
    login.lock().execute("ROLLBACK");
    login.busy().execute("COMMIT");
    assertQueryWaitsForTheFirstLogin(login.idle());
  }

  @Test
  void poolMinimumStartsNoLoginInAPauseAndReturnsAfterIt() throws Exception {
    startWithSettings("min_pool_size = 2");
    SqlSession client = connectClient();
    SqlSession console = connectConsole();
    waitUntil(() -> countPoolConnections(console, "sv_idle") == 2);
    pooler.pausePool(POOL);
    pooler.routePool(POOL, source);
    assertThat(hasSetting(console, "min_pool_size = 2")).as("after an aborted seal").isTrue();

    waitUntil(() -> countPoolConnections(console, "sv_idle") == 2);
    pooler.pausePool(POOL);
    // PgBouncer checks the minimum three times a second.
    Thread.sleep(500);
    assertQueryWaitsForTheFirstLogin(client);
    assertThat(hasSetting(console, "min_pool_size = 2")).isTrue();
  }

  @Test
  void poolSwitchesOnceAFailedReloadIsCorrected() throws Exception {
    startWithSettings("");
    SqlSession client = connectClient();
    SqlSession console = connectConsole();
    Path configuration = pgbouncer.getConfigurationFile();
    String text = Files.readString(configuration);
    pooler.pausePool(POOL);
    Files.writeString(configuration, text.replace("[databases]", "no_such_key = 1\n[databases]"));

    pooler.routePool(POOL, target);
    assertThat(isPaused(console)).as("the pool at the closed site is paused at first").isTrue();
    waitUntil(() -> !isPaused(console));
    Files.writeString(configuration, text);
    waitUntil(() -> queryDatabase(client).equals(target.database()));
  }

  @Test
  void poolSwitchesOnceItsFileCanBeWritten() throws Exception {
    startWithSettings("");
    SqlSession client = connectClient();
    Path obstacle = Files.createDirectory(Path.of(pgbouncer.getPoolFile() + ".tmp"));
    pooler.pausePool(POOL);
    pooler.routePool(POOL, target);
    Files.delete(obstacle);
    waitUntil(() -> queryDatabase(client).equals(target.database()));
  }

  private BlockedLogin startBlockedLogin() throws Exception {
    startWithSettings("");
    SqlSession busy = connectClient();
    SqlSession waiting = connectClient();
    SqlSession idle = connectClient();
    SqlSession console = connectConsole();
    busy.execute("BEGIN");
    SqlSession lock = blockLogins();
    Future<String> result = startQuery(waiting);
    waitUntil(() -> countPoolConnections(console, "sv_login") == 1);
    return new BlockedLogin(console, busy, idle, lock, result);
  }

  /** If PgBouncer has recorded a failed login, it refuses a query that precedes the next login. */
  private void assertQueryWaitsForTheFirstLogin(SqlSession client) throws Exception {
    SqlSession loginLock = blockLogins();
    SqlSession console = connectConsole();
    pooler.routePool(POOL, target);
    long waitingCount = countPoolConnections(console, "cl_waiting");
    Future<String> result = startQuery(client);
    waitUntil(() -> result.isDone() || countPoolConnections(console, "cl_waiting") > waitingCount);
    loginLock.execute("ROLLBACK");
    assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(target.database());
  }

  /** Returns a transaction whose lock holds each login, but no existing session. */
  private SqlSession blockLogins() {
    SqlSession admin = server.connect("postgres", "admin");
    sessions.add(admin);
    // A backend reads this catalog only while it starts.
    admin.execute("BEGIN; LOCK pg_db_role_setting");
    return admin;
  }

  private void startWithSettings(String settings) throws Exception {
    pgbouncer = new TestPooler(server, settings);
    startPooler();
  }

  private void startPooler() throws IOException, InterruptedException {
    pooler = new Pooler(pgbouncer.getConsoleUrl(), new PoolFile(pgbouncer.getPoolFile()), 1);
    pooler.routePool(POOL, source);
  }

  private boolean pausePool() throws InterruptedException {
    pooler.pausePool(POOL);
    return true;
  }

  private SqlSession connectClient() {
    SqlSession client = new SqlSession(pgbouncer.createUrl(POOL, "app"), "test", TIMEOUT);
    sessions.add(client);
    assertThat(queryDatabase(client)).isEqualTo(source.database());
    return client;
  }

  private SqlSession connectConsole() {
    SqlSession console = SqlSession.createForPooler(pgbouncer.getConsoleUrl(), TIMEOUT);
    sessions.add(console);
    return console;
  }

  private Future<String> startQuery(SqlSession client) {
    return threads.submit(() -> queryDatabase(client));
  }

  private static String queryDatabase(SqlSession client) {
    // Distinct texts keep pgJDBC from preparing a statement, which PgBouncer 1.18 would lose.
    return client.queryTexts("SELECT current_database(), " + System.nanoTime()).getFirst();
  }

  private static boolean isPaused(SqlSession console) {
    return console.queryRows("SHOW DATABASES", row -> row.getInt("paused")).contains(1);
  }

  private static boolean hasSetting(SqlSession console, String setting) {
    return console
        .queryRows("SHOW CONFIG", row -> row.getString(1) + " = " + row.getString(2))
        .contains(setting);
  }

  private static long countPoolConnections(SqlSession console, String column) {
    return console
        .queryRows(
            "SHOW POOLS", row -> row.getString("database").equals(POOL) ? row.getLong(column) : 0)
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).pollInSameThread().until(condition);
  }
}
