package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.NodeCondition;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects that this node is slow or loses packets: its exchanges are late with every peer. One slow
 * peer or link therefore counts against no other node (journal/half-broken-machines.md). A node
 * that is short of CPU time may still answer within that limit, so the lateness of its ticks counts
 * too, and so does a backlog of client requests.
 */
final class ResponsivenessMonitor {
  /** Two heartbeat intervals. An older echo of this node's messages is late. */
  private static final int ECHO_AGE_TICKS_MAX = 4;

  /** The time constant of the average. */
  private static final int WINDOW_TICKS = 150;

  /** Bounds the weight of one stall below {@link #SLOW_SHARE} of the window. */
  private static final int STALL_TICKS_MAX = 7;

  private static final double SLOW_SHARE = 0.1;
  private static final double PROMPT_SHARE = SLOW_SHARE / 4;

  /** A node that is slow only under load seems well once it leads nothing. */
  private static final int DEGRADED_TICKS = 1500;

  /** The hold doubles up to this while the groups that return make the node slow again. */
  private static final int DEGRADED_TICKS_MAX = 16 * DEGRADED_TICKS;

  /** For this long after a hold, a node that is slow again has failed to take its groups back. */
  private static final int PROBATION_TICKS = 10 * DEGRADED_TICKS;

  /** Groups leave one by one, so that a node that is merely busy keeps most of them. */
  private static final int TRANSFER_INTERVAL_TICKS = 10;

  /**
   * Of the time by which ticks are late. A busy node has about 0.03, and a starved one over 0.3.
   */
  private static final double STARVED_SHARE = 0.25;

  private static final double UNSTARVED_SHARE = 0.1;

  private static final class PeerHistory {
    long echoNanos;
    long receivedNanos;
    double lateShare;
    Responsiveness reported = Responsiveness.UNCERTAIN;
  }

  private final EventLoop loop;
  private final long tickNanos;

  /** A longer silence is an outage, or two nodes that have nothing to exchange. */
  private final long heartbeatAgeNanosMax;

  private final Map<Integer, PeerHistory> historiesByPeer = new HashMap<>();
  private final RequestBacklog backlog;
  private Responsiveness responsiveness = Responsiveness.UNCERTAIN;
  private long lastTickNanos;
  private double starvedShare;
  private boolean slow;
  private int ticksSinceDelay;
  private int degradedTicks;
  private int holdTicks = DEGRADED_TICKS;

  /** Counts down after a hold, if the node has given up a group. */
  private int probationTicks;

  private int transferDelayTicks;

  ResponsivenessMonitor(EventLoop loop, Timing timing) {
    this.loop = loop;
    tickNanos = timing.tickInterval().toNanos();
    lastTickNanos = loop.nanoTime();
    backlog = new RequestBacklog(lastTickNanos);
    heartbeatAgeNanosMax = 2L * timing.electionTicks() * tickNanos;
  }

  void onFrameReceived(int peerId, RaftMessage.Frame frame) {
    PeerHistory history = historiesByPeer.computeIfAbsent(peerId, _ -> new PeerHistory());
    history.reported = frame.responsiveness();
    if (frame.echoNanos() == 0) {
      return;
    }
    long nowNanos = loop.nanoTime();
    if (isRecent(history, nowNanos)) {
      long lateNanos =
          Math.clamp(
              nowNanos - history.echoNanos - ECHO_AGE_TICKS_MAX * tickNanos,
              0,
              Math.min(nowNanos - history.receivedNanos, STALL_TICKS_MAX * tickNanos));
      history.lateShare += (double) lateNanos / (WINDOW_TICKS * tickNanos);
      if (lateNanos > 0) {
        ticksSinceDelay = 0;
      }
    }
    history.echoNanos = frame.echoNanos();
    history.receivedNanos = nowNanos;
  }

  void onTick(boolean stateDiskHung, long requestBacklogNanos) {
    long nowNanos = loop.nanoTime();
    backlog.addSample(requestBacklogNanos, nowNanos);
    double lateShare = Double.POSITIVE_INFINITY;
    for (PeerHistory history : historiesByPeer.values()) {
      history.lateShare -= history.lateShare / WINDOW_TICKS;
      if (isRecent(history, nowNanos)) {
        lateShare = Math.min(lateShare, history.lateShare);
      }
    }
    boolean impaired = checkStarvation(nowNanos) || stateDiskHung;
    slow = impaired || (Double.isFinite(lateShare) && lateShare > SLOW_SHARE);
    ticksSinceDelay = impaired || isBehind() ? 0 : Math.min(DEGRADED_TICKS, ticksSinceDelay + 1);
    updateHold();
    transferDelayTicks = Math.max(0, transferDelayTicks - 1);
    if (degradedTicks > 0) {
      responsiveness = Responsiveness.DEGRADED;
    } else {
      responsiveness =
          lateShare < PROMPT_SHARE && starvedShare < UNSTARVED_SHARE && !backlog.isRecent()
              ? Responsiveness.PROMPT
              : Responsiveness.UNCERTAIN;
    }
  }

  private void updateHold() {
    if (slow || isBehind()) {
      if (degradedTicks == 0) {
        holdTicks =
            probationTicks > 0 ? Math.min(DEGRADED_TICKS_MAX, 2 * holdTicks) : DEGRADED_TICKS;
        probationTicks = 0;
      }
      // The average stays high for seconds after the last delay, which must not prolong the hold.
      degradedTicks = holdTicks - ticksSinceDelay;
    } else if (degradedTicks > 0) {
      degradedTicks--;
    } else {
      probationTicks = Math.max(0, probationTicks - 1);
    }
  }

  /** Records a tick, and returns whether the ticks have been late for a large share of the time. */
  private boolean checkStarvation(long nowNanos) {
    long lateNanos =
        Math.clamp(nowNanos - lastTickNanos - tickNanos, 0, STALL_TICKS_MAX * tickNanos);
    lastTickNanos = nowNanos;
    starvedShare +=
        ((double) lateNanos - starvedShare * (double) (lateNanos + tickNanos))
            / (double) (WINDOW_TICKS * tickNanos);
    return starvedShare > STARVED_SHARE;
  }

  Responsiveness getOwnResponsiveness() {
    return responsiveness;
  }

  Responsiveness getPeerResponsiveness(int peerId) {
    PeerHistory history = historiesByPeer.get(peerId);
    return history == null ? Responsiveness.UNCERTAIN : history.reported;
  }

  NodeCondition getCondition() {
    return new NodeCondition(
        backlog.isRecent(), slow || isBehind(), responsiveness == Responsiveness.DEGRADED);
  }

  boolean isBehind() {
    return backlog.isSustained();
  }

  boolean isBacklogged() {
    return backlog.isRecent();
  }

  /**
   * Returns whether this node is slow now, and should transfer the leadership of a group.
   *
   * @param causesBacklog whether that group's load would put another node behind as well
   */
  boolean isTransferDue(boolean causesBacklog) {
    return (slow || (isBehind() && !causesBacklog)) && transferDelayTicks == 0;
  }

  void onTransferStarted() {
    transferDelayTicks = TRANSFER_INTERVAL_TICKS;
    onGroupGivenUp();
  }

  void onGroupGivenUp() {
    probationTicks = PROBATION_TICKS;
  }

  private boolean isRecent(PeerHistory history, long nowNanos) {
    return history.echoNanos != 0 && nowNanos - history.receivedNanos <= heartbeatAgeNanosMax;
  }
}
