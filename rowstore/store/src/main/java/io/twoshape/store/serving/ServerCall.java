package io.twoshape.store.serving;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A client's request that awaits its reply.
 *
 * @param prefetched whether its rows have just been loaded. They are then read without a check, so
 *     that a request whose rows exceed a cache still ends.
 */
public record ServerCall(
    Peer client,
    ClientMessage.Request request,
    long arrivalNanos,
    Origin origin,
    PreparedPuts preparedPuts,
    boolean prefetched) {
  /** Where a call entered the node. */
  public interface Origin {
    void sendReply(ServerCall call, Result result);

    /** Loads the call's rows off the event loop, and then handles it as if it had just arrived. */
    void restartAfterPrefetch(ServerCall call);
  }

  /** The objects of a decoded request, or of one mutation, without their text and column bytes. */
  private static final int OVERHEAD_BYTES = 300;

  public ServerCall(Peer client, ClientMessage.Request request, long arrivalNanos, Origin origin) {
    this(client, request, arrivalNanos, origin, PreparedPuts.NONE, false);
  }

  ServerCall withPreparedPuts(PreparedPuts puts) {
    return new ServerCall(client, request, arrivalNanos, origin, puts, prefetched);
  }

  ServerCall markPrefetched() {
    return new ServerCall(client, request, arrivalNanos, origin, preparedPuts, true);
  }

  void restartAfterPrefetch() {
    origin.restartAfterPrefetch(this);
  }

  public void reply(Result result) {
    origin.sendReply(this, result);
  }

  public void replyRetry(ErrorCode code, int leaderId) {
    reply(new Result.Retry(code, leaderId));
  }

  boolean isWrite() {
    return request.operation() instanceof Operation.Write;
  }

  boolean isAbort() {
    return request.operation() instanceof Operation.Write write && write.abort();
  }

  boolean isExpired(EventLoop loop) {
    return request.deadlineNanos() != 0
        ? loop.nanoTime() - request.deadlineNanos() >= 0
        : request.deadlineMillis() != 0 && loop.currentTimeMillis() >= request.deadlineMillis();
  }

  /** Returns when the first attempt would have arrived here. */
  long estimateFirstArrivalNanos() {
    return arrivalNanos - TimeUnit.MILLISECONDS.toNanos(request.ageMillis());
  }

  int estimateHeapBytes() {
    int bytes =
        OVERHEAD_BYTES
            + preparedPuts.estimateHeapBytes()
            + estimateBytes(request.table())
            + estimateBytes(request.shape())
            + estimateBytes(request.callerName());
    switch (request.operation()) {
      case Operation.Get get -> bytes += estimateBytes(get.key());
      case Operation.Scan scan -> bytes += estimateBytes(scan.afterKey());
      case Operation.Write write -> {
        for (Mutation mutation : write.mutations()) {
          bytes +=
              OVERHEAD_BYTES
                  + estimateBytes(mutation.key())
                  + mutation.columns().measureEncodedBytes();
        }
      }
    }
    return bytes;
  }

  private static int estimateBytes(@Nullable String text) {
    return text == null ? 0 : text.length() * Character.BYTES;
  }
}
