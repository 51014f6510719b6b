package io.twoshape.store.maintenance;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.driver.FailedRows;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.ScanCursor;
import io.twoshape.store.storage.TableView;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes a replica's {@link Digest} in steps, from views opened at the verification's position.
 */
final class DigestScan {
  /** A {@code rolledBack} table keeps unconverted rows, which no backfill is due to convert. */
  private record Source(
      TableView view, RecordMapper mapper, boolean rolledBack, boolean countsLossyRows) {}

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final EventLoop loop;
  private final List<Source> sources = new ArrayList<>();
  private final boolean inspecting;
  private Digest digest;
  private boolean running;
  private boolean closed;

  // Used by one step at a time, off the event loop.
  private int sourceIndex;
  private ScanCursor cursor = new ScanCursor();
  private long rowCount;
  private long hash;
  private long unparsedCount;
  private long lossyCount;
  private FailedRows untranslatable = FailedRows.NONE;
  private FailedRows inconsistent = FailedRows.NONE;

  /**
   * With {@code inspecting}, it also checks each row's shapes. One replica does that for all whose
   * digest equals its own.
   */
  DigestScan(ShardState state, EventLoop loop, boolean inspecting) {
    this.loop = loop;
    this.inspecting = inspecting;
    for (Table table : state.getCommittedEpoch().tables()) {
      sources.add(
          new Source(
              state.getStorage().getTable(table.id()).openView(),
              state.getCatalog().getMapper(table),
              table.isRolledBack(),
              state.getCatalog().countsLossyRows(table.id())));
    }
    digest = createDigest(state.getPosition(), false);
  }

  Digest getDigest() {
    return digest;
  }

  void runStep(int rowLimit, Runnable onRow, Runnable onDone) {
    running = true;
    long position = digest.position();
    loop.offload(
        EventLoop.Pool.BACKGROUND,
        () -> scanRows(position, rowCount + rowLimit, onRow),
        result -> {
          running = false;
          digest = result;
          if (closed || result.complete()) {
            close();
          }
          onDone.run();
        });
  }

  void close() {
    closed = true;
    if (!running) {
      sources.forEach(source -> source.view.close());
      sources.clear();
    }
  }

  private Digest scanRows(long position, long rowCountLimit, Runnable onRow) {
    while (sourceIndex < sources.size() && rowCount < rowCountLimit) {
      Source source = sources.get(sourceIndex);
      if (source.view.scan(
          cursor.getKey(),
          (key, record) -> {
            onRow.run();
            return addRow(source, key, record) < rowCountLimit;
          })) {
        sourceIndex++;
        cursor = new ScanCursor();
      }
    }
    return createDigest(position, sourceIndex == sources.size());
  }

  private long addRow(Source source, ByteSlice key, ByteSlice record) {
    cursor.moveTo(key);
    hash = HASHER.hashLongLongLongToLong(hash + sourceIndex, computeHash(key), computeHash(record));
    if (inspecting) {
      inspectRow(source, key, record);
    }
    return ++rowCount;
  }

  private static long computeHash(ByteSlice bytes) {
    return HASHER.hashBytesToLong(bytes.getArray(), bytes.getOffset(), bytes.getLength());
  }

  private void inspectRow(Source source, ByteSlice key, ByteSlice record) {
    RecordMapper.Inspection inspection = source.mapper.inspect(record, source.countsLossyRows);
    switch (inspection.finding()) {
      case CLEAN -> {}
      case UNPARSED -> unparsedCount++;
      case SHAPES_DISAGREE ->
          inconsistent = inconsistent.addRow(key.decodeUtf8(), "its shapes disagree");
      case NEEDS_REWRITE, TOO_LARGE -> {
        if (!source.rolledBack) {
          addUnconvertedRow(source, key.decodeUtf8(), record);
        }
      }
    }
    if (inspection.lossy()) {
      lossyCount++;
    }
  }

  private void addUnconvertedRow(Source source, String key, ByteSlice record) {
    String failure = source.mapper.findProblem(record.toByteArray(), RowProblem.FAILED);
    if (failure == null) {
      inconsistent = inconsistent.addRow(key, "not converted");
    } else {
      untranslatable = untranslatable.addRow(key, failure);
    }
  }

  private Digest createDigest(long position, boolean complete) {
    return new Digest(
        position,
        complete,
        rowCount,
        hash,
        unparsedCount,
        lossyCount,
        untranslatable,
        inconsistent);
  }
}
