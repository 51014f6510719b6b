package io.twoshape.plan.record;

import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowEncoder;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.format.ColumnValues;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads and writes the cells of one shape, and enforces its types and constraints. */
final class ShapeView {
  private static final ThreadLocal<RowEncoder> ENCODER = ThreadLocal.withInitial(RowEncoder::new);

  private final Shape shape;
  private final boolean isTarget;
  private final Column[] columns;
  private final byte[][] encodedNames;
  private final int[] slots;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final UnparsedGuard[] guards;

  ShapeView(Shape shape, SlotIndex index, boolean isTarget) {
    this.isTarget = isTarget;
    this.shape = shape;
    columns = shape.columns().toArray(Column[]::new);
    encodedNames =
        shape.getColumnNames().stream()
            .map(name -> name.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    slots = new int[columns.length];
    for (int i = 0; i < columns.length; i++) {
      slots[i] = index.findSlot(columns[i].id());
      indexesByName.put(columns[i].name(), i);
    }
    guards =
        shape.constraints().stream()
            .map(constraint -> new UnparsedGuard(constraint, shape, index))
            .toArray(UnparsedGuard[]::new);
  }

  Shape getShape() {
    return shape;
  }

  String getName() {
    return shape.name();
  }

  int[] getSlots(List<String> names) {
    return names.stream().mapToInt(name -> slots[getIndex(name)]).toArray();
  }

  Row readRow(Cells cells) {
    RowEncoder row = ENCODER.get();
    for (int i = 0; i < slots.length; i++) {
      if (cells.isPresent(slots[i])) {
        cells.copyToRow(slots[i], encodedNames[i], row);
      }
    }
    return row.build();
  }

  /**
   * Stores {@code row} and returns the slots whose value changed. Null and absent are the same
   * value here, because many clients omit or add nulls when they save a row.
   *
   * @param replace whether columns that {@code row} lacks become absent
   */
  BitSet writeRow(Cells cells, Row row, boolean replace) {
    BitSet changed = new BitSet();
    boolean[] written = new boolean[columns.length];
    for (int i = 0; i < row.size(); i++) {
      int index = getIndex(row.getName(i));
      Object value = row.getValue(i);
      if (!ColumnValues.isAssignable(columns[index], value)) {
        throw ColumnValues.createTypeError(columns[index]);
      }
      written[index] = true;
      int slot = slots[index];
      if (!Objects.equals(cells.get(slot), value)) {
        cells.set(slot, value, false);
        changed.set(slot);
      } else if (!cells.isPresent(slot)) {
        // In the target shape, a cell that is not derived marks its group as changed there.
        cells.set(slot, null, isTarget);
      }
    }
    if (replace) {
      removeUnwritten(cells, written, changed);
    }
    return changed;
  }

  /** As {@link #writeRow}, and refuses a result that violates a constraint. */
  BitSet writeCheckedRow(Cells cells, Row row, boolean replace) {
    boolean[] wasUnparsed = new boolean[guards.length];
    for (int i = 0; i < guards.length; i++) {
      wasUnparsed[i] = guards[i].isUnparsed(cells);
    }
    BitSet changed = writeRow(cells, row, replace);
    for (int i = 0; i < guards.length; i++) {
      guards[i].checkWrite(cells, changed, wasUnparsed[i], replace ? Row.EMPTY : row);
    }
    return changed;
  }

  boolean violatesConstraint(Cells cells) {
    for (UnparsedGuard guard : guards) {
      if (guard.isViolated(cells)) {
        return true;
      }
    }
    return false;
  }

  /** See {@link UnparsedGuard#enforceAfterTargetWrite}. */
  void enforceAfterTargetWrite(Cells cells, BitSet droppedSlots) {
    for (UnparsedGuard guard : guards) {
      guard.enforceAfterTargetWrite(cells, droppedSlots);
    }
  }

  boolean hasUnparsedText(Cells cells) {
    for (UnparsedGuard guard : guards) {
      if (guard.isUnparsed(cells)) {
        return true;
      }
    }
    return false;
  }

  boolean exceedsRowLimit(Cells cells) {
    return cells.getBufferSize() > Limits.ROW_BYTES_MAX
        && Arrays.stream(slots).map(cells::getStoredSize).sum() > Limits.ROW_BYTES_MAX;
  }

  private void removeUnwritten(Cells cells, boolean[] written, BitSet changed) {
    for (int i = 0; i < columns.length; i++) {
      if (!written[i] && !columns[i].nullable()) {
        throw ColumnValues.createTypeError(columns[i]);
      }
      if (!written[i] && cells.isPresent(slots[i])) {
        changed.set(slots[i], cells.hasValue(slots[i]));
        cells.remove(slots[i]);
      }
    }
  }

  private int getIndex(String name) {
    Integer index = indexesByName.get(name);
    if (index == null) {
      throw ColumnValues.createUnknownColumnError(shape, name);
    }
    return index;
  }
}
