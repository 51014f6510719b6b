package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.state.ShardChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restarts on disks that may differ from what the previous process left. */
class DiskFaultScheduleTest extends ScriptedCluster {
  @Test
  void followerWithFullMemtablesKeepsItsCommandsInTheLog() {
    SimNode leader = waitForLeader(Site.A, 0);
    List<SimNode> followers =
        getStoreNodes(Site.A).stream().filter(node -> !node.equals(leader)).toList();
    runMillis(200);
    long position = leader.findReplica(0).state().getPosition();
    followers.forEach(node -> node.getStores().setFull(true));

    long version = writeRow(createPut(findKey(0), "status", "new")).version();
    runMillis(200);

    assertThat(followers)
        .extracting(node -> node.findReplica(0).state().getPosition())
        .containsOnly(position);
    followers.forEach(node -> node.getStores().setFull(false));
    runMillis(200);
    assertThat(followers)
        .extracting(node -> node.findReplica(0).state().getPosition())
        .containsOnly(version);
  }

  @Test
  void checkpointThatARestartReliesOnSurvivesAPowerLoss() {
    advanceTo(Phase.READ_FLIP);
    pollUntil(() -> cluster.getNodes().stream().noneMatch(node -> listCheckpoints(node).isEmpty()));
    List<List<String>> expectedNames = listCheckpointsByNode();
    for (SimNode node : cluster.getNodes()) {
      node.getProcess().crash();
      // This is the state of a crash between a rename and its directory sync.
      Disk state = node.getDisk().getDirectory("state");
      List<String> names = listCheckpoints(node);
      names.forEach(name -> state.rename(name, name + Disk.TEMPORARY_SUFFIX));
      state.syncDirectory();
      names.forEach(name -> state.rename(name + Disk.TEMPORARY_SUFFIX, name));
      cluster.restartNode(node);
    }
    runMillis(5);

    cluster.getNodes().forEach(SimNode::losePower);

    assertThat(listCheckpointsByNode()).isEqualTo(expectedNames);
  }

  @ParameterizedTest
  @EnumSource
  void replicaThatRestartsWithOtherRowsClosesTheVerificationGate(Site site) {
    advanceTo(Phase.READ_FLIP);
    String key = findKey(0);
    writeRow(createPut(key, "address", "2 Elm St, Portland, OR 97201"));
    SimNode node = getStoreNodes(site).getLast();
    Runnable releaseDigests = holdPool(site.getOther(), EventLoop.Pool.BACKGROUND);
    restartAndRecover(node);
    byte[] record = getTable(node).get(key);
    getTable(node).write(key, null);
    node.findReplica(0).group().requestCheckpoint();
    runMillis(100);
    restartAndRecover(node);
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);

    harness.changes.allowMismatches();
    releaseDigests.run();
    waitUntil(cutover::isFinished);

    assertThat(cutover.toString()).contains("the rows on nodes [" + node.getId() + "] differ");
    assertThat(getEpoch().primarySite()).isEqualTo(Site.A);
    getTable(node).write(key, record);
    harness.runCommand(new Command.Verify());
  }

  @Test
  void rollbackDoesNotWaitForARepeatedVerification() {
    advanceTo(Phase.SITE_CUTOVER);
    Runnable releaseDigests = holdPool(Site.B, EventLoop.Pool.BACKGROUND);
    restartAndRecover(getStoreNodes(Site.A).getLast());

    rollBackTo(Phase.READ_FLIP);

    assertThat(getEpoch().primarySite()).isEqualTo(Site.A);
    assertThat(listChanges(0, ShardChange.FinishVerification.class)).hasSize(1);
    releaseDigests.run();
    runMillis(10_000);
    assertThat(listChanges(0, ShardChange.FinishVerification.class)).hasSize(2);
  }

  private void restartAndRecover(SimNode node) {
    node.getProcess().crash();
    cluster.restartNode(node);
    runMillis(3000);
  }

  private List<List<String>> listCheckpointsByNode() {
    return cluster.getNodes().stream().map(DiskFaultScheduleTest::listCheckpoints).toList();
  }

  private static List<String> listCheckpoints(SimNode node) {
    return node.getDisk().listFiles().stream()
        .filter(name -> name.endsWith(".manifest") || name.equals("control-state"))
        .toList();
  }
}
