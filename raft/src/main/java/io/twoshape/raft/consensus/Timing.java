package io.twoshape.raft.consensus;

import io.twoshape.raft.RaftSettings;
import java.time.Duration;

/**
 * Timeouts as tick counts. A stalled node misses ticks, so it does not count its own stall against
 * its peers.
 */
public record Timing(Duration tickInterval, int electionTicks) {
  private static final int HEARTBEAT_TICKS = 2;

  /** The gap between the timeouts of successive ranks. Ticks of two nodes differ by up to one. */
  static final int RANK_TICKS = 3;

  private static final int REBALANCE_STEP_COUNT = 7;

  public static Timing fromSettings(RaftSettings settings) {
    Duration tickInterval = settings.heartbeatInterval().dividedBy(HEARTBEAT_TICKS);
    return new Timing(tickInterval, (int) settings.electionTimeout().dividedBy(tickInterval));
  }

  /** Returns the heartbeat interval less half a tick, so that timer jitter skips no heartbeat. */
  long getHeartbeatGapNanosMin() {
    return tickInterval.toNanos() * HEARTBEAT_TICKS - tickInterval.toNanos() / 2;
  }

  /** Returns how long after a leader's message a follower refuses pre-votes. */
  int getLeaderLivenessTicks() {
    return electionTicks * 2 / 3;
  }

  /** Returns how long a leader's fsync may lag behind a commit before it hands leadership on. */
  int getSyncStallTicks() {
    return electionTicks * 4;
  }

  /**
   * Returns how long a group's preferred leader must be healthy before it takes over. Groups
   * differ, so that a restarted process gets its load in steps while its code is still interpreted.
   */
  int getRebalanceTicks(int groupId) {
    return electionTicks * (2 + Math.floorMod(groupId, REBALANCE_STEP_COUNT));
  }

  /** Returns the silence after which a leader counts a follower as failed. */
  int getFollowerLivenessTicks() {
    return electionTicks * 3 / 2;
  }

  /** Returns how long an fsync may take before its node counts as stopped: about 3 s by default. */
  int getHungDiskTicks() {
    return electionTicks * 12;
  }

  /** Returns how long a recovering replica waits for an optional answer: about 2 s by default. */
  int getVetoTimeoutTicks() {
    return electionTicks * 8;
  }

  /** Returns how often a node repeats its lineage to each peer: about every 2 s by default. */
  int getLineageIntervalTicks() {
    return electionTicks * 8;
  }

  /** Returns how long a group without a leader waits for a replaced voter: about 5 s by default. */
  int getAbandonmentTicks() {
    return electionTicks * 20;
  }
}
