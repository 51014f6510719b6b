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
  static final VersionFloors NONE = new VersionFloors(Map.of());

  public long getFloor(int tableId) {
    return positionsByTable.getOrDefault(tableId, 0L);
  }

  /**
   * Returns the floors once {@code next} replaces {@code previous}, maybe past superseded epochs.
   */
  public VersionFloors applyEpoch(Epoch previous, Epoch next, long position) {
    Map<Integer, Long> raised = new TreeMap<>(positionsByTable);
    for (Table table : next.tables()) {
      Migration migration = table.migration();
      if (migration != null && migration.floorEpoch() > previous.number()) {
        raised.put(table.id(), position);
      }
    }
    return new VersionFloors(raised);
  }
}
