package io.twoshape.store.state;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Since;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One step of a shard's history. Each takes the next position, and is the same at both sites. */
public sealed interface ShardChange {
  Codec<ShardChange> CODEC =
      Codec.addEscapedVersion(Codecs.derive(ShardChange.class), ShardImage.FORMAT_VERSION);

  /** A row's new record, or null if the row is deleted. Decoding does not copy it. */
  record RowChange(String key, @Nullable ByteSlice record) {
    public byte @Nullable [] getRecordArray() {
      return record == null ? null : record.toSharedArray();
    }
  }

  /**
   * The answer to one client write, kept for its retries.
   *
   * @param fingerprint detects a request id that is reused for another write
   */
  record DeduplicationEntry(
      SessionId session, long sequence, long completedBelow, long fingerprint, Result result) {}

  /**
   * A write as its leader evaluated it. A final refusal has no rows.
   *
   * @param rowCountDelta the inserted rows minus the deleted ones
   * @param lossyCountDelta the change in the number of lossy rows; 0 unless the epoch counts them
   */
  @Tag(1)
  record Write(
      DeduplicationEntry deduplicationEntry,
      int tableId,
      List<RowChange> rows,
      int rowCountDelta,
      @Since(2) int lossyCountDelta)
      implements ShardChange {}

  @Tag(2)
  record ExpireSessions(List<SessionId> sessions) implements ShardChange {}

  /**
   * {@code delta} may omit unchanged tables, so that a cutover's pause does not grow with the
   * schema.
   *
   * @param purgedTables see {@link SkippedPurges}; every replica first rewrites its rows for each
   * @param keepsLoss the result of {@link SkippedPurges#hasUncheckedContract}
   */
  @Tag(3)
  record InstallEpoch(Epoch delta, @Since(3) List<Table> purgedTables, @Since(4) boolean keepsLoss)
      implements ShardChange {
    /** Returns the whole epoch. No epoch removes or reorders a table. */
    public Epoch applyTo(Epoch previous) {
      if (delta.tables().isEmpty()) {
        return delta.withTables(previous.tables());
      }
      Map<Integer, Table> tablesById = new LinkedHashMap<>();
      previous.tables().forEach(table -> tablesById.put(table.id(), table));
      delta.tables().forEach(table -> tablesById.put(table.id(), table));
      return delta.withTables(List.copyOf(tablesById.values()));
    }
  }

  /** Makes every replica rewrite the table's older records for the epoch at this position. */
  @Tag(4)
  record BeginRewrite(long rewriteId, int tableId) implements ShardChange {}

  /** Records that the rewrite is durable on every answering replica, and on a majority. */
  @Tag(5)
  record FinishRewrite(RewriteResult result) implements ShardChange {}

  /**
   * Makes every replica compute a digest of its rows at this position, and the one on node {@code
   * inspectorId} also inspect them.
   */
  @Tag(6)
  record BeginVerification(@Since(2) int inspectorId) implements ShardChange {}

  /** {@code lossyCount} is that of the last mark, or null if format version 1 counted none. */
  @Tag(7)
  record FinishVerification(VerificationResult result, @Since(2) @Nullable Long lossyCount)
      implements ShardChange {}

  /** Sets {@link ShardStatus.Loss#fenceId}. */
  @Tag(8)
  record SetLossFence(long fenceId) implements ShardChange {}

  /**
   * Starts the next incarnation of the standby's Raft group. No earlier one accepts later changes.
   */
  @Tag(10)
  record RecreateStandby() implements ShardChange {}

  /** The first change of a primary leader, with a random id. See {@link Timelines}. */
  @Tag(11)
  record BeginTimeline(long id) implements ShardChange {}
}
