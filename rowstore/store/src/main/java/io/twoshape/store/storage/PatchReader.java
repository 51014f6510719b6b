package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.schema.RecordMapper;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Applies {@link RewritePatch}es to the records of one rewrite step, which come in key order. */
final class PatchReader {
  private final Iterator<RewritePatch> patches;
  private final ByteWriter output = new ByteWriter();
  private ByteReader entries = new ByteReader(new byte[0]);

  // The current entry. No row has the empty key.
  private final ByteSlice entryKey = new ByteSlice();
  private final ByteSlice suffix = new ByteSlice();
  private long version;
  private long checksum;
  private int changedOffset;
  private byte changedByte;

  PatchReader(List<RewritePatch> patches) {
    this.patches = patches.iterator();
  }

  /**
   * Returns whether an entry is for exactly this record, and then points {@code result} at bytes
   * that the next call reuses.
   */
  boolean tryRewrite(ByteSlice key, ByteSlice record, ByteSlice result) {
    while (!key.contentEquals(entryKey)) {
      if (isEntryAfter(key) || !readEntry()) {
        return false;
      }
    }
    if (version != RecordMapper.readVersion(record)
        || checksum != RewritePatch.computeChecksum(record)) {
      return false;
    }
    output.clear();
    output.writeRaw(record.getArray(), record.getOffset(), record.getLength());
    output.getBuffer()[changedOffset] = changedByte;
    output.writeRaw(suffix.getArray(), suffix.getOffset(), suffix.getLength());
    result.wrap(output.getBuffer(), 0, output.size());
    readEntry();
    return true;
  }

  private boolean readEntry() {
    while (!entries.hasRemaining()) {
      if (!patches.hasNext()) {
        return false;
      }
      entries = new ByteReader(patches.next().entries());
    }
    entries.readSlice(entryKey);
    version = entries.readVarLong();
    checksum = entries.readVarLong();
    changedOffset = entries.readVarInt();
    changedByte = (byte) entries.readByte();
    entries.readSlice(suffix);
    return true;
  }

  private boolean isEntryAfter(ByteSlice key) {
    return Arrays.compareUnsigned(
            entryKey.getArray(),
            entryKey.getOffset(),
            entryKey.getOffset() + entryKey.getLength(),
            key.getArray(),
            key.getOffset(),
            key.getOffset() + key.getLength())
        > 0;
  }
}
