package io.twoshape.storedriver;

import io.twoshape.protocol.ShardMap;
import io.twoshape.store.control.MapDelta;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The recent shard maps, from which a node that is a little behind gets a delta. */
final class MapHistory {
  private static final int MAP_COUNT_MAX = 16;

  private final TreeMap<Long, ShardMap> mapsByVersion = new TreeMap<>();
  private final Map<Long, MapDelta> deltasByBaseVersion = new HashMap<>();

  void addMap(ShardMap map) {
    deltasByBaseVersion.clear();
    // A joining node starts with map version 0, which has addresses only.
    if (map.version() > 0) {
      mapsByVersion.put(map.version(), map);
    }
    if (mapsByVersion.size() > MAP_COUNT_MAX) {
      mapsByVersion.pollFirstEntry();
    }
  }

  /**
   * Returns the delta from {@code baseVersion} to the newest map, or null if that version is
   * unknown.
   */
  @Nullable MapDelta findDelta(long baseVersion) {
    ShardMap base = mapsByVersion.get(baseVersion);
    return base == null
        ? null
        : deltasByBaseVersion.computeIfAbsent(
            baseVersion, _ -> MapDelta.computeDelta(base, mapsByVersion.lastEntry().getValue()));
  }
}
