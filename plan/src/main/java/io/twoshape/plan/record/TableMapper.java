package io.twoshape.plan.record;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the translation rules to one table's records. A record is <em>converted</em> if the
 * current attempt derived its other shape. In any other record, only what clients wrote is trusted.
 */
public final class TableMapper implements RecordMapper {
  /** Bounds what a translation can add to a row. */
  private static final int RECORD_BYTES_MAX = 3 * Limits.ROW_BYTES_MAX;

  private final Column keyColumn;
  private final SlotIndex index;
  private final ShapeView source;
  private final ShapeView target;
  private final CellGroup[] groups;
  private final BitSet droppedSlots = new BitSet();
  private final long attempt;
  private final boolean contracted;
  private final boolean targetWritable;
  private final boolean ignoresReplacedRecord;

  /** During a discard, the mapper of the stage before it. */
  private final @Nullable TableMapper retainedMapper;

  /** Creates the mapper of {@code table}, whose plan has the bound {@code operations}. */
  public TableMapper(Table table, List<PlanOperation> operations) {
    Migration migration = table.migration();
    Shape targetShape = table.getReadableShapes().getLast();
    keyColumn = table.key();
    index = new SlotIndex(List.of(table.shape(), targetShape));
    source = new ShapeView(table.shape(), index, false);
    target = new ShapeView(targetShape, index, true);
    boolean discarded = migration != null && migration.stage() == Migration.Stage.DISCARDED;
    retainedMapper =
        discarded && !operations.isEmpty()
            ? new TableMapper(table.withStage(Migration.Stage.RETAINED), operations)
            : null;
    groups =
        operations.stream()
            .filter(operation -> !discarded && !operation.sharesCell())
            .map(operation -> new CellGroup(operation, index, source, target))
            .toArray(CellGroup[]::new);
    Arrays.stream(groups).flatMapToInt(CellGroup::streamDroppedSlots).forEach(droppedSlots::set);
    attempt = migration == null || groups.length == 0 ? 0 : migration.attempt();
    contracted = migration != null && migration.stage() == Migration.Stage.CONTRACTED;
    targetWritable = table.getWritableShapes().contains(targetShape);
    ignoresReplacedRecord = migration == null && table.shape().constraints().isEmpty();
  }

