package io.twoshape.store.replication;

import io.twoshape.store.pacing.CopyRateLimiter;
import io.twoshape.store.shard.StoreContext;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;

/**
 * What the streams of one node share.
 *
 * @param copyPermits limits outbound site copies: few at a time finish sooner, so each retains
 *     fewer changes
 */
public record ReplicationServices(
    StreamChannel channel,
    SendWindow.Budget windowBudget,
    Semaphore copyPermits,
    CopyRateLimiter copyRate) {
  private static final int CONCURRENT_COPY_COUNT = 2;

  public ReplicationServices(StoreContext node, BiConsumer<Integer, StreamMessage> receiver) {
    this(
        new StreamChannel(node, receiver),
        new SendWindow.Budget(node.settings().sendWindowBytesMax()),
        new Semaphore(CONCURRENT_COPY_COUNT),
        new CopyRateLimiter(node.loop()::nanoTime, node.governor()));
  }
}
