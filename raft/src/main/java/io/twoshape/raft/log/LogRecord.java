package io.twoshape.raft.log;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;

/** One change to a node's durable state. */
sealed interface LogRecord {
  Codec<LogRecord> CODEC = Codecs.derive(LogRecord.class);

  /** One change to a group's durable state. */
  sealed interface GroupRecord extends LogRecord {
    int groupId();
  }

  /** Stores an entry, replacing any entries from {@code index} on. */
  @Tag(1)
  record EntryStored(int groupId, long index, long previousTerm, Entry entry)
      implements GroupRecord {}

  @Tag(2)
  record StateStored(int groupId, HardState state) implements GroupRecord {}

  @Tag(3)
  record EntriesDropped(int groupId) implements GroupRecord {}

  /** The next {@code entryCount} records are copies of stored entries. Replay takes all or none. */
  @Tag(4)
  record RelocationStarted(int groupId, int entryCount) implements GroupRecord {}

  /** Expires its own segment and all earlier ones, which are erased before it. */
  @Tag(5)
  record SegmentsExpired() implements LogRecord {}

  /** Repeats an expiry, which archived entries outlive. {@code expiryEnd} follows its segment. */
  @Tag(6)
  record ExpiryRepeated(int expiryEnd) implements LogRecord {}
}
