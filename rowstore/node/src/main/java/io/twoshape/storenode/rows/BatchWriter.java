package io.twoshape.storenode.rows;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twoshape.client.AsyncTableClient;
import io.twoshape.client.ReadResult;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.TwoshapeException;
import io.twoshape.client.VersionMismatchException;
import io.twoshape.client.WriteResult;
import io.twoshape.client.routing.RequestValidator;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.schema.Shape;
import io.twoshape.protocol.ShardMap;
import io.twoshape.server.FutureResults;
import io.twoshape.server.driver.RowTransfer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Groups mutations by shard and keeps a bounded number of batches in flight. A conditional update
 * is sent alone, because a batch applies entirely or not at all. Used by one thread.
 */
final class BatchWriter implements RowTransfer.Writer {
  private static final int IN_FLIGHT_COUNT_MAX = 96 / RowTransfer.WORKER_COUNT;
  private static final int BATCH_BYTES_MAX = Limits.REQUEST_BYTES_MAX / 4;
  private static final int BUFFERED_BYTES_MAX = (32 << 20) / RowTransfer.WORKER_COUNT;

  /** The refusals that one row, or the stored size of all rows, can cause. */
  private static final Set<ErrorCode> ROW_ERROR_CODES =
      Set.of(
          ErrorCode.TOO_LARGE,
          ErrorCode.BAD_REQUEST,
          ErrorCode.TRANSLATION_FAILED,
          ErrorCode.NOT_FOUND);

  private record Request(List<Mutation> mutations, CompletableFuture<WriteResult> result) {}

  private final TwoshapeClient client;
  private final AsyncTableClient rows;
  private final Consumer<String> onSkippedKey;
  private final BiConsumer<String, String> onRefusedKey;
  private final List<List<Mutation>> buffers;
  private final int[] bufferedBytes;
  private final int batchBytesMax;
  private final BlockingQueue<Request> completedRequests = new LinkedBlockingQueue<>();
  private final Queue<List<Mutation>> unsentBatches = new ArrayDeque<>();
  private int inFlightCount;
  private long writtenCount;
  private long skippedCount;

  BatchWriter(
      TwoshapeClient client,
      String table,
      Shape shape,
      Consumer<String> onSkippedKey,
      BiConsumer<String, String> onRefusedKey) {
    int shardCount = client.getShardCount();
    this.client = client;
    rows = client.getBoundTable(table, shape).async();
    this.onSkippedKey = onSkippedKey;
    this.onRefusedKey = onRefusedKey;
    buffers = Stream.<List<Mutation>>generate(ArrayList::new).limit(shardCount).toList();
    bufferedBytes = new int[shardCount];
    batchBytesMax = Math.min(BATCH_BYTES_MAX, BUFFERED_BYTES_MAX / shardCount);
  }

  @Override
  public void addRow(List<Mutation> mutations) {
    ClientCalls.runRequests(() -> bufferRow(mutations));
  }

  private void bufferRow(List<Mutation> mutations) {
    if (mutations.getFirst().expectedVersion() > Mutation.ABSENT) {
      sendBatch(mutations);
      return;
    }
    int shard = ShardMap.computeShard(mutations.getFirst().key(), buffers.size());
    // Encoding now, while the row is in this core's cache, is cheaper than on the event loop.
    List<Mutation> encoded = mutations.stream().map(RequestValidator::encodeMutation).toList();
    int size = encoded.stream().mapToInt(RequestValidator::measureBytes).sum();
    if (bufferedBytes[shard] + size > batchBytesMax
        || buffers.get(shard).size() + encoded.size() > Limits.BATCH_ROW_COUNT_MAX) {
      flushShard(shard);
    }
    buffers.get(shard).addAll(encoded);
    bufferedBytes[shard] += size;
  }

  @Override
  public void finishWrites() {
    ClientCalls.runRequests(this::drainBatches);
  }

