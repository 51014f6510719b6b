package io.twoshape.client;

import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.Outcome;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.rpc.message.Operation;
import io.twoshape.rpc.message.Result;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The asynchronous form of {@link TableClient}, which documents the operations.
 *
 * <p>Futures fail with a {@link TwoshapeException}. They complete on the client's event loop, so a
 * dependent stage must not block. Requests that are outstanding together may apply in any order,
 * and cancelling a future does not cancel its request.
 */
public final class AsyncTableClient {
  private final ClientRuntime runtime;
  private final String table;
  private final String shape;

  AsyncTableClient(ClientRuntime runtime, String table, String shape) {
    this.runtime = runtime;
    this.table = Objects.requireNonNull(table, "table");
    this.shape = Objects.requireNonNull(shape, "shape");
  }

  /** See {@link TableClient#get}. */
  public CompletableFuture<Optional<ReadResult>> get(String key) {
    Objects.requireNonNull(key, "key");
    return runtime.submit(
        (router, future) ->
            router.read(
                table, shape, key, CallOptions.DEFAULT, outcome -> completeRead(future, outcome)));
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
    List<Mutation> batch = List.copyOf(mutations);
    batch.forEach(AsyncTableClient::requireNonNullFields);
    return runtime.submit(
        (router, future) ->
            router.write(
                table,
                shape,
                batch,
                CallOptions.DEFAULT,
                outcome ->
                    completeFuture(
                        future,
                        outcome,
                        Result.Written.class,
                        written ->
                            new WriteResult(written.version(), written.epoch(), written.site()))));
  }

  /** See {@link TableClient#scanPage}. */
  public CompletableFuture<ScanPage> scanPage(int shard, String afterKey, int limit) {
    return submitScan(shard, new Operation.Scan(afterKey, limit, false));
  }

  /** As {@link #scanPage}, but returns only the rows whose text the migration left unparsed. */
  public CompletableFuture<ScanPage> scanUnparsedPage(int shard, String afterKey, int limit) {
    return submitScan(shard, new Operation.Scan(afterKey, limit, true));
  }

  private CompletableFuture<WriteResult> writeUnconditionally(
      Mutation.Kind kind, String key, Row columns) {
    return writeBatch(List.of(new Mutation(kind, key, columns, Mutation.ANY_VERSION)));
  }

  private CompletableFuture<WriteResult> writeIfVersion(
      Mutation.Kind kind, String key, Row columns, long expectedVersion) {
    // An application's -1 for "unknown" would be taken for ANY_VERSION, and skip the comparison.
    if (expectedVersion < 0) {
      return CompletableFuture.failedFuture(
          new TwoshapeException(
              ErrorCode.BAD_REQUEST,
              "expectedVersion is " + expectedVersion + "; expected at least 0"));
    }
    return writeBatch(List.of(new Mutation(kind, key, columns, expectedVersion)));
  }

  private CompletableFuture<ScanPage> submitScan(int shard, Operation.Scan scan) {
    Objects.requireNonNull(scan.afterKey(), "afterKey");
    return runtime.submit(
        (router, future) ->
            router.scan(
                table,
                shape,
                shard,
                scan,
                CallOptions.DEFAULT,
                outcome ->
                    completeFuture(
                        future,
                        outcome,
                        Result.Page.class,
                        page -> new ScanPage(page.rows(), page.resumeAfterKey()))));
  }

  // Checked on the caller's thread, because an exception on the event loop closes the client.
  private static void requireNonNullFields(Mutation mutation) {
    Objects.requireNonNull(mutation.kind(), "kind");
    Objects.requireNonNull(mutation.key(), "key");
    Row columns = Objects.requireNonNull(mutation.columns(), "columns");
    if (columns.isEncoded()) {
      return;
    }
    for (int i = 0; i < columns.size(); i++) {
      Objects.requireNonNull(columns.getName(i), "column name");
    }
  }

  private static void completeRead(
      CompletableFuture<Optional<ReadResult>> future, Outcome outcome) {
    if (outcome.result() instanceof Result.Refused refused
        && refused.code() == ErrorCode.NOT_FOUND) {
      future.complete(Optional.empty());
      return;
    }
    EpochSummary epoch = outcome.epoch();
    completeFuture(
        future,
        outcome,
        Result.Found.class,
        found ->
            Optional.of(
                new ReadResult(
                    found.columns(),
                    found.version(),
                    found.shape(),
                    epoch.number(),
                    epoch.primarySite())));
  }

  private static <R extends Result, T> void completeFuture(
      CompletableFuture<T> future, Outcome outcome, Class<R> resultType, Function<R, T> convert) {
    if (outcome.result() instanceof Result.Refused refused) {
      future.completeExceptionally(TwoshapeException.from(refused));
    } else {
      future.complete(convert.apply(resultType.cast(outcome.result())));
    }
  }
}
