package io.twoshape.store.maintenance;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.ScanCursor;
import io.twoshape.store.storage.TableView;
import java.util.ArrayList;
import java.util.List;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Computes a replica's {@link Digest} in steps, from views opened at the verification's position.
 */
final class DigestScan {
  /** A {@code rolledBack} table keeps unconverted rows, which no backfill is due to convert. */
  private record Source(TableView view, RecordMapper mapper, boolean rolledBack) {}

  private static final XXHash64 HASH = XXHashFactory.fastestJavaInstance().hash64();

  /**
   * Every replica inspects this many rows, so that a standby has compiled the translator for the
   * table's real values before its first write (journal/first-cutover.md).
   */
  private static final int SAMPLE_ROW_COUNT = 5000;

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
  private String defect = "";

  /**
   * With {@code inspecting}, it also checks each row's shapes. One replica does that for all whose
   * digest equals its own.
   */
  DigestScan(ShardState state, EventLoop loop, boolean inspecting) {
    this.loop = loop;
    this.inspecting = inspecting;
    for (Table table : state.getEpoch().tables()) {
      sources.add(
          new Source(
              state.getStorage().getTable(table.id()).openView(),
              state.getCatalog().getMapper(table),
              table.isRolledBack()));
    }
    digest = new Digest(state.getPosition(), false, 0, 0, 0, "");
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
    return new Digest(
        position, sourceIndex == sources.size(), rowCount, hash, unparsedCount, defect);
  }

  private long addRow(Source source, ByteSlice key, ByteSlice record) {
    cursor.moveTo(key);
    hash = computeHash(record, computeHash(key, hash + sourceIndex));
    String problem = inspecting || rowCount < SAMPLE_ROW_COUNT ? inspectRow(source, record) : "";
    if (defect.isEmpty() && !problem.isEmpty()) {
      defect = "row " + key.decodeUtf8() + ": " + problem;
    }
    return ++rowCount;
  }

  private static long computeHash(ByteSlice bytes, long seed) {
    return HASH.hash(bytes.getArray(), bytes.getOffset(), bytes.getLength(), seed);
  }

  private String inspectRow(Source source, ByteSlice record) {
    try {
      RecordMapper.Finding finding = source.mapper.inspect(record);
      unparsedCount += finding == RecordMapper.Finding.UNPARSED ? 1 : 0;
      return switch (finding) {
        case CLEAN, UNPARSED -> "";
        case NEEDS_REWRITE -> source.rolledBack ? "" : "not converted";
        case SHAPES_DISAGREE -> "its shapes disagree";
      };
    } catch (RefusalException refusal) {
      return refusal.getMessage();
    }
  }
}