  private void drainBatches() {
    IntStream.range(0, buffers.size()).forEach(this::flushShard);
    while (inFlightCount > 0) {
      awaitAnyRequest();
      sendUnsentBatches();
    }
  }

  @Override
  public long getWrittenCount() {
    return writtenCount;
  }

  @Override
  public long getSkippedCount() {
    return skippedCount;
  }

  @Override
  public void close() {
    client.close();
  }

  private void flushShard(int shard) {
    if (!buffers.get(shard).isEmpty()) {
      sendBatch(List.copyOf(buffers.get(shard)));
      buffers.get(shard).clear();
      bufferedBytes[shard] = 0;
    }
  }

  private void sendBatch(List<Mutation> mutations) {
    unsentBatches.add(mutations);
    sendUnsentBatches();
  }

  private void sendUnsentBatches() {
    while (!unsentBatches.isEmpty()) {
      if (inFlightCount == IN_FLIGHT_COUNT_MAX) {
        awaitAnyRequest();
      }
      List<Mutation> mutations = unsentBatches.remove();
      Request request = new Request(mutations, rows.writeBatch(mutations));
      inFlightCount++;
      var _ = request.result().whenComplete((_, _) -> completedRequests.add(request));
    }
  }

  /** Waiting for the oldest request would let one slow node drain the others' queues. */
  private void awaitAnyRequest() {
    Request request = Uninterruptibles.takeUninterruptibly(completedRequests);
    inFlightCount--;
    try {
      FutureResults.awaitResult(request.result());
      writtenCount += listKeys(request.mutations()).size();
    } catch (VersionMismatchException e) {
      if (request.mutations().size() == 1) {
        skipMutation(request.mutations().getFirst());
      } else {
        resendBatch(request.mutations());
      }
    } catch (TwoshapeException e) {
      if (!ROW_ERROR_CODES.contains(e.getCode())) {
        throw e;
      }
      bisectBatch(request.mutations(), e);
    }
  }

  private void bisectBatch(List<Mutation> batch, TwoshapeException refusal) {
    List<String> keys = listKeys(batch);
    if (keys.size() == 1) {
      onRefusedKey.accept(keys.getFirst(), String.valueOf(refusal.getMessage()));
      return;
    }
    Set<String> firstHalf = Set.copyOf(keys.subList(0, keys.size() / 2));
    unsentBatches.addAll(
        batch.stream()
            .collect(Collectors.partitioningBy(mutation -> firstHalf.contains(mutation.key())))
            .values());
  }

  private static List<String> listKeys(List<Mutation> batch) {
    return batch.stream().map(Mutation::key).distinct().toList();
  }

  /** Sends a refused batch again, without the inserts of rows that exist. */
  private void resendBatch(List<Mutation> batch) {
    List<Mutation> inserts = new ArrayList<>();
    List<Mutation> remaining = new ArrayList<>();
    for (Mutation mutation : batch) {
      (mutation.expectedVersion() == Mutation.ABSENT ? inserts : remaining).add(mutation);
    }
    var reads = inserts.stream().map(insert -> rows.get(insert.key())).toList();
    for (int i = 0; i < inserts.size(); i++) {
      if (awaitExistence(reads.get(i))) {
        skipMutation(inserts.get(i));
      } else {
        remaining.add(inserts.get(i));
      }
    }
    if (!remaining.isEmpty()) {
      unsentBatches.add(remaining);
    }
  }

  private static boolean awaitExistence(CompletableFuture<Optional<ReadResult>> read) {
    try {
      return FutureResults.awaitResult(read).isPresent();
    } catch (TwoshapeException e) {
      if (e.getCode() == ErrorCode.TRANSLATION_FAILED) {
        return true;
      }
      throw e;
    }
  }

  private void skipMutation(Mutation mutation) {
    skippedCount++;
    onSkippedKey.accept(mutation.key());
  }
}
