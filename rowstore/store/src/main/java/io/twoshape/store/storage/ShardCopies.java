package io.twoshape.store.storage;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends and receives one replica's rows, for Raft snapshots and site copies alike. */
public final class ShardCopies {
  private final GenerationRegistry registry;
  private final ManifestWriter manifest;
  private final EventLoop loop;
  private final Supplier<List<TableLayout>> currentLayouts;
  private final Consumer<List<TableLayout>> tableReplacer;
  private final Map<CopyKind, CopyImport> imports = new EnumMap<>(CopyKind.class);
  private final List<Long> exportRewritePositions = new ArrayList<>();
  private final List<List<TableLayout>> siteCopyLayouts = new ArrayList<>();
  private final List<WrittenKeys> writeTrackers = new ArrayList<>();
  private LongUnaryOperator timelineLookup = _ -> 0;
  private boolean closed;

  ShardCopies(
      GenerationRegistry registry,
      ManifestWriter manifest,
      EventLoop loop,
      Supplier<List<TableLayout>> currentLayouts,
      Consumer<List<TableLayout>> tableReplacer) {
    this.registry = registry;
    this.manifest = manifest;
    this.loop = loop;
    this.currentLayouts = currentLayouts;
    this.tableReplacer = tableReplacer;
    manifest.getDurable().imports().forEach(this::addImport);
  }

  /** {@code timelineLookup} maps a position that the replica has applied to its timeline's id. */
  public void setTimelineLookup(LongUnaryOperator timelineLookup) {
    this.timelineLookup = timelineLookup;
  }

  /** {@code position} supplies the replica's current position. */
  public ChunkSource exportTables(
      CopyKind kind, LongSupplier position, Supplier<CopyCompression> nextCompression) {
    List<TableLayout> layouts = currentLayouts.get();
    if (kind != CopyKind.SITE_COPY) {
      return createSource(kind, layouts, position, nextCompression);
    }
    siteCopyLayouts.add(layouts);
    return createSource(
        layouts,
        position,
        nextCompression,
        new SerialWorker(loop, kind.pool),
        () -> siteCopyLayouts.remove(layouts));
  }

  /** Returns whether an outbound site copy keeps a generation that a rewrite has replaced. */
  public boolean isExportingReplacedGeneration() {
    return siteCopyLayouts.stream()
        .map(TableLayout::listGenerations)
        .anyMatch(names -> !TableLayout.listGenerations(currentLayouts.get()).containsAll(names));
  }

  /**
   * As {@link #exportTables}, for a receiver that begins an empty import, while no rewrite is
   * pending. See {@link TrackingCopySource}. {@code baseMover} returns the replica's current state,
   * and retains the log after it.
   */
  public ChunkSource exportTrackingWrites(
      CopyKind kind,
      LongSupplier position,
      Supplier<CopyCompression> nextCompression,
      Supplier<CopyBase> baseMover) {
    List<TableLayout> layouts = currentLayouts.get();
    SerialWorker worker = new SerialWorker(loop, kind.pool);
    WrittenKeys written = new WrittenKeys();
    writeTrackers.add(written);
    return new TrackingCopySource(
        createSource(
            layouts, position, nextCompression, worker, () -> writeTrackers.remove(written)),
        written,
        worker,
        () -> findNewestChange(position.getAsLong()),
        () -> layouts.equals(currentLayouts.get()),
        baseMover);
  }

  /** Must accompany every write of a row. */
  public void trackWrite(int tableId, String key) {
    for (WrittenKeys written : writeTrackers) {
      written.addKey(tableId, key);
    }
  }

  /** Exports the copy staged at {@code position}, or returns null if there is none. */
  public @Nullable ChunkSource exportStagedCopy(long position) {
    List<TableLayout> layouts = manifest.getDurable().stagedCopies().get(position);
    return layouts == null
        ? null
        : createSource(CopyKind.SITE_COPY, layouts, () -> position, () -> CopyCompression.NONE);
  }

  /** Returns the position from which the received rows, whose ages differ, are consistent. */
  public long getConsistentPosition() {
    return manifest.getDurable().consistentPosition();
  }

  /** Returns the newest change that a row of a complete copy may include, if it is known. */
  public @Nullable ChangeId getNewestCopiedChange() {
    return manifest.getDurable().newestCopiedChange();
  }

  public @Nullable CopyImport findImport(CopyKind kind) {
    return imports.get(kind);
  }

  public boolean isReceivingSnapshot() {
    CopyImport snapshot = imports.get(CopyKind.SNAPSHOT);
    return snapshot != null && snapshot.isReceiving();
  }

  /** Replaces the import of {@code kind} with an empty one. */
  public CopyImport beginImport(CopyKind kind, CopyBase base) {
    deleteImport(kind);
    return addImport(
        new CopyProgress(kind, base, List.of(), CopyCursor.START, base.position(), null));
  }

