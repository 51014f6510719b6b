package io.twoshape.postgres.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.twoshape.core.cluster.Site;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.TestPooler;
import io.twoshape.postgres.TestProxy;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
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
  private static final Duration PAUSE_MAX = Duration.ofSeconds(2);
  private static final String POOL = "shard0";

  /** These clients miss one of three processes once in 60,000 runs, which fails no test. */
  private static final int CLIENT_COUNT = 30;

  /** With RELOAD and RESUME in separate packets, a query failed within this many switches. */
  private static final int SWITCH_COUNT = 30;

  private static final int LOGIN_THREAD_COUNT = 4;

  private final TestServer server = TestServer.getShared(Site.A);
  private final DatabaseUrl source = server.createUrl(server.createDatabase(), "app");
  private final DatabaseUrl target = server.createUrl(server.createDatabase(), "app");
  private final List<SqlSession> sessions = new ArrayList<>();

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  @AutoClose private final Closer closer = Closer.create();

  private TestPooler pgbouncer;
  private Pooler pooler;
  private PoolFile file;
  private long epoch;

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

    pausePool();
    waitUntil(() -> consoles.stream().allMatch(PoolerIT::isPaused));
    List<Future<String>> results = clients.stream().map(this::startQuery).toList();
    routePool(target);
    for (Future<String> result : results) {
      assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(target.database());
    }
  }

  /** The proxy spreads connections as systemd's socket units with ReusePort do. */
  @Test
  void processThatSharesThePortWithoutSoReuseportIsPaused() throws Exception {
    pgbouncer = new TestPooler(server);
    TestProxy proxy = startPoolerBehindProxy(UnaryOperator.identity());
    TestPooler second = startSecondPgBouncer();
    proxy.serverPorts = List.of(pgbouncer.getConsoleUrl().port(), second.getConsoleUrl().port());
    waitUntil(() -> pooler.listLoads(POOL).size() == 2);

    pooler.pausePool(POOL, ++epoch);
    awaitIdlePause(POOL);
    assertThat(List.of(connectConsole(), connectConsole(second))).allMatch(PoolerIT::isPaused);
  }

  @Test
  void routerDisconnectsFromAProcessThatShutsDownAfterItsLastClient() throws Exception {
    pgbouncer = new TestPooler(server);
    TestProxy proxy = startPoolerBehindProxy(PoolerIT::reportRelease123);
    SqlSession client = connectClient();
    SqlSession console = connectConsole();
    waitUntil(() -> pooler.listLoads(POOL).getFirst().getConnectionCount("app") > 0);
    proxy.closeListener();
    waitUntil(() -> pooler.findProblem(POOL).isPresent());
    client.close();
    waitUntil(() -> countConsoles(console) == 1);
  }

  @Test
  void routerDisconnectsOnlyFromTheProcessThatLeavesASharedPort() throws Exception {
    pgbouncer = new TestPooler(server);
    TestProxy proxy = startPoolerBehindProxy(PoolerIT::reportRelease123);
    TestPooler second = startSecondPgBouncer();
    proxy.serverPorts = List.of(second.getConsoleUrl().port());
    SqlSession console = connectConsole();
    waitUntil(() -> countConsoles(console) == 1);

    pooler.pausePool(POOL, ++epoch);
    awaitIdlePause(POOL);
    assertThat(isPaused(connectConsole(second))).isTrue();
  }

  /** No seal ends these transactions, as none does behind a silent host or a frozen PgBouncer. */
  @Test
  void switchEndsTheConnectionsThatRemainAtTheClosedSite() throws Exception {
    pgbouncer = new TestPooler(server);
    TestProxy proxy = startPoolerBehindProxy(UnaryOperator.identity());
    AtomicBoolean wasPaused = new AtomicBoolean();
    proxy.requestFilter =
        text -> {
          wasPaused.compareAndSet(false, text.contains("PAUSE \""));
          return text;
        };
    pooler.addFixedPools(Map.of("other", PoolLine.createForDatabase(source)));
    SqlSession other =
        SqlSession.createWithoutSettings(pgbouncer.createUrl("other", "app"), TIMEOUT);
    sessions.add(other);
    other.execute("BEGIN");
    pooler.routePool("other", PoolLine.createForDatabase(target), epoch);
    connectClient().execute("BEGIN");

    // This route has never seen site A open, like that of a router that has just restarted.
    new PoolRoute(
            POOL,
            pooler,
            Map.of(
                Site.A, PoolLine.createForDatabase(source),
                Site.B, PoolLine.createForDatabase(target)),
            _ -> Duty.FRONT,
            /* mayHaveMoved= */ false)
        .followDatabase(Site.B, ++epoch, true);
    SqlSession console = connectConsole();
    waitUntil(() -> countPoolConnections(console, "sv_active") == 0 && !isPaused(console));
    // A pause lets the requests at the open site finish.
    waitUntil(wasPaused::get);
    assertThat(queryDatabase(other))
        .as("a transaction whose pool has a new line, but no closed site")
        .isEqualTo(source.database());
  }

  @Test
  void switchAwayFromAStuckLinkKeepsThePoolsOtherClients() throws Exception {
    startWithSettings("");
    pooler.addFixedPools(Map.of("link", PoolLine.createForDatabase(source)));
    pooler.setLinkPooler(pooler);
    PoolLine linkLine = PoolLine.createForDatabase(pgbouncer.createUrl("link", "app"));
    pooler.routePool(POOL, linkLine, ++epoch);
    SqlSession console = connectConsole();
    waitUntil(
        () ->
            console.queryRows("SHOW DATABASES", row -> row.getString("database")).contains("link"));
    SqlSession healthy = connectClient();
    connectClient().execute("BEGIN");

    pooler.setClosedLine(POOL, linkLine);
    routePool(target);
    waitUntil(() -> countPoolConnections(console, "sv_active") == 0 && !isPaused(console));
    assertThat(queryDatabase(healthy)).isEqualTo(target.database());
  }

  @Test
  void pauseEndsAfterItsTimeoutAndRestoresTheSettings() throws Exception {
    startWithSettings("min_pool_size = 1");
    SqlSession client = connectClient();
    pooler.pausePool(POOL, ++epoch);
    awaitIdlePause(POOL);
    Future<String> result = startQuery(client);
    pooler.setPauseTimeout(POOL, Duration.ZERO);
    assertThat(result).succeedsWithin(TIMEOUT).isEqualTo(source.database());
    SqlSession console = connectConsole();
    waitUntil(() -> hasSetting(console, "min_pool_size = 1"));
  }

  @Test
  void manyPoolsPauseAndSwitchThroughTwoConsolesWhileOneIsBusy() throws Exception {
    startWithSettings("");
    SqlSession busy = connectClient();
    busy.execute("BEGIN");
    // Their commands need several packets.
    List<String> pools = IntStream.range(0, 200).mapToObj("%061d"::formatted).toList();
    pools.forEach(pool -> pooler.routePool(pool, PoolLine.createForDatabase(source), epoch));
    SqlSession console = connectConsole();
    waitUntil(() -> console.queryTexts("SHOW DATABASES").containsAll(pools));

    pooler.pausePool(POOL, ++epoch);
    pools.forEach(pool -> pooler.pausePool(pool, epoch));
    for (String pool : pools) {
      assertThat(threads.submit(() -> awaitIdlePause(pool))).succeedsWithin(TIMEOUT);
    }
    // The router's two consoles and the test's remain once the last sample has ended.
    waitUntil(() -> countConsoles(console) == 3);

    busy.execute("COMMIT");
    pools.forEach(pool -> pooler.routePool(pool, PoolLine.createForDatabase(target), epoch));
    routePool(target);
    waitUntil(() -> !isPaused(console));
    assertThat(queryDatabase(busy)).isEqualTo(target.database());
  }

  @Test
  void pauseIsAcknowledgedOnlyAfterTheOpenTransaction() throws Exception {
    startWithSettings("");
    SqlSession busy = connectClient();
    SqlSession console = connectConsole();
    busy.execute("BEGIN");
    pooler.pausePool(POOL, ++epoch);
    Future<?> pause = threads.submit(() -> awaitIdlePause(POOL));
    waitUntil(() -> isPaused(console));
    assertThat(pause).failsWithin(Duration.ofMillis(100));
    busy.execute("COMMIT");
    assertThat(pause).succeedsWithin(TIMEOUT);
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
  void loginThatOutlastsTheWaitFailsNoQueryAfterThePause() throws Exception {
    BlockedLogin login = startBlockedLogin();
    assertThat(pausePool()).as("the seal is acknowledged").isFalse();
    login.lock().execute("ROLLBACK");
    waitUntil(() -> isPaused(login.console()));
    login.busy().execute("COMMIT");
    assertQueryWaitsForTheFirstLogin(login.idle());
  }

  @Test
  void clientsThatLogInDuringSwitchesFailNoQuery() throws Exception {
    startWithSettings("auth_type = trust");
    SqlSession client = connectClient();
    AtomicBoolean stopped = new AtomicBoolean();
    List<Future<?>> logins = new ArrayList<>();
    for (int index = 0; index < LOGIN_THREAD_COUNT; index++) {
      logins.add(threads.submit(() -> repeatLogins(stopped)));
    }
    for (int round = 0; round < SWITCH_COUNT; round++) {
      DatabaseUrl url = round % 2 == 0 ? target : source;
      pausePool();
      routePool(url);
      // It precedes the end of the pool's first login, so it fails if one has been interrupted.
      assertThat(queryDatabase(client)).isEqualTo(url.database());
    }
    stopped.set(true);
    logins.forEach(login -> assertThat(login).succeedsWithin(TIMEOUT));
  }

  @Test
  void measuredLoadHoldsACutoverToARemoteSiteWithOneTier() throws Exception {
    startWithSettings("");
    Shard shard = new Shard("test", 0, Map.of(Site.A, source, Site.B, target));
    ConnectionTimes times = new ConnectionTimes(1);
    times.addRoundTrip(Duration.ofSeconds(1));
    times.addLoginTime(Duration.ofSeconds(4));
    try (FrontTier tier = new FrontTier(List.of(shard), FrontOptions.ONE_TIER, pooler, pooler)) {
      assertThat(tier.findDelay(shard, Site.B, times)).as("without load").isEmpty();
      SqlSession client = connectClient();
      waitUntil(
          () ->
              !queryDatabase(client).isEmpty() && tier.findDelay(shard, Site.B, times).isPresent());
      assertThat(tier.findDelay(shard, Site.B, times).orElseThrow())
          .contains("role app would wait about", "add --via");
      assertThat(tier.findDelay(shard, Site.B, new ConnectionTimes(1))).as("nearby").isEmpty();
    }
  }

  @Test
  void queueOfAPauseIsABacklogUntilItsClientsAreServed() throws Exception {
    startWithSettings("");
    SqlSession client = connectClient();
    SqlSession console = connectConsole();
    pooler.pausePool(POOL, ++epoch);
    awaitIdlePause(POOL);
    Future<String> result = startQuery(client);
    waitUntil(() -> countPoolConnections(console, "maxwait_us") > 100_000);

    SqlSession lock = blockLogins();
    routePool(source);
    waitUntil(() -> !isPaused(console));
    pooler.runSteps();
    assertThat(pooler.findBacklog(POOL))
        .contains("clients of pool shard0 still wait after its last pause");
    lock.execute("ROLLBACK");
    assertThat(result).succeedsWithin(TIMEOUT);
    waitUntil(() -> pooler.findBacklog(POOL).isEmpty());
  }

  @Test
  void poolMinimumStartsNoLoginInAPauseAndReturnsAfterIt() throws Exception {
    startWithSettings("min_pool_size = 2");
    SqlSession client = connectClient();
    SqlSession console = connectConsole();
    waitUntil(() -> countPoolConnections(console, "sv_idle") == 2);
    pausePool();
    routePool(source);
    assertThat(hasSetting(console, "min_pool_size = 2")).as("after an aborted seal").isTrue();

    waitUntil(() -> countPoolConnections(console, "sv_idle") == 2);
    pausePool();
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
    pausePool();
    Files.writeString(configuration, text.replace("[databases]", "no_such_key = 1\n[databases]"));

    routePool(target);
    assertThat(isPaused(console)).as("the pool at the closed site is paused at first").isTrue();
    waitUntil(() -> !isPaused(console));
    Files.writeString(configuration, text);
    waitUntil(() -> queryDatabase(client).equals(target.database()));
  }

  @Test
  void poolSwitchesOnceItsFileCanBeWritten() throws Exception {
    startWithSettings("");
    SqlSession client = connectClient();
    Path obstacle = Files.createDirectory(file.getTemporaryPath());
    pausePool();
    routePool(target);
    Files.delete(obstacle);
    waitUntil(() -> queryDatabase(client).equals(target.database()));
  }

  @Test
  @ExpectedFailure("a query after the router has stopped")
  void poolResumesIfItsOnlyRouterStopsInAPause() throws Exception {
    startWithSettings("");
    SqlSession client = connectClient();
    pooler.pausePool(POOL, ++epoch);
    awaitIdlePause(POOL);
    pooler.close();
    assertThat(startQuery(client))
        .as("a query after the router has stopped")
        .succeedsWithin(PAUSE_MAX);
  }

  /** The limit that prevents logins before a pause applies to every database. */
  @Test
  @ExpectedFailure("the other database's idle connections")
  void pauseKeepsTheConnectionsOfOtherDatabases() throws Exception {
    startWithSettings("");
    pooler.addFixedPools(Map.of("other", PoolLine.createForDatabase(target)));
    List<SqlSession> others =
        Stream.of("owner", "app", "app")
            .map(
                role ->
                    SqlSession.createWithoutSettings(pgbouncer.createUrl("other", role), TIMEOUT))
            .toList();
    sessions.addAll(others);
    others.forEach(PoolerIT::queryDatabase);
    others.get(1).execute("BEGIN");
    BlockedLogin login = blockLogin();
    pooler.pausePool(POOL, ++epoch);
    waitUntil(() -> hasSetting(login.console(), "max_db_connections = 1"));
    var _ = startQuery(others.get(2));
    waitUntil(() -> countConnections(login.console(), "other", "cl_waiting") == 1);
    assertThat(countConnections(login.console(), "other", "sv_idle"))
        .as("the other database's idle connections")
        .isEqualTo(1);
  }

  /** So a restarted PgBouncer needs seconds to open a link pool again. */
  @Test
  @ExpectedFailure("a second login")
  void poolOpensConnectionsConcurrently() throws Exception {
    BlockedLogin login = startBlockedLogin();
    var _ = startQuery(login.idle());
    waitUntil(() -> countPoolConnections(login.console(), "cl_waiting") == 2);
    assertThat(countPoolConnections(login.console(), "sv_login")).as("a second login").isEqualTo(2);
  }

  @Test
  @ExpectedFailure("cannot connect to server|server login has been failing")
  void firstLoginOfAPoolJustBeforeItsPauseFailsNoQueryAfterIt() throws Exception {
    pgbouncer = new TestPooler(server);
    TestProxy proxy = startPoolerBehindProxy(UnaryOperator.identity());
    SqlSession first = connectClient();
    SqlSession second = connectClient();
    SqlSession console = connectConsole();
    // An aborted seal leaves the pool without a connection.
    pooler.pausePool(POOL, ++epoch);
    waitUntil(() -> isPaused(console) && countPoolConnections(console, "sv_idle") == 0);
    routePool(source);
    waitUntil(() -> !isPaused(console));

    SqlSession lock = blockLogins();
    SqlSession proxyConsole = connectConsole();
    proxy.requestFilter =
        text -> {
          if (text.contains("PAUSE \"")) {
            proxy.requestFilter = UnaryOperator.identity();
            var _ = startQuery(first);
            waitUntil(() -> countPoolConnections(proxyConsole, "sv_login") == 1);
          }
          return text;
        };
    pooler.pausePool(POOL, ++epoch);
    waitUntil(() -> isPaused(console) && countPoolConnections(console, "sv_login") == 0);
    lock.execute("ROLLBACK");
    assertQueryWaitsForTheFirstLogin(second);
  }

  private void repeatLogins(AtomicBoolean stopped) {
    while (!stopped.get()) {
      try (SqlSession session =
          SqlSession.createWithoutSettings(pgbouncer.createUrl(POOL, "app"), TIMEOUT)) {
        session.connect();
      }
    }
  }

  private BlockedLogin startBlockedLogin() throws Exception {
    startWithSettings("");
    return blockLogin();
  }

  private BlockedLogin blockLogin() {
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
    routePool(target);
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

  private TestProxy startPoolerBehindProxy(UnaryOperator<String> answerFilter) throws Exception {
    TestProxy proxy = new TestProxy(pgbouncer.getConsoleUrl().port());
    closer.register(proxy::close);
    proxy.answerFilter = answerFilter;
    pooler =
        new Pooler(
            new DatabaseUrl("127.0.0.1", proxy.getPort(), "pgbouncer", "twoshape", Map.of()),
            new PoolFile(pgbouncer.getPoolFile()));
    routePool(source);
    return proxy;
  }

  /** Starts a process that shares only the pool file with the first. */
  private TestPooler startSecondPgBouncer() throws Exception {
    TestPooler second = new TestPooler(server, "[databases]\n%include " + pgbouncer.getPoolFile());
    closer.register(second::close);
    return second;
  }

  /** The tests' release exits at SIGTERM, so they imitate a later one by closing its listener. */
  private static String reportRelease123(String answer) {
    return answer.replaceFirst("PgBouncer 1\\.\\d\\d", "PgBouncer 1.23");
  }

  private static int countConsoles(SqlSession console) {
    return Collections.frequency(
        console.queryRows("SHOW CLIENTS", row -> row.getString("database")), "pgbouncer");
  }

  private void startPooler() throws IOException, InterruptedException {
    file = new PoolFile(pgbouncer.getPoolFile());
    pooler = new Pooler(pgbouncer.getConsoleUrl(), file);
    routePool(source);
  }

  private void routePool(DatabaseUrl url) throws InterruptedException {
    pooler.routePool(POOL, PoolLine.createForDatabase(url), ++epoch);
    pooler.runSteps();
  }

  /** Returns whether a router would acknowledge the seal. */
  private boolean pausePool() throws InterruptedException {
    pooler.pausePool(POOL, ++epoch);
    return pooler.awaitPause(POOL, Duration.ofMillis(100));
  }

  private void awaitIdlePause(String pool) {
    waitUntil(() -> pooler.awaitPause(pool, TIMEOUT.multipliedBy(2)));
  }

  private SqlSession connectClient() {
    SqlSession client = SqlSession.createWithoutSettings(pgbouncer.createUrl(POOL, "app"), TIMEOUT);
    sessions.add(client);
    assertThat(queryDatabase(client)).isEqualTo(source.database());
    return client;
  }

  private SqlSession connectConsole() {
    return connectConsole(pgbouncer);
  }

  private SqlSession connectConsole(TestPooler process) {
    SqlSession console = SqlSession.createForPooler(process.getConsoleUrl(), TIMEOUT);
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
    return countConnections(console, POOL, column);
  }

  private static long countConnections(SqlSession console, String pool, String column) {
    return console
        .queryRows(
            "SHOW POOLS", row -> row.getString("database").equals(pool) ? row.getLong(column) : 0)
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).pollInSameThread().until(condition);
  }
}
