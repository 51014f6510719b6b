package io.twoshape.store.serving;

import io.twoshape.core.row.Limits;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.storage.TableReader;
import io.twoshape.store.storage.TableStorage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up and translates a hot shard's confirmed gets on other threads, so that they delay no
 * other shard, and those of every shard while the event loop has a backlog (journal/hot-shards.md).
 *
 * <p>Storage holds committed rows only, and each of these gets sees it at some moment between its
 * confirmation and its reply. So it is linearizable, unless the epoch has changed meanwhile.
 */
final class ParallelReads {
  private record Read(ServerCall call, Target target, String key) {}

  private record Batch(TableReader table, Runnable release, long epochNumber, List<Read> reads) {}

  private static final int BATCH_READ_COUNT_MAX = 128;

  /** Bounds the memory of large rows. A batch's remaining gets run on the event loop. */
  private static final int BATCH_BYTES_MAX = 256 << 10;

  /** Beyond this, the event loop does the work, which slows the reading of further requests. */
  private static final int PENDING_READ_COUNT_MAX = 4096;

  private final ShardContext shard;
  private final EventLoop loop;
  private final Network network;
  private final LeaderLog log;
  private final Consumer<ServerCall> onInvalidated;
  private final LoopBudget budget;
  private final Map<TableReader, Batch> openBatches = new LinkedHashMap<>();
  private int pendingReadCount;

  /** {@code onInvalidated} receives the gets that must be admitted and read again. */
  ParallelReads(
      ShardContext shard,
      EventLoop loop,
      Network network,
      StoreSettings settings,
      LeaderLog log,
      Consumer<ServerCall> onInvalidated) {
    this.shard = shard;
    this.loop = loop;
    this.network = network;
    this.log = log;
    this.onInvalidated = onInvalidated;
    budget = new LoopBudget(settings.shardRowsPerMilli(), loop.nanoTime());
  }

  /** Returns false if the caller must execute the admitted {@code call} itself. */
  boolean tryOffload(ServerCall call) {
    if (!(call.request().operation() instanceof Operation.Get get)
        || tryChargeLoop()
        || pendingReadCount == PENDING_READ_COUNT_MAX
        || get.key().length() > Limits.KEY_BYTES_MAX
        || isCongested(call)) {
      return false;
    }
    Target target = Target.tryResolve(call, shard.state());
    if (target == null) {
      return false;
    }
    Batch batch = getOpenBatch(shard.state().getStorage().getTable(target.tableId()));
    batch.reads.add(new Read(call, target, get.key()));
    pendingReadCount++;
    if (batch.reads.size() == BATCH_READ_COUNT_MAX) {
      openBatches.remove(batch.table);
      submitBatch(batch);
    }
    return true;
  }

  private boolean tryChargeLoop() {
    return network.getClientBacklogNanos() == 0 && budget.tryCharge(1, loop.nanoTime());
  }

  private Batch getOpenBatch(TableStorage table) {
    if (openBatches.isEmpty()) {
      loop.execute(this::submitOpenBatches);
    }
    return openBatches.computeIfAbsent(
        table.getReader(),
        reader ->
            new Batch(
                reader,
                table.retainReader(),
                shard.state().getCommittedEpoch().number(),
                new ArrayList<>()));
  }

  private void submitOpenBatches() {
    openBatches.values().forEach(this::submitBatch);
    openBatches.clear();
  }

  private void submitBatch(Batch batch) {
    loop.offload(
        EventLoop.Pool.READ, () -> readRows(batch), results -> finishBatch(batch, results));
  }

  /** Returns the results of the first gets, with null for a row that is not in memory. */
  private static List<@Nullable Result> readRows(Batch batch) {
    List<@Nullable Result> results = new ArrayList<>(batch.reads.size());
    int rowBytes = 0;
    while (results.size() < batch.reads.size() && rowBytes < BATCH_BYTES_MAX) {
      Read read = batch.reads.get(results.size());
      Result result = ReadHandler.readRow(read.call, read.target, batch.table, read.key);
      results.add(result);
      rowBytes += result instanceof Result.Found found ? found.columns().measureEncodedBytes() : 0;
    }
    return results;
  }

  private void finishBatch(Batch batch, List<@Nullable Result> results) {
    batch.release.run();
    pendingReadCount -= batch.reads.size();
    boolean valid = log.isOpen() && shard.state().getCommittedEpoch().number() == batch.epochNumber;
    for (int index = 0; index < batch.reads.size(); index++) {
      ServerCall call = batch.reads.get(index).call;
      if (valid && index < results.size() && !isCongested(call)) {
        ReadHandler.finishGet(call, results.get(index));
      } else {
        onInvalidated.accept(call);
      }
    }
  }

  private boolean isCongested(ServerCall call) {
    return network.isCongested(call.client().id());
  }
}
