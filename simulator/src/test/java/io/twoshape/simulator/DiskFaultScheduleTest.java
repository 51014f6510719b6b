package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.Disk;
import io.twoshape.simulator.cluster.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restarts on disks that may differ from what the previous process left. */
class DiskFaultScheduleTest extends ScriptedCluster {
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

  private List<List<String>> listCheckpointsByNode() {
    return cluster.getNodes().stream().map(DiskFaultScheduleTest::listCheckpoints).toList();
  }

  private static List<String> listCheckpoints(SimNode node) {
    return node.getDisk().listFiles().stream()
        .filter(name -> name.endsWith(".manifest") || name.equals("control-state"))
        .toList();
  }
}
