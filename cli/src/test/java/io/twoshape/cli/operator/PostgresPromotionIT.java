package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.orchestrator.promotion.ControlCopy;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.TestPooler;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.health.HealthCheckServer;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.Posix;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.operator.NodeHttpClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster promote} on two shards, whose writers may lose only what the command names. */
final class PostgresPromotionIT {
  private static final List<String> DATABASES = List.of("shop0", "shop1");
  private static final Pattern SHARD_LINE =
      Pattern.compile("(?m)^\\d+ +\\d+ +(\\S+) .* {2,}(nothing.*|commits after \\1)$");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @AutoClose private final TestServer serverA = TestServer.create();
  @AutoClose private final TestServer serverB = TestServer.create();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<TimedSqlWriters> writers = new ArrayList<>();
  private PostgresCluster cluster;
  private TestCluster nodes;

  PostgresPromotionIT() throws Exception {}

  @BeforeEach
  void startCluster() throws IOException {
    for (String database : DATABASES) {
      runSql(Site.A, "postgres", "admin", "CREATE DATABASE " + database + " OWNER owner");
      runSql(Site.B, "postgres", "admin", "CREATE DATABASE " + database + " OWNER owner");
      runSql(Site.A, database, "owner", TimedSqlWriters.TABLE);
    }
    cluster = new PostgresCluster(root);
    cluster.startNodes(listUrls(Site.A), listUrls(Site.B));
    nodes = cluster.attachNodes();
  }

  @AfterEach
  void stopProcesses() throws Exception {
    writers.forEach(TimedSqlWriters::close);
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
    cluster.close();
  }

