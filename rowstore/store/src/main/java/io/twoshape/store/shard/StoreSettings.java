package io.twoshape.store.shard;

/**
 * A store node's bounds.
 *
 * @param sendWindowBytesMax memory for the changes that all shards have in flight to the standby
 * @param sessionBytesMax the size of one shard's deduplication table
 * @param commandBytesMax the size at which a log entry or a replication batch takes no more changes
 * @param shardRowsPerMilli the rate above which a shard's gets move to other threads, and its
 *     writes yield to other shards
 * @param rewriteRowCountMax the rows in one backfill or purge step
 * @param backgroundTaskCount the rewrite and verification steps that run at once
 * @param speedThreadShare the threads' worth of those steps that runs if speed has priority
 */
public record StoreSettings(
    long sendWindowBytesMax,
    int sessionBytesMax,
    int commandBytesMax,
    int shardRowsPerMilli,
    int rewriteRowCountMax,
    int backgroundTaskCount,
    double speedThreadShare) {
  public static final StoreSettings DEFAULTS = forHardware(2L << 30, 4, 4);

  /** {@code ownCoreCount} is below {@code processorCount} if other nodes share the machine. */
  public static StoreSettings forHardware(long heapBytes, int processorCount, double ownCoreCount) {
    int taskCount = Math.clamp(processorCount - 1, 1, 3);
    double speedShare = Math.clamp(ownCoreCount / 2, 0.5, taskCount);
    return new StoreSettings(heapBytes / 4, 4 << 20, 256 << 10, 32, 25_000, taskCount, speedShare);
  }

  /** Returns the memory for other replicas' translations that no backfill step has applied yet. */
  public int getPatchBytesMax() {
    return Math.clamp(sendWindowBytesMax / 8, 0, Integer.MAX_VALUE);
  }

  /** Returns the size of all of a node's deduplication tables. They take 2.5 times that in heap. */
  public long getNodeSessionBytesMax() {
    return sendWindowBytesMax / 2;
  }
}
