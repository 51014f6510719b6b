package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.schema.RecordMapper;
import java.util.Arrays;
import java.util.function.Consumer;

/** Encodes the translations of one rewrite step as {@link RewritePatch}es. */
final class PatchWriter {
  /** The event loop sends a patch of this size in well under a millisecond. */
  private static final int PATCH_BYTES = 64 << 10;

  private final long rewritePosition;
  private final Consumer<RewritePatch> onPatch;
  private final ByteWriter entries = new ByteWriter();
  private boolean empty = true;

  PatchWriter(long rewritePosition, Consumer<RewritePatch> onPatch) {
    this.rewritePosition = rewritePosition;
    this.onPatch = onPatch;
  }

  void addRecord(ByteSlice key, ByteSlice record, ByteSlice rewritten) {
    int suffixLength = rewritten.getLength() - record.getLength();
    int changedOffset = suffixLength < 0 ? -1 : findMismatch(record, rewritten, 0);
    if (changedOffset < 0 || findMismatch(record, rewritten, changedOffset + 1) >= 0) {
      return;
    }
    entries.writeSlice(key);
    entries.writeVarLong(RecordMapper.readVersion(record));
    entries.writeVarLong(RewritePatch.computeChecksum(record));
    entries.writeVarInt(changedOffset);
    entries.writeByte(rewritten.getArray()[rewritten.getOffset() + changedOffset]);
    entries.writeVarInt(suffixLength);
    entries.writeRaw(
        rewritten.getArray(), rewritten.getOffset() + record.getLength(), suffixLength);
    empty = false;
    if (entries.size() >= PATCH_BYTES) {
      finishPatch(key.toByteArray(), RewritePatch.Boundary.NONE);
    }
  }

  /** A step without an entry, as in a purge, has no patch. */
  void finishPatch(byte[] lastKey, RewritePatch.Boundary boundary) {
    if (!empty) {
      onPatch.accept(new RewritePatch(rewritePosition, entries.toByteArray(), lastKey, boundary));
      entries.clear();
    }
  }

  /** Compares {@code record} from {@code start} with the same range of {@code rewritten}. */
  private static int findMismatch(ByteSlice record, ByteSlice rewritten, int start) {
    return Arrays.mismatch(
        record.getArray(),
        record.getOffset() + start,
        record.getOffset() + record.getLength(),
        rewritten.getArray(),
        rewritten.getOffset() + start,
        rewritten.getOffset() + record.getLength());
  }
}
