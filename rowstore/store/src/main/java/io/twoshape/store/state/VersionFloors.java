package io.twoshape.store.state;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each table of a shard, the position of the last epoch that could change a derived value. No
 * row shows a lower version, so one version never has two values, and no row has to be written.
 */
public record VersionFloors(Map<Integer, Long> positionsByTable) {
  public static final VersionFloors NONE = new VersionFloors(Map.of());

  public long getFloor(int tableId) {
    return positionsByTable.getOrDefault(tableId, 0L);
  }

  /**
   * Returns the floors once {@code next} replaces {@code previous}, maybe past superseded epochs.
   */
  public VersionFloors applyEpoch(Epoch previous, Epoch next, long position) {
    Map<Integer, Long> raised = new TreeMap<>(positionsByTable);
    for (Table table : next.tables()) {
      if (hasRaisedFloor(table, previous)) {
        raised.put(table.id(), position);
      }
    }
    return new VersionFloors(raised);
  }

  /** Returns whether a derived value can differ between {@code previous} and {@code next}. */
  public static boolean hasRaisedFloor(Epoch next, Epoch previous) {
    return next.number() > previous.number()
        && next.tables().stream().anyMatch(table -> hasRaisedFloor(table, previous));
  }

  private static boolean hasRaisedFloor(Table table, Epoch previous) {
    Migration migration = table.migration();
    return migration != null && migration.floorEpoch() > previous.number();
  }
}
