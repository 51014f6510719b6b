package io.twoshape.simulator.invariant;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.ReplicaObserver;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import java.util.Objects;
import java.util.Optional;

/** Checks where the control voters are. */
public final class VoterInvariants implements ReplicaObserver {
  private final Coverage coverage;
  private long checkedSealNumber;

  public VoterInvariants(Coverage coverage) {
    this.coverage = coverage;
  }

  /** Returns why the voters are not all at the primary site, if they are not. */
  public static Optional<String> findMisplacedVoters(SimCluster cluster) {
    SimNode leader = cluster.findLeader(Group.CONTROL);
    if (leader == null) {
      return Optional.of("the control group has no leader");
    }
    ControlNode control = Objects.requireNonNull(leader.findControl());
    return hasVotersAt(control, control.getEpoch().primarySite())
        ? Optional.empty()
        : Optional.of(
            "the control voters stay outside the primary site: " + control.getGroupStatus());
  }

  @Override
  public void onApplied(SimNode node, Group group, long index, byte[] command) {
    ControlNode control = node.findControl();
    if (control == null
        || !control.getEpoch().sealed()
        || control.getEpoch().number() <= checkedSealNumber) {
      return;
    }
    checkedSealNumber = control.getEpoch().number();
    Site source = control.getEpoch().primarySite();
    boolean atSource = hasVotersAt(control, source);
    Invariant.SETTLED_VOTERS.require(
        atSource || hasVotersAt(control, source.getOther()),
        () -> "a seal commits while the control voters move: " + control.getGroupStatus());
    coverage.count(
        control.isSealDelegated()
            ? "switch: delegated"
            : "switch: voters at the " + (atSource ? DecisionSite.SOURCE : DecisionSite.TARGET));
  }

  private static boolean hasVotersAt(ControlNode control, Site site) {
    return control.getMembership().nodes().stream()
        .filter(node -> node.role() == NodeInfo.Role.CONTROL && node.site() == site)
        .map(NodeInfo::id)
        .toList()
        .containsAll(control.getGroupStatus().membership().voters());
  }
}
