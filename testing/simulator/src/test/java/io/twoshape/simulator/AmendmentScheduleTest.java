package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.protocol.Result;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.state.ShardChange;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AmendmentScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);
  private static final String PLAN = Shipments.PLANS.getFirst();
  private static final Command AMEND = new Command.Amend("plan", PLAN);

  private long writtenVersion;

  @BeforeEach
  void startWithTheOldTranslator() {
    writtenVersion =
        writeRow(createPut(KEY, "address", "2210 State Highway No 35, Wall, NJ 07719")).version();
    harness.runCommand(
        new Command.Start("plan", PLAN + "translator_versions: {postal-address: 2}"));
  }

  @Test
  void amendmentInMidBackfillFailsAStaleCompareAndSet() {
    startSlowBackfill();
    startLoad();
    Result.Found before = readRow("v2", KEY);
    assertThat(before.version()).isEqualTo(writtenVersion);
    assertThat(before.columns().get("unit")).isEqualTo("No 35");

    harness.runCommand(AMEND);
    Result.Found after = readRow("v2", KEY);
    assertThat(after.columns().get("unit")).isNull();
    assertThat(after.version())
        .isGreaterThan(writtenVersion)
        .isEqualTo(readRow("v1", KEY).version());
    assertThat(awaitResult(startConditionalPatch(writtenVersion), Result.Refused.class))
        .extracting(Result.Refused::code, Result.Refused::detail)
        .containsExactly(ErrorCode.VERSION_MISMATCH, after.version());
    assertThat(awaitResult(startConditionalPatch(after.version()), Result.Written.class).version())
        .isGreaterThan(after.version());
  }

  @Test
  void floorSurvivesARestartACutoverAndContract() {
    harness.runCommand(AMEND);
    Result.Found amended = readRow("v2", KEY);
    assertThat(amended.version()).isGreaterThan(writtenVersion);

    getStoreNodes(Site.A).forEach(node -> node.findReplica(0).group().requestCheckpoint());
    runMillis(500);
    getStoreNodes(Site.A).forEach(SimNode::losePower);
    getStoreNodes(Site.A).forEach(cluster::restartNode);
    assertThat(readRow("v2", KEY)).isEqualTo(amended);
    harness.finishMigrations(1);
    assertThat(readRow("v2", KEY)).isEqualTo(amended);
  }

  @Test
  void amendmentClosesTheVerificationGateOfContract() {
    advanceTo(Phase.SITE_CUTOVER);
    harness.runCommand(new Command.Pause());
    harness.runCommand(AMEND);
    Submission contract = submitAdvance(Phase.CONTRACT);
    runMillis(300);
    harness.runCommand(new Command.Pause());
    runMillis(3000);
    assertThat(getStatus().nextStep().gates())
        .filteredOn(gate -> !gate.open())
        .extracting(Gate::name)
        .contains("verification");

    harness.runCommand(new Command.Resume());
    harness.awaitSuccess(contract);
    assertThat(listChanges(0, ShardChange.FinishVerification.class)).hasSize(2);

    Submission lateAmendment = harness.submitCommand(AMEND);
    waitUntil(lateAmendment::isFinished);
    assertThat(lateAmendment.getLastResult())
        .isInstanceOf(CommandResult.Refused.class)
        .asString()
        .contains("no migration is in progress");
  }

  @Test
  void amendmentNeverComesBetweenASealAndItsDecision() {
    advanceTo(Phase.READ_FLIP);
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().sealed());
    long sealEpoch = getEpoch().number();
    harness.runCommand(AMEND);

    assertThat(getEpoch().primarySince()).isEqualTo(sealEpoch + 1);
    assertThat(getEpoch().tables().getFirst().migration().attempt()).isEqualTo(sealEpoch + 2);
    assertThat(readRow("v2", KEY).version()).isGreaterThan(writtenVersion);
  }

  @Test
  void rolledBackBackfillFreesItsSourceGeneration() {
    startSlowBackfill();
    rollBackTo(Phase.DUAL_SHAPE);
    assertThat(waitForLeader(Site.A, 0).getStores().dumpShard(0)).hasSize(2);

    runMillis(15_000);
    for (SimNode node : cluster.getNodes(NodeInfo.Role.STORE)) {
      assertThat(getTable(node).hasRewriteCursor()).isFalse();
      assertThat(node.getStores().dumpShard(0)).hasSize(1);
    }
  }

  private CompletableFuture<Result> startConditionalPatch(long expectedVersion) {
    return startWrite(
        client, new Mutation(Mutation.Kind.PATCH, KEY, Row.of("status", "new"), expectedVersion));
  }

  @Test
  void rollbackOfACutoverDoesNotWaitForTheBackfillOfAnAmendment() {
    advanceTo(Phase.SITE_CUTOVER);
    harness.runCommand(new Command.Throttle(1));
    harness.runCommand(AMEND);

    rollBackTo(Phase.READ_FLIP);

    assertThat(listChanges(0, ShardChange.BeginRewrite.class)).hasSize(2);
    assertThat(listChanges(0, ShardChange.FinishRewrite.class)).hasSize(1);
    assertThat(getStatus().work().backfill().state()).isEqualTo(Status.Progress.State.RUNNING);
  }
}
