package io.twoshape.contract;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What the orchestrator relies on. A driver's test extends this, which takes the orchestrator's
 * role.
 */
public abstract class DriverContract {
  private static final String PLAN =
      "{name: add, table: items, from: v1, to: v2, target_site: b, operations: [add_column: {column: size, type: integer}]}";
  private static final Transition ADVANCE = new Transition.Advance(true);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int POLL_COUNT_MAX = 6000;

  /** How long a test watches for something that must not happen. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(2);

  private final DatabaseFixture database;
  private final Queue<ShardStatus> deliveredStatuses = new ConcurrentLinkedQueue<>();
  private Epoch epoch = Epoch.INITIAL;
  private int leaderIndex = 1;
  private long term;

  protected DriverContract(DatabaseFixture database) {
    this.database = database;
  }

  @BeforeEach
  protected final void startFirstTerm() {
    startNextTerm();
    takeStep(new Transition.CreateTables(database.listInitialTables()));
  }

  @AfterEach
  protected final void closeDatabase() {
    database.close();
  }

  @Test
  protected final void sealRefusesBothSitesAndHandoverOpensTheTargetWithEveryWrite() {
    advanceToReadFlip();
    insertRow(Site.A, "1");
    assertClosed(Site.B);
    sealAndDrain(ADVANCE);
    assertClosed(Site.A);
    assertClosed(Site.B);
    takeStep(new Transition.HandOver());
    insertRow(Site.B, "2");
    assertClosed(Site.A);

    awaitEpoch(Site.A);
    sealAndDrain(new Transition.Rollback(true, false));
    takeStep(new Transition.HandOver());
    assertThat(database.tryListKeys(Site.A, epoch)).contains(List.of("1", "2"));
  }

  @Test
  protected final void targetReportsNoDrainWhileItLacksAWrite() {
    advanceToReadFlip();
    Runnable repair = database.blockStream();
    insertRow(Site.A, "1");
    takeStep(ADVANCE);
    assertNotReported(Site.B);
    repair.run();
    awaitEpoch(Site.B);
    takeStep(new Transition.HandOver());
    assertThat(database.tryListKeys(Site.B, epoch)).contains(List.of("1"));
  }

  @Test
  protected final void nextTermAbortsAnInheritedSeal() {
    advanceToReadFlip();
    sealAndDrain(ADVANCE);
    runOnLeader(ShardDriver::endTerm);
    startNextTerm();
    takeStep(new Transition.Abort());
    insertRow(Site.A, "1");
    assertClosed(Site.B);
  }

  @Test
  protected final void nextTermOpensTheTargetOfAnUndeliveredDecision() {
    advanceToReadFlip();
    insertRow(Site.A, "1");
    sealAndDrain(ADVANCE);
    runOnLeader(ShardDriver::endTerm);
    epoch = epoch.handOver();
    startNextTerm();
    awaitEpoch(Site.B);
    assertThat(database.tryListKeys(Site.B, epoch)).contains(List.of("1"));
  }

  @Test
  protected final void deposedLeaderWithAnOldEpochCannotReopenTheSource() {
    advanceToReadFlip();
    Epoch oldEpoch = epoch;
    startNextTerm();
    sealAndDrain(ADVANCE);
    takeStep(new Transition.HandOver());
    runOnNode(
        0,
        shards -> {
          shards.endTerm();
          shards.startTerm(1, _ -> {});
        });
    database.runFor(OBSERVATION_TIME);
    assertThat(database.tryInsert(Site.A, oldEpoch, "stale")).isFalse();
    insertRow(Site.B, "1");
  }

  @Test
  protected final void workOfAnOldTermOrEpochDoesNotRun() {
    advanceToReadFlip();
    startNextTerm();
    runWork(3);
    runOnNode(0, shards -> shards.assignWork(createOrder(epoch.number(), 5)));
    runOnLeader(shards -> shards.assignWork(createOrder(epoch.number() - 1, 5)));
    database.runFor(OBSERVATION_TIME);
    assertThat(deliveredStatuses).noneMatch(status -> hasVerified(status, 5));
    runWork(5);
  }

  @Test
  protected final void failedInstallationIsReportedAndRetried() {
    Transition expand = planExpand();
    Runnable repair = database.blockInstallation();
    commitEpoch(expand);
    waitUntil("a problem", () -> listProblems().toString().contains("shard 0 at site a"));
    assertNotReported(Site.A);
    repair.run();
    awaitEpoch(Site.A);
    waitUntil("no problem", () -> listProblems().isEmpty());
  }

  @Test
  protected final void rollbackSupersedesAnEpochThatWasNeverInstalled() {
    Transition expand = planExpand();
    Runnable repair = database.blockInstallation();
    commitEpoch(expand);
    assertNotReported(Site.A);
    commitEpoch(new Transition.Rollback(true, false));
    repair.run();
    awaitEpoch(Site.A);
    insertRow(Site.A, "1");
  }

  private void advanceToReadFlip() {
    takeStep(planExpand());
    takeStep(ADVANCE);
    takeStep(ADVANCE);
    runWork(1);
    takeStep(ADVANCE);
    awaitEpoch(Site.B);
  }

  private Transition planExpand() {
    Plan plan = Plan.parse("plan.yaml", PLAN);
    Table table =
        database
            .callDriver(leaderIndex, driver -> driver)
            .inspectPlan("plan.yaml", PLAN, epoch)
            .stream()
            .findFirst()
            .orElseGet(() -> plan.selectTable(epoch.tables()));
    return new Transition.Expand(plan.attach(table, epoch.number() + 1), true);
  }

  /** Moves leadership to the other node. The earlier leader is not told. */
  private void startNextTerm() {
    leaderIndex = 1 - leaderIndex;
    term++;
    runOnLeader(
        shards -> {
          shards.installEpoch(epoch);
          shards.startTerm(term, deliveredStatuses::add);
          shards.assignWork(createOrder(epoch.number(), 0));
        });
  }

