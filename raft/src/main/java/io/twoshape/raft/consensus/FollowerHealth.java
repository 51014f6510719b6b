package io.twoshape.raft.consensus;

import org.jspecify.annotations.Nullable;

/** A leader's judgement of whether one follower answers and keeps up. */
final class FollowerHealth {
  private final Timing timing;
  private RaftMessage.@Nullable AppendReply lastReply;
  private int silentTicks;
  private int linkTicks;

  /**
   * A recent commit index. A follower keeps up if it syncs and applies that within an election
   * timeout.
   */
  private long goalIndex;

  private int goalAgeTicks;
  private boolean keepingUp;
  private long healthyTicks;

  FollowerHealth(Timing timing, long goalIndex) {
    this.timing = timing;
    this.goalIndex = goalIndex;
  }

  void onReply(RaftMessage.AppendReply reply, int graceTicks) {
    lastReply = reply;
    silentTicks = -graceTicks;
  }

  /** {@code newLinkTicks} is the part of each reply's delay that does not count. */
  void onTick(long commitIndex, int newLinkTicks) {
    linkTicks = newLinkTicks;
    silentTicks++;
    if (++goalAgeTicks > timing.electionTicks() + linkTicks) {
      keepingUp = false;
    }
    if (lastReply != null
        && Math.min(lastReply.appliedIndex(), lastReply.durableIndex()) >= goalIndex) {
      keepingUp = goalAgeTicks <= timing.electionTicks() + linkTicks;
      goalIndex = commitIndex;
      goalAgeTicks = 0;
    }
    healthyTicks = isHealthy() ? healthyTicks + 1 : 0;
  }

  boolean isAnswering() {
    return silentTicks < timing.getFollowerLivenessTicks() + (lastReply == null ? linkTicks : 0);
  }

  /** A follower of a new leader counts until its first reply is overdue. */
  boolean countsForCheckQuorum() {
    return isAnswering() && (lastReply == null || lastReply.admitted());
  }

  boolean isHealthy() {
    return keepingUp
        && countsForCheckQuorum()
        && lastReply != null
        && lastReply.requiredSnapshotIndex() == 0;
  }

  /** Returns whether the follower has been healthy for the last {@code tickCount} ticks. */
  boolean isStable(int tickCount) {
    return healthyTicks >= tickCount;
  }

  void resetStability() {
    healthyTicks = 0;
  }
}
