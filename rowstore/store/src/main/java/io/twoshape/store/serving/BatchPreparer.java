package io.twoshape.store.serving;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Operation;
import io.twoshape.store.shard.ShardContext;
import java.util.function.Consumer;

/**
 * Validates, translates and encodes the rows of a large write on another thread. To the protocol,
 * this is only a delay of the request. See journal/bulk-commands.md.
 */
public final class BatchPreparer {
  /** A smaller write takes the event loop about as long as the handoff would. */
  private static final int ROW_COUNT_MIN = 16;

  /** Beyond this, the event loop does the work, which slows the reading of further requests. */
  private static final int PENDING_CALL_COUNT_MAX = 16;

  private final EventLoop loop;
  private int pendingCallCount;

  public BatchPreparer(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns true if the call is passed to {@code onPrepared} later. */
  public boolean tryPrepare(ShardContext shard, ServerCall call, Consumer<ServerCall> onPrepared) {
    if (!(call.request().operation() instanceof Operation.Write write)
        || write.mutations().size() < ROW_COUNT_MIN
        || pendingCallCount == PENDING_CALL_COUNT_MAX) {
      return false;
    }
    Target target = Target.tryResolve(call, shard.state());
    if (target == null) {
      return false;
    }
    pendingCallCount++;
    loop.offload(
        EventLoop.Pool.PREFETCH,
        () -> PreparedPuts.buildRecords(target, write.mutations()),
        puts -> {
          pendingCallCount--;
          onPrepared.accept(call.withPreparedPuts(puts));
        });
    return true;
  }
}
