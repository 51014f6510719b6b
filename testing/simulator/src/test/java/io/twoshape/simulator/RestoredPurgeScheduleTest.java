package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.Result;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store nodes return on a backup from before a purge that the control log has finished. */
class RestoredPurgeScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);
  private static final String PLAN = Shipments.PLANS.getFirst();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contractedRowsHaveTheValuesOfTheAmendedPlan(boolean backupFollowsContract) {
    writeRow(createPut(KEY, "address", "2210 State Highway No 35, Wall, NJ 07719"));
    harness.runCommand(
        new Command.Start("plan", PLAN + "translator_versions: {postal-address: 2}"));
    advanceTo(Phase.SITE_CUTOVER);
    harness.runCommand(new Command.Pause());
    harness.runCommand(new Command.Amend("plan", PLAN));
    Result.Found expected = readRow("v2", KEY);
    if (backupFollowsContract) {
      advanceTo(Phase.CONTRACT);
    }
    Runnable restore = backUpStoreNodes(harness);
    if (!backupFollowsContract) {
      advanceTo(Phase.CONTRACT);
    }
    finishPurge();
    byte[] expectedRecord = getTable(waitForLeader(Site.B, 0)).get(KEY);

    restore.run();

    assertThat(readRow("v2", KEY)).isEqualTo(expected);
    assertStoredRecord(expectedRecord);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardedColumnsArePurgedAgain(boolean startsAgain) {
    writeRow(createPut(KEY, "address", "12 Main St, Salem, OR 97301"));
    advanceTo(Phase.READ_FLIP);
    Runnable restore = backUpStoreNodes(harness);
    rollBackTo(Phase.BASELINE);
    harness.runCommand(new Command.Discard(true, null));
    finishPurge();
    byte[] expectedRecord = getTable(waitForLeader(Site.A, 0)).get(KEY);
    if (startsAgain) {
      advanceTo(Phase.EXPAND);
    }

    restore.run();

    readRow("v1", KEY);
    assertThat(getTable(waitForLeader(Site.A, 0)).get(KEY)).isEqualTo(expectedRecord);
  }

  @Test
  void secondAttemptKeepsTheWrittenValuesOfTheFirst() {
    advanceTo(Phase.DUAL_SHAPE);
    Result written =
        harness.awaitCallback(
            onResult -> client.write("v2", createPut(KEY, "unit", "rear, left"), onResult));
    assertThat(written).isInstanceOf(Result.Written.class);
    Runnable restore = backUpStoreNodes(harness);
    rollBackTo(Phase.BASELINE);
    advanceTo(Phase.DUAL_SHAPE);

    restore.run();

    assertThat(readRow("v2", KEY).columns().get("unit")).isEqualTo("rear, left");
  }

  /** The restored shard commits the amendment a moment after it hears of it. */
  @Test
  void clientOfTheBackupsEpochReadsNoValueOfTheReplacedPlan() {
    harness.runCommand(
        new Command.Start("plan", PLAN + "translator_versions: {postal-address: 2}"));
    advanceTo(Phase.DUAL_SHAPE);
    writeRow(createPut(KEY, "address", "2210 State Highway No 35, Wall, NJ 07719"));
    Result.Found replaced = readRow("v2", KEY);
    Runnable restore = backUpStoreNodes(harness);
    harness.runCommand(new Command.Amend("plan", PLAN));

    restore.run();

    List<Result> results = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      client.read("v2", KEY, results::add);
      runMillis(1);
    }
    waitUntil(() -> results.size() == 1000);
    Result.Found expected = readRow("v2", KEY);
    assertThat(expected.columns()).isNotEqualTo(replaced.columns());
    assertThat(results.stream().map(result -> ((Result.Found) result).columns()).distinct())
        .containsExactly(expected.columns());
  }

  private void finishPurge() {
    harness.runCommand(new Command.Resume());
    waitUntil(() -> !Transitions.isPurging(getEpoch()));
    runMillis(1000);
  }

  private void assertStoredRecord(byte[] expected) {
    runMillis(5000);
    for (SimNode node : cluster.getNodes(NodeInfo.Role.STORE)) {
      assertThat(getTable(node).hasPendingRewrite()).isFalse();
      assertThat(getTable(node).get(KEY)).isEqualTo(expected);
    }
  }

  /** Returns the action that restores them. */
  static Runnable backUpStoreNodes(Harness harness) {
    SimCluster cluster = harness.cluster;
    harness.world.runFor(Duration.ofSeconds(2));
    List<SimNode> nodes = cluster.getNodes(NodeInfo.Role.STORE);
    var backup = cluster.copyDisks(nodes);
    List<Runnable> restoreHistories =
        List.of(
            harness.raft.saveHistories(cluster.listGroups(nodes.getFirst())),
            harness.raft.saveHistories(cluster.listGroups(nodes.getLast())),
            harness.changes.saveHistories());
    return () -> {
      nodes.forEach(SimNode::losePower);
      harness.world.runFor(Duration.ofSeconds(1));
      restoreHistories.forEach(Runnable::run);
      cluster.restoreDisks(backup);
    };
  }
}
