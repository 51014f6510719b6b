package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.DatabaseStatistics;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.plan.Plan;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.awaitility.core.ConditionTimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard on two real servers, whose driver a test calls as the orchestrator would. */
final class DrivenShard implements AutoCloseable {
  static final Duration LOST_TIMEOUT = Duration.ofSeconds(1);
  static final Duration DRAIN_TIMEOUT = Duration.ofMillis(800);

  /** Takes effect with the next term. */
  volatile Duration drainTimeout = DRAIN_TIMEOUT;

  /** Only the orchestrator has the gate lossless, and to skip it is to pass --accept-loss. */
  boolean acceptsLoss = true;

  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int SEAL_COUNT_MAX = 5;
  private static final Logger LOG = LoggerFactory.getLogger(DrivenShard.class);

  final Shard shard;
  private final NettyEventLoop loop = new NettyEventLoop("control", Throwable::printStackTrace);
  private final Map<Site, TestServer> servers;
  private final List<SqlSession> sessions = new ArrayList<>();
  private PostgresDriver driver;
  private volatile Epoch epoch =
      Transitions.applyTransition(Epoch.INITIAL, new Transition.CreateTables(List.of()));
  private long term;
  private long workId;
  private boolean movesSite;
  private boolean paused;
  private double rowsPerSecondMax;

  DrivenShard() throws Exception {
    this(TestServer.getShared(Site.A), TestServer.getShared(Site.B));
  }

  DrivenShard(TestServer serverA, TestServer serverB) {
    HiddenFailures.startRecording();
    servers = Map.of(Site.A, serverA, Site.B, serverB);
    Map<Site, DatabaseUrl> urls =
        Map.copyOf(
            Maps.transformValues(
                servers, server -> server.createUrl(server.createDatabase(), server.driverRole)));
    shard = new Shard(urls.get(Site.A).database(), 0, urls);
    driver = loop.call(() -> new PostgresDriver(loop, List.of(shard), LOST_TIMEOUT, drainTimeout));
    startNextTerm();
  }

  /** Returns a session of {@code user} whose search_path is {@code path}. */
  SqlSession connect(Site site, String user, String path) {
    SqlSession session = servers.get(site).connect(shard.getUrl(site).database(), user);
    sessions.add(session);
    session.execute("SET search_path = " + path + "; RESET row_security");
    return session;
  }

  /** Runs {@code script} as the owner at site A, and lets role app use its tables. */
  void createTables(String script) {
    try (SqlSession owner = connect(Site.A, "owner", "public")) {
      owner.execute(
          script
              + "; GRANT ALL ON ALL TABLES IN SCHEMA public TO app; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO app");
    }
  }

  /** Queries as the superuser, whom no seal refuses. */
  List<String> queryAsAdmin(Site site, String sql) {
    try (SqlSession admin = connect(site, "admin", "public")) {
      return admin.queryTexts(sql);
    }
  }

  /** Runs a resource that pg_dump wrote for another cluster, and makes the database this one's. */
  void restoreDump(Site site, String resourceName) throws IOException {
    String script = readDump(resourceName);
    var _ =
        queryAsAdmin(
            site,
            "DO %s; UPDATE twoshape.control SET identity = %s"
                .formatted(
                    Sql.quoteText("BEGIN EXECUTE " + Sql.quoteText(script) + "; END"),
                    Sql.quoteText(shard.formatIdentity(site))));
  }

