package io.twoshape.server.driver;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.server.ClusterException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Bulk reads and writes, by several threads at once. A failed request throws {@link
 * ClusterException}.
 */
public interface RowTransfer {
  /** The number of threads that scan or write at once. */
  int WORKER_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

  /** A current row, in the shape named {@code shape}. */
  record LiveRow(String shape, long version, Row columns) {}

  /** Reads current rows. Thread-safe. */
  interface Reader {
    /** A row that the plan cannot translate is returned in the source shape. */
    CompletableFuture<Optional<LiveRow>> readRow(String key);
  }

  /**
   * Writes in batches, and skips each mutation whose expected version is wrong. Used by one thread.
   */
  interface Writer extends AutoCloseable {
    /**
     * Buffers or sends the mutations of one row, which apply atomically. A conditional mutation
     * must be alone.
     */
    void addRow(List<Mutation> mutations);

    /** Sends the buffered mutations and waits for every response. */
    void finishWrites();

    long getWrittenCount();

    long getSkippedCount();

    @Override
    void close();
  }

  Reader createReader(Table table, Shape shape);

  /** {@code onRefusedKey} gets the key and the reason of each refused row, which stops no other. */
  Writer openWriter(
      Table table,
      Shape shape,
      Consumer<String> onSkippedKey,
      BiConsumer<String, String> onRefusedKey);

  /** Returns the number of parts in which a table can be scanned independently. */
  int getShardCount();

  /** Calls {@code onPage}, on the calling thread, with the rows of {@code shards}. */
  void scanRows(
      Table table,
      Shape shape,
      Iterator<Integer> shards,
      boolean unparsedOnly,
      Consumer<List<VersionedRow>> onPage);
}
