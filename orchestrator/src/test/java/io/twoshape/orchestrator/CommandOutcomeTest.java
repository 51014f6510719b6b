package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command's result is true, and no step follows a reported failure. */
class CommandOutcomeTest {
  private static final Command.Advance CUTOVER = new Command.Advance(Phase.SITE_CUTOVER, false);
  private static final Command.Advance CONTRACT = new Command.Advance(Phase.CONTRACT, false);
  private static final Command.Rollback ROLLBACK = new Command.Rollback(null, false);

  private final ControlCluster cluster = new ControlCluster(4);
  private final ScriptedStore store = cluster.store;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contractDoesNotCommitAfterItsCallerHasStoppedPolling(boolean leaderChanges) {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    store.idleTime = Duration.ZERO;
    CommandRequest request = cluster.assertBlocked(CONTRACT, "shape-quiet");
    if (leaderChanges) {
      cluster.restartMember(cluster.getLeader());
    }

    store.idleTime = Duration.ofDays(1);

    assertDroppedWithoutStep(request);
    cluster.runCommand(CONTRACT);
  }

  @Test
  void changingShapeUsageDoesNotRestartASlowPreflight() {
    store.preparationDelay = Duration.ofMillis(700);
    cluster.startCommand(ControlCluster.createPlan(1, Site.B));
    for (int readCount = 1; readCount <= 50; readCount++) {
      store.shapeUsage = List.of(new ShapeUsage("job", "shipments", "v1", 1000, readCount, 0, 0));
      cluster.world.runFor(Duration.ofMillis(100));
    }

    assertThat(cluster.getEpoch().phase()).isEqualTo(Phase.EXPAND);
  }

  @Test
  void discardDoesNotCommitWithoutAnAttachedCaller() {
    cluster.migrateTo(Phase.EXPAND);
    cluster.runCommand(ROLLBACK);

    assertDroppedWithoutStep(cluster.startCommand(new Command.Discard(true)));
  }

  @Test
  void detachDoesNotCommitWithoutAnAttachedCaller() {
    cluster.migrateTo(Phase.CONTRACT);
    cluster.awaitPurge();

    assertDroppedWithoutStep(cluster.startCommand(new Command.Detach()));
  }

  @Test
  void abandonedCommandTakesItsReversibleStepsOnly() {
    cluster.migrateTo(Phase.EXPAND);
    CommandRequest request = cluster.startCommand(CONTRACT);
    cluster.runForSeconds(20);

    cluster.assertRefused(request, "in phase site-cutover with primary site b");
  }

  @Test
  void cutoverDoesNotRunAfterItsTimeoutPassedWithoutAControlLeader() {
    cluster.migrateTo(Phase.READ_FLIP);
    store.reversePathBlocked = true;
    CommandRequest request = cluster.startRequest(createRequest(CUTOVER, 0, 3000));
    cluster.runForSeconds(1);
    cluster.members.forEach(member -> member.process.crash());
    store.reversePathBlocked = false;
    cluster.runForSeconds(5);
    cluster.members.forEach(cluster::restartMember);
    cluster.runForSeconds(10);

    assertThat(cluster.getStatus().switches()).isEqualTo(new Status.Cutovers(0, 0, 0));
    cluster.assertRefused(request, "timed out in phase read-flip with primary site a");
  }

  @Test
  void cutoverThatIsDecidedIsReportedAsPendingAndNotAsCancelled() {
    cluster.migrateTo(Phase.READ_FLIP);
    store.getShard(Site.B, 1).stallsAt = epoch -> epoch.primarySite() == Site.B;
    CommandRequest request = cluster.startRequest(createRequest(CUTOVER, 0, 5000));
    cluster.waitUntil(() -> cluster.getEpoch().sealed());

    cluster.assertRefused(
        new Command.Cancel(), "committed, in phase site-cutover with primary site b");

    assertThat(cluster.awaitResult(request))
        .isInstanceOfSatisfying(
            CommandResult.Refused.class,
            refused ->
                assertThat(refused.reason())
                    .contains(
                        "primary site b", "committed but still pending", "waiting for shard 1")
                    .doesNotContain("cancelled"));
    store.releaseShards();
    cluster.waitUntil(() -> store.countWritableShards(Site.B) == ScriptedStore.SHARD_COUNT);
  }

