package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import org.junit.jupiter.api.Test;

/** A request is reported as done only for its own effect, which it has once. */
class RequestIdentityTest {
  private static final Command ROLLBACK = new Command.Rollback(null, true);

  private final ControlCluster cluster = new ControlCluster(10);

  @Test
  void idOfAnotherCommandIsRefused() {
    cluster.migrateTo(Phase.DUAL_SHAPE);
    CommandRequest first = cluster.createRequest(new Command.Resume());
    cluster.assertDone(first);
    cluster.members.forEach(cluster::restartMember);

    cluster.assertRefused(
        new CommandRequest(first.id(), "alice", CommandRequest.ANY_EPOCH, ROLLBACK),
        "a different command");
    cluster.assertDone(first);
  }

  @Test
  void frequentCommandsDoNotDisplaceTheIdOfAPhaseChange() {
    cluster.migrateTo(Phase.DUAL_SHAPE);
    CommandRequest rollback = cluster.createRequest(ROLLBACK);
    cluster.assertDone(rollback);
    for (int rate = 0; rate < 1100; rate++) {
      cluster.runCommand(new Command.Throttle(rate));
    }
    cluster.members.forEach(cluster::restartMember);

    cluster.assertDone(rollback);

    assertThat(cluster.getEpoch().phase()).isEqualTo(Phase.EXPAND);
  }

  @Test
  void secondRequestToAddTheSameNodeIsRefused() {
    Command addition =
        new Command.AddNode(ControlCluster.createNode(15, NodeInfo.Role.STORE, Site.A));
    cluster.runCommand(addition);

    cluster.assertRefused(addition, "node 15 already exists");
  }

  @Test
  void contractOfThePreviousMigrationDoesNotReplaceAWaitingStart() {
    cluster.migrateTo(Phase.SITE_CUTOVER);
    cluster.store.workHeld = true;
    Command contract = new Command.Advance(Phase.CONTRACT, true);
    cluster.runCommand(contract);
    CommandRequest start = cluster.assertBlocked(ControlCluster.createPlan(2, null), "purge");

    cluster.assertRefused(contract, "'migrate start plan.yaml' is in progress");

    cluster.store.workHeld = false;
    cluster.assertDone(start);
  }
}
