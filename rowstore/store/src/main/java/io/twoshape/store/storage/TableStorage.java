package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.Table;
import io.twoshape.lsm.SortedStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one table in one shard replica. Use it on the event loop only.
 *
 * <p>A rewrite takes effect for readers at its log position: a record that it has not reached is
 * translated when read. Replicas therefore agree at every position, however far each has moved its
 * cursor.
 */
public final class TableStorage {
  private final GenerationRegistry registry;
  private final EventLoop loop;

  private TableLayout layout;
  private List<RecordRewriter> rewriters;
  private TableReader reader;
  private @Nullable RewriteStep runningStep;

  private boolean closed;

  TableStorage(TableLayout layout, GenerationRegistry registry, EventLoop loop) {
    this.layout = layout;
    this.registry = registry;
    this.loop = loop;

    this.rewriters = layout.rewrites().stream().map(RecordRewriter::compile).toList();
    registry.retain(layout.listGenerations());
    reader = new TableReader(layout, rewriters, registry);
  }

  /** Reads a row, and waits for the disk if necessary. */
  public byte @Nullable [] get(String key) {
    return get(key, false);
  }

  /** With {@code cachedOnly}, throws {@link NotCachedException} instead of waiting for the disk. */
  public byte @Nullable [] get(String key, boolean cachedOnly) {
    return reader.findRecord(key, 0, true, cachedOnly);
  }

  /** Returns a reader for the current task of the event loop. */
  public TableReader getReader() {
    return reader;
  }

  /** Keeps the result of {@link #getReader} usable, until the returned task runs on the loop. */
  public Runnable retainReader() {
    List<String> generations = layout.listGenerations();
    registry.retain(generations);
    return () -> registry.release(generations);
  }

  /** Reads the rows on another thread, so that {@link #get} finds them in memory. */
  public void prefetchRows(List<String> keys, Runnable onLoaded) {
    TableReader retained = reader;
    Runnable release = retainReader();
    loop.offload(
        EventLoop.Pool.PREFETCH,
        () -> {
          keys.forEach(key -> retained.findRecord(key, 0, false, false));
          return keys;
        },
        _ -> {
          release.run();
          onLoaded.run();
        });
  }

  /** Stores {@code record}, or deletes the row if it is null. */
  public void write(String key, byte @Nullable [] record) {
    writeSlice(key, ByteSlice.ofNullable(record));
  }

  /** As {@link #write}. */
  public void writeSlice(String key, @Nullable ByteSlice record) {
    writeRecord(key.getBytes(StandardCharsets.UTF_8), record);
  }

  /** As {@link #write} for each of {@code writes}, whose keys are UTF-8. */
  public void writeAll(List<SortedStore.Write> writes) {
    if (hasPendingRewrite()) {
      writes.forEach(write -> writeRecord(write.key(), write.value()));
    } else {
      getStore(false).writeAll(writes);
    }
  }

  private void writeRecord(byte[] keyBytes, @Nullable ByteSlice record) {
    boolean moved = reader.isMoved(keyBytes);
    getStore(moved).writeSlice(keyBytes, record);
    if (!moved && runningStep != null) {
      runningStep.recordWrite(keyBytes, record == null ? null : record.toSharedArray());
    }
  }

  /** Returns a view of exactly the writes so far. */
  public TableView openView() {
    List<TableView.Range> ranges = new ArrayList<>();
    if (layout.nextGeneration() != null) {
      ranges.add(
          new TableView.Range(
              getStore(true).openSnapshot(),
              TableLayout.START,
              layout.cursor(),
              reader.getRemainingRewriters(true)));
    }
    ranges.add(
        new TableView.Range(getStore(false).openSnapshot(), layout.cursor(), null, rewriters));
    return new TableView(ranges, retainReader());
  }

  /** Starts rewriting, for the stage of {@code table}, every record older than {@code position}. */
  public void beginRewrite(long position, Table table) {
    beginRewrite(position, table, false);
  }

  /** For {@code keepsLoss}, see {@link PendingRewrite}. */
  public void beginRewrite(long position, Table table, boolean keepsLoss) {
    PendingRewrite rewrite = new PendingRewrite(position, table, keepsLoss);
    layout = layout.addRewrite(rewrite);
    rewriters =
        Stream.concat(rewriters.stream(), Stream.of(RecordRewriter.compile(rewrite))).toList();
    reader = new TableReader(layout, rewriters, registry);
  }

  /** Returns false if a pending rewrite needs a translator that this node lacks. */
  boolean isReadable() {
    return rewriters.stream().allMatch(rewriter -> rewriter.plan().hasMapper());
  }