  @Test
  void cancellationByIdLeavesAnotherOperatorsGoalAndRefusesADelayedRequest() {
    cluster.migrateTo(Phase.READ_FLIP);
    store.reversePathBlocked = true;
    CommandRequest other = cluster.assertBlocked(CUTOVER, "reverse-path");
    CommandRequest delayed = cluster.createRequest(ROLLBACK);

    cluster.runCommand(new Command.Cancel(delayed.id()));

    cluster.assertRefused(delayed, "cancelled by alice before it started");
    cluster.assertRefused(new Command.Cancel(delayed.id()), "has already ended");
    store.reversePathBlocked = false;
    cluster.assertDone(other);
  }

  @Test
  void rollbackIssuedBeforeAnotherOneCommittedIsRefused() {
    cluster.migrateTo(Phase.READ_FLIP);
    cluster.runForSeconds(1);
    cluster.assertDone(createRequest(ROLLBACK, 500, CommandRequest.NO_TIMEOUT));

    cluster.assertRefused(
        createRequest(ROLLBACK, 500, CommandRequest.NO_TIMEOUT), "concurrent command");

    assertThat(cluster.getEpoch().phase()).isEqualTo(Phase.BACKFILL);
    cluster.runForSeconds(1);
    cluster.assertDone(createRequest(ROLLBACK, 500, CommandRequest.NO_TIMEOUT));
  }

  @Test
  void rollbackIsRefusedWhileAnotherOneIsPending() {
    cluster.migrateTo(Phase.READ_FLIP);
    store.getShard(Site.A, 1).stallsAt = epoch -> epoch.phase() == Phase.BACKFILL;
    CommandRequest first = cluster.startCommand(ROLLBACK);
    cluster.runForSeconds(1);

    cluster.assertRefused(ROLLBACK, "concurrent command");

    store.releaseShards();
    cluster.assertDone(first);
  }

  @Test
  void pauseStopsAWaitingCutoverAcrossAFailover() {
    cluster.migrateTo(Phase.READ_FLIP);
    store.reversePathBlocked = true;
    CommandRequest request = cluster.assertBlocked(CUTOVER, "reverse-path");

    cluster.runCommand(new Command.Pause());
    store.reversePathBlocked = false;
    cluster.restartMember(cluster.getLeader());
    cluster.runForSeconds(10);

    assertThat(cluster.getEpoch().primarySite()).isEqualTo(Site.A);
    assertThat(cluster.getStatus().blocker()).startsWith("pause");
    cluster.runCommand(new Command.Resume());
    cluster.assertDone(request);
  }

  @Test
  void drainThatWasUndoneIsNotReportedAsDone() {
    store.movesHeld = true;
    CommandRequest drain = cluster.assertBlocked(new Command.DrainNode(11), "node 11 still holds");

    cluster.runCommand(new Command.UndoDrain(11));

    cluster.assertRefused(drain, "was undone");
  }

  @Test
  void refusedPlanAdvisesADiscardOfItsOwnTable() {
    cluster.runCommand(ControlCluster.createSchema("invoices"));
    for (String table : List.of("orders", "invoices")) {
      cluster.runCommand(createAddColumnPlan(table, "note"));
      cluster.runCommand(ROLLBACK);
    }

    cluster.assertRefused(
        createAddColumnPlan("orders", "remark"), "'migrate discard --table orders'");
    cluster.runCommand(new Command.Discard(true, "orders"));

    cluster.runCommand(createAddColumnPlan("orders", "remark"));
    assertThat(cluster.getEpoch().findTable("invoices").hasTwoReadableShapes()).isTrue();
  }

  private static Command.Start createAddColumnPlan(String table, String column) {
    return new Command.Start(
        "plan.yaml",
        "{name: add, table: %s, from: v1, to: v2, operations: [add_column: {column: %s, type: text}]}"
            .formatted(table, column));
  }

  private CommandRequest createRequest(Command command, long ageMillis, long timeoutMillis) {
    return new CommandRequest(
        cluster.createRequest(command).id(),
        "alice",
        CommandRequest.ANY_EPOCH,
        command,
        ageMillis,
        timeoutMillis);
  }

  private void assertDroppedWithoutStep(CommandRequest request) {
    Epoch expectedEpoch = cluster.getEpoch();
    cluster.runForSeconds(15);
    assertThat(cluster.getEpoch()).isEqualTo(expectedEpoch);
    assertThat(cluster.getStatus().goal()).isEmpty();
    cluster.assertRefused(request, "stopped polling before an irreversible step");
  }
}
