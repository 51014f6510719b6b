package io.twoshape.store.serving;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.lsm.NotCachedException;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.storage.TableReader;
import io.twoshape.store.storage.TableStorage;
import io.twoshape.store.storage.TableView;
import org.jspecify.annotations.Nullable;

/** Answers reads whose ReadIndex round and epoch have been confirmed. */
final class ReadHandler {
  static final Result.Refused NOT_FOUND = new Result.Refused(ErrorCode.NOT_FOUND, "no such row", 0);

  private static final int RUNNING_SCAN_COUNT_MAX = 4;

  private final ShardContext shard;
  private final EventLoop loop;
  private final Network network;
  private int runningScanCount;

  ReadHandler(ShardContext shard, EventLoop loop, Network network) {
    this.shard = shard;
    this.loop = loop;
    this.network = network;
  }

  void execute(ServerCall call) {
    if (network.isCongested(call.client().id())) {
      call.replyRetry(ErrorCode.OVERLOADED, shard.group().getLeaderId());
      return;
    }
    try {
      Target target =
          Target.resolve(call, shard.state().getCatalog(), shard.state().getVersionFloors());
      TableStorage table = shard.state().getStorage().getTable(target.tableId());
      switch (call.request().operation()) {
        case Operation.Get get ->
            finishGet(call, readRow(call, target, table.getReader(), get.key()));
        case Operation.Scan scan ->
            startScan(call, table, new PageScan(target, scan, loop::nanoTime));
        case Operation.Write _ -> throw new IllegalArgumentException("call is a write");
      }
    } catch (RefusalException refusal) {
      call.reply(Target.toResult(refusal));
    }
  }

  /** Answers a get on any thread, or returns null if its row is not in memory. */
  static @Nullable Result readRow(ServerCall call, Target target, TableReader table, String key) {
    try {
      target.mapper().validateKey(key);
      byte[] record = table.getForRead(key, target.mapper(), target.shape(), !call.prefetched());
      return record == null
          ? NOT_FOUND
          : new Result.Found(
              target.readVisibleVersion(record),
              target.shape(),
              target.shapeDefinitionId(),
              target.readColumns(record));
    } catch (RefusalException refusal) {
      return Target.toResult(refusal);
    } catch (NotCachedException _) {
      return null;
    }
  }

  /** Acts on a result of {@link #readRow}. */
  static void finishGet(ServerCall call, @Nullable Result result) {
    if (result == null) {
      call.restartAfterPrefetch();
    } else {
      call.reply(result);
    }
  }

  private void startScan(ServerCall call, TableStorage table, PageScan scan) {
    if (runningScanCount >= RUNNING_SCAN_COUNT_MAX) {
      call.replyRetry(ErrorCode.OVERLOADED, shard.group().getLeaderId());
      return;
    }
    runningScanCount++;
    TableView view = table.openView();
    long scanEpoch = getEpochNumber();
    loop.offload(
        EventLoop.Pool.STORAGE,
        () -> scan.readPage(view),
        result -> {
          runningScanCount--;
          view.close();
          if (getEpochNumber() == scanEpoch) {
            call.reply(result);
          } else {
            // The reply names the current epoch, in which the page's shape may be retired.
            call.replyRetry(ErrorCode.OVERLOADED, shard.group().getLeaderId());
          }
        });
  }

  private long getEpochNumber() {
    return shard.state().getCatalog().getSummary().number();
  }
}
