package io.twoshape.store.maintenance;

import java.util.HashMap;
import java.util.Map;

/** Finds the replicas whose restarts keep a shard in one verification after another. */
final class RestartHistory {
  private static final int LOOP_ROUND_COUNT = 2;
  private static final int LOOP_RESTART_COUNT = 4;

  /** A node's restarts in successive rounds that each had one. */
  private static final class Series {
    int restartCount;
    int finishedRoundCount;
    boolean restartedInRound;
  }

  private final Map<Integer, Long> startIdsByNode = new HashMap<>();
  private final Map<Integer, Series> seriesByNode = new HashMap<>();
  private long roundStartNanos;
  private long roundEndNanos;

  /** A shard that was idle for longer than its last round has left the gates time to open. */
  void startRound(long nowNanos) {
    if (nowNanos - roundEndNanos > roundEndNanos - roundStartNanos) {
      seriesByNode.clear();
    }
    roundStartNanos = nowNanos;
  }

  /** Records a replica's answer during a round. */
  void observeStart(int nodeId, long startId) {
    Long previousId = startIdsByNode.put(nodeId, startId);
    if (previousId != null && previousId != startId) {
      Series series = seriesByNode.computeIfAbsent(nodeId, _ -> new Series());
      series.restartCount++;
      series.restartedInRound = true;
    }
  }

  void finishRound(long nowNanos) {
    roundEndNanos = nowNanos;
    seriesByNode.values().removeIf(series -> !series.restartedInRound);
    for (Series series : seriesByNode.values()) {
      series.finishedRoundCount++;
      series.restartedInRound = false;
    }
  }

  boolean isInRestartLoop(int nodeId) {
    Series series = seriesByNode.get(nodeId);
    return series != null
        && series.finishedRoundCount >= LOOP_ROUND_COUNT
        && series.restartCount >= LOOP_RESTART_COUNT;
  }
}
