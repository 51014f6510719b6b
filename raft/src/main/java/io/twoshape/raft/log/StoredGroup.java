package io.twoshape.raft.log;

import java.util.NavigableMap;
import java.util.TreeMap;

/** What the write-ahead log holds for one group, apart from the entries' commands. */
final class StoredGroup {
  final EntryIndex entries = new EntryIndex();
  final NavigableMap<Long, Configuration> configurations = new TreeMap<>();
  HardState state = HardState.INITIAL;

  /** Applies a record, when it is appended and again at replay. */
  void applyRecord(LogRecord.GroupRecord record, long location, int length) {
    switch (record) {
      case LogRecord.EntryStored stored -> storeEntry(stored, location, length);
      case LogRecord.StateStored stored -> state = stored.state();
      case LogRecord.EntriesDropped _ -> resetEntries(LogPosition.EMPTY);
      case LogRecord.RelocationStarted _ -> {}
    }
  }

  private void storeEntry(LogRecord.EntryStored stored, long location, int length) {
    long index = stored.index();
    Entry entry = stored.entry();

    if (!entries.contains(index - 1, stored.previousTerm())) {
      resetEntries(new LogPosition(stored.previousTerm(), index - 1));
    } else if (index <= entries.getLastIndex()) {
      entries.truncateAfter(index - 1);
      configurations.tailMap(index).clear();
    }
    entries.append(entry.term(), location, length);
    if (entry.configuration() != null) {
      configurations.put(index, entry.configuration());
    }
  }

  private void resetEntries(LogPosition base) {
    entries.reset(base);
    configurations.clear();
  }
}
