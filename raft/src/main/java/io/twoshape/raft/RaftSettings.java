package io.twoshape.raft;

import java.time.Duration;

/**
 * The settings of one node's replicas.
 *
 * @param electionTimeout how long the first-ranked follower waits for a silent leader
 * @param segmentBytes the size at which the log moves to a new file
 * @param segmentCount how many full segments are kept, indexed in memory and replayed at start-up.
 *     A group is asked to checkpoint once in every half to whole of this count.
 * @param archiveBytesMax the disk budget for older entries that a follower or a state machine needs
 * @param backlogBytesMax the unsynced or uncommitted bytes above which the node is overloaded
 * @param trustDisk ends restart recovery without the silent voters, so a group with a dead member
 *     can resume. It is off because an old disk can then lose acknowledged writes; turn it on for
 *     one start, when the disk is known to be current (journal/restart-recovery.md).
 */
public record RaftSettings(
    Duration heartbeatInterval,
    Duration electionTimeout,
    int segmentBytes,
    int segmentCount,
    long archiveBytesMax,
    int backlogBytesMax,
    boolean trustDisk) {
  public static final RaftSettings DEFAULTS =
      new RaftSettings(
          Duration.ofMillis(40), Duration.ofMillis(260), 16 << 20, 24, 32L << 30, 32 << 20, false);

  public RaftSettings {
    if (heartbeatInterval.toMillis() < 1
        || electionTimeout.compareTo(heartbeatInterval.multipliedBy(3)) < 0) {
      throw new IllegalArgumentException(
          "heartbeatInterval %s must be between 1 ms and a third of electionTimeout %s"
              .formatted(heartbeatInterval, electionTimeout));
    }
    if (segmentBytes < 1 || segmentBytes > 1 << 30 || segmentCount < 2) {
      throw new IllegalArgumentException(
          "segmentBytes %d must be between 1 and 2^30, and segmentCount %d at least 2"
              .formatted(segmentBytes, segmentCount));
    }
  }

  public RaftSettings withTrustDisk(boolean trustDisk) {
    return new RaftSettings(
        heartbeatInterval,
        electionTimeout,
        segmentBytes,
        segmentCount,
        archiveBytesMax,
        backlogBytesMax,
        trustDisk);
  }

  public RaftSettings withLogSize(int segmentBytes, int segmentCount) {
    return new RaftSettings(
        heartbeatInterval,
        electionTimeout,
        segmentBytes,
        segmentCount,
        archiveBytesMax,
        backlogBytesMax,
        trustDisk);
  }

  public RaftSettings withArchiveBytesMax(long archiveBytesMax) {
    return new RaftSettings(
        heartbeatInterval,
        electionTimeout,
        segmentBytes,
        segmentCount,
        archiveBytesMax,
        backlogBytesMax,
        trustDisk);
  }
}
