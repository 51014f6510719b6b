package io.twoshape.plan.record;

import com.google.common.base.Suppliers;
import io.twoshape.core.codec.ByteReader;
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
import io.twoshape.plan.record.RecordConverter.EarlierAttempt;
import io.twoshape.plan.record.RecordConverter.Failure;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the translation rules to one table's records. A record is <em>converted</em> if the
 * current attempt derived its other shape. In any other record, only what clients wrote is trusted.
 */
public final class TableMapper implements RecordMapper {
  /** Bounds what a translation can add to a row. */
  private static final int RECORD_BYTES_MAX = 3 * Limits.ROW_BYTES_MAX;

  /** A PUT or a PATCH, and the groups of its record that the current plan could not convert. */
  private record Write(Row row, boolean replace, boolean insert, Map<CellGroup, Failure> failures) {
    @Nullable RefusalException findUnreadableCause(CellGroup group) {
      Failure failure = failures.get(group);
      return failure == null || failure.readable() ? null : failure.cause();
    }

    boolean wasUntranslated(CellGroup group) {
      Failure failure = failures.get(group);
      return failure != null && failure.untranslated();
    }

    /** A PUT also determines the columns that it omits. */
    boolean determinesColumn(String name) {
      return replace || row.contains(name);
    }

    boolean namesAllTargets(CellGroup group) {
      return group.getInputNames(Direction.DOWN).stream().allMatch(row::contains);
    }
  }

  private final Column keyColumn;
  private final SlotIndex index;
  private final ShapeView source;
  private final ShapeView target;
  private final List<CellGroup> groups;
  private final RecordConverter converter;
  private final BitSet droppedSlots = new BitSet();
  private final long attempt;
  private final boolean contracted;
  private final boolean targetWritable;
  private final boolean ignoresReplacedRecord;

  /** During a discard, the mapper of the stage before it. */
  private final @Nullable TableMapper retainedMapper;

  /**
   * Creates the mapper of {@code table}, whose plan has the bound {@code operations}.
   *
   * @param parseAttempt returns the bound operations of an earlier attempt
   */
  public TableMapper(
      Table table,
      List<PlanOperation> operations,
      Function<Migration.Attempt, List<PlanOperation>> parseAttempt) {
    Migration migration = table.migration();
    Shape targetShape = table.getReadableShapes().getLast();
    keyColumn = table.key();
    index = new SlotIndex(List.of(table.shape(), targetShape));
    source = new ShapeView(table.shape(), index, false);
    target = new ShapeView(targetShape, index, true);
    boolean discarded = migration != null && migration.stage() == Migration.Stage.DISCARDED;
    retainedMapper =
        discarded && !operations.isEmpty()
            ? new TableMapper(table.withStage(Migration.Stage.RETAINED), operations, parseAttempt)
            : null;
    groups = discarded ? List.of() : createGroups(operations);
    List<Migration.Attempt> earlierAttempts =
        migration == null ? List.of() : migration.earlierAttempts();
    converter =
        new RecordConverter(
            groups,
            earlierAttempts.stream()
                .map(
                    earlier ->
                        new EarlierAttempt(
                            earlier.number(),
                            Suppliers.memoize(() -> createGroups(parseAttempt.apply(earlier)))))
                .toList());
    groups.stream().flatMapToInt(CellGroup::streamDroppedSlots).forEach(droppedSlots::set);
    attempt = migration == null || groups.isEmpty() ? 0 : migration.attempt();
    contracted = migration != null && migration.stage() == Migration.Stage.CONTRACTED;
    targetWritable = table.getWritableShapes().contains(targetShape);
    ignoresReplacedRecord = migration == null && table.shape().constraints().isEmpty();
  }

