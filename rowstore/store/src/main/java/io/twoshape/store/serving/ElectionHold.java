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

  private record HeldCall(HeldRequests.Entry entry, Consumer<Call> router) {}

  private final ShardContext shard;
  private final HeldRequests nodeRequests;
  private final Queue<HeldCall> calls = new ArrayDeque<>();

  public ElectionHold(ShardContext shard, HeldRequests nodeRequests) {
    this.shard = shard;
    this.nodeRequests = nodeRequests;
  }

  /** Returns whether {@code call} is held. A later task then passes it to {@code router}. */
  public boolean tryHoldCall(Call call, Consumer<Call> router) {
    HeldRequests.Entry entry =
        shard.group().isElecting() && !isExpired(call) ? nodeRequests.tryReserve(call) : null;
    return entry != null && calls.add(new HeldCall(entry, router));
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
    HeldCall held = calls.remove();
    nodeRequests.releaseCall(held.entry, held.router);
  }

  private boolean isExpired(Call call) {
    return shard.node().hasElapsed(HOLD_TIMEOUT, call.arrivalNanos());
  }
}
