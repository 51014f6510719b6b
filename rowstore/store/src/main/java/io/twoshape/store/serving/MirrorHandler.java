package io.twoshape.store.serving;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import java.util.function.Supplier;

/**
 * Answers a replica's mirrored requests, and changes no state in any epoch. It runs the handlers of
 * real requests, so that they are compiled and their rows are in memory when the replica serves.
 */
public final class MirrorHandler {
  private static final long UNCONFIRMED_BYTES_MAX = 4 << 20;

  private final ShardContext shard;
  private final LeaderLog log;
  private final WriteHandler writes;
  private final ReadHandler reads;
  private long unconfirmedBytes;

  public MirrorHandler(
      ShardContext shard,
      EventLoop loop,
      Network network,
      StoreSettings settings,
      MedianClock clock,
      Supplier<LeaderLog> logFactory) {
    this.shard = shard;
    log = logFactory.get();
    // A closed log proposes nothing.
    log.close();
    writes = new WriteHandler(shard, loop, settings, clock, () -> false, log, () -> {});
    reads = new ReadHandler(shard, loop, network);
  }

  public void handleCall(ServerCall call) {
    // The request's epoch is ignored: one that the application has fixed says nothing about this
    // replica.
    if (shard.state().getCommittedEpoch().number() == 0 || !shard.state().hasTranslators()) {
      refuseCall(call, ErrorCode.EPOCH_AHEAD);
      return;
    }
    switch (call.request().operation()) {
      case Operation.Get _ -> reads.execute(call);
      case Operation.Write write -> evaluateWrite(call, write);
      case Operation.Scan _ ->
          call.reply(new Result.Refused(ErrorCode.BAD_REQUEST, "a scan cannot be mirrored", 0));
    }
  }

  /**
   * As {@link #handleCall}, after the round trip to a quorum that a real request would wait for.
   */
  public void handleCallAsLeader(ServerCall call) {
    if (unconfirmedBytes >= UNCONFIRMED_BYTES_MAX || (call.isWrite() && log.isOverloaded())) {
      refuseCall(call, ErrorCode.OVERLOADED);
      return;
    }
    int bytes = call.estimateHeapBytes();
    unconfirmedBytes += bytes;
    shard
        .group()
        .confirmRead(
            confirmed -> {
              unconfirmedBytes -= bytes;
              if (confirmed) {
                handleCall(call);
              } else {
                refuseCall(call, ErrorCode.NOT_LEADER);
              }
            });
  }

  private void evaluateWrite(ServerCall call, Operation.Write write) {
    if (!writes.replyIfDuplicate(call, write)) {
      writes.execute(call, write);
    }
    while (log.getPosition() > shard.state().getPosition()) {
      log.removeCommitted().onCommit().run();
    }
  }

  private void refuseCall(ServerCall call, ErrorCode code) {
    call.replyRetry(code, shard.group().getLeaderId());
  }
}