  private List<CellGroup> createGroups(List<PlanOperation> operations) {
    return operations.stream()
        .filter(operation -> !operation.sharesCell())
        .map(
            operation ->
                operation.findPartialDependencies().isPresent()
                    ? new PartialCellGroup(operation, index, source, target)
                    : new CellGroup(operation, index, source, target))
        .toList();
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
    boolean inSource = isSource(shape);
    RefusalException failure =
        isConverted(cells)
            ? null
            : deriveAgain(
                cells,
                () -> converter.refreshOutputs(cells, inSource ? Direction.DOWN : Direction.UP));
    if (failure != null) {
      throw failure;
    }
    return (inSource ? source : target).readRow(cells);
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
  public boolean ignoresReplacedRecord(byte[] record) {
    return ignoresReplacedRecord && !hasKeptValues(ByteSlice.of(record));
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
    Map<CellGroup, Failure> failures = tryConvertCells(cells);
    for (Failure failure : failures.values()) {
      // A restored shard purges rows that no gate has checked. They keep the values that reads get.
      if (!(contracted && failure.readable())) {
        throw failure.cause();
      }
    }
    encodeRewritten(cells, result);
    return true;
  }

  @Override
  public void purgeKeepingLoss(ByteSlice record, ByteSlice result) {
    Cells cells = Cells.load(index, record);
    Map<CellGroup, Failure> failures = tryConvertCells(cells);
    cells.setKeptValues(
        Stream.concat(
                cells.getKeptValues().stream(),
                groups.stream()
                    .filter(group -> failures.containsKey(group) || group.findLoss(cells) != null)
                    .map(group -> group.copySourceValues(cells)))
            .toList());
    encodeRewritten(cells, result);
  }

  @Override
  public @Nullable String findKeptValues(ByteSlice record) {
    return hasKeptValues(record)
        ? Cells.load(index, record).getKeptValues().stream()
            .map(values -> values.describe((contracted ? target : source).getShape()))
            .collect(Collectors.joining("; "))
        : null;
  }

  private static boolean hasKeptValues(ByteSlice record) {
    ByteReader input = record.createReader();
    input.readVarLong(); // The version.
    return Cells.readHasKeptValues(input);
  }

  private void encodeRewritten(Cells cells, ByteSlice result) {
    if (contracted) {
      removeSource(cells);
    }
    ByteWriter rewritten = requireBoundedSize(cells.encode(cells.getVersion(), attempt));
    result.wrap(rewritten.getBuffer(), 0, rewritten.size());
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
    if (attempt != 0 && !contracted && target.exceedsRowLimit(cells)) {
      return Finding.TOO_LARGE;
    }
    return target.hasUnparsedText(cells) ? Finding.UNPARSED : Finding.CLEAN;
  }

  private byte[] write(
      byte @Nullable [] previous, String shape, Row row, boolean replace, long version) {
    Cells cells = loadCells(previous);
    boolean inSource = isSource(shape);
    // Converting first makes the result independent of whether backfill has reached the row.
    Map<CellGroup, Failure> failures = previous == null ? Map.of() : tryConvertCells(cells);
    Write write = new Write(row, replace, previous == null, failures);
    // A row that a translation has made too large stays writable. Verification reports it, and no
    // new one can be admitted once that may have run.
    boolean limitsSource = !source.exceedsRowLimit(cells);
    boolean limitsTarget = targetWritable && !target.exceedsRowLimit(cells);
    boolean converted = inSource ? writeSource(cells, write) : writeTarget(cells, write);
    if (!replace && !cells.getKeptValues().isEmpty()) {
      Shape writtenShape = (inSource ? source : target).getShape();
      cells.setKeptValues(
          cells.getKeptValues().stream()
              .filter(values -> !values.isReplacedBy(writtenShape, row))
              .toList());
    }
    if (limitsSource) {
      requireRowLimit(cells, source, shape);
    }
    if (limitsTarget) {
      requireRowLimit(cells, target, shape);
    }
    cells.setWriteAttempt(converted ? 0 : attempt);
    return requireBoundedSize(cells.encode(version, converted ? attempt : 0)).toByteArray();
  }

  /** Applies a source-shape write, and returns whether the record is now converted. */
  private boolean writeSource(Cells cells, Write write) {
    boolean converted = true;
    BitSet[] written = findWrittenSlots(cells);
    BitSet changed = source.writeCheckedRow(cells, write.row(), write.replace());
    for (int i = 0; i < written.length; i++) {
      CellGroup group = groups.get(i);
      RefusalException unreadable = write.findUnreadableCause(group);
      boolean groupChanged = write.insert() || group.containsAny(changed);
      boolean sourceUnreadable =
          unreadable != null && group.isTargetWritten(cells) && !write.wasUntranslated(group);
      if (sourceUnreadable) {
        // The source cells are an earlier attempt's, so the write must replace all or none.
        List<String> names = group.getInputNames(Direction.UP);
        groupChanged = write.replace() || names.stream().allMatch(write.row()::contains);
        if (!groupChanged && names.stream().anyMatch(write.row()::contains)) {
          throw unreadable;
        }
      }
      if (!groupChanged) {
        group.markWritten(cells, written[i]);
        converted &= !write.failures().containsKey(group);
        continue;
      }
      try {
        if (write.insert() || sourceUnreadable) {
          group.replaceOutputs(cells, Direction.UP);
          continue;
        }
        // The old application must outlive a rollback, and the failed rows that it left.
        boolean mayRefuse = targetWritable && !write.wasUntranslated(group);
        if (group.applyChange(
            cells, Direction.UP, changed, written[i], write::determinesColumn, mayRefuse)) {
          continue;
        }
      } catch (RefusalException e) {
        // A defective plan must not stop the old application, so the row stays unconverted for
        // backfill to report. Once verification may have run, no new such row can be admitted.
        if (targetWritable
            && unreadable == null
            && (group.isTargetWritten(cells)
                || write.failures().values().stream().allMatch(Failure::readable))) {
          throw e;
        }
        if (sourceUnreadable) {
          group.removeOutputs(cells, Direction.UP);
        } else {
          group.removeAffectedTargets(cells, changed, written[i]);
        }
      }
      group.markUntranslated(cells);
      cells.setFailedAttempt(attempt);
      converted = false;
    }
    return converted;
  }

  /** Applies a target-shape write, and returns whether the record is now converted. */
  private boolean writeTarget(Cells cells, Write write) {
    for (CellGroup group : write.failures().keySet()) {
      // The client cannot have read these columns, so only naming them all replaces them.
      RefusalException unreadable = write.findUnreadableCause(group);
      if (unreadable != null && !write.namesAllTargets(group)) {
        throw unreadable;
      }
    }
    // Release 0.1.0 accepted such rows, and they must stay writable.
    boolean wasInvalid = !contracted && source.violatesConstraint(cells);
    BitSet[] written = findWrittenSlots(cells);
    BitSet changed = target.writeCheckedRow(cells, write.row(), write.replace());
    if (contracted) {
      removeSource(cells);
      return true;
    }
    boolean converted = true;
    for (int i = 0; i < written.length; i++) {
      CellGroup group = groups.get(i);
      // Naming an added column chooses its value. For a translated column, that would hide a loss.
      if (write.insert()
          || write.findUnreadableCause(group) != null
          || (group.isAddedColumn() && !write.replace() && write.namesAllTargets(group))) {
        group.replaceOutputs(cells, Direction.DOWN);
      } else if (group.containsAny(changed)) {
        group.applyChange(
            cells, Direction.DOWN, changed, written[i], write::determinesColumn, true);
      } else {
        group.markWritten(cells, written[i]);
        converted &= !write.failures().containsKey(group);
      }
    }
    if (!wasInvalid) {
      source.enforceAfterTargetWrite(cells, droppedSlots);
    }
    return converted;
  }

  private BitSet[] findWrittenSlots(Cells cells) {
    BitSet[] slots = new BitSet[groups.size()];
    Arrays.setAll(slots, i -> groups.get(i).findWrittenSlots(cells));
    return slots;
  }

  private Map<CellGroup, Failure> tryConvertCells(Cells cells) {
    return isConverted(cells) ? Map.of() : deriveAgain(cells, () -> converter.convertCells(cells));
  }

  /**
   * A write of this attempt has derived each group that can be, and may have added or omitted
   * nulls.
   */
  private <T extends @Nullable Object> T deriveAgain(Cells cells, Supplier<T> derivation) {
    return cells.getWriteAttempt() == attempt
        ? cells.callKeepingNulls(derivation)
        : derivation.get();
  }

  private Cells loadCells(byte @Nullable [] record) {
    return Cells.load(
        index,
        retainedMapper == null || record == null ? record : retainedMapper.storeSource(record));
  }

  /** Returns {@code record} with the source values that reads get, which outlive a discard. */
  private byte[] storeSource(byte[] record) {
    Cells cells = Cells.load(index, record);
    if (!isConverted(cells)) {
      // If no known plan translates a value, the stored one is all that the source shape has had.
      var _ = deriveAgain(cells, () -> converter.refreshOutputs(cells, Direction.DOWN));
    }
    cells.setWriteAttempt(0);
    groups.forEach(group -> group.clearSourceTombstones(cells));
    return cells.encode(cells.getVersion(), cells.getAttempt()).toByteArray();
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
    return groups.isEmpty() || cells.getAttempt() == attempt;
  }

  private boolean isSource(String shape) {
    if (!shape.equals(source.getName()) && !shape.equals(target.getName())) {
      throw new RefusalException(ErrorCode.BAD_REQUEST, "unknown shape '" + shape + "'");
    }
    return shape.equals(source.getName());
  }

  private static void requireRowLimit(Cells cells, ShapeView view, String writtenShape) {
    if (view.exceedsRowLimit(cells)) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE,
          "the row exceeds the limit of "
              + Limits.ROW_BYTES_MAX
              + " bytes"
              + (view.getName().equals(writtenShape) ? "" : " in shape " + view.getName()));
    }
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
