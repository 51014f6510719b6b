package io.twoshape.store.upgrade;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.store.maintenance.RowSummary;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.ScanCursor;
import io.twoshape.store.storage.TableView;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a replica's {@link RowSummary} at its current position. It needs no translator. */
final class RowSummaryScan {
  private record Source(TableView view, long expectedRowCount) {}

  private static final int STEP_ROW_COUNT = 1 << 16;
  private static final int BUCKET_COUNT = 1024;

  private final EventLoop loop;
  private final long position;
  private final List<Source> sources;
  private @Nullable RowSummary summary;
  private boolean cancelled;

  // Used by one step at a time, off the event loop.
  private final long[] versionHistogram = new long[BUCKET_COUNT];
  private int sourceIndex;
  private ScanCursor cursor = new ScanCursor();
  private long rowCount;
  private long earlierTablesRowCount;
  private boolean countsMatch = true;
  private long versionSum;

  RowSummaryScan(ShardState state, EventLoop loop) {
    this.loop = loop;
    position = state.getPosition();
    sources =
        state.getCommittedEpoch().tables().stream()
            .map(
                table ->
                    new Source(
                        state.getStorage().getTable(table.id()).openView().withoutRewrites(),
                        state.getRowCount(table.id())))
            .toList();
    runStep();
  }

  /** Returns null until the scan is complete. */
  @Nullable RowSummary getSummary() {
    return summary;
  }

  void cancel() {
    cancelled = true;
  }

  private void runStep() {
    loop.offload(
        EventLoop.Pool.BACKGROUND,
        this::scanRows,
        complete -> {
          if (complete || cancelled) {
            sources.forEach(source -> source.view.close());
            List<Long> histogram = Arrays.stream(versionHistogram).boxed().toList();
            summary = complete ? new RowSummary(histogram, countsMatch, versionSum) : null;
          } else {
            runStep();
          }
        });
  }

  private boolean scanRows() {
    long rowCountLimit = rowCount + STEP_ROW_COUNT;
    while (sourceIndex < sources.size() && rowCount < rowCountLimit) {
      Source source = sources.get(sourceIndex);
      if (source.view.scan(
          cursor.getKey(),
          (key, record) -> {
            cursor.moveTo(key);
            long version = RecordMapper.readVersion(record);
            versionSum += version;
            // A standby's copied rows can be ahead of its position.
            versionHistogram[(int) (Math.min(version, position) * BUCKET_COUNT / (position + 1))]++;
            return ++rowCount < rowCountLimit;
          })) {
        countsMatch &= rowCount - earlierTablesRowCount == source.expectedRowCount;
        earlierTablesRowCount = rowCount;
        sourceIndex++;
        cursor = new ScanCursor();
      }
    }
    return sourceIndex == sources.size();
  }
}
