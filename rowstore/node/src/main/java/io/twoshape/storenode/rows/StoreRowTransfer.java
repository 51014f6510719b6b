package io.twoshape.storenode.rows;

import io.twoshape.client.AsyncTableClient;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.TwoshapeException;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.driver.RowTransfer;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Each writer and each scan has a client of its own, because one client's thread transfers only
 * about 450,000 rows/s.
 */
record StoreRowTransfer(ClusterDirectory directory, TwoshapeClient client) implements RowTransfer {
  private static final int SHARDS_PER_SCAN = 4;

  /** Longer than the default, because a bulk load can stall storage for seconds. */
  private static final Duration IMPORT_TIMEOUT = Duration.ofSeconds(30);

  @Override
  public Reader createReader(Table table, Shape shape) {
    AsyncTableClient rows =
        client.getBoundTable(table.name(), shape).withTimeout(IMPORT_TIMEOUT).async();
    AsyncTableClient sourceRows =
        client.getBoundTable(table.name(), table.shape()).withTimeout(IMPORT_TIMEOUT).async();
    return key ->
        rows.get(key)
            .exceptionallyCompose(
                error ->
                    error instanceof TwoshapeException refusal
                            && refusal.getCode() == ErrorCode.TRANSLATION_FAILED
                        ? sourceRows.get(key)
                        : CompletableFuture.failedFuture(error))
            .exceptionallyCompose(StoreRowTransfer::convertFailure)
            .thenApply(
                result ->
                    result.map(row -> new LiveRow(row.shape(), row.version(), row.columns())));
  }

  @Override
  public Writer openWriter(
      Table table,
      Shape shape,
      Consumer<String> onSkippedKey,
      BiConsumer<String, String> onRefusedKey) {
    return new BatchWriter(
        ClientCalls.connectClient(directory, IMPORT_TIMEOUT),
        table.name(),
        shape,
        onSkippedKey,
        onRefusedKey);
  }

  @Override
  public int getShardCount() {
    return client.getShardCount();
  }

  @Override
  public void scanRows(
      Table table,
      Shape shape,
      Iterator<Integer> shards,
      boolean unparsedOnly,
      Consumer<List<VersionedRow>> onPage) {
    try (TwoshapeClient scanClient =
        ClientCalls.connectClient(directory, RouterSettings.DEFAULT.timeout())) {
      AsyncTableClient rows = scanClient.getBoundTable(table.name(), shape).async();
      int limit = Limits.BATCH_ROW_COUNT_MAX;
      ShardScans.scanShards(
          shards,
          SHARDS_PER_SCAN,
          (shard, afterKey) ->
              unparsedOnly
                  ? rows.scanUnparsedPage(shard, afterKey, limit)
                  : rows.scanPage(shard, afterKey, limit),
          onPage);
    }
  }

  private static <T> CompletableFuture<T> convertFailure(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    return CompletableFuture.failedFuture(
        cause instanceof TwoshapeException refusal ? ClientCalls.convertException(refusal) : error);
  }
}
