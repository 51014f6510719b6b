package io.twoshape.testkit.workload;

import io.twoshape.protocol.ShardMap;
import io.twoshape.testkit.data.ShipmentGenerator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys of one run. Each seed has its own prefix, so a run leaves the other rows of a running
 * cluster alone. It is thread-safe.
 */
public final class KeySpace {
  private static final String PROGRESS_PREFIX = "bench-";

  private final long seed;
  private final String prefix;
  private final int loadedCount;
  private final GeneratorShare share;
  private final AtomicLong insertCount = new AtomicLong();
  private final AtomicLong eventCount = new AtomicLong();

  public KeySpace(long seed, int loadedCount, GeneratorShare share) {
    this.seed = seed;
    this.prefix = seed + ":";
    this.loadedCount = loadedCount;
    this.share = share;
  }

  /** Returns what every recorded and audited key starts with. */
  public String getPrefix() {
    return prefix;
  }

  public String formatRowKey(long index) {
    return prefix + ShipmentGenerator.formatKey(index);
  }

  /** Returns the key of a generator's progress row, which is outside {@link #getPrefix}. */
  public String formatProgressKey(int generatorIndex) {
    return PROGRESS_PREFIX + seed + "-generator-" + (generatorIndex + 1);
  }

  public static boolean isProgressKey(String key) {
    return key.startsWith(PROGRESS_PREFIX);
  }

  /** Returns the key of an event that no generator has written. */
  String allocateEventKey() {
    return prefix + "event-" + (eventCount.getAndIncrement() * share.count() + share.index());
  }

  /** Returns the keys of loaded rows that {@code shard} owns. */
  public Stream<String> streamKeysOfShard(int shard, int shardCount) {
    return IntStream.range(0, loadedCount)
        .mapToObj(this::formatRowKey)
        .filter(key -> ShardMap.computeShard(key, shardCount) == shard);
  }

  int getLoadedCount() {
    return loadedCount;
  }

  /** Counts the loaded and inserted rows, assuming that all generators insert at the same rate. */
  long estimateRowCount() {
    return loadedCount + insertCount.get() * share.count();
  }

  /** Returns a key that no generator has inserted. */
  String allocateKey() {
    return formatRowKey(
        loadedCount + insertCount.getAndIncrement() * share.count() + share.index());
  }
}
