package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.StoredRowChecks;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.state.ShardChange;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Power loss at each step of contract. */
class ContractScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  enum Step {
    EPOCH_COMMITTED,
    ONE_SHARD_CONTRACTED,
    EVERY_SHARD_CONTRACTED,
    PURGE_STARTED,
    PURGE_HALF_FINISHED,
    ONE_SHARD_PURGED
  }

  static Stream<Arguments> listCrashes() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(Arguments.of(step, false), Arguments.of(step, true)));
  }

  @ParameterizedTest
  @MethodSource("listCrashes")
  void purgeStartsOnlyAfterContractIsActiveAndThenFinishes(Step step, boolean everyNode) {
    writeRow(createPut(KEY, "address", "2 Elm St, Portland, OR 97201"));
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    harness.runCommand(new Command.Throttle(10));
    Result.Found expectedRow = readRow("v2", KEY);
    MessageFilter orders = holdContractFrom(waitForLeader(Site.B, 1));
    if (step != Step.ONE_SHARD_CONTRACTED) {
      orders.release();
    }

    Submission contract = submitAdvance(Phase.CONTRACT);
    waitWithoutEarlyPurge(() -> hasReached(step));
    if (step == Step.PURGE_HALF_FINISHED) {
      runMillis(1500);
      assertThat(hasReached(Step.ONE_SHARD_PURGED)).isFalse();
    }
    (everyNode ? cluster.getNodes() : List.of(waitForLeader(Group.CONTROL)))
        .forEach(SimNode::losePower);
    cluster.getNodes().forEach(cluster::restartNode);
    orders.remove();

    waitWithoutEarlyPurge(() -> hasReached(Step.ONE_SHARD_PURGED));
    harness.awaitSuccess(contract);
    pollUntil(() -> getStatus().migration().finished());
    StoredRowChecks.requirePurged(cluster, getEpoch(), Shipments.RETIRED_TEXTS.getFirst());
    assertThat(readRow("v2", KEY)).isEqualTo(expectedRow);
  }

  private void waitWithoutEarlyPurge(BooleanSupplier condition) {
    waitUntil(
        () -> {
          assertThat(hasReached(Step.PURGE_STARTED) && !hasReached(Step.EVERY_SHARD_CONTRACTED))
              .as("a purge started before contract was active")
              .isFalse();
          return condition.getAsBoolean();
        });
  }

  // A shard's first rewrite is the backfill, and its second is the purge.
  private boolean hasReached(Step step) {
    IntStream shards = IntStream.range(0, SETTINGS.shardCount());
    return switch (step) {
      case EPOCH_COMMITTED -> getEpoch().phase() == Phase.CONTRACT;
      case ONE_SHARD_CONTRACTED -> shards.anyMatch(this::isContracted);
      case EVERY_SHARD_CONTRACTED -> shards.allMatch(this::isContracted);
      case PURGE_STARTED, PURGE_HALF_FINISHED ->
          shards.anyMatch(shard -> listChanges(shard, ShardChange.BeginRewrite.class).size() > 1);
      case ONE_SHARD_PURGED ->
          shards.anyMatch(shard -> listChanges(shard, ShardChange.FinishRewrite.class).size() > 1);
    };
  }

  private boolean isContracted(int shard) {
    return getShardEpoch(Site.B, shard).phase() == Phase.CONTRACT;
  }
}