  @Test
  void clientsLeaveAFrozenNewSiteWhichLaterReturnsAndGetsANewCopy() throws Exception {
    startMigration("view");
    TestPooler front = startRouters();
    startWriters(front);
    HealthCheckServer health =
        new HealthCheckServer(
            PostgresProvider.listShards(nodes.getDirectory().getConfig()),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    resources.add(health);
    cluster.runCommand("migrate advance --to site-cutover");
    awaitWrites(Site.B, Instant.now());
    assertThat(runCommand("cluster promote --lost-site b --dry-run", 1).errors())
        .contains("of site b still run");

    stopStream(Site.A);
    List<ProcessHandle> frozen = new ArrayList<>(serverB.listProcesses());
    listNodeIds(Site.B).forEach(id -> frozen.add(nodes.nodes().findProcess(id).orElseThrow()));
    resources.add(() -> sendSignal(frozen, Posix.SIGCONT));
    sendSignal(frozen, Posix.SIGSTOP);
    String output = promoteSite(Site.A);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> isHealthy(health, Site.A) && !isHealthy(health, Site.B));

    sendSignal(frozen, Posix.SIGCONT);
    awaitFence(Site.B);
    assertLostWritesAreExported(Site.B, output, Instant.now());
    cluster.runCommand("migrate rollback --to baseline --force");
    assertThat(nodes.getStatus().primarySite()).isEqualTo(Site.A);

    assertThat(runCommand("migrate start " + root.resolve("plan.yaml"), 1).errors())
        .contains("empty");
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> nodes.getStatus().problems().toString().contains("the database is fenced"));
    assertThat(runCommand("migrate recopy --yes", 1).errors()).contains("only copy");
    cluster.runCommand("migrate recopy --accept-loss --yes");
    Instant copyTime = Instant.now();
    cluster.runCommand("migrate start " + root.resolve("plan.yaml"));
    cluster.runCommand("migrate advance --to site-cutover");
    awaitWrites(Site.B, Instant.now());
    var _ = checkLostWrites(Site.B, Site.B, output, copyTime);
  }

  @Test
  void newSiteFinishesTheMigrationAlthoughItsOnlyVoterDies() throws Exception {
    startMigration("view");
    startWriters(startRouters());
    cluster.runCommand("migrate advance --to backfill");
    awaitCarriedState();
    stopStream(Site.B);
    listNodeIds(Site.A).forEach(nodes.nodes()::killNode);
    assertThat(runCommand("cluster promote --lost-site a --accept-loss --yes", 1).errors())
        .contains("shop0 of site a still runs");
    serverA.crash();
    Instant lossTime = Instant.now();
    String preview = runCommand("cluster promote --lost-site a --dry-run", 0).output();
    assertThat(preview).contains("skips 1000000 values of each sequence");
    assertThat(runCommand("cluster promote --lost-site a --cancel", 0).output())
        .contains("Resumed 0 shards");

    CompletableFuture<Integer> voter = CompletableFuture.supplyAsync(this::killNewLeader);
    String output = promoteSite(Site.B);
    int killedId = voter.get();
    assertThat(nodes.getStatus().controlLeaderId()).isNotEqualTo(killedId);
    assertThat(parseLossStarts(output)).isEqualTo(parseLossStarts(preview));

    // The lost site has a majority of the former voters.
    serverA.start();
    cluster.runCommand("node start --host 127.0.0.1");
    awaitFence(Site.A);
    assertLostWritesAreExported(Site.A, output, lossTime);
    cluster.runCommand("migrate advance --to contract --force --yes");
    runSql(Site.B, DATABASES.getLast(), "app", "SELECT remark FROM commits_v2.commits");
  }

  @Test
  void targetOpensInExpandOnlyWithACompleteCopyAndFinishesTheMigration() throws Exception {
    promoteTargetAfterARefusal(Phase.EXPAND);

    assertThatThrownBy(() -> insertValue(Site.B, "remark", "refused"))
        .hasMessageContaining("read-only below dual-shape");
    cluster.runCommand("migrate advance --to contract --force --yes");
    awaitWrites(Site.B, Instant.now());
    assertThat(listValues(Site.B, "remark")).containsExactly("old at a", "old at b");
  }

  @Test
  void targetOpensInDualShapeOnlyWithACompleteCopyAndRollsBack() throws Exception {
    promoteTargetAfterARefusal(Phase.DUAL_SHAPE);

    insertValue(Site.B, "remark", "new at b");
    cluster.runCommand("migrate rollback --to baseline --force");
    awaitWrites(Site.B, Instant.now());
    assertThat(listValues(Site.B, "note"))
        .containsExactly("old at a", "new at a", "old at b", "new at b");
  }

  @Test
  void targetOpensAfterTheLossOfASourceThatHasSealedOneShard() throws Exception {
    startMigration("view");
    startWriters();
    cluster.runCommand("migrate advance --to read-flip");
    // The second shard's seal never ends, so the cutover cannot be decided.
    blockChange(Site.A, DATABASES.getLast(), "NOT NEW.is_serving");
    Process advance = startProcess("migrate advance --to site-cutover");
    awaitCondition(Site.B, DATABASES.getFirst(), "count(sequences) > 0 FROM twoshape.epochs");
    listNodeIds(Site.A).parallelStream().forEach(nodes.nodes()::killNode);
    advance.destroyForcibly().waitFor();
    serverA.crash();
    Instant lossTime = Instant.now();

    String output = promoteSite(Site.B);

    var _ = checkLostWrites(Site.B, Site.A, output, lossTime);
    cluster.runCommand("migrate rollback --to baseline --force");
    awaitWrites(Site.B, Instant.now());
  }

  @Test
  void sourceWithTheVotersReopensAfterTheLossOfATargetThatNeverOpened() throws Exception {
    startMigration("view");
    startWriters(startRouters());
    cluster.runCommand("migrate advance --to read-flip");
    DATABASES.forEach(database -> blockChange(Site.B, database, "NEW.is_serving"));
    Process advance = startProcess("migrate advance --to site-cutover");
    awaitCondition(
        Site.B,
        DATABASES.getFirst(),
        "count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ '^SELECT twoshape.install_epoch'");
    listNodeIds(Site.B).parallelStream().forEach(nodes.nodes()::killNode);
    serverB.crash();
    advance.destroyForcibly().waitFor();
    assertThat(nodes.getStatus().primarySite()).isEqualTo(Site.B);
    assertThat(nodes.getStatus().controlLeaderId()).isIn(listNodeIds(Site.A));

    String output = promoteSite(Site.A);

    assertThat(checkLostWrites(Site.A, Site.B, output, Instant.MIN)).isEmpty();
    assertThat(output).doesNotContain("audit");
    cluster.runCommand("migrate advance --to contract --force --yes");
  }

  @Test
  void oldSiteReopensInContractWithoutTheRetiredColumn() throws Exception {
    startMigration("table");
    insertValue(Site.A, "note", "old at a");
    startWriters();
    cluster.runCommand("migrate advance --to contract --force --yes");
    awaitWrites(Site.B, Instant.now());
    stopStream(Site.A);
    listNodeIds(Site.B).parallelStream().forEach(nodes.nodes()::killNode);
    serverB.crash();
    Instant lossTime = Instant.now();

    String output = promoteSite(Site.A);

    assertThat(output).contains("in phase " + Phase.CONTRACT);
    assertThatThrownBy(() -> insertValue(Site.A, "note", "refused"))
        .hasMessageContaining("the old shape of this table is closed");
    insertValue(Site.A, "remark", "new at a");
    cluster.runCommand("migrate cleanup --force");
    awaitWrites(Site.A, Instant.now());
    assertThat(listValues(Site.A, "remark")).containsExactly("old at a", "new at a");
    assertThat(checkLostWrites(Site.A, Site.B, output, lossTime)).isNotEmpty();
  }

  @Test
  @ExpectedFailure("the restored nodes follow the new leader")
  void controlNodesThatAreRestoredFromBeforeACutoverFollowTheNewLeader() throws IOException {
    startMigration("view");
    restartSiteA(FileTrees::copyTree);
    cluster.runCommand("migrate advance --to site-cutover");
    await().atMost(TestCluster.TIMEOUT).until(() -> hasLeader(Site.B));
    List<ProcessHandle> frozen =
        listNodeIds(Site.B).stream()
            .map(id -> nodes.nodes().findProcess(id).orElseThrow())
            .toList();
    resources.add(() -> sendSignal(frozen, Posix.SIGCONT));
    sendSignal(frozen, Posix.SIGSTOP);
    restartSiteA(
        (data, backup) -> {
          FileTrees.deleteTree(data);
          FileTrees.copyTree(backup, data);
        });
    await().atMost(TestCluster.TIMEOUT).until(() -> hasLeader(Site.A));

    sendSignal(frozen, Posix.SIGCONT);

    await("the restored nodes follow the new leader")
        .atMost(Duration.ofSeconds(8))
        .during(Duration.ofSeconds(3))
        .until(() -> hasLeader(Site.B) && !hasLeader(Site.A));
  }

  private void startMigration(String access) throws IOException {
    String plan =
        """
        {name: move, table: commits, from: v1, to: v2, target_site: b, access: %s,
         operations: [rename_column: {from: note, to: remark}]}
        """
            .formatted(access);
    cluster.runCommand("migrate start " + Files.writeString(root.resolve("plan.yaml"), plan));
  }

  /** Loses site a twice in {@code phase}: during the copy of the last shard, and after it. */
  private void promoteTargetAfterARefusal(Phase phase) throws Exception {
    String database = DATABASES.getLast();
    // The copy of this row waits for an advisory lock at the target.
    runSql(
        Site.A,
        database,
        "owner",
        """
        CREATE TABLE public.delayed (id int PRIMARY KEY CHECK (pg_advisory_xact_lock_shared(id) IS NOT NULL));
        INSERT INTO public.delayed VALUES (7)
        """);
    insertValue(Site.A, "note", "old at a");
    startWriters();
    try (SqlSession lockHolder = connectAsDriver(Site.B, database)) {
      lockHolder.execute("SELECT pg_advisory_lock(7)");
      startMigration("table");
      cluster.runCommand("migrate advance --to " + phase);
      awaitCondition(
          Site.B,
          database,
          "count(*) > 0 FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted");
      crashSiteA();
      assertThat(runCommand("cluster promote --lost-site a --accept-loss --yes", 1).errors())
          .contains("the copy at site b is incomplete");
      DATABASES.forEach(name -> assertClosed(Site.B, name));
    }
    serverA.start();
    cluster.runCommand("node start --host 127.0.0.1");
    awaitWrites(Site.A, Instant.now());
    if (phase == Phase.DUAL_SHAPE) {
      insertValue(Site.A, "remark", "new at a");
    }
    awaitCarriedState();
    awaitCondition(
        Site.B,
        database,
        "count(*) = %d FROM public.commits WHERE token = ''"
            .formatted(phase == Phase.DUAL_SHAPE ? 2 : 1));
    stopStream(Site.B);
    crashSiteA();
    Instant lossTime = Instant.now();

    String output = promoteSite(Site.B);

    assertThat(checkLostWrites(Site.B, Site.A, output, lossTime)).isNotEmpty();
    assertThat(output).contains("in phase " + phase);
    insertValue(Site.B, "note", "old at b");
  }

  private void crashSiteA() throws InterruptedException {
    listNodeIds(Site.A).parallelStream().forEach(nodes.nodes()::killNode);
    serverA.crash();
  }

  private void insertValue(Site site, String column, String value) {
    runSql(
        site,
        DATABASES.getLast(),
        "app",
        "INSERT INTO public.commits (token, %s) VALUES ('', '%s')".formatted(column, value));
  }

  /** Returns {@code column} at {@code site}, for the rows of {@link #insertValue}. */
  private List<String> listValues(Site site, String column) {
    try (SqlSession session = getServer(site).connect(DATABASES.getLast(), "app")) {
      return session.queryTexts(
          "SELECT %s FROM public.commits WHERE token = '' ORDER BY id".formatted(column));
    }
  }

  /** Makes each change of is_serving wait until its timeout, if it meets {@code condition}. */
  private void blockChange(Site site, String database, String condition) {
    awaitCarriedState();
    runSql(
        site,
        database,
        "twoshape",
        """
        CREATE FUNCTION twoshape.delay_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); RETURN NEW; END';
        CREATE TRIGGER delay_change BEFORE UPDATE OF is_serving ON twoshape.control
        FOR EACH ROW WHEN (%s) EXECUTE FUNCTION twoshape.delay_change()
        """
            .formatted(condition));
  }

  /** Returns the command's output, once every writer has reached {@code survivor}. */
  private String promoteSite(Site survivor) throws Exception {
    Path output = root.resolve("promotion.txt");
    Process command =
        cluster
            .buildCommand("cluster promote --accept-loss --yes --lost-site " + survivor.getOther())
            .redirectOutput(output.toFile())
            .start();
    resources.add(command::destroyForcibly);
    List<String> errors = new ArrayList<>();
    Instant confirmationTime = Instant.now();
    for (String line : (Iterable<String>) command.errorReader().lines()::iterator) {
      errors.add(line);
      if (line.startsWith("A promotion cannot be undone")) {
        confirmationTime = Instant.now();
      }
    }
    assertThat(command.waitFor()).as("%s", errors).isZero();
    System.out.printf(
        "%sEvery writer had resumed %s after the confirmation.%n",
        Files.readString(output),
        Duration.between(confirmationTime, awaitWrites(survivor, confirmationTime)));
    return Files.readString(output);
  }

  /** Kills the first node of site b that leads, while it is the only voter. */
  private int killNewLeader() {
    NodeHttpClient http = new NodeHttpClient(nodes.getDirectory());
    while (true) {
      for (int id : listNodeIds(Site.B)) {
        if (isLeading(http, id)) {
          nodes.nodes().killNode(id);
          return id;
        }
      }
    }
  }

  private boolean hasLeader(Site site) {
    NodeHttpClient http = new NodeHttpClient(nodes.getDirectory());
    return listNodeIds(site).stream().anyMatch(id -> isLeading(http, id));
  }

  private boolean isLeading(NodeHttpClient http, int nodeId) {
    NodeEntry node = nodes.getDirectory().getConfig().getNode(nodeId);
    try {
      return http.sendRequest(node, "GET", "/v1/promotion", null, ControlCopy.class).leading();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills the nodes of site a, changes each data directory, and starts them again. */
  private void restartSiteA(BiConsumer<Path, Path> onDataAndBackup) {
    List<Integer> ids = listNodeIds(Site.A);
    ids.forEach(nodes.nodes()::killNode);
    ids.forEach(
        id ->
            onDataAndBackup.accept(
                nodes.getDirectory().resolveDataDirectory(id), root.resolve("backup-" + id)));
    ids.forEach(id -> cluster.runCommand("node start --id " + id));
  }

  private void assertLostWritesAreExported(Site lostSite, String output, Instant lossEnd) {
    List<TimedSqlWriters.Write> lost =
        checkLostWrites(lostSite.getOther(), lostSite, output, lossEnd);
    assertThat(lost).isNotEmpty();
    assertThat(runCommand("export --lost-site " + lostSite, 0).output())
        .contains(lost.stream().map(TimedSqlWriters.Write::token).toList());
    assertThatThrownBy(() -> checkLostWrites(lostSite.getOther(), lostSite, output, Instant.MIN))
        .as("a check that permits no loss")
        .isInstanceOf(AssertionError.class);
  }

  private List<TimedSqlWriters.Write> checkLostWrites(
      Site primary, Site lostSite, String output, Instant lossEnd) {
    List<Instant> lossStarts = parseLossStarts(output);
    List<TimedSqlWriters.Write> lost = new ArrayList<>();
    for (int shard = 0; shard < DATABASES.size(); shard++) {
      try (SqlSession session = getServer(primary).connect(DATABASES.get(shard), "app")) {
        lost.addAll(
            writers
                .get(shard)
                .checkLostWrites(session, getPort(lostSite), lossStarts.get(shard), lossEnd));
      }
    }
    return lost;
  }

  private static List<Instant> parseLossStarts(String output) {
    List<Instant> starts =
        SHARD_LINE
            .matcher(output)
            .results()
            .map(
                line ->
                    line.group(2).equals("nothing") ? Instant.MAX : Instant.parse(line.group(1)))
            .toList();
    assertThat(starts).as(output).hasSameSizeAs(DATABASES);
    return starts;
  }

  /** Makes the primary acknowledge writes that {@code standby} never gets. */
  private void stopStream(Site standby) {
    for (String database : DATABASES) {
      runSql(standby, database, "admin", "ALTER SUBSCRIPTION twoshape DISABLE");
      awaitCondition(standby, database, "twoshape.find_apply_worker() IS NULL");
    }
    awaitWrites(standby.getOther(), Instant.now());
  }

  private void awaitCarriedState() {
    DATABASES.forEach(
        database -> awaitCondition(Site.B, database, "twoshape.find_incomplete_reason(0) IS NULL"));
  }

  private void awaitFence(Site site) {
    for (String database : DATABASES) {
      awaitCondition(
          site, database, "is_fenced AND peer_promotion_epoch > 0 FROM twoshape.control");
      assertClosed(site, database);
    }
  }

  private void assertClosed(Site site, String database) {
    assertThatThrownBy(() -> runSql(site, database, "app", "SELECT"))
        .hasMessageContaining("permission denied");
  }

  /** A seal ignores the driver's sessions. */
  private SqlSession connectAsDriver(Site site, String database) {
    return new SqlSession(
        getServer(site).createUrl(database, "twoshape"), "twoshape test", TestCluster.TIMEOUT);
  }

  private void awaitCondition(Site site, String database, String condition) {
    try (SqlSession session = connectAsDriver(site, database)) {
      await(condition)
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          // A copy that starts again drops the target's tables under the query.
          .ignoreExceptions()
          .until(() -> session.queryBoolean("SELECT " + condition));
    }
  }

  private Instant awaitWrites(Site site, Instant since) {
    return Collections.max(
        writers.stream().map(each -> each.awaitWrites(getPort(site), since)).toList());
  }

  /** Each shard gets a writer with both hosts, and two without a timeout through each pooler. */
  private void startWriters(TestPooler... poolers) {
    for (int shard = 0; shard < DATABASES.size(); shard++) {
      List<String> urls = new ArrayList<>();
      urls.add(
          "jdbc:postgresql://127.0.0.1:%s,127.0.0.1:%s/%s?sslmode=disable&connectTimeout=2&socketTimeout=3"
              .formatted(getPort(Site.A), getPort(Site.B), DATABASES.get(shard)));
      for (TestPooler pooler : poolers) {
        String url = "jdbc:postgresql://" + pooler.createUrl("shard" + shard, "app");
        urls.addAll(List.of(url + "?prepareThreshold=0", url + "?preferQueryMode=simple"));
      }
      writers.add(new TimedSqlWriters(urls));
    }
    awaitWrites(Site.A, Instant.now());
  }

  /** Starts two tiers, and returns the applications' PgBouncer. */
  private TestPooler startRouters() throws Exception {
    runSql(Site.B, "postgres", "admin", "CREATE DATABASE twoshape_priming");
    TestPooler front = new TestPooler(serverA, "server_check_delay = 3600\ndefault_pool_size = 4");
    resources.add(front);
    TestPooler databaseSide = new TestPooler(serverB);
    resources.add(databaseSide);
    String route = "route --pgbouncer postgresql://twoshape@%s --file %s ";
    var _ =
        startProcess(
            route.formatted(databaseSide.getConsoleUrl(), databaseSide.getPoolFile())
                + "--name site-b --beside b");
    var _ =
        startProcess(
            route.formatted(front.getConsoleUrl(), front.getPoolFile())
                + "--name front --role app --via b="
                + databaseSide.getConsoleUrl().getSingleAddress());
    return front;
  }

  private static boolean isHealthy(HealthCheckServer health, Site site) throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create("http://127.0.0.1:%s/primary/1/%s".formatted(health.getPort(), site))
                .toURL()
                .openConnection();
    return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
  }

  private static void sendSignal(List<ProcessHandle> processes, int signal) {
    processes.stream()
        .filter(ProcessHandle::isAlive)
        .forEach(process -> Posix.sendSignal(process, signal));
  }

  private List<Integer> listNodeIds(Site site) {
    return nodes.getDirectory().getConfig().nodes().stream()
        .filter(node -> node.site() == site)
        .map(NodeEntry::id)
        .toList();
  }

  private List<DatabaseUrl> listUrls(Site site) {
    return DATABASES.stream()
        .map(database -> getServer(site).createUrl(database, "twoshape"))
        .toList();
  }

  private TestServer getServer(Site site) {
    return site == Site.A ? serverA : serverB;
  }

  private int getPort(Site site) {
    return listUrls(site).getFirst().port();
  }

  private void runSql(Site site, String database, String user, String sql) {
    try (SqlSession session = getServer(site).connect(database, user)) {
      session.execute(sql);
    }
  }

  private CommandRun runCommand(String arguments, int expectedExitStatus) {
    return CommandRun.runProcess(cluster.buildCommand(arguments))
        .assertExitStatus(expectedExitStatus);
  }

  private Process startProcess(String arguments) throws IOException {
    Process process =
        cluster
            .buildCommand(arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve("commands.log").toFile()))
            .start();
    resources.add(process::destroyForcibly);
    return process;
  }
}
