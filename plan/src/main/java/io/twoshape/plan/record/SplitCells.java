package io.twoshape.plan.record;

import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.SplitColumn;
import io.twoshape.plan.spi.TextFields;

/** Runs a {@link SplitColumn} on a record's bytes, with no String for the text or its fields. */
final class SplitCells {
  private final SplitColumn operation;
  private final int sourceSlot;
  private final int[] targetSlots;

  SplitCells(SplitColumn operation, int sourceSlot, int[] targetSlots) {
    this.operation = operation;
    this.sourceSlot = sourceSlot;
    this.targetSlots = targetSlots;
  }

  /** Returns whether a translation in {@code direction} has a text to split. */
  boolean appliesTo(Cells cells, Direction direction) {
    return direction == Direction.UP && cells.hasValue(sourceSlot);
  }

  void deriveTargets(Cells cells) {
    TextFields fields = splitSource(cells);
    for (int i = 0; i < targetSlots.length; i++) {
      cells.setDerivedContent(targetSlots[i], fields.get(i));
    }
  }

  boolean matchesTargets(Cells cells) {
    TextFields fields = splitSource(cells);
    for (int i = 0; i < targetSlots.length; i++) {
      if (!cells.hasContent(targetSlots[i], fields.get(i))) {
        return false;
      }
    }
    return true;
  }

  private TextFields splitSource(Cells cells) {
    TextFields fields = cells.getFieldBuffer();
    operation.translateText(cells.getContent(sourceSlot), fields);
    return fields;
  }
}
