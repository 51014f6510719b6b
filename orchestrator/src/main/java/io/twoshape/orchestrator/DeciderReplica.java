package io.twoshape.orchestrator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.DelegationDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlLog;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RaftGroup;
import io.twoshape.raft.RaftHost;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A control node's replica of the <em>decider</em>, the Raft group at a cutover's target that
 * decides one delegated seal (journal/delegated-decision.md). Each decider is a new incarnation of
 * one group id, and is deleted once the control log has passed its seal. Its state machine is a
 * second {@link ControlLog}, whose epoch goes from 0 to the seal and then to the decision.
 */
final class DeciderReplica {
  private static final String CHECKPOINT_FILE = "decider-state";
  private static final long NO_NONCE = 0;

  private final EventLoop loop;
  private final Disk disk;
  private final RaftHost raft;
  private final DelegationDriver driver;
  private final Duration drainTimeout;
  private final Supplier<ControlState> controlState;
  private final TimerDelayMeter timerDelay;
  private ControlLog log;
  private @Nullable RaftGroup group;
  private @Nullable DeciderLeader leader;

  /** The newest group that the control leader has asked this node to join, until it ends. */
  private Change.@Nullable Decider requested;

  private long nonce = NO_NONCE;
  private long foundedIncarnation;
  private long withdrawnIncarnation;
  private int controlLeaderId = NodeInfo.NO_NODE;
  private boolean deleting;

  DeciderReplica(
      EventLoop loop,
      Disk disk,
      RaftHost raft,
      DelegationDriver driver,
      Duration drainTimeout,
      Supplier<ControlState> controlState) {
    this.loop = loop;
    this.disk = disk;
    this.raft = raft;
    this.driver = driver;
    this.drainTimeout = drainTimeout;
    this.controlState = controlState;
    timerDelay = new TimerDelayMeter(loop);
    log = createLog();
    if (raft.getStoredGroupIds().contains(ControlNode.DECIDER_GROUP_ID)) {
      group = raft.openGroup(ControlNode.DECIDER_GROUP_ID, log, null);
      scheduleReconciliation();
    } else if (disk.exists(CHECKPOINT_FILE)) {
      deleteCheckpoint();
    }
  }

  @Nullable RaftGroup findGroup() {
    return group;
  }

  /** Returns the seal or the decision that this replica has applied, or else epoch 0. */
  Epoch getEpoch() {
    return log.getState().getEpoch();
  }

  void onQuery(int senderId, DeciderMessage.Query query) {
    controlLeaderId = senderId;
    if (nonce == NO_NONCE) {
      nonce = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    }
    Change.Decider decider = query.decider();
    if (decider != null) {
      if (requested == null || decider.incarnation() > requested.incarnation()) {
        requested = decider;
      }
      if (query.withdrawn()) {
        withdrawnIncarnation = Math.max(withdrawnIncarnation, decider.incarnation());
      } else if (leader != null) {
        leader.onControlLeaderHeard();
      }
    }
    reconcileReplica();
    sendReply();
  }

  /** Call it after each change of the control log's state. */
  void scheduleReconciliation() {
    if (group != null) {
      loop.execute(this::reconcileReplica);
    }
  }

  private void reconcileReplica() {
    if (requested != null && hasEnded(requested.incarnation())) {
      requested = null;
    }
    if (deleting || (group == null && requested == null)) {
      return;
    }
    RaftGroup replica =
        group != null ? group : raft.openGroup(ControlNode.DECIDER_GROUP_ID, log, null);
    group = replica;
    if (requested != null) {
      replica.observeIncarnation(requested.incarnation());
    }
    if (replica.isObsolete() || hasEnded(replica.getIncarnation())) {
      deleteReplica();
      return;
    }
    if (requested != null && isFounder(requested)) {
      foundedIncarnation = requested.incarnation();
      var _ =
          replica.bootstrap(foundedIncarnation, new Membership(requested.voterIds(), List.of()));
    }
    Change.Delegation delegation = controlState.get().findDelegation();
    if (leader != null
        && delegation != null
        && delegation.incarnation() == replica.getIncarnation()) {
      Epoch seal = controlState.get().getEpoch();
      if (withdrawnIncarnation == delegation.incarnation()) {
        leader.withdrawDelegation(delegation, seal);
      } else {
        leader.acceptDelegation(delegation, seal);
      }
    }
  }

  /**
   * A process that is older than the group holds no promise that its disk can lack. Any later one
   * must recover from its peers, since its empty disk may have replaced one with the decision.
   */
  private boolean isFounder(Change.Decider decider) {
    return decider.founderNonces().contains(nonce) && decider.incarnation() > foundedIncarnation;
  }

  private boolean hasEnded(long incarnation) {
    ControlState control = controlState.get();
    Change.Decider newest = control.findDecider();
    return newest != null
        && (newest.incarnation() > incarnation
            || (newest.incarnation() == incarnation
                && control.getEpoch().number() > newest.sealNumber()));
  }

  private void deleteReplica() {
    stopLeader();
    group = null;
    deleting = true;
    raft.deleteGroup(ControlNode.DECIDER_GROUP_ID, this::deleteCheckpoint);
  }

  private void deleteCheckpoint() {
    deleting = true;
    log.deleteCheckpoint(
        () -> {
          deleting = false;
          log = createLog();
          reconcileReplica();
        });
  }

  private ControlLog createLog() {
    return new ControlLog(
        CHECKPOINT_FILE, controlState.get().getMembership(), loop, disk, new LogListener());
  }

  private void stopLeader() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  /** Each voter begins at another shard, so that together they reach the last one sooner. */
  private void relayEpoch() {
    Change.Delegation delegation = log.getState().findLastDelegation();
    if (delegation == null
        || requested == null
        || group == null
        || requested.incarnation() != delegation.incarnation()
        || hasEnded(delegation.incarnation())) {
      return;
    }
    List<Integer> voterIds = requested.voterIds();
    int rank =
        Math.floorMod(
            voterIds.indexOf(raft.getNodeId()) - voterIds.indexOf(group.getLeaderId()),
            voterIds.size());
    driver.relayEpoch(
        delegation.previous(), getEpoch(), delegation.leaderIds(), (double) rank / voterIds.size());
  }

  private void sendReply() {
    if (controlLeaderId == NodeInfo.NO_NODE) {
      return;
    }
    Epoch epoch = getEpoch();
    boolean committed = group != null && !group.isObsolete() && epoch.number() > 0;
    driver
        .getNetwork()
        .send(
            controlLeaderId,
            DeciderMessage.PROTOCOL,
            new DeciderMessage.Reply(
                nonce,
                group == null ? 0 : group.getIncarnation(),
                leader != null,
                committed ? epoch.summarize() : null,
                committed ? DeciderLeader.getAbortReason(log.getState()) : "",
                timerDelay.getDelayMillis()));
  }

  private final class LogListener implements ControlLog.Listener {
    @Override
    public void onApplied() {
      if (leader != null) {
        leader.onApplied();
        sendReply();
      } else {
        relayEpoch();
      }
      scheduleReconciliation();
    }

    @Override
    public void onLeadershipGained(long term) {
      leader =
          new DeciderLeader(
              log.getState(), Objects.requireNonNull(group), loop, driver, drainTimeout);
      leader.startTerm();
      sendReply();
      scheduleReconciliation();
    }

    @Override
    public void onLeadershipLost() {
      stopLeader();
    }
  }
}