  public void deleteImport(CopyKind kind) {
    CopyImport removed = imports.remove(kind);
    if (removed != null) {
      removed.delete();
      manifest.update(List.of(), current -> current.withoutImport(kind), () -> {});
    }
  }

  /**
   * Deletes the interrupted imports that a replica at {@code position} has overtaken, or that hold
   * a column which {@code latest} has purged.
   */
  public void deleteObsoleteImports(long position, Epoch latest) {
    for (CopyKind kind : CopyKind.values()) {
      CopyImport copy = imports.get(kind);
      if (copy != null && !copy.isReceiving()) {
        Epoch epoch = copy.getBase().epoch();
        if (position > copy.getBase().position()
            || (latest.number() > epoch.number() && latest.hasPurgedColumnSince(epoch))) {
          deleteImport(kind);
        }
      }
    }
  }

  /** Returns a sink that completes the snapshot's import, and makes it the replica's checkpoint. */
  public ChunkSink installSnapshot(Runnable onInstalled) {
    return getImport(CopyKind.SNAPSHOT)
        .openSink(
            (complete, onDurable) ->
                commitSnapshot(
                    complete,
                    () -> {
                      onInstalled.run();
                      onDurable.run();
                    }));
  }

  /**
   * Returns a sink that completes the site copy's import, and stages it beside the current tables.
   * It replaces older staged copies, except those up to {@code keepThrough}, which the log may
   * still activate.
   */
  public ChunkSink stageSiteCopy(long keepThrough, Runnable onStaged) {
    return getImport(CopyKind.SITE_COPY)
        .openSink(
            (complete, onDurable) ->
                commitSiteCopy(
                    complete,
                    keepThrough,
                    () -> {
                      onDurable.run();
                      onStaged.run();
                    }));
  }

  /** Returns whether an open export lacks a rewrite, so that its receiver may store old columns. */
  boolean hasOutdatedExport() {
    long rewritePosition = findLastRewritePosition(currentLayouts.get());
    return exportRewritePositions.stream().anyMatch(exported -> exported < rewritePosition);
  }

  void close() {
    closed = true; // A transfer that is still running must not stage its copy.
    List.copyOf(imports.keySet()).forEach(this::deleteImport);
  }

  private void commitSnapshot(CopyProgress complete, Runnable onDurable) {
    CopyBase base = complete.base();
    manifest.update(
        complete.tables(),
        current ->
            current
                .withImport(complete)
                .withoutImport(CopyKind.SNAPSHOT)
                .withCheckpoint(base.position(), complete.tables(), base.metadata(), false),
        () -> {
          tableReplacer.accept(complete.tables());
          Objects.requireNonNull(imports.remove(CopyKind.SNAPSHOT)).delete();
          onDurable.run();
        });
  }

  private void commitSiteCopy(CopyProgress complete, long keepThrough, Runnable onDurable) {
    manifest.update(
        complete.tables(),
        current ->
            closed
                ? current
                : current
                    .withImport(complete)
                    .withStagedCopy(complete.base().position(), complete.tables(), keepThrough),
        onDurable);
  }

  private ChangeId findNewestChange(long appliedPosition) {
    long position = Math.max(appliedPosition, getConsistentPosition());
    ChangeId copied = getNewestCopiedChange();
    return position > appliedPosition && copied != null && copied.position() == position
        ? copied
        : new ChangeId(position, timelineLookup.applyAsLong(position));
  }

  private CopyImport getImport(CopyKind kind) {
    return Objects.requireNonNull(imports.get(kind));
  }

  private CopyImport addImport(CopyProgress progress) {
    CopyImport added = new CopyImport(progress, registry, manifest, loop);
    imports.put(progress.kind(), added);
    return added;
  }

  private ChunkSource createSource(
      CopyKind kind,
      List<TableLayout> layouts,
      LongSupplier position,
      Supplier<CopyCompression> nextCompression) {
    return createSource(
        layouts, position, nextCompression, new SerialWorker(loop, kind.pool), () -> {});
  }

  private CopySource createSource(
      List<TableLayout> layouts,
      LongSupplier position,
      Supplier<CopyCompression> nextCompression,
      SerialWorker worker,
      Runnable onClosed) {
    Long rewritePosition = findLastRewritePosition(layouts);
    exportRewritePositions.add(rewritePosition);
    return new CopySource(
        layouts,
        () -> findNewestChange(position.getAsLong()),
        nextCompression,
        registry,
        worker,
        () -> {
          exportRewritePositions.remove(rewritePosition);
          onClosed.run();
        });
  }

  private static long findLastRewritePosition(List<TableLayout> layouts) {
    return layouts.stream().mapToLong(TableLayout::lastRewritePosition).max().orElse(0);
  }
}
