package io.twoshape.simulator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import java.util.List;
import java.util.random.RandomGenerator;

/** Loses store machines of the standby permanently, and repairs that as an operator would. */
record StandbyLoss(Harness harness, RandomGenerator random) {
  void replaceMachines() {
    SimCluster cluster = harness.cluster;
    Site site = harness.epochs.getLatest().primarySite().getOther();
    List<SimNode> lostNodes =
        cluster.getNodes(NodeInfo.Role.STORE, site).stream()
            .filter(_ -> random.nextInt(3) > 0)
            .toList();
    List<SimNode> newNodes =
        lostNodes.stream().map(_ -> cluster.startNewNode(NodeInfo.Role.STORE, site)).toList();
    lostNodes.forEach(cluster::retireNode);
    harness.coverage.count("fault: standby machines lost permanently");
    if (harness.epochs.getLatest().replicating() && random.nextBoolean()) {
      // A leader that was elected after the loss cannot show that it has the standby's writes.
      harness.runCommand(new Command.Detach(true, true));
    }
    newNodes.forEach(node -> harness.runCommand(new Command.AddNode(node.getInfo())));
    lostNodes.forEach(node -> harness.runCommand(new Command.RemoveNode(node.getId())));
  }
}
