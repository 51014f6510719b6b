package io.twoshape.store.serving;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.message.ClientMessage;
import io.twoshape.rpc.message.Operation;
import io.twoshape.rpc.message.Result;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A client's request that awaits its reply. */
public record Call(
    Peer client,
    ClientMessage.Request request,
    long arrivalNanos,
    BiConsumer<Call, Result> replier,
    PreparedPuts preparedPuts) {
  /** The objects of a decoded request, or of one mutation, without their text and column bytes. */
  private static final int OVERHEAD_BYTES = 300;

  public Call(
      Peer client,
      ClientMessage.Request request,
      long arrivalNanos,
      BiConsumer<Call, Result> replier) {
    this(client, request, arrivalNanos, replier, PreparedPuts.NONE);
  }

  Call withPreparedPuts(PreparedPuts puts) {
    return new Call(client, request, arrivalNanos, replier, puts);
  }

  void reply(Result result) {
    replier.accept(this, result);
  }

  public void replyRetry(ErrorCode code, int leaderId) {
    reply(new Result.Retry(code, leaderId));
  }

  boolean isWrite() {
    return request.operation() instanceof Operation.Write;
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