  @Override
  public void validateKey(String key) {
    if (key.isEmpty()) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST, "key '" + keyColumn.name() + "' must not be empty");
    }
    // A char takes at most three bytes, so most keys need no encoding here.
    if (key.length() > Limits.KEY_BYTES_MAX / 3
        && key.getBytes(StandardCharsets.UTF_8).length > Limits.KEY_BYTES_MAX) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE,
          "key '" + keyColumn.name() + "' exceeds the limit of " + Limits.KEY_BYTES_MAX + " bytes");
    }
    if (!ColumnValues.format(ColumnValues.parse(keyColumn, key)).equals(key)) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST,
          "key '"
              + keyColumn.name()
              + "' must be an integer without spaces, leading zeros or a plus sign");
    }
  }

  @Override
  public Row read(byte[] record, String shape) {
    Cells cells = loadCells(record);
    if (isSource(shape)) {
      for (CellGroup group : groups) {
        refreshSource(cells, group);
      }
      return source.readRow(cells);
    }
    for (CellGroup group : groups) {
      if (!isConverted(cells) && !group.isTargetWritten(cells)) {
        group.deriveOutputs(cells, Direction.UP);
      }
    }
    return target.readRow(cells);
  }

  @Override
  public long getTargetAttempt(String shape) {
    return isSource(shape) ? 0 : attempt;
  }

  @Override
  public boolean ignoresRewriteBy(RecordMapper other) {
    // A read derives the values that a rewrite of its own attempt stores.
    return attempt != 0 && other instanceof TableMapper mapper && mapper.attempt == attempt;
  }

  @Override
  public byte[] put(byte @Nullable [] previous, String shape, Row columns, long version) {
    return write(previous, shape, columns, true, version);
  }

  @Override
  public boolean ignoresReplacedRecord() {
    return ignoresReplacedRecord;
  }

  @Override
  public byte[] patch(byte[] previous, String shape, Row columns, long version) {
    return write(previous, shape, columns, false, version);
  }

  @Override
  public boolean rewrite(ByteSlice record, ByteSlice result) {
    Cells cells =
        retainedMapper == null ? Cells.load(index, record) : loadCells(record.toByteArray());
    if (!needsRewrite(cells)) {
      return false;
    }
    convertCells(cells);
    if (contracted) {
      removeSource(cells);
    }
    ByteWriter rewritten = requireBoundedSize(cells.encode(cells.getVersion(), attempt));
    result.wrap(rewritten.getBuffer(), 0, rewritten.size());
    return true;
  }

  @Override
  public @Nullable String findLoss(ByteSlice record) {
    return describeLoss(Cells.load(index, record));
  }

  @Override
  public Inspection inspect(ByteSlice record, boolean checksLoss) {
    Cells cells = Cells.load(index, record);
    return new Inspection(inspectCells(cells), checksLoss && describeLoss(cells) != null);
  }

  private @Nullable String describeLoss(Cells cells) {
    if (contracted || !isConverted(cells)) {
      return null;
    }
    for (CellGroup group : groups) {
      String loss = group.findLoss(cells);
      if (loss != null) {
        return loss;
      }
    }
    return null;
  }

  private Finding inspectCells(Cells cells) {
    if (needsRewrite(cells)) {
      return Finding.NEEDS_REWRITE;
    }
    for (CellGroup group : groups) {
      if (!contracted && !group.checkAgreement(cells)) {
        return Finding.SHAPES_DISAGREE;
      }
    }
    return target.hasUnparsedText(cells) ? Finding.UNPARSED : Finding.CLEAN;
  }

  private byte[] write(
      byte @Nullable [] previous, String shape, Row row, boolean replace, long version) {
    Cells cells = loadCells(previous);
    boolean inSource = isSource(shape);
    // Converting first makes the result independent of whether backfill has reached the row.
    Map<CellGroup, RefusalException> failures =
        previous == null ? Map.of() : tryConvertCells(cells);
    boolean converted = true;
    if (inSource) {
      converted = writeSource(cells, row, replace, previous == null, failures);
    } else {
      writeTarget(cells, row, replace, previous == null, failures);
    }
    ByteWriter record = cells.encode(version, converted ? attempt : 0);
    if (record.size() > Limits.ROW_BYTES_MAX
        && (inSource ? source : target).getStoredSize(cells) > Limits.ROW_BYTES_MAX) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE, "the row exceeds the limit of " + Limits.ROW_BYTES_MAX + " bytes");
    }
    return requireBoundedSize(record).toByteArray();
  }

  /** Applies a source-shape write, and returns whether the record is now converted. */
  private boolean writeSource(
      Cells cells,
      Row row,
      boolean replace,
      boolean insert,
      Map<CellGroup, RefusalException> failures) {
    boolean converted = true;
    BitSet changed = source.writeCheckedRow(cells, row, replace);
    for (CellGroup group : groups) {
      RefusalException failure = failures.get(group);
      boolean groupChanged = insert || group.containsAny(changed);
      if (failure != null && group.isTargetWritten(cells)) {
        // The source cells are an earlier attempt's, so the write must replace all or none.
        List<String> names = group.getInputNames(Direction.UP);
        groupChanged = replace || names.stream().allMatch(row::contains);
        if (!groupChanged && names.stream().anyMatch(row::contains)) {
          throw failure;
        }
      }
      if (!groupChanged) {
        converted &= failure == null;
        continue;
      }
      try {
        group.applySourceChange(cells);
      } catch (RefusalException e) {
        // A defective plan must not stop the old application, so the row stays unconverted for
        // backfill to report. Once verification may have run, no new such row can be admitted.
        if (targetWritable && failures.isEmpty()) {
          throw e;
        }
        group.removeOutputs(cells, Direction.UP);
        converted = false;
      }
    }
    return converted;
  }

  private void writeTarget(
      Cells cells,
      Row row,
      boolean replace,
      boolean insert,
      Map<CellGroup, RefusalException> failures) {
    failures.forEach(
        (group, failure) -> {
          // The client cannot have read these columns, so only naming them all replaces them.
          if (!group.getInputNames(Direction.DOWN).stream().allMatch(row::contains)) {
            throw failure;
          }
        });
    // Release 0.1.0 accepted such rows, and they must stay writable.
    boolean wasInvalid = !contracted && source.violatesConstraint(cells);
    boolean[] wasWritten = new boolean[groups.length];
    for (int i = 0; i < groups.length; i++) {
      wasWritten[i] = groups[i].isTargetWritten(cells);
    }
    BitSet changed = target.writeCheckedRow(cells, row, replace);
    if (contracted) {
      removeSource(cells);
      return;
    }
    for (int i = 0; i < groups.length; i++) {
      CellGroup group = groups[i];
      if (insert || group.containsAny(changed) || failures.containsKey(group)) {
        group.markTargetWritten(cells);
        group.deriveOutputs(cells, Direction.DOWN);
      } else if (wasWritten[i]) {
        group.markTargetWritten(cells); // The write may have omitted the null that had the mark.
      }
    }
    if (!wasInvalid) {
      source.enforceAfterTargetWrite(cells, droppedSlots);
    }
  }

  private void convertCells(Cells cells) {
    Map<CellGroup, RefusalException> failures = tryConvertCells(cells);
    if (!failures.isEmpty()) {
      throw failures.values().iterator().next();
    }
  }

  /** Converts each group that can be translated, and returns the others' failures in plan order. */
  private Map<CellGroup, RefusalException> tryConvertCells(Cells cells) {
    Map<CellGroup, RefusalException> failures = Map.of();
    if (!isConverted(cells)) {
      for (CellGroup group : groups) {
        try {
          group.deriveOutputs(cells, group.getDerivationDirection(cells));
        } catch (RefusalException e) {
          failures = new LinkedHashMap<>(failures);
          failures.put(group, e);
        }
      }
    }
    return failures;
  }

  private Cells loadCells(byte @Nullable [] record) {
    return Cells.load(
        index,
        retainedMapper == null || record == null ? record : retainedMapper.storeSource(record));
  }

  /** Returns {@code record} with the source values that reads get, which outlive a discard. */
  private byte[] storeSource(byte[] record) {
    Cells cells = Cells.load(index, record);
    for (CellGroup group : groups) {
      try {
        refreshSource(cells, group);
      } catch (RefusalException _) {
        // The earlier attempt's value is the only one that the source shape ever had.
      }
    }
    return cells.encode(cells.getVersion(), cells.getAttempt()).toByteArray();
  }

  /** Derives the group's source cells again if an earlier attempt derived them. */
  private void refreshSource(Cells cells, CellGroup group) {
    if (!isConverted(cells) && group.isTargetWritten(cells)) {
      group.deriveOutputs(cells, Direction.DOWN);
    }
  }

  private void removeSource(Cells cells) {
    cells.clearTombstones();
    for (CellGroup group : groups) {
      group.removeOutputs(cells, Direction.DOWN);
    }
  }

  private boolean needsRewrite(Cells cells) {
    for (CellGroup group : groups) {
      if (contracted && group.hasInput(cells, Direction.UP)) {
        return true;
      }
    }
    return cells.hasRetiredCells() || !isConverted(cells) || (contracted && cells.hasTombstone());
  }

  private boolean isConverted(Cells cells) {
    return groups.length == 0 || cells.getAttempt() == attempt;
  }

  private boolean isSource(String shape) {
    if (!shape.equals(source.getName()) && !shape.equals(target.getName())) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, "unknown shape '" + shape + "'");
    }
    return shape.equals(source.getName());
  }

  private static ByteWriter requireBoundedSize(ByteWriter record) {
    if (record.size() > RECORD_BYTES_MAX) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE,
          "the row's two shapes exceed the limit of " + RECORD_BYTES_MAX + " bytes");
    }
    return record;
  }
}
