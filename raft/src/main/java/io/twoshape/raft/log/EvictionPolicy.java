package io.twoshape.raft.log;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * Selects the group that loses its oldest archive file at the disk budget. Absent readers lose
 * first. Among active ones the latest loses, so the earliest can use the whole budget to finish.
 * Evicting the largest archive would always cancel the transfer that is closest to its end.
 */
final class EvictionPolicy {
  private final Collection<GroupLog> logs;

  /** In the order in which an active reader began to need their archives. */
  private final SequencedSet<RetainedLog> activeLogs = new LinkedHashSet<>();

  /** Takes a live view of the node's logs. */
  EvictionPolicy(Collection<GroupLog> logs) {
    this.logs = logs;
  }

  void updateActiveReaders() {
    activeLogs.removeIf(log -> !log.isFirstFileInUse());
    streamLogs().filter(RetainedLog::isFirstFileInUse).forEach(activeLogs::add);
  }

  /** Requires a group with an archive file. */
  RetainedLog selectLog() {
    updateActiveReaders();
    return streamLogs()
        .filter(log -> log.getArchivedBytes() > 0 && !activeLogs.contains(log))
        .max(Comparator.comparingLong(RetainedLog::getArchivedBytes))
        .orElseGet(activeLogs::getLast);
  }

  private Stream<RetainedLog> streamLogs() {
    return logs.stream().map(GroupLog::getRetained);
  }
}
