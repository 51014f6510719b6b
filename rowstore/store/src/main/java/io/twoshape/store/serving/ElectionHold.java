package io.twoshape.store.serving;

import io.twoshape.store.shard.ShardContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds the calls that reach a replica during an election, so that their answers name the winner
 * and clients need not poll for it (journal/failover-in-a-cutover.md).
 */
public final class ElectionHold {

  /** Well below the silence after which a client suspects this node. */
  private static final Duration HOLD_TIMEOUT = Duration.ofMillis(120);

  private record DeferredCall(DeferredCalls.Entry entry, Consumer<ServerCall> router) {}

  private final ShardContext shard;
  private final DeferredCalls nodeRequests;
  private final Queue<DeferredCall> calls = new ArrayDeque<>();

  public ElectionHold(ShardContext shard, DeferredCalls nodeRequests) {
    this.shard = shard;
    this.nodeRequests = nodeRequests;
  }

  /** Returns whether {@code call} is held. A later task then passes it to {@code router}. */
  public boolean tryDeferCall(ServerCall call, Consumer<ServerCall> router) {
    DeferredCalls.Entry entry =
        shard.group().isElecting() && !isExpired(call) ? nodeRequests.tryReserve(call) : null;
    return entry != null && calls.add(new DeferredCall(entry, router));
  }

  public void releaseCalls() {
    while (!calls.isEmpty()) {
      releaseOldestCall();
    }
  }

  public void releaseExpiredCalls() {
    while (!calls.isEmpty() && isExpired(calls.element().entry.call())) {
      releaseOldestCall();
    }
  }

  private void releaseOldestCall() {
    DeferredCall held = calls.remove();
    nodeRequests.releaseCall(held.entry, held.router);
  }

  private boolean isExpired(ServerCall call) {
    return shard.node().hasElapsed(HOLD_TIMEOUT, call.arrivalNanos());
  }
}
