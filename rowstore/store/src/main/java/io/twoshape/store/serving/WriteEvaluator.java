package io.twoshape.store.serving;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.protocol.Result;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.state.ShardChange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows and the answer of one write, against the applied state plus the leader's
 * uncommitted changes.
 */
final class WriteEvaluator {
  /** The effect of a write. A refused write has no rows. */
  record Evaluation(
      Result result,
      int tableId,
      List<ShardChange.RowChange> rows,
      int rowCountDelta,
      int lossyCountDelta) {
    static Evaluation refuse(Result.Refused refusal) {
      return new Evaluation(refusal, 0, List.of(), 0, 0);
    }
  }

  /** Small patches of large rows must still fit in one log entry. */
  static final int RECORD_BYTES_MAX = 4 << 20;

  private final LeaderLog log;
  private final Site site;
  private final long version;
  private final Map<String, ShardChange.RowChange> rows = new LinkedHashMap<>();
  private int recordBytes;
  private int rowCountDelta;
  private int lossyCountDelta;

  WriteEvaluator(LeaderLog log, Site site) {
    this.log = log;
    this.site = site;
    this.version = log.getPosition() + 1;
  }

  Evaluation evaluate(ServerCall call, List<Mutation> mutations) {
    try {
      Target target = Target.resolve(call, log.getCatalog(), log.getVersionFloors());
      if (mutations.isEmpty() || mutations.size() > Limits.BATCH_ROW_COUNT_MAX) {
        throw new RefusalException(
            ErrorCode.BAD_REQUEST,
            "a write has "
                + mutations.size()
                + " mutations; expected 1 to "
                + Limits.BATCH_ROW_COUNT_MAX);
      }
      for (int index = 0; index < mutations.size(); index++) {
        Result.Refused refusal = applyMutation(target, call, index, mutations.get(index));
        if (refusal != null) {
          return Evaluation.refuse(refusal);
        }
      }
      return new Evaluation(
          new Result.Written(version, log.getProposedEpoch().number(), site),
          target.tableId(),
          List.copyOf(rows.values()),
          rowCountDelta,
          lossyCountDelta);
    } catch (RefusalException refusal) {
      return Evaluation.refuse(Target.toResult(refusal));
    }
  }

  private Result.@Nullable Refused applyMutation(
      Target target, ServerCall call, int index, Mutation mutation) {
    String key = mutation.key();
    target.mapper().validateKey(key);
    ShardChange.RowChange earlier = rows.get(key);
    byte[] previous =
        earlier != null
            ? earlier.getRecordArray()
            : log.getRecord(target.tableId(), key, !call.prefetched());
    long previousVersion = previous == null ? Mutation.ABSENT : target.readVisibleVersion(previous);
    if (mutation.expectedVersion() != Mutation.ANY_VERSION
        && mutation.expectedVersion() != previousVersion) {
      return new Result.Refused(
          ErrorCode.VERSION_MISMATCH,
          "row version is " + previousVersion + "; expected " + mutation.expectedVersion(),
          previousVersion);
    }
    byte[] record = null;
    if (mutation.kind() == Mutation.Kind.PUT
        || (previous == null && mutation.kind() == Mutation.Kind.UPSERT)) {
      record = call.preparedPuts().put(target, index, mutation, previous, version);
    } else if (previous == null) {
      return ReadHandler.NOT_FOUND;
    } else if (mutation.kind() != Mutation.Kind.DELETE) {
      record = target.mapper().patch(previous, target.shape(), mutation.columns(), version);
    }
    recordBytes += record == null ? 0 : record.length;
    if (recordBytes > RECORD_BYTES_MAX) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE,
          "the rows of one write exceed " + RECORD_BYTES_MAX + " bytes once stored");
    }
    rowCountDelta += (record == null ? 0 : 1) - (previous == null ? 0 : 1);
    if (log.getCatalog().countsLossyRows(target.tableId())) {
      lossyCountDelta += countLossy(target, record) - countLossy(target, previous);
    }
    rows.put(key, new ShardChange.RowChange(key, ByteSlice.ofNullable(record)));
    return null;
  }

  private static int countLossy(Target target, byte @Nullable [] record) {
    return record == null || target.mapper().findLoss(ByteSlice.of(record)) == null ? 0 : 1;
  }
}
