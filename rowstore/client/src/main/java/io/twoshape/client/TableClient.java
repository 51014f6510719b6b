package io.twoshape.client;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Blocking access to one table in one shape. It is thread-safe.
 *
 * <p>Each row is linearizable. A request is retried through leader changes, epoch changes and site
 * cutovers until its timeout, and a write applies at most once. Every method throws {@link
 * TwoshapeException} on failure. An interrupt ends the call and stays set: the call throws {@link
 * OutcomeUnknownException} if it is a write that was sent, and {@link RequestCancelledException}
 * otherwise.
 */
public final class TableClient {
  private final ClientRuntime runtime;
  private final TableCalls calls;
  private final int shardCount;

  TableClient(ClientRuntime runtime, TableCalls calls, int shardCount) {
    this.runtime = runtime;
    this.calls = calls;
    this.shardCount = shardCount;
  }

  /** Returns the asynchronous form of this handle. */
  public AsyncTableClient async() {
    return new AsyncTableClient(runtime, calls);
  }

  /**
   * Returns a view of this handle whose calls are retried for {@code timeout} instead of the
   * client's timeout. It is cheap enough to create for one call.
   */
  public TableClient withTimeout(Duration timeout) {
    return new TableClient(runtime, calls.withTimeout(timeout), shardCount);
  }

  /** Reads a row, or returns empty if it does not exist. */
  public Optional<ReadResult> get(String key) {
    return runtime.runCall(calls.createRead(key));
  }

  /** Inserts a row, or replaces all its columns in this shape. */
  public WriteResult put(String key, Row columns) {
    return runtime.runCall(calls.createWrite(Mutation.Kind.PUT, key, columns));
  }

  /** Inserts a row, or throws {@link VersionMismatchException} if it exists. */
  public WriteResult insert(String key, Row columns) {
    return compareAndSet(key, Mutation.ABSENT, columns);
  }

  /**
   * As {@link #put}, but throws {@link VersionMismatchException} unless the row has {@code
   * expectedVersion}.
   */
  public WriteResult compareAndSet(String key, long expectedVersion, Row columns) {
    return runtime.runCall(
        calls.createConditionalWrite(Mutation.Kind.PUT, key, columns, expectedVersion));
  }

  /** Changes only the given columns, or throws {@link RowNotFoundException}. */
  public WriteResult patch(String key, Row columns) {
    return runtime.runCall(calls.createWrite(Mutation.Kind.PATCH, key, columns));
  }

  /**
   * As {@link #patch}, but throws {@link VersionMismatchException} unless the row has {@code
   * expectedVersion}.
   */
  public WriteResult compareAndPatch(String key, long expectedVersion, Row columns) {
    return runtime.runCall(
        calls.createConditionalWrite(Mutation.Kind.PATCH, key, columns, expectedVersion));
  }

  /** Deletes a row, or throws {@link RowNotFoundException}. */
  public WriteResult delete(String key) {
    return runtime.runCall(calls.createWrite(Mutation.Kind.DELETE, key, Row.EMPTY));
  }

  /**
   * As {@link #delete}, but throws {@link VersionMismatchException} unless the row has {@code
   * expectedVersion}.
   */
  public WriteResult compareAndDelete(String key, long expectedVersion) {
    return runtime.runCall(
        calls.createConditionalWrite(Mutation.Kind.DELETE, key, Row.EMPTY, expectedVersion));
  }

  /**
   * Applies all {@code mutations} or none. Their keys must share a {@linkplain
   * TwoshapeClient#computeShard shard}.
   */
  public WriteResult writeBatch(List<Mutation> mutations) {
    return runtime.runCall(calls.createBatch(mutations));
  }

  /**
   * Continues the write that ended with {@code failure}, under its original request id, and returns
   * or throws what the original call would have. The write applies at most once, however often it
   * is resumed, and through whichever client of the cluster.
   *
   * @throws RequestCancelledException if the write had not applied when its client started a later
   *     write to the same row
   * @throws OutcomeUnknownException if there is still no answer
   */
  public WriteResult resume(OutcomeUnknownException failure) {
    return runtime.runCall(calls.createResumption(failure));
  }

  /**
   * Reads up to {@code limit} rows of {@code shard} that follow {@code afterKey}, which is empty
   * for the first page.
   */
  public ScanPage scanPage(int shard, String afterKey, int limit) {
    return runtime.runCall(calls.createScan(shard, afterKey, limit, false));
  }

  /**
   * Streams the table, by shard and then by key. It is not a snapshot: a row that exists throughout
   * appears exactly once, at some version that it had during the scan.
   */
  public Stream<VersionedRow> scan() {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(
            new ScanIterator(this, shardCount), Spliterator.ORDERED),
        false);
  }
}
