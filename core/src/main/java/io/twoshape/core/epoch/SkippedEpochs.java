package io.twoshape.core.epoch;

import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.Table;

/** Decides whether a shard's rows allow it to skip to a later epoch. */
public final class SkippedEpochs {
  private SkippedEpochs() {}

  /**
   * Returns whether {@code committed} lacks the read flip of an attempt that has contracted in
   * {@code latest}. A shard's rows may then lack the new shape's values.
   */
  public static boolean hasMissedContract(Epoch committed, Epoch latest) {
    if (latest.number() <= committed.number() + 1) {
      return false;
    }
    for (Table table : committed.tables()) {
      Table later = latest.findTable(table.name());
      if (later != null && !hasValuesOf(table, later.finishMigration())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the rows of {@code own} have the values of {@code later}'s source shape. */
  private static boolean hasValuesOf(Table own, Table later) {
    boolean flipped =
        own.isOldShapeDisabled()
            || (own.migration() != null && own.migration().stage() == Stage.FLIPPED);
    Table finished = own.finishMigration();
    if (later.retiredShapes().size() <= finished.retiredShapes().size()) {
      return true;
    }
    Table contracted = flipped ? own.withStage(Stage.CONTRACTED).finishMigration() : finished;
    return contracted.shape().equals(later.shape())
        && later.shapeAttempt() <= contracted.shapeAttempt();
  }
}
