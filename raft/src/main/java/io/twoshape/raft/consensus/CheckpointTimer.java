package io.twoshape.raft.consensus;

import io.twoshape.raft.log.GroupLog;
import java.time.Duration;

/**
 * Bounds the age of a replica's checkpoint, and so the entries that a restart applies again. The
 * log's growth triggers checkpoints sooner than this under a heavy load, but rarely under a light
 * one.
 */
final class CheckpointTimer {
  private static final int PERIOD_SECONDS_MIN = 20;

  private final GroupLog log;
  private final Applier applier;
  private final long periodTicks;
  private long checkpointIndex;
  private long elapsedTicks;

  CheckpointTimer(int groupId, Timing timing, GroupLog log, Applier applier) {
    this.log = log;
    this.applier = applier;
    // Periods differ between groups, which staggers their checkpoints.
    periodTicks =
        Duration.ofSeconds(PERIOD_SECONDS_MIN)
            .plusSeconds(groupId % PERIOD_SECONDS_MIN)
            .dividedBy(timing.tickInterval());
  }

  void onTick() {
    if (checkpointIndex != log.getCheckpointIndex()
        || checkpointIndex == applier.getAppliedIndex()) {
      checkpointIndex = log.getCheckpointIndex();
      elapsedTicks = 0;
    } else if (++elapsedTicks >= periodTicks) {
      applier.startCheckpoint();
    }
  }
}