  static String readDump(String resourceName) throws IOException {
    try (InputStream dump = new GZIPInputStream(Resources.getResource(resourceName).openStream())) {
      return new String(dump.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  TestServer getServer(Site site) {
    return servers.get(site);
  }

  Epoch getEpoch() {
    return epoch;
  }

  long getTerm() {
    return term;
  }

  void endTerm() {
    runOnLoop(driver::endTerm);
  }

  void startNextTerm() {
    startNextTerm(shard.clusterId());
  }

  void startNextTerm(String clusterId) {
    runOnLoop(
        () -> {
          driver.endTerm();
          driver =
              new PostgresDriver(
                  loop, List.of(new Shard(clusterId, 0, shard.urls())), LOST_TIMEOUT, drainTimeout);
          driver.installEpoch(epoch);
          driver.startTerm(++term, _ -> {});
        });
    assignWork(0, 0, 0);
  }

  PlanInspector.Inspection inspectPlan(String text) {
    return new PlanInspector(Plan.parseTables("plan.yaml", text), epoch)
        .inspectShards(List.of(shard), 1000);
  }

  void startMigration(String text) {
    List<Plan> plans = Plan.parseTables("plan.yaml", text);
    PlanInspector.Inspection inspection = inspectPlan(text);
    assertThat(inspection.blockers()).isEmpty();
    movesSite = plans.getFirst().targetSite() == epoch.primarySite().getOther();
    applyTransition(
        new Transition.Expand(
            new PlanInspector(plans, epoch).attachPlans(inspection.tables()), movesSite));
  }

  void amendPlan(String text) {
    applyTransition(
        new Transition.Amend(
            Plan.amendTables(
                Plan.parseTables("plan.yaml", text),
                inspectPlan(text).tables(),
                epoch.number() + 1)));
  }

  void advanceTo(Phase phase) {
    while (epoch.phase() != phase) {
      if (epoch.phase() == Phase.BACKFILL) {
        assertThat(verifyRows().mismatch()).isEmpty();
      }
      takeStep(new Transition.Advance(movesSite));
    }
    finishPurge();
  }

  void rollBackTo(Phase phase) {
    while (epoch.phase() != phase) {
      takeStep(new Transition.Rollback(movesSite, false));
    }
  }

  void finishPurge() {
    if (Transitions.isPurging(epoch)) {
      assignWork(++workId, 0, 0);
      awaitStatus(epoch.primarySite(), status -> status.work().rewrite().id() == workId);
      applyTransition(new Transition.FinishPurge());
    }
  }

  void cleanUp() {
    takeStep(new Transition.Cleanup(null));
  }

  void setRateLimit(double rowsPerSecond) {
    rowsPerSecondMax = rowsPerSecond;
    assignWork(0, 0, 0);
  }

  void setPaused(boolean shouldPause) {
    paused = shouldPause;
    assignWork(0, 0, 0);
  }

  ShardStatus.Verification verifyRows() {
    startVerification();
    return finishVerification();
  }

  void startVerification() {
    assignWork(0, ++workId, 0);
  }

  /** Orders the last verification again, as a new term does, and waits for it. */
  ShardStatus.Verification finishVerification() {
    assignWork(0, workId, 0);
    awaitStatus(
        epoch.primarySite(),
        status ->
            status.work().verification().id() == workId && status.work().verification().done());
    return getStatus(epoch.primarySite()).work().verification();
  }

  long fenceLoss() {
    startLossScan();
    return finishLossScan();
  }

  void startLossScan() {
    assignWork(0, 0, ++workId);
  }

  long finishLossScan() {
    assignWork(0, 0, workId);
    awaitStatus(epoch.primarySite(), status -> status.work().loss().fenceId() == workId);
    return getStatus(epoch.primarySite()).work().loss().lossyCount();
  }

  /** Returns the reasons of the driver's closed gates before the next advance. */
  String describeBlockers() {
    return describeBlockers(new Transition.Advance(movesSite));
  }

  /** Returns the first such reasons that meet {@code condition}. A later call may return others. */
  String awaitBlockers(Predicate<String> condition) {
    AtomicReference<String> blockers = new AtomicReference<>();
    waitUntil(() -> condition.test(blockers.updateAndGet(_ -> describeBlockers())));
    return blockers.get();
  }

  List<String> listProblems() {
    return loop.call(() -> driver.listProblems(epoch));
  }

  /** A step that has met DDL reports its error until its next attempt. */
  void awaitNoProblem() {
    waitUntil(() -> listProblems().isEmpty());
  }

  /** Returns why a detach would need --accept-loss, as the waiting command sees it. */
  String describeDivergenceRisk() {
    return loop.call(
        () -> {
          var _ = driver.pollFault(new Transition.Detach(), epoch, false);
          return Optional.ofNullable(driver.getStatus(epoch.primarySite(), 0))
              .map(status -> driver.findDivergenceRisk(status).orElse(""))
              .orElse("the primary does not answer");
        });
  }

  Optional<String> findSealRefusal() {
    return loop.call(() -> driver.findSealRefusal());
  }

  DatabaseStatistics getStatistics(Site site) {
    return loop.call(() -> driver.listStatistics()).stream()
        .filter(statistics -> statistics.site() == site)
        .findFirst()
        .orElseThrow();
  }

  Duration getIdleTime(String table, String shape) {
    return loop.call(() -> driver.getIdleTime(table, shape));
  }

  boolean isLost(Site site) {
    return loop.call(() -> driver.getHealth(site, 0).lost());
  }

  ShardStatus getStatus(Site site) {
    return loop.call(() -> driver.getStatus(site, 0));
  }

  void awaitGates(Transition transition) {
    waitUntil(() -> requestGates(transition).isEmpty());
    if (Transitions.applyTransition(epoch, transition).sealed()) {
      awaitStatus(
          epoch.primarySite().getOther(),
          status -> status.epoch() == epoch.number() && status.replication().peerReachable());
    }
  }

  /** Commits an epoch, and does not wait for the databases. */
  void commitTransition(Transition transition) {
    commitEpoch(
        Transitions.applyTransition(
            epoch,
            transition instanceof Transition.Advance advance && acceptsLoss
                ? new Transition.Advance(advance.movesSite(), true)
                : transition));
  }

  void commitEpoch(Epoch next) {
    movesSite &= next.promotions().equals(epoch.promotions());
    epoch = next;
    runOnLoop(() -> driver.installEpoch(epoch));
    assignWork(0, 0, 0);
  }

  void applyTransition(Transition transition) {
    commitTransition(transition);
    awaitEpoch(epoch.primarySite());
  }

  void awaitEpoch(Site site) {
    waitUntil(() -> hasEpoch(site));
  }

  boolean hasEpoch(Site site) {
    ShardStatus status = getStatus(site);
    return status != null && status.epoch() == epoch.number();
  }

  void waitUntil(Callable<Boolean> condition) {
    try {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(2))
          .pollInSameThread()
          .until(condition);
    } catch (ConditionTimeoutException e) {
      throw new AssertionError(
          "at "
              + epoch.summarize()
              + ": "
              + listProblems()
              + (Transitions.isMigrating(epoch) && !epoch.sealed() ? describeBlockers() : ""),
          e);
    }
  }

  @Override
  public void close() {
    endTerm();
    // The message that stops the worker's jobs is still queued, and a closed loop would drop it.
    runOnLoop(() -> {});
    loop.close();
    sessions.forEach(SqlSession::close);
    for (Site site : Site.values()) {
      if (queryAsAdmin(site, "SELECT to_regnamespace('twoshape')").getFirst() != null) {
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .ignoreExceptions()
            .until(
                () ->
                    !queryAsAdmin(
                            site,
                            "SELECT twoshape.stop_replication('"
                                + shard.formatSlotName(site)
                                + "')")
                        .isEmpty());
      }
    }
    servers.forEach((site, server) -> server.releaseDatabase(shard.getUrl(site).database()));
    HiddenFailures.assertNoneRecorded(
        shard.urls().values().stream().map(DatabaseUrl::database).toList());
  }

  /** Repeats a seal that recent DDL makes a database refuse, as the orchestrator does. */
  void takeStep(Transition transition) {
    for (int attempt = 1; ; attempt++) {
      awaitGates(transition);
      commitTransition(transition);
      if (!epoch.sealed()) {
        awaitEpoch(epoch.primarySite());
        return;
      }
      waitUntil(() -> findSealRefusal().isPresent() || (hasEpoch(Site.A) && hasEpoch(Site.B)));
      Optional<String> refusal = findSealRefusal();
      if (refusal.isEmpty()) {
        applyTransition(new Transition.HandOver());
        return;
      }
      LOG.warn("attempt {} of a seal was refused: {}", attempt, refusal.get(), new Throwable());
      assertThat(refusal.get()).contains("since they were compared");
      assertThat(attempt).as("attempts of a seal: %s", refusal.get()).isLessThan(SEAL_COUNT_MAX);
      applyTransition(new Transition.Abort());
    }
  }

  /** Returns the reasons of the closed gates that status would show. */
  String describeBlockers(Transition transition) {
    return loop.call(() -> describeClosedGates(transition));
  }

  /** Returns the reasons of the closed gates for a command that waits at them. */
  String requestGates(Transition transition) {
    return requestGates(transition, false);
  }

  String requestGates(Transition transition, boolean force) {
    return loop.call(
        () ->
            driver
                .pollFault(transition, epoch, force)
                .orElseGet(() -> describeClosedGates(transition)));
  }

  /** Waits for the gates as a command does, and keeps polling them until the epoch changes. */
  void holdGates(Transition transition) {
    Epoch from = epoch;
    runOnLoop(
        () ->
            loop.scheduleRepeating(
                Duration.ofMillis(100),
                () -> {
                  if (epoch.equals(from)) {
                    var _ = driver.pollFault(transition, from, false);
                  }
                }));
    awaitGates(transition);
  }

  private String describeClosedGates(Transition transition) {
    Epoch next = Transitions.applyTransition(epoch, transition);
    return driver
        .listGates(new DatabaseDriver.GateQuery(transition, epoch, next, false, false))
        .stream()
        .filter(gate -> !gate.open())
        .map(gate -> gate.reason())
        .collect(Collectors.joining("\n"));
  }

  private void awaitStatus(Site site, Predicate<ShardStatus> condition) {
    waitUntil(() -> Optional.ofNullable(getStatus(site)).filter(condition).isPresent());
  }

  private void assignWork(long rewriteId, long verificationId, long lossFenceId) {
    runOnLoop(
        () ->
            driver.assignWork(
                new WorkOrder(
                    epoch.number(),
                    1,
                    rewriteId,
                    verificationId,
                    paused,
                    rowsPerSecondMax,
                    WorkPriority.SPEED,
                    lossFenceId,
                    workId)));
  }

  private void runOnLoop(Runnable task) {
    var _ = loop.call(Executors.callable(task));
  }
}
