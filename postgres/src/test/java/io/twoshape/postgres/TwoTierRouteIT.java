package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.routing.FrontOptions;
import io.twoshape.postgres.routing.PoolRouter;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.util.PasswordUtil;

/** Cutovers through a PgBouncer of the applications and one beside the remote database. */
final class TwoTierRouteIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int QUERY_COUNT = 10;
  private static final String POOL = "shop-main";
  private static final String LINK_SETTINGS = "server_check_delay = 3600\n";
  private static final String SERVER_TLS = "server_tls_sslmode = require\n";
  private static final String CLIENT_TLS =
      """
      client_tls_sslmode = require
      client_tls_key_file = data/server.key
      client_tls_cert_file = data/server.crt
      client_tls_ca_file = data/server.crt
      """;
  private static final String ROUTER_SESSIONS =
      "SELECT pid FROM pg_stat_activity WHERE application_name = 'twoshape route'";

  // Each test changes roles, which belong to a whole server.
  private final TestServer serverA = TestServer.create();
  private final TestServer serverB = TestServer.create();
  private final DrivenShard shard = new DrivenShard(serverA, serverB);
  private final MoveFixture move = new MoveFixture(shard);
  private final Closer closer = Closer.create();
  private final Map<Site, TestPooler> databasePoolers = new HashMap<>();

  private PoolRouter frontRouter;
  private Map<String, String> clientSettings = Map.of("application_name", "twoshape");
  private int linkPoolSize = 3;

  TwoTierRouteIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    try (serverA;
        serverB;
        shard) {
      closer.close();
    }
  }

  @Test
  void ownerWritesWithoutAnErrorThroughLinksToBothSites() throws Exception {
    startDatabaseSide(Site.A, "");
    startDatabaseSide(Site.B, "");
    TestPooler front = startPooler(LINK_SETTINGS);
    startFrontRouter(front, "owner", Optional.empty());
    assertCutoversKeepTheLink(front, front, "owner");
  }

  @Test
  void scramSecretsAuthQueryAndTlsWorkThroughLinksToBothSites() throws Exception {
    String secret = PasswordUtil.encodeScramSha256(TestServer.PASSWORD.toCharArray());
    for (Site site : Site.values()) {
      move.runSql(
          site,
          "admin",
          "ALTER ROLE app PASSWORD %s; CREATE ROLE authenticator LOGIN PASSWORD %s IN ROLE pg_read_all_data"
              .formatted(Sql.quoteText(secret), Sql.quoteText(TestServer.PASSWORD)));
    }
    requireTlsAtServers();
    Map<String, String> users =
        Map.of("twoshape", TestServer.PASSWORD, "authenticator", TestServer.PASSWORD);
    for (Site site : Site.values()) {
      startDatabaseSide(site, CLIENT_TLS + SERVER_TLS);
    }
    TestPooler link = startPooler(LINK_SETTINGS + SERVER_TLS);
    TestPooler front = startPooler(CLIENT_TLS + "auth_user = authenticator");
    front.replaceUsers(users);
    for (TestPooler pooler : Iterables.concat(databasePoolers.values(), List.of(link))) {
      pooler.replaceUsers(
          ImmutableMap.<String, String>builder().putAll(users).put("app", secret).buildOrThrow());
    }
    assertThatThrownBy(() -> startFrontRouter(front, "app", Optional.of(link)))
        .hasMessageContaining("add --role authenticator");
    startFrontRouter(front, "app,authenticator", Optional.of(link));
    assertCutoversKeepTheLink(front, link, "app");
  }

  @Test
  void standbyAcceptsLoginsWithItsOwnSettingsButRunsNoQuery() throws Exception {
    for (Site site : Site.values()) {
      move.runSql(site, "admin", "ALTER DATABASE $DATABASE SET TimeZone = 'Asia/Tokyo'");
    }
    startDatabaseSide(Site.B, "");
    TestPooler front = startPooler(LINK_SETTINGS);
    startFrontRouter(front, "app", Optional.empty());
    move.prepareCutover();

    for (String sql : List.of("SELECT 1", "ROLLBACK", "COMMIT; SELECT 1")) {
      shard.waitUntil(() -> !listLinkPorts(front).isEmpty());
      assertThatThrownBy(() -> runPsql(front, shard.shard.formatSlotName(Site.B), sql))
          .hasMessageContaining("invalid server parameter");
    }
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertTimeZone(front, "Asia/Tokyo");

    shard.rollBackTo(Phase.READ_FLIP);
    List<String> oldPorts = listLinkPorts(front);
    for (Site site : Site.values()) {
      move.runSql(
          site, "admin", "ALTER ROLE app IN DATABASE $DATABASE SET TimeZone = 'Europe/Oslo'");
    }
    shard.waitUntil(() -> listLinkPorts(front).stream().noneMatch(oldPorts::contains));
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertTimeZone(front, "Europe/Oslo");
  }

  @Test
  void restartedRouterAppliesWhatChangedWhileItWasStopped() throws Exception {
    startDatabaseSide(Site.B, "");
    TestPooler front = startPooler("");
    TestPooler link = startPooler(LINK_SETTINGS);
    startFrontRouter(front, "app", Optional.of(link));
    move.prepareCutover();
    frontRouter.close();
    for (Site site : Site.values()) {
      move.runSql(site, "admin", "ALTER DATABASE $DATABASE SET TimeZone = 'Asia/Tokyo'");
    }
    move.awaitBlocker("no router of PgBouncer front");

    linkPoolSize = 4;
    startFrontRouter(front, "app", Optional.of(link));
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertTimeZone(front, "Asia/Tokyo");
    shard.waitUntil(() -> listLinkPorts(link).size() == linkPoolSize);
  }

  @Test
  void primingDatabaseWithAnotherEncodingIsNamedAndReplaced() throws Exception {
    move.runSql(
        Site.B,
        "admin",
        "CREATE DATABASE twoshape_priming TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'");
    for (Site site : Site.values()) {
      move.runSql(site, "admin", "ALTER ROLE twoshape CREATEDB");
    }
    databasePoolers.put(Site.B, startPooler(""));
    startDatabaseSideRouter(Site.B);
    TestPooler front = startPooler(LINK_SETTINGS);
    startFrontRouter(front, "app", Optional.empty());
    shard.startMigration(MoveFixture.PLAN);
    move.awaitProblem("its priming database has encoding LATIN1");

    move.runSql(Site.B, "admin", "DROP DATABASE twoshape_priming WITH (FORCE)");
    shard.advanceTo(Phase.SITE_CUTOVER);
    try (Connection client =
        DriverManager.getConnection(
            "jdbc:postgresql://" + front.createUrl(POOL, "app"), "app", TestServer.PASSWORD)) {
      assertThat(client.unwrap(PGConnection.class).getParameterStatus("server_encoding"))
          .isEqualTo(shard.queryAsAdmin(Site.B, "SHOW server_encoding").getFirst());
    }
  }

  @Test
  void clientWithoutADateStyleKeepsItsFieldOrderAndPgJdbcNeedsNoSet() throws Exception {
    TestPooler databaseSide = startDatabaseSide(Site.B, "default_pool_size = 1");
    TestPooler front = startPooler(LINK_SETTINGS);
    clientSettings = Map.of("datestyle", "ISO");
    assertThatThrownBy(() -> startFrontRouter(front, "app", Optional.empty()))
        .hasMessageContaining("needs a style and a field order");
    clientSettings = Map.of("datestyle", "ISO, MDY");
    startFrontRouter(front, "app", Optional.empty());
    move.prepareCutover();
    shard.advanceTo(Phase.SITE_CUTOVER);

    // Both clients use the database's only backend.
    runPsql(front, POOL, "SET DateStyle = 'ISO, DMY'");
    runPsql(
        front,
        POOL,
        "DO $$ BEGIN ASSERT '01/02/2027'::date = '2027-01-02', 'the order of day and month'; END $$");

    try (SqlSession client =
        SqlSession.createWithoutSettings(front.createUrl(POOL, "app"), TIMEOUT)) {
      // These are the manual's statements for pgJDBC.
      client.executeVerbatim("BEGIN; SET LOCAL DateStyle = 'ISO, YMD'");
      client.executeVerbatim("COMMIT");
      long startCount = countLinkQueries(databaseSide);
      for (int index = 0; index < QUERY_COUNT; index++) {
        client.executeVerbatim("SELECT 1");
      }
      assertThat(countLinkQueries(databaseSide) - startCount).isEqualTo(QUERY_COUNT);
    }
  }

  @Test
  void gateWaitsForTheLinkAndNamesWhatIsMissing() throws Exception {
    TestPooler databaseSide = startPooler("");
    databasePoolers.put(Site.B, databaseSide);
    TestPooler front = startPooler(LINK_SETTINGS);
    startFrontRouter(front, "app", Optional.empty());
    shard.startMigration(MoveFixture.PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    move.awaitBlocker("no 'twoshape route --beside' serves the standby of shard 0");

    startDatabaseSideRouter(Site.B);
    move.awaitProblem("no priming database");
    // A problem holds the gate in spite of --force.
    shard.waitUntil(
        () -> shard.listProblems().toString().matches(".*PgBouncer front: role app .*"));
    move.runSql(Site.B, "admin", "ALTER ROLE twoshape CREATEDB");
    move.runSql(Site.A, "admin", "ALTER ROLE twoshape CREATEDB");
    shard.awaitGates(CUTOVER);
    assertThat(listLinkPorts(front)).isNotEmpty();
  }

  @Test
  @ExpectedFailure("the error of a request that waited in the stalled PgBouncer")
  void stallOfThePgBouncerBesideTheSourceFailsNoRequest() throws Exception {
    List<String> pids = List.of("" + startDatabaseSide(Site.B, "").getProcess().pid());
    TestPooler front = startPooler(LINK_SETTINGS);
    startFrontRouter(front, "app", Optional.empty());
    move.prepareCutover();
    shard.advanceTo(Phase.SITE_CUTOVER);
    try (SqlSession client =
        SqlSession.createWithoutSettings(front.createUrl(POOL, "app"), TIMEOUT)) {
      shard.holdGates(MoveFixture.ROLLBACK);
      client.execute("BEGIN; INSERT INTO public.notes VALUES (1)");
      TestServer.sendSignal("-STOP", pids);
      Future<Throwable> error;
      try {
        error =
            CompletableFuture.supplyAsync(
                () -> catchThrowable(() -> client.execute("COMMIT")), Thread::startVirtualThread);
        shard.rollBackTo(Phase.READ_FLIP);
      } finally {
        TestServer.sendSignal("-CONT", pids);
      }
      assertThat(error.get())
          .as("the error of a request that waited in the stalled PgBouncer")
          .isNull();
    }
  }

  @Test
  void routerNamesEverySettingThatTheLinkNeeds() throws Exception {
    databasePoolers.put(Site.B, startPooler(""));
    TestPooler front =
        startPooler(
            "max_user_connections = 5\nmax_client_conn = 4\nserver_check_query = select 1\ntcp_keepidle = 0");
    assertThatThrownBy(() -> startFrontRouter(front, "stranger", Optional.empty()))
        .hasMessageContainingAll(
            "server_check_delay",
            "tcp_keepidle",
            "max_user_connections",
            "max_client_conn",
            "role stranger");
    assertThat(Files.readString(front.getPoolFile())).isEmpty();
  }

  private void assertCutoversKeepTheLink(TestPooler front, TestPooler link, String role) {
    move.prepareCutover();
    try (RecordedWriters writers = new RecordedWriters(front.createUrl(POOL, role))) {
      writers.awaitWrites();
      List<String> ports = listLinkPorts(link);
      assertThat(ports).isNotEmpty();
      List<String> primaryPorts = listLinkPorts(link, Site.A);
      for (int round = 0; round < 2; round++) {
        shard.advanceTo(Phase.SITE_CUTOVER);
        writers.awaitWrites();
        shard.rollBackTo(Phase.READ_FLIP);
        writers.awaitWrites();
      }
      assertThat(writers.listErrors()).isEmpty();
      writers.assertHistory(shard.connect(Site.A, "admin", "public"));
      assertThat(listLinkPorts(link)).as("the link's connections").containsAll(ports);
      assertThat(listLinkPorts(link, Site.A))
          .as("the connections that the first rollback needs")
          .containsAll(primaryPorts);
      for (Site site : Site.values()) {
        shard.waitUntil(
            () -> shard.queryAsAdmin(site, ROUTER_SESSIONS).size() == 1 + databasePoolers.size());
      }
    }
  }

  /** Every PgBouncer runs in the directory of server A, and uses its certificate. */
  private void requireTlsAtServers() throws Exception {
    for (TestServer server : List.of(serverA, serverB)) {
      server.runProgram(
          "openssl",
          "req -x509 -newkey rsa:2048 -nodes -keyout data/server.key -out data/server.crt -subj /CN=test"
              .split(" "));
      server.appendSettings("ssl = on");
      Files.writeString(
          server.directory.resolve("data/pg_hba.conf"),
          "hostssl all,replication all 127.0.0.1/32 scram-sha-256\n");
      server.runProgram("pg_ctl", "restart", "-D", "data", "-l", "log");
    }
  }

  private void assertTimeZone(TestPooler front, String zone) throws InterruptedException {
    runPsql(front, POOL, "DO $$ BEGIN ASSERT current_setting('TimeZone') = '" + zone + "'; END $$");
  }

  /** Unlike pgJDBC, psql sends no time zone. */
  private void runPsql(TestPooler pooler, String pool, String sql) throws InterruptedException {
    serverA.runProgram(
        "psql", "-X", "-p", "" + pooler.getConsoleUrl().port(), "-U", "app", "-c", sql, pool);
  }

  private List<String> listLinkPorts(TestPooler pooler) {
    return listLinkPorts(pooler, Site.B);
  }

  private List<String> listLinkPorts(TestPooler pooler, Site site) {
    try (SqlSession console = SqlSession.createForPooler(pooler.getConsoleUrl(), TIMEOUT)) {
      return console
          .queryRows(
              "SHOW SERVERS",
              row ->
                  row.getString("database").equals(shard.shard.formatSlotName(site))
                          && !row.getString("state").equals("new")
                      ? row.getString("local_port")
                      : "")
          .stream()
          .filter(port -> !port.isEmpty())
          .toList();
    }
  }

  private long countLinkQueries(TestPooler pooler) {
    try (SqlSession console = SqlSession.createForPooler(pooler.getConsoleUrl(), TIMEOUT)) {
      return ImmutableMap.copyOf(
              console.queryRows(
                  "SHOW STATS",
                  row -> Map.entry(row.getString("database"), row.getLong("total_query_count"))))
          .get(shard.shard.formatSlotName(Site.B));
    }
  }

  private TestPooler startPooler(String settings) throws Exception {
    TestPooler pooler = new TestPooler(serverA, settings);
    closer.register(pooler::close);
    return pooler;
  }

  private TestPooler startDatabaseSide(Site site, String settings) throws Exception {
    try (SqlSession admin = shard.getServer(site).connect("postgres", "admin")) {
      admin.execute("CREATE DATABASE twoshape_priming");
    }
    databasePoolers.put(site, startPooler(settings));
    startDatabaseSideRouter(site);
    return databasePoolers.get(site);
  }

  private void startDatabaseSideRouter(Site site) throws Exception {
    closer.register(
        PoolRouter.startBesideDatabases(
                List.of(shard.shard),
                "site-" + site,
                databasePoolers.get(site).getAccess(),
                site,
                Optional.empty())
            ::close);
  }

  private void startFrontRouter(TestPooler front, String roles, Optional<TestPooler> link)
      throws Exception {
    FrontOptions options =
        new FrontOptions(
            Map.of(0, POOL),
            clientSettings,
            Maps.transformValues(databasePoolers, pooler -> pooler.getConsoleUrl().addresses()),
            Splitter.on(',').splitToList(roles),
            Optional.of(linkPoolSize),
            link.map(TestPooler::getAccess));
    frontRouter =
        PoolRouter.startAtFront(List.of(shard.shard), "front", front.getAccess(), options);
    closer.register(frontRouter::close);
  }
}