  private void sealAndDrain(Transition transition) {
    AtomicBoolean refreshed = new AtomicBoolean();
    runOnLeader(shards -> shards.refreshStatuses(Set.of(Site.values()), () -> refreshed.set(true)));
    waitUntil("fresh statuses", refreshed::get);
    takeStep(transition);
    awaitEpoch(epoch.primarySite().getOther());
  }

  private void takeStep(Transition transition) {
    var query =
        new DatabaseDriver.GateQuery(
            transition, epoch, Transitions.applyTransition(epoch, transition), false, false);
    waitUntil(
        "open gates",
        () ->
            database.callDriver(leaderIndex, driver -> driver.listGates(query)).stream()
                .allMatch(Gate::open));
    commitEpoch(transition);
    awaitEpoch(epoch.primarySite());
  }

  private void commitEpoch(Transition transition) {
    epoch = Transitions.applyTransition(epoch, transition);
    runOnLeader(
        shards -> {
          shards.installEpoch(epoch);
          shards.assignWork(createOrder(epoch.number(), 0));
        });
  }

  private void runWork(long rewriteId) {
    runOnLeader(shards -> shards.assignWork(createOrder(epoch.number(), rewriteId)));
    waitUntil(
        "a clean verification",
        () -> deliveredStatuses.stream().anyMatch(status -> hasVerified(status, rewriteId)));
  }

  /** Orders rewrite {@code rewriteId} and the verification after it; nothing if it is 0. */
  private static WorkOrder createOrder(long epochNumber, long rewriteId) {
    long verificationId = rewriteId == 0 ? 0 : rewriteId + 1;
    return new WorkOrder(
        epochNumber, 1, rewriteId, verificationId, false, 0, WorkPriority.SPEED, 0, verificationId);
  }

  private static boolean hasVerified(ShardStatus status, long rewriteId) {
    return status.work().verification().id() == rewriteId + 1
        && status.work().verification().isClean();
  }

  private void insertRow(Site site, String key) {
    assertThat(database.tryInsert(site, epoch, key)).as("insert at site %s", site).isTrue();
  }

  private void assertClosed(Site site) {
    assertThat(database.tryInsert(site, epoch, "refused")).isFalse();
    assertThat(database.tryListKeys(site, epoch)).isEmpty();
  }

  private void assertNotReported(Site site) {
    database.runFor(OBSERVATION_TIME);
    assertThat(hasReportedEpoch(site)).isFalse();
  }

  private void awaitEpoch(Site site) {
    waitUntil("epoch " + epoch.number() + " at site " + site, () -> hasReportedEpoch(site));
  }

  private boolean hasReportedEpoch(Site site) {
    return deliveredStatuses.stream()
        .anyMatch(status -> status.site() == site && status.epoch() == epoch.number());
  }

  private List<String> listProblems() {
    return database.callDriver(leaderIndex, driver -> driver.listProblems(epoch));
  }

  private void waitUntil(String expected, BooleanSupplier condition) {
    for (int pollCount = 0; !condition.getAsBoolean(); pollCount++) {
      assertThat(pollCount)
          .as(() -> "expected " + expected + "; problems: " + listProblems())
          .isLessThan(POLL_COUNT_MAX);
      database.runFor(POLL_INTERVAL);
    }
  }

  private void runOnLeader(Consumer<ShardDriver> action) {
    runOnNode(leaderIndex, action);
  }

  private void runOnNode(int nodeIndex, Consumer<ShardDriver> action) {
    var _ =
        database.callDriver(
            nodeIndex,
            driver -> {
              action.accept(driver.getShards());
              return true;
            });
  }
}
