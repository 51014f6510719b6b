package io.twoshape.simulator;

import static io.twoshape.simulator.ScriptedCluster.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The open bugs that need a disk fault. Each leaves a cluster that cannot finish its migration. */
class DiskKnownIssuesTest {
  private static final String KEY = ScriptedCluster.findKey(0);
  private static final String ADDRESS = "2 Elm St, Portland, OR 97201";

  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, ScriptedCluster.SETTINGS);
  private final SimCluster cluster = harness.cluster;
  private final AppClient client = harness.startClient(Site.A);
  private final List<SimNode> storesAtA = cluster.getNodes(NodeInfo.Role.STORE, Site.A);
  private final List<SimNode> storesAtB = cluster.getNodes(NodeInfo.Role.STORE, Site.B);

  @Test
  @ExpectedFailure("epochs in which the restored site serves")
  void isolatedSiteRestoredWithItsFormerControlVotersServesNothing() {
    advanceTo(Phase.READ_FLIP);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(cluster.getNodes(Site.A));
    Runnable restoreHistories =
        harness.raft.saveHistories(
            List.of(Group.CONTROL, new Group(Site.A, 0), new Group(Site.A, 1)));
    harness.runCommand(new Command.Advance(Phase.SITE_CUTOVER, true));
    runSeconds(10);
    cluster.getNodes().forEach(SimNode::losePower);
    runSeconds(1);

    restoreHistories.run();
    cluster.restoreDisks(backup);
    world.tryRunUntil(
        () -> listAnnouncedEpochs().stream().anyMatch(number -> number > 0),
        Duration.ofSeconds(10));

    assertThat(listAnnouncedEpochs())
        .as("epochs in which the restored site serves")
        .containsOnly(0L);
  }

  @Test
  @ExpectedFailure("IDENTICAL_LOGS|but its next log entry starts at")
  void standbyDiskFromAnAbandonedLogIsReplaced() {
    advanceTo(Phase.READ_FLIP);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(storesAtB);
    Runnable restoreHistories =
        harness.raft.saveHistories(cluster.listGroups(storesAtB.getFirst()));
    cluster.restoreDisks(cluster.copyDisks(storesAtB));
    runSeconds(3);
    writeStatuses(5);
    runSeconds(1);
    Map<SimNode, SimDisk> abandoned = cluster.copyDisks(List.of(storesAtB.getLast()));
    storesAtB.forEach(SimNode::losePower);
    runSeconds(1);
    restoreHistories.run();
    cluster.restoreDisks(backup);
    runSeconds(5);
    writeStatuses(10);

    cluster.restoreDisks(abandoned);

    harness.finishMigrations(1);
    harness.checkFinalState();
  }

  @Test
  @ExpectedFailure("IDENTICAL_LOGS")
  void trustedOldDiskLosesNoAcknowledgedWrite() {
    advanceTo(Phase.READ_FLIP);
    SimNode trusted = storesAtA.get(1);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(List.of(trusted));
    world.getNetwork().isolate(storesAtA.getLast().getId());
    writeStatuses(5);
    storesAtA.getFirst().losePower();
    trusted.losePower();
    runSeconds(1);
    world.getNetwork().heal();

    trusted.trustDisk();
    cluster.restoreDisks(backup);
    runSeconds(5);

    cluster.restartNode(storesAtA.getFirst());
    harness.finishMigrations(1);
    harness.checkFinalState();
  }

  private void advanceTo(Phase phase) {
    harness.loadRows(List.of(createPut(KEY, "address", ADDRESS)));
    harness.runCommand(Shipments.createStart(0));
    harness.runCommand(new Command.Advance(phase, true));
    runSeconds(2);
  }

  private void writeStatuses(int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      String status = "status-" + index;
      Result result =
          harness.awaitCallback(
              onResult -> client.write("v1", createPut(KEY, "status", status), onResult));
      assertThat(result).isInstanceOf(Result.Written.class);
    }
  }

  private List<Long> listAnnouncedEpochs() {
    return storesAtA.stream()
        .map(SimNode::findStore)
        .map(store -> store == null ? 0 : store.getAnnouncedEpoch().number())
        .toList();
  }

  private void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
