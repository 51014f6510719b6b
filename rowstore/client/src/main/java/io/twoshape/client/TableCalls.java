package io.twoshape.client;

import io.twoshape.client.routing.AbandonedWrite;
import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates the calls of one table handle, and converts their outcomes. Arguments are checked here,
 * on the caller's thread, because an exception on the event loop closes the client.
 *
 * @param definitionId the definition of {@code shape} that the handle is bound to. If it is
 *     unbound, the first reply with rows binds it.
 */
record TableCalls(String table, String shape, AtomicLong definitionId, CallOptions options) {
  TableCalls(String table, String shape, long definitionId) {
    this(
        Objects.requireNonNull(table, "table"),
        Objects.requireNonNull(shape, "shape"),
        new AtomicLong(definitionId),
        CallOptions.DEFAULT);
  }

  TableCalls withTimeout(Duration timeout) {
    return new TableCalls(table, shape, definitionId, options.withTimeout(timeout));
  }

  ClientCall<Optional<ReadResult>> createRead(String key) {
    Objects.requireNonNull(key, "key");
    return new ClientCall<>(
        (router, onOutcome) -> router.read(table, shape, key, getBoundOptions(), onOutcome),
        this::toReadResult,
        null);
  }

  ClientCall<ScanPage> createScan(int shard, String afterKey, int limit, boolean unparsedOnly) {
    Operation.Scan scan =
        new Operation.Scan(Objects.requireNonNull(afterKey, "afterKey"), limit, unparsedOnly);
    return new ClientCall<>(
        (router, onOutcome) -> router.scan(table, shape, shard, scan, getBoundOptions(), onOutcome),
        this::toScanPage,
        null);
  }

  /** It names no shape, so it does not count as traffic in one. */
  static ClientCall<ScanPage> createProblemScan(
      String table, RowProblem problem, int shard, String afterKey) {
    Objects.requireNonNull(table, "table");
    Operation.Scan scan =
        new Operation.Scan(
            Objects.requireNonNull(afterKey, "afterKey"),
            Limits.BATCH_ROW_COUNT_MAX,
            false,
            Objects.requireNonNull(problem, "problem"));
    return new ClientCall<>(
        (router, onOutcome) ->
            router.scan(table, null, shard, scan, CallOptions.DEFAULT, onOutcome),
        outcome -> {
          Result.Page page = requireResult(outcome, Result.Page.class);
          return new ScanPage(page.rows(), page.resumeAfterKey());
        },
        null);
  }

  ClientCall<WriteResult> createWrite(Mutation.Kind kind, String key, Row columns) {
    return createBatch(List.of(new Mutation(kind, key, columns, Mutation.ANY_VERSION)));
  }

  ClientCall<WriteResult> createConditionalWrite(
      Mutation.Kind kind, String key, Row columns, long expectedVersion) {
    // An application's -1 for "unknown" would be taken for ANY_VERSION, and skip the comparison.
    if (expectedVersion < 0) {
      throw new TwoshapeException(
          ErrorCode.BAD_REQUEST, "expectedVersion is " + expectedVersion + "; expected at least 0");
    }
    return createBatch(List.of(new Mutation(kind, key, columns, expectedVersion)));
  }

  ClientCall<WriteResult> createBatch(List<Mutation> mutations) {
    List<Mutation> batch = List.copyOf(mutations);
    batch.forEach(TableCalls::requireNonNullFields);
    return new ClientCall<>(
        (router, onOutcome) -> router.write(table, shape, batch, getBoundOptions(), onOutcome),
        TableCalls::toWriteResult,
        null);
  }

  ClientCall<WriteResult> createResumption(OutcomeUnknownException failure) {
    AbandonedWrite write = failure.getWrite();
    if (write == null) {
      throw failure;
    }
    return new ClientCall<>(
        (router, onOutcome) -> router.resumeWrite(write, options, onOutcome),
        TableCalls::toWriteResult,
        write);
  }

  private CallOptions getBoundOptions() {
    return options.withShapeDefinitionId(definitionId.get());
  }

  /** The shard cannot check a read that was sent before the handle was bound, so this does. */
  private void bindDefinition(long replyDefinitionId) {
    if (definitionId.get() == ShapeDefinitions.UNBOUND) {
      definitionId.compareAndSet(ShapeDefinitions.UNBOUND, replyDefinitionId);
    }
    if (definitionId.get() != replyDefinitionId) {
      throw new ShapeRetiredException(ShapeDefinitions.describeMismatch(table, shape));
    }
  }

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

  private Optional<ReadResult> toReadResult(CallOutcome outcome) {
    if (outcome.result() instanceof Result.Refused refused
        && refused.code() == ErrorCode.NOT_FOUND) {
      return Optional.empty();
    }
    Result.Found found = requireResult(outcome, Result.Found.class);
    bindDefinition(found.shapeDefinitionId());
    return Optional.of(
        new ReadResult(
            found.columns(),
            found.version(),
            found.shape(),
            outcome.epoch().number(),
            outcome.epoch().primarySite()));
  }

  private ScanPage toScanPage(CallOutcome outcome) {
    Result.Page page = requireResult(outcome, Result.Page.class);
    bindDefinition(page.shapeDefinitionId());
    return new ScanPage(page.rows(), page.resumeAfterKey());
  }

  private static WriteResult toWriteResult(CallOutcome outcome) {
    Result.Written written = requireResult(outcome, Result.Written.class);
    return new WriteResult(written.version(), written.epoch(), written.site());
  }

  private static <R extends Result> R requireResult(CallOutcome outcome, Class<R> resultType) {
    if (outcome.result() instanceof Result.Refused refused) {
      throw outcome.abandonedWrite() == null
          ? TwoshapeException.from(refused)
          : new OutcomeUnknownException(refused.message(), outcome.abandonedWrite());
    }
    return resultType.cast(outcome.result());
  }
}
