package io.twoshape.store.serving;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.store.shard.ShardContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Defers the calls that reach a replica during an election, so that their replies name the winner
 * and clients need not poll for it (journal/failover-in-a-cutover.md).
 */
public final class ElectionCallQueue {

  /** Well below the idle time after which a client suspects this node. */
  private static final Duration DEFERRAL_TIMEOUT = Duration.ofMillis(120);

  private record DeferredCall(DeferredCalls.Entry entry, Consumer<ServerCall> router) {}

  private final ShardContext shard;
  private final EventLoop loop;
  private final DeferredCalls deferredCalls;
  private final Queue<DeferredCall> calls = new ArrayDeque<>();

  public ElectionCallQueue(ShardContext shard, EventLoop loop, DeferredCalls deferredCalls) {
    this.shard = shard;
    this.loop = loop;
    this.deferredCalls = deferredCalls;
  }

  /** Returns whether {@code call} is deferred. A later task then passes it to {@code router}. */
  public boolean tryDeferCall(ServerCall call, Consumer<ServerCall> router) {
    DeferredCalls.Entry entry =
        shard.group().isElecting() && !isExpired(call) ? deferredCalls.tryReserve(call) : null;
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
    DeferredCall deferred = calls.remove();
    deferredCalls.releaseCall(deferred.entry, deferred.router);
  }

  private boolean isExpired(ServerCall call) {
    return loop.hasElapsed(DEFERRAL_TIMEOUT, call.arrivalNanos());
  }
}
