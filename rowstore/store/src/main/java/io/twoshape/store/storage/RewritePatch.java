package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.Checksums;
import java.util.Arrays;

/**
 * What one replica's rewrite added to the records of a key range. It saves the shard's other
 * replicas the translation of each record that they hold unchanged.
 *
 * <pre>
 * entry = key:bytes version:varint checksum:varint changedOffset:varint changedByte suffix:bytes
 * </pre>
 *
 * The version and the checksum are those of the record before the rewrite. Converting a record
 * normally changes one byte, its attempt, and appends the derived cells. Other records have no
 * entry.
 *
 * @param entries in key order, up to {@code lastKey}
 */
public record RewritePatch(
    long rewritePosition, byte[] entries, byte[] lastKey, Boundary boundary) {
  /** What ends with a patch. */
  public enum Boundary {
    NONE,
    STEP,
    TABLE
  }

  public boolean extendsPast(byte[] cursor) {
    return boundary == Boundary.TABLE || Arrays.compareUnsigned(lastKey, cursor) > 0;
  }

  static long computeChecksum(ByteSlice record) {
    return Integer.toUnsignedLong(
        Checksums.computeCrc32c(record.getArray(), record.getOffset(), record.getLength()));
  }
}
