package io.twoshape.client;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The asynchronous form of {@link TableClient}, which documents the operations.
 *
 * <p>Futures fail with a {@link TwoshapeException}. They complete on callback threads, several at
 * once, so a slow dependent stage delays no other call. Requests that are outstanding together may
 * apply in any order.
 *
 * <p>Cancelling or completing a future, or a stage that depends on it, stops the retries. For a
 * write that was already sent, {@code cancel} returns false and the future fails with {@link
 * OutcomeUnknownException}.
 */
public final class AsyncTableClient {
  private final ClientRuntime runtime;
  private final TableCalls calls;

  AsyncTableClient(ClientRuntime runtime, TableCalls calls) {
    this.runtime = runtime;
    this.calls = calls;
  }

  /** See {@link TableClient#withTimeout}. */
  public AsyncTableClient withTimeout(Duration timeout) {
    return new AsyncTableClient(runtime, calls.withTimeout(timeout));
  }

  /** See {@link TableClient#get}. */
  public CompletableFuture<Optional<ReadResult>> get(String key) {
    return submitCall(() -> calls.createRead(key));
  }

  /** See {@link TableClient#put}. */
  public CompletableFuture<WriteResult> put(String key, Row columns) {
    return writeUnconditionally(Mutation.Kind.PUT, key, columns);
  }

  /** See {@link TableClient#insert}. */
  public CompletableFuture<WriteResult> insert(String key, Row columns) {
    return compareAndSet(key, Mutation.ABSENT, columns);
  }

  /** See {@link TableClient#compareAndSet}. */
  public CompletableFuture<WriteResult> compareAndSet(
      String key, long expectedVersion, Row columns) {
    return writeIfVersion(Mutation.Kind.PUT, key, columns, expectedVersion);
  }

  /** See {@link TableClient#patch}. */
  public CompletableFuture<WriteResult> patch(String key, Row columns) {
    return writeUnconditionally(Mutation.Kind.PATCH, key, columns);
  }

  /** See {@link TableClient#compareAndPatch}. */
  public CompletableFuture<WriteResult> compareAndPatch(
      String key, long expectedVersion, Row columns) {
    return writeIfVersion(Mutation.Kind.PATCH, key, columns, expectedVersion);
  }

  /** See {@link TableClient#delete}. */
  public CompletableFuture<WriteResult> delete(String key) {
    return writeUnconditionally(Mutation.Kind.DELETE, key, Row.EMPTY);
  }

  /** See {@link TableClient#compareAndDelete}. */
  public CompletableFuture<WriteResult> compareAndDelete(String key, long expectedVersion) {
    return writeIfVersion(Mutation.Kind.DELETE, key, Row.EMPTY, expectedVersion);
  }

  /** See {@link TableClient#writeBatch}. */
  public CompletableFuture<WriteResult> writeBatch(List<Mutation> mutations) {
    return submitCall(() -> calls.createBatch(mutations));
  }

  /** See {@link TableClient#resume}. */
  public CompletableFuture<WriteResult> resume(OutcomeUnknownException failure) {
    return submitCall(() -> calls.createResumption(failure));
  }

  /** See {@link TableClient#scanPage}. */
  public CompletableFuture<ScanPage> scanPage(int shard, String afterKey, int limit) {
    return submitCall(() -> calls.createScan(shard, afterKey, limit, false));
  }

  /** As {@link #scanPage}, but returns only the rows whose text the migration left unparsed. */
  public CompletableFuture<ScanPage> scanUnparsedPage(int shard, String afterKey, int limit) {
    return submitCall(() -> calls.createScan(shard, afterKey, limit, true));
  }

  private CompletableFuture<WriteResult> writeUnconditionally(
      Mutation.Kind kind, String key, Row columns) {
    return submitCall(() -> calls.createWrite(kind, key, columns));
  }

  private CompletableFuture<WriteResult> writeIfVersion(
      Mutation.Kind kind, String key, Row columns, long expectedVersion) {
    return submitCall(() -> calls.createConditionalWrite(kind, key, columns, expectedVersion));
  }

  private <T> CompletableFuture<T> submitCall(Supplier<ClientCall<T>> createCall) {
    try {
      return runtime.submitCall(createCall.get());
    } catch (TwoshapeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
