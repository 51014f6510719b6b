package io.twoshape.store.state;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the purges that a shard has missed, because it was restored from before them. A purge
 * stores each row's derived values, and no later epoch has the plan that derives them
 * (journal/restored-primary-skips-purge.md).
 */
public final class SkippedPurges {
  private SkippedPurges() {}

  /**
   * Returns the shard's tables whose migration is gone in {@code later}, or has an unchecked
   * contract there, at their final stage.
   */
  public static List<Table> listTables(ShardState state, Epoch later) {
    Epoch committed = state.getCommittedEpoch();
    boolean unchecked = hasUncheckedContract(state, later);
    if (!unchecked && later.number() <= committed.number() + (state.isPurgeDue() ? 0 : 1)) {
      return List.of();
    }
    List<Table> purged = new ArrayList<>();
    for (Table own : committed.tables()) {
      Migration migration = own.migration();
      Table laterTable = migration == null ? null : later.findTable(own.name());
      if (migration == null || laterTable == null) {
        continue;
      }
      boolean contracted =
          hasRetiredShape(own, unchecked ? laterTable.finishMigration() : laterTable);
      if (!contracted && isContinuedBy(own, migration, laterTable)) {
        continue;
      }
      if (own.hasTwoReadableShapes()) {
        purged.add(own.withStage(contracted ? Stage.CONTRACTED : Stage.DISCARDED));
      } else if (state.isPurgeDue() && !own.isRolledBack()) {
        purged.add(own);
      }
    }
    return purged;
  }

  /**
   * Returns whether {@code later} follows a contract that accepted no loss, and whose gates have
   * not seen the shard's present rows (journal/restored-purge-skips-gates.md).
   */
  public static boolean hasUncheckedContract(ShardState state, Epoch later) {
    Epoch committed = state.getCommittedEpoch();
    if (later.number() <= committed.number() || state.isFencedWithoutLoss()) {
      return false;
    }
    Table own =
        Transitions.findChangingTable(committed).filter(Table::hasTwoReadableShapes).orElse(null);
    Table laterTable = own == null ? null : later.findTable(own.name());
    return own != null
        && laterTable != null
        && !laterTable.acceptedLoss()
        && hasRetiredShape(own, laterTable.finishMigration());
  }

  private static boolean hasRetiredShape(Table own, Table later) {
    return later.retiredShapes().size() > own.retiredShapes().size();
  }

  /** In doubt it is true, because a purge deletes values. */
  private static boolean isContinuedBy(Table own, Migration migration, Table later) {
    Migration next = later.migration();
    return next != null
        && (next.attempt() == migration.attempt()
            || next.earlierAttempts().stream()
                .anyMatch(attempt -> attempt.number() == migration.attempt())
            || later.listStoredColumnIds().containsAll(own.listStoredColumnIds())
            || !next.hasAllPlans());
  }
}
