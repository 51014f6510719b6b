package io.twoshape.core.schema;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps between clients' rows and stored records for one {@link Table} value. It is pure and
 * thread-safe. A record starts with its row version as a varint; the rest is the mapper's own.
 * Methods throw {@link io.twoshape.core.row.RefusalException} for a bad row or a failed
 * translation. The caller has checked that the shape is readable or writable.
 */
public interface RecordMapper {
  /** What verification finds in one record. */
  enum Finding {
    /** The record is in the form that the table's stage requires, and its shapes agree. */
    CLEAN,
    /** As CLEAN, with text that the plan left in an unparsed column. */
    UNPARSED,
    /** {@link #rewrite} would change it. */
    NEEDS_REWRITE,
    SHAPES_DISAGREE,
    /** The plan has made a shape larger than a client may write, so it must not be the only one. */
    TOO_LARGE
  }

  /** The result of {@link #inspect}, and whether {@link #findLoss} finds a loss. */
  record Inspection(Finding finding, boolean lossy) {}

  static long readVersion(byte[] record) {
    return new ByteReader(record).readVarLong();
  }

  static long readVersion(ByteSlice record) {
    return record.createReader().readVarLong();
  }

  /** Returns a copy of {@code record} at {@code version}. */
  static byte[] replaceVersion(byte[] record, long version) {
    ByteReader input = new ByteReader(record);
    input.readVarLong();
    int restLength = record.length - input.getOffset();
    ByteWriter header = new ByteWriter(16);
    header.writeVarLong(version);
    byte[] result = Arrays.copyOf(header.getBuffer(), header.size() + restLength);
    System.arraycopy(record, input.getOffset(), result, header.size(), restLength);
    return result;
  }

  /** Refuses a key that is empty, too long, or not the canonical text of the key column's type. */
  void validateKey(String key);

  /** Returns the row in {@code shape}, translating an unconverted record. */
  Row read(byte[] record, String shape);

  /**
   * Returns the migration attempt if {@code shape} is its target, or else 0. Reading that shape
   * from a record that the attempt converted needs no other cell.
   */
  long getTargetAttempt(String shape);

  /**
   * Returns whether {@link #read} gives the same rows before and after a rewrite by {@code other}.
   */
  boolean ignoresRewriteBy(RecordMapper other);

  /** Returns the record after a PUT. */
  byte[] put(byte @Nullable [] previous, String shape, Row columns, long version);

  /** Returns whether a PUT that replaces {@code record} has the same outcome as an insert. */
  boolean ignoresReplacedRecord(byte[] record);

  /** Returns the record after a PATCH. */
  byte[] patch(byte[] previous, String shape, Row columns, long version);

  /**
   * Returns the record converted (backfill) or without its retired shape (purge), at the same
   * version; or null if it needs no change.
   */
  default byte @Nullable [] rewrite(byte[] record) {
    ByteSlice result = new ByteSlice();
    return rewrite(ByteSlice.of(record), result) ? result.toByteArray() : null;
  }

  /**
   * As {@link #rewrite(byte[])}, for scans. Returns whether the record changes, and then points
   * {@code result} at bytes that are valid until this thread next uses a mapper.
   */
  boolean rewrite(ByteSlice record, ByteSlice result);

  /**
   * As {@link #rewrite(ByteSlice, ByteSlice)} after a contract whose gates have not checked {@code
   * record}. The result keeps the source values of a lossy or failed row, outside any shape.
   */
  void purgeKeepingLoss(ByteSlice record, ByteSlice result);

  /** Describes the values that {@link #purgeKeepingLoss} has kept, or returns null if none. */
  @Nullable String findKeptValues(ByteSlice record);

  default Finding inspect(byte[] record) {
    return inspect(ByteSlice.of(record));
  }

  default Finding inspect(ByteSlice record) {
    return inspect(record, false).finding();
  }

  /** With {@code checksLoss}, also does the work of {@link #findLoss} on the decoded record. */
  Inspection inspect(ByteSlice record, boolean checksLoss);

  /**
   * Describes the first source value that cannot be recovered from the target shape. Returns null
   * if there is none, or if the record is unconverted. It never throws for a failed translation.
   */
  @Nullable String findLoss(ByteSlice record);

  /** Returns why {@code record} has {@code problem} once it is converted, or null if it has not. */
  default @Nullable String findProblem(byte[] record, RowProblem problem) {
    String keptValues = problem == RowProblem.LOSSY ? findKeptValues(ByteSlice.of(record)) : null;
    if (keptValues != null) {
      return keptValues;
    }
    ByteSlice converted;
    try {
      converted = ByteSlice.of(Objects.requireNonNullElse(rewrite(record), record));
    } catch (RefusalException e) {
      return problem == RowProblem.FAILED ? e.getMessage() : null;
    }
    return switch (problem) {
      case FAILED ->
          switch (inspect(converted)) {
            case SHAPES_DISAGREE -> "its shapes disagree";
            case TOO_LARGE ->
                "the translated row exceeds the limit of " + Limits.ROW_BYTES_MAX + " bytes";
            case CLEAN, UNPARSED, NEEDS_REWRITE -> null;
          };
      case LOSSY -> findLoss(converted);
      case UNPARSED ->
          inspect(converted) == Finding.UNPARSED
              ? "its text is not split, and is kept whole in the unparsed column"
              : null;
    };
  }
}
