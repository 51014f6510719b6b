package io.twoshape.orchestrator;

import io.twoshape.core.driver.DelegationDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlLog;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.raft.RaftGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs for one term of the decider's leader. It commits the seal, and then the handover or the
 * abort, and publishes each. The seal's commit shows that the group can decide, before any write
 * pauses.
 */
final class DeciderLeader {
  /** Two missed queries. */
  private static final Duration CONTROL_LEADER_TIMEOUT =
      DeciderMessage.QUERY_INTERVAL.multipliedBy(3);

  private final ControlState state;
  private final RaftGroup group;
  private final EventLoop loop;
  private final DelegationDriver driver;
  private final Duration drainTimeout;
  private final BitSet drainedShards = new BitSet();
  private DelegationDriver.@Nullable Publisher publisher;
  private EventLoop.Timer deadline = () -> {};
  private long controlLeaderNanos;
  private boolean proposalOutstanding;

  DeciderLeader(
      ControlState state,
      RaftGroup group,
      EventLoop loop,
      DelegationDriver driver,
      Duration drainTimeout) {
    this.state = state;
    this.group = group;
    this.loop = loop;
    this.driver = driver;
    this.drainTimeout = drainTimeout;
    controlLeaderNanos = loop.nanoTime();
  }

  /** Returns why the decider with the log {@code state} has aborted, unless it was a withdrawal. */
  static String getAbortReason(ControlState state) {
    List<HistoryEntry> history = state.getHistory();
    return history.isEmpty() ? "" : history.getLast().action();
  }

  /** A new leader cannot know for how long writes have been paused, so it aborts a seal. */
  void startTerm() {
    if (state.getEpoch().sealed()) {
      proposeAbort("the decider's leader changed");
    } else {
      publishEpoch();
    }
  }

  void acceptDelegation(Change.Delegation delegation, Epoch seal) {
    if (state.getEpoch().number() == 0) {
      proposeChanges(List.of(delegation, new Change.EpochChange(seal, false)));
    }
  }

  /** Aborts unless the group has decided. Before the seal's commit, no write pauses. */
  void withdrawDelegation(Change.Delegation delegation, Epoch seal) {
    if (state.getEpoch().number() <= seal.number()) {
      List<Change> changes = new ArrayList<>(List.of(delegation));
      changes.addAll(createAbort(seal, ""));
      proposeChanges(changes);
    }
  }

  void onApplied() {
    proposalOutstanding = false;
    deadline.cancel();
    // The round tells the followers of the commit before the next heartbeat, and they relay it.
    group.confirmRead(_ -> {});
    publishEpoch();
    if (state.getEpoch().sealed()) {
      deadline = loop.schedule(drainTimeout, this::abortWithoutControlLeader);
    }
  }

  /** A control leader times the seal, since only it can tell a slow source from a stalled drain. */
  void onControlLeaderHeard() {
    controlLeaderNanos = loop.nanoTime();
  }

  void close() {
    deadline.cancel();
    if (publisher != null) {
      publisher.stop();
    }
  }

  private void abortWithoutControlLeader() {
    if (loop.hasElapsed(CONTROL_LEADER_TIMEOUT, controlLeaderNanos)) {
      proposeAbort(describeTimeout());
    } else {
      deadline =
          loop.schedule(CONTROL_LEADER_TIMEOUT.dividedBy(4), this::abortWithoutControlLeader);
    }
  }

  private void publishEpoch() {
    Change.Delegation delegation = state.findLastDelegation();
    if (delegation == null) {
      return;
    }
    if (publisher == null) {
      publisher =
          driver.startPublisher(delegation.previous(), delegation.leaderIds(), this::onDrained);
    }
    publisher.publishEpoch(state.getEpoch());
  }

  private void onDrained(int shard) {
    drainedShards.set(shard);
    if (state.getEpoch().sealed() && isDrained()) {
      proposeChanges(List.of(new Change.EpochChange(state.getEpoch().handOver(), false)));
    }
  }

  private boolean isDrained() {
    return drainedShards.cardinality() == state.getMembership().shardCount();
  }

  private void proposeAbort(String reason) {
    proposeChanges(createAbort(state.getEpoch(), reason));
  }

  private List<Change> createAbort(Epoch seal, String reason) {
    Epoch abort = new Step(new Transition.Abort(), seal).to();
    HistoryEntry entry =
        new HistoryEntry(
            loop.currentTimeMillis(),
            LeaderContext.AUTOMATIC_OPERATOR,
            reason,
            abort.summarize(),
            null);
    return List.of(new Change.EpochChange(abort, false), new Change.Event(entry));
  }

  private String describeTimeout() {
    return "the control leader was silent, and %d of %d shards have drained; waiting for shard %d"
        .formatted(
            drainedShards.cardinality(),
            state.getMembership().shardCount(),
            drainedShards.nextClearBit(0));
  }

  private void proposeChanges(List<Change> changes) {
    if (!proposalOutstanding) {
      proposalOutstanding = true;
      group.propose(ControlLog.encodeEntry(state.getEpoch().number(), changes));
    }
  }
}