  /** Throws the error of a pending rewrite that does not compile. */
  public void requireReadable() {
    rewriters.forEach(RecordRewriter::mapper);
  }

  public boolean hasPendingRewrite() {
    return !rewriters.isEmpty();
  }

  /** Returns whether a rewrite has moved some rows and not all, so that two generations exist. */
  public boolean hasRewriteCursor() {
    return layout.nextGeneration() != null;
  }

  /** Returns whether a later step can apply {@code patch}. */
  public boolean needsPatch(RewritePatch patch) {
    return hasPendingRewrite()
        && rewriters.get(layout.countRewritesInPass() - 1).position() == patch.rewritePosition()
        && patch.extendsPast(layout.cursor());
  }

  /**
   * Moves up to {@code rowLimit} rows for the pending rewrites, or finishes the oldest at once if
   * that takes only the deletion of files. One step runs at a time. {@code onRow} runs off the
   * event loop, and may block.
   */
  public void runRewriteStep(
      int rowLimit, StepPatches patches, Runnable onRow, Consumer<RewriteCounts> onDone) {
    if (layout.nextGeneration() == null
        && layout.rewrites().getFirst().removesColumnGroupParts(getStore(false).getSplitter())) {
      dropColumnGroups(onDone, () -> moveRows(rowLimit, patches, onRow, onDone));
    } else {
      moveRows(rowLimit, patches, onRow, onDone);
    }
  }

  // An earlier checkpoint or a running copy may name this generation too. To them the drop is like
  // any later write, which log replay reaches.
  private void dropColumnGroups(Consumer<RewriteCounts> onDone, Runnable onRefused) {
    List<String> used = layout.listGenerations();
    registry.retain(used);
    loop.offload(
        EventLoop.Pool.BACKGROUND,
        getStore(false)::dropColumnGroups,
        dropped -> {
          registry.release(used);
          if (!closed && !dropped) {
            onRefused.run();
            return;
          }
          if (!closed) {
            long rowCount = estimateRowCount();
            finishRewrite(layout.generation(), 1, new RewriteCounts(rowCount, rowCount, 0, ""));
          }
          onDone.accept(RewriteCounts.ZERO);
        });
  }

  private void moveRows(
      int rowLimit, StepPatches patches, Runnable onRow, Consumer<RewriteCounts> onDone) {
    String target = Objects.requireNonNullElseGet(layout.nextGeneration(), registry::createName);
    List<String> used = List.of(layout.generation(), target);
    registry.retain(used);
    int rewriteCount = layout.countRewritesInPass();
    RewriteStep step =
        new RewriteStep(
            getStore(false).openSnapshot(),
            registry.get(target),
            rewriters.subList(0, rewriteCount),
            layout.rewrites().get(rewriteCount - 1).createSplitter(),
            layout.cursor(),
            rowLimit,
            patches);
    runningStep = step;
    loop.offload(
        EventLoop.Pool.BACKGROUND,
        () -> step.loadRange(onRow),
        reachedEnd -> {
          runningStep = null;
          RewriteCounts counts = closed ? RewriteCounts.ZERO : finishStep(step, target, reachedEnd);
          registry.release(used);
          onDone.accept(counts);
        });
  }

  private RewriteCounts finishStep(RewriteStep step, String target, boolean reachedEnd) {
    RewriteCounts counts = step.overlayConcurrentWrites(reachedEnd);
    TableLayout previous = layout;
    if (reachedEnd) {
      finishRewrite(target, step.getRewriteCount(), counts);

    } else {
      layout = previous.moveCursor(target, step.getCursor(), step.getRewriteCount(), counts);
    }
    registry.retain(layout.listGenerations());
    reader = new TableReader(layout, rewriters, registry);
    registry.release(previous.listGenerations());
    return counts;
  }

  private void finishRewrite(String target, int rewriteCount, RewriteCounts counts) {
    layout = layout.finishRewrite(target, rewriteCount, counts);
    rewriters = rewriters.subList(rewriteCount, rewriters.size());
    reader = new TableReader(layout, rewriters, registry);
  }

  public long estimateRowCount() {
    return estimate(SortedStore::estimateEntryCount);
  }

  public long estimateBytes() {
    return estimate(SortedStore::estimateBytes);
  }

  TableLayout getLayout() {
    return layout;
  }

  void close() {
    closed = true;
    registry.release(layout.listGenerations());
  }

  // The source generation keeps a copy of each moved row until the rewrite ends.
  private long estimate(ToLongFunction<SortedStore> property) {
    SortedStore store = registry.get(layout.generation()).findStore();
    return store == null ? 0 : property.applyAsLong(store);
  }

  private SortedStore getStore(boolean moved) {
    return reader.getStore(moved);
  }
}
