package io.twoshape.store.serving;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.lsm.SortedStore;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.store.storage.TableView;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Collects one page of a scan, bounded in rows, produced bytes and time. */
final class PageScan implements SortedStore.Visitor {
  private static final int PAGE_BYTES_MAX = 512 << 10;
  private static final int EXAMINED_COUNT_MAX = 20_000;

  /** Below the time after which a client repeats a request that others have overtaken. */
  private static final long DURATION_NANOS_MAX = 250_000_000;

  private final Target target;
  private final Operation.Scan scan;
  private final LongSupplier clockNanos;
  private final List<VersionedRow> rows = new ArrayList<>();
  private String lastKey;
  private int pageBytes;
  private int examinedCount;
  private long startNanos;

  PageScan(Target target, Operation.Scan scan, LongSupplier clockNanos) {
    if (scan.limit() < 1 || scan.limit() > Limits.BATCH_ROW_COUNT_MAX) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST,
          "limit is " + scan.limit() + "; expected 1 to " + Limits.BATCH_ROW_COUNT_MAX);
    }
    this.target = target;
    this.scan = scan;
    this.clockNanos = clockNanos;
    this.lastKey = scan.afterKey();
  }

  Result readPage(TableView view) {
    try {
      boolean reachedEnd = view.scan(lastKey.getBytes(StandardCharsets.UTF_8), this);
      return new Result.Page(
          target.shape(), target.shapeDefinitionId(), rows, reachedEnd ? null : lastKey);
    } catch (RefusalException refusal) {
      return new Result.Refused(
          refusal.getCode(), "row " + lastKey + ": " + refusal.getMessage(), 0);
    }
  }

  @Override
  public boolean tryStopAfter(ByteSlice key) {
    lastKey = key.decodeUtf8();
    return true;
  }

  @Override
  public boolean visit(ByteSlice key, ByteSlice value) {
    long nowNanos = clockNanos.getAsLong();
    if (examinedCount == 0) {
      startNanos = nowNanos;
    }
    if (rows.size() >= scan.limit()
        || nowNanos - startNanos >= DURATION_NANOS_MAX
        || pageBytes >= PAGE_BYTES_MAX
        || examinedCount++ >= EXAMINED_COUNT_MAX) {
      return false;
    }
    lastKey = key.decodeUtf8();
    byte[] record = value.toByteArray();
    Row columns = selectColumns(record);
    if (columns != null) {
      rows.add(new VersionedRow(lastKey, target.readVisibleVersion(record), columns));
      pageBytes += key.getLength() + columns.measureEncodedBytes();
    }
    return true;
  }

  /** Returns what the page holds for {@code record}, or null if the scan does not select it. */
  private @Nullable Row selectColumns(byte[] record) {
    RecordMapper mapper = target.mapper();
    if (scan.problem() != null) {
      String reason = mapper.findProblem(record, scan.problem());

      return reason == null ? null : Row.of(Operation.Scan.REASON_COLUMN, reason);
    }
    return scan.unparsedOnly() && mapper.findProblem(record, RowProblem.UNPARSED) == null
        ? null
        : target.readColumns(record);
  }
}
