package io.twoshape.raft.log;

import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/**
 * Copies the entries that readers still need out of the segments that are due for removal, one file
 * at a time.
 */
final class Archiver {
  private static final int NO_SEQUENCE = Integer.MAX_VALUE;

  private final Collection<GroupLog> logs;
  private final ArchiveBudget budget;
  private final EvictionPolicy evictionPolicy;
  private int readSequence = NO_SEQUENCE;
  private int endSequence;

  /** Takes a live view of the node's logs. */
  Archiver(Collection<GroupLog> logs, ArchiveBudget budget) {
    this.logs = logs;
    this.budget = budget;
    evictionPolicy = new EvictionPolicy(logs);
  }

  /** Returns the first segment that the running copy reads, or the largest int. */
  int getReadSequence() {
    return readSequence;
  }

  /** Works toward the removal of the segments before {@code sequence}, which are checkpointed. */
  void archiveSegmentsBefore(int sequence) {
    endSequence = sequence;
    evictionPolicy.updateActiveReaders();
    freeSpace(0);
    archiveNextFile();
  }

  private void archiveNextFile() {
    while (readSequence == NO_SEQUENCE) {
      Optional<GroupLog> due =
          logs.stream()
              .filter(log -> log.getRetained().findUnarchivedSequence() < endSequence)
              .filter(log -> log.getRetained().getArchivedIndex() < log.getCheckpointIndex())
              .min(Comparator.comparingInt(log -> log.getRetained().findUnarchivedSequence()));
      if (due.isEmpty()) {
        return;
      }
      archiveOrDrop(due.get());
    }
  }

  private void archiveOrDrop(GroupLog log) {
    RetainedLog retained = log.getRetained();
    long baseIndex = retained.getArchivedIndex();
    long lastIndex = log.findArchiveEnd(baseIndex + 1, budget.getFileBytesMax());
    long byteCount = log.countBytes(baseIndex, lastIndex);
    if (byteCount > budget.getLimitBytes()) {
      retained.stopFetching();
      log.dropSegmentsBefore(endSequence);
    } else if (!budget.hasSpaceFor(byteCount)) {
      // An eviction may move this group's archived index, so the caller plans again.
      freeSpace(byteCount);
    } else {
      readSequence = log.findSequenceAfter(baseIndex);
      // At a fixed size per sync, a slow fsync would limit the copy to less than the write rate.
      int overdueSegmentCount = Math.max(1, endSequence - readSequence);
      retained.archiveEntries(
          lastIndex,
          ArchiveFile.BLOCKS_PER_SYNC_MIN * overdueSegmentCount,
          () -> {
            readSequence = NO_SEQUENCE;
            // Otherwise the same entries would be archived again after an eviction.
            log.dropEntries(endSequence, retained.getArchivedIndex());
            archiveNextFile();
          });
    }
  }

  private void freeSpace(long byteCount) {
    while (!budget.hasSpaceFor(byteCount)) {
      evictionPolicy.selectLog().evictFirstFile();
    }
  }
}
