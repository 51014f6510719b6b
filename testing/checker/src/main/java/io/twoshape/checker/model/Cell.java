package io.twoshape.checker.model;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.Values;
import io.twoshape.plan.operation.Direction;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One column of one row.
 *
 * @param hash 0 for an absent column and for nothing else
 * @param value kept only for a column that a plan translates
 * @param writtenAsSource whether it is not derived by the plan that starts from its shape
 * @param writtenAsTarget whether it is not derived by the plan that leads to its shape
 */
record Cell(int hash, @Nullable Object value, boolean writtenAsSource, boolean writtenAsTarget) {
  static final Cell ABSENT = new Cell(0, null);

  /** The output of a failed translation. Its value equals no other. */
  static final Cell FAILED = new Cell(-1, Optional.empty());

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  Cell(int hash, @Nullable Object value) {
    this(hash, value, false, false);
  }

  static Cell of(@Nullable Object value) {
    return new Cell(hashValue(value), value);
  }

  static int hashValue(@Nullable Object value) {
    ByteWriter output = new ByteWriter(16);
    Values.write(output, value);
    return hashBytes(output.getBuffer(), 0, output.size());
  }

  /** Hashes a column's UTF-8 name or its encoded value, from {@code start} to {@code end}. */
  static int hashBytes(byte[] bytes, int start, int end) {
    int hash = HASHER.hashBytesToInt(bytes, start, end - start);
    return hash == 0 ? 1 : hash;
  }

  /** Returns a column's term in a row digest, which is the sum of the terms. */
  static long computeDigestTerm(int nameHash, int valueHash) {
    return HASHER.hashLongLongToLong(nameHash, valueHash);
  }

  /** Compares the values at {@code indexes}, so null equals absent. */
  static boolean hasDifference(Cell[] left, Cell[] right, int[] indexes) {
    for (int index : indexes) {
      if (!Objects.equals(left[index].value, right[index].value)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the flag of this cell as an input of {@code direction}. */
  boolean isWritten(Direction direction) {
    return direction == Direction.UP ? writtenAsSource : writtenAsTarget;
  }

  Cell withWritten(Direction direction, boolean written) {
    if (isWritten(direction) == written || equals(FAILED)) {
      return this;
    }
    return direction == Direction.UP
        ? new Cell(hash, value, written, writtenAsTarget)
        : new Cell(hash, value, writtenAsSource, written);
  }

  boolean isPresent() {
    return hash != 0;
  }
}
