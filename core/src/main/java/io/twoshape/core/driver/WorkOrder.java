package io.twoshape.core.driver;

/**
 * The background work that primary shards run.
 *
 * @param epoch the fence: a shard at another epoch starts and commits no rewrite or verification
 * @param rewriteId if not 0, every record of table {@code tableId} is rewritten for its stage
 *     (backfill or purge); a new id restarts from the first key
 * @param verificationId if not 0, each shard verifies once for this id, after its rewrite and its
 *     site copy
 * @param paused stops rewriting, verification and new site copies
 * @param rowsPerSecondMax the cap on rewriting, per shard; 0 for none
 * @param lossFenceId if not 0, the {@link ShardStatus.Loss#fenceId} that each shard commits
 * @param lastId the highest id of any work or fence so far; an order cannot remove a later fence
 */
public record WorkOrder(
    long epoch,
    int tableId,
    long rewriteId,
    long verificationId,
    boolean paused,
    double rowsPerSecondMax,
    WorkPriority priority,
    long lossFenceId,
    long lastId) {
  /**
   * The order of a node that has received none. It is paused, because the operator's limits are
   * unknown.
   */
  public static final WorkOrder NONE =
      new WorkOrder(0, 0, 0, 0, true, 0, WorkPriority.LATENCY, 0, 0);
}
