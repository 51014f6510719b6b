package io.twoshape.simulator.fault;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.EpochInvariants;
import io.twoshape.simulator.invariant.RaftInvariants;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Faults that replace every disk of a group. A standby must recover from them. A primary or the
 * control group must stop, and continues when its disks return.
 */
final class SiteLossFaults {
  private final SimCluster cluster;
  private final RaftInvariants raft;
  private final EpochInvariants epochs;
  private final RandomGenerator random;
  private boolean active;

  SiteLossFaults(
      SimCluster cluster, RaftInvariants raft, EpochInvariants epochs, RandomGenerator random) {
    this.cluster = cluster;
    this.raft = raft;
    this.epochs = epochs;
    this.random = random;
  }

  List<SimFault> listFaults() {
    return List.of(
        new SimFault(
            "hosts of a group reprovisioned",
            node -> injectAlone(() -> reprovisionHosts(node.getInfo()))),
        new SimFault("standby on old disks", _ -> injectAlone(this::revertStandby)));
  }

  private Runnable injectAlone(Supplier<Runnable> injector) {
    if (active) {
      return () -> {};
    }
    active = true;
    Runnable repair = injector.get();
    return () -> {
      repair.run();
      active = false;
    };
  }

  private Runnable reprovisionHosts(NodeInfo member) {
    boolean control = member.role() == NodeInfo.Role.CONTROL;
    List<SimNode> nodes =
        control ? cluster.getNodes(member.role()) : cluster.getNodes(member.role(), member.site());
    Map<SimNode, SimDisk> disks = cluster.copyDisks(nodes);
    long startNumber = epochs.getLatest().number();
    boolean permanent = isStandby(member.site()) && random.nextBoolean();
    nodes.forEach(SimNode::reprovision);
    nodes.forEach(cluster::restartNode);
    return () -> {
      if (control || !(permanent || wasTargetAfter(member.site(), startNumber))) {
        cluster.restoreDisks(disks);
      }
    };
  }

  private Runnable revertStandby() {
    Site site = epochs.getLatest().primarySite().getOther();
    List<SimNode> nodes = cluster.getNodes(NodeInfo.Role.STORE, site);
    Map<SimNode, SimDisk> disks = cluster.copyDisks(nodes);
    Runnable restoreHistories = raft.saveHistories(cluster.listGroups(nodes.getFirst()));
    return () -> {
      // An old membership would wait for a machine that has been retired.
      if (isStandby(site)
          && cluster.getNodes(NodeInfo.Role.STORE, site).stream()
              .allMatch(SimNode::isBootstrapNode)) {
        restoreHistories.run();
        cluster.restoreDisks(disks);
      }
    };
  }

  private boolean isStandby(Site site) {
    return epochs.getLatest().primarySite() != site && !epochs.getLatest().sealed();
  }

  private boolean wasTargetAfter(Site site, long epochNumber) {
    return LongStream.rangeClosed(epochNumber + 1, epochs.getLatest().number())
        .mapToObj(epochs::getEpoch)
        .anyMatch(epoch -> epoch.sealed() && epoch.primarySite() != site);
  }
}
