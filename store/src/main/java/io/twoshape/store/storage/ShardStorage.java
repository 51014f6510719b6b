package io.twoshape.store.storage;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.VersionedFile;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables of one shard replica, with its checkpoints and copies. Use it on the event loop only.
 *
 * <p>After a crash it holds everything up to the last checkpoint, and any subset of the later
 * writes. Log replay makes that consistent, because every logged row change is a blind put or
 * delete.
 */
public final class ShardStorage {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStorage.class);
  private static final int FORMAT_VERSION = 2;
  private static final Codec<Manifest> MANIFEST_CODEC = Codecs.derive(Manifest.class);

  private final SortedStores stores;
  private final EventLoop loop;
  private final GenerationRegistry registry;
  private final ManifestWriter manifest;
  private final Map<Integer, TableStorage> tables = new TreeMap<>();

  /** Saves most requests the cache misses of a lookup in {@link #tables}. */
  private @Nullable TableStorage lastTable;

  private int lastTableId;
  private boolean destroyed;

  /**
   * Opens the shard at its last checkpoint. A corrupt one opens empty, and Raft then repairs it
   * with a snapshot.
   */
  public ShardStorage(int shard, SortedStores stores, Disk disk, EventLoop loop) {
    this.stores = stores;
    this.loop = loop;
    this.registry = new GenerationRegistry(shard, stores, loop);
    VersionedFile<Manifest> file =
        new VersionedFile<>(
            disk, "shard-" + shard + ".manifest", 1, FORMAT_VERSION, MANIFEST_CODEC);
    Manifest intact = file.read();
    Manifest stored = Objects.requireNonNullElse(intact, Manifest.EMPTY);
    registry.retain(stored.listGenerations());
    if ((intact == null && disk.exists(file.name()))
        || !registry.prepareOpen(stored.listLayouts(), stored.checkpointIds()).getAsBoolean()) {
      LOG.warn(
          "shard {} has files that are missing, corrupt or of different ages, and will be restored from its peers",
          shard);
      file.write(Manifest.EMPTY);
      registry.release(stored.listGenerations());
      stored = Manifest.EMPTY;
    }
    this.manifest = new ManifestWriter(file, stored, registry, loop);
    registry.deleteUnreferenced(stores.listNames());
    replaceTables(stored.tables());
  }

  /** Returns whether one of {@code storeNames} belongs to {@code shard}. */
  public static boolean hasStore(int shard, List<String> storeNames) {
    String prefix = GenerationRegistry.formatNamePrefix(shard);
    return storeNames.stream().anyMatch(name -> name.startsWith(prefix));
  }

  /** Returns the table's storage. The result is valid until a copy is activated or installed. */
  public TableStorage getTable(int tableId) {
    if (lastTable == null || lastTableId != tableId) {
      TableStorage table = tables.get(tableId);
      lastTable = table != null ? table : createTable(tableId);
      lastTableId = tableId;
    }
    return lastTable;
  }

  public Collection<TableStorage> getTables() {
    return tables.values();
  }

  /**
   * Returns whether every rewrite is finished and checkpointed, and no older file is left, not even
   * of an abandoned copy.
   */
  public boolean isFullyRewritten() {
    return !hasPendingRewrite()
        && listLayouts().stream().allMatch(manifest.getDurable()::hasFinishedRewrites)
        && registry.getGenerationCount() == tables.size()
        && !registry.hasDeletedData();
  }

  public boolean hasPendingRewrite() {
    return tables.values().stream().anyMatch(TableStorage::hasPendingRewrite);
  }

  /** Returns what this replica has done of the last logged rewrite. */
  public RewriteCounts getRewriteCounts() {
    return listLayouts().stream()
        .max(Comparator.comparingLong(TableLayout::lastRewritePosition))
        .map(TableLayout::counts)
        .orElse(RewriteCounts.ZERO);
  }

  /** Returns whether a checkpoint at {@code position} would delete a staged copy. */
  public boolean hasStagedCopyThrough(long position) {
    return manifest.getDurable().stagedCopies().keySet().stream()
        .anyMatch(staged -> staged <= position);
  }

  /** Returns the metadata of the last durable checkpoint, or null. */
  public byte @Nullable [] getMetadata() {
    return manifest.getDurable().metadata();
  }

  /** Makes the writes up to {@code position} durable, and then {@code metadata}. */
  public void checkpoint(long position, byte[] metadata, Runnable onDurable) {
    writeCheckpoint(position, listLayouts(), metadata, onDurable);
  }

  public ChunkSource exportCopy() {
    return new CopySource(
        listLayouts(),
        TableLayout.START,
        () -> CopyCompression.NONE,
        registry,
        new SerialWorker(loop, EventLoop.Pool.STORAGE));
  }

  /** As {@link #exportCopy}, trading CPU time for link bandwidth. */
  public ChunkSource exportCompressedCopy(Supplier<CopyCompression> nextCompression) {
    return new CopySource(
        listLayouts(), TableLayout.START, nextCompression, registry, createSiteCopyWorker());
  }

  /** As {@link #exportCompressedCopy}, from {@code start} on. No rewrite may be pending. */
  public ChunkSource exportRemainder(CopyCursor start, Supplier<CopyCompression> nextCompression) {
    List<TableLayout> layouts =
        start.tableIds().stream().map(id -> getTable(id).getLayout()).toList();
    return new CopySource(
        layouts, start.afterKey(), nextCompression, registry, createSiteCopyWorker());
  }

  /**
   * Returns a sink that replaces the tables with an export, as a checkpoint at {@code position}.
   */
  public ChunkSink installCopy(long position, byte[] metadata, Runnable onInstalled) {
    return new CopySink(
        stores,
        registry,
        new SerialWorker(loop, EventLoop.Pool.STORAGE),
        (layouts, onDurable) ->
            writeCheckpoint(
                position,
                layouts,
                metadata,
                () -> {
                  replaceTables(layouts);
                  onInstalled.run();
                  onDurable.run();
                }));
  }

  /**
   * Returns a sink that durably stores an export taken at {@code position}, beside the current
   * tables. It replaces older staged copies, except those up to {@code keepThrough}, which the log
   * may still activate.
   */
  public CopySink stageCopy(long position, long keepThrough) {
    return new CopySink(
        stores,
        registry,
        createSiteCopyWorker(),
        (layouts, onDurable) ->
            manifest.update(
                layouts,
                current ->
                    destroyed ? current : current.withStagedCopy(position, layouts, keepThrough),
                onDurable));
  }

  /** Exports the copy staged at {@code position}, or returns null if there is none. */
  public @Nullable ChunkSource exportStagedCopy(long position) {
    List<TableLayout> layouts = manifest.getDurable().stagedCopies().get(position);
    return layouts == null
        ? null
        : new CopySource(
            layouts,
            TableLayout.START,
            () -> CopyCompression.NONE,
            registry,
            createSiteCopyWorker());
  }

  /**
   * Replaces the tables with a staged copy, or returns false if there is none. The copy stays
   * staged until the next checkpoint.
   */
  public boolean activateCopy(long position) {
    List<TableLayout> layouts = manifest.getDurable().stagedCopies().get(position);
    if (layouts != null) {
      replaceTables(layouts);
    }
    return layouts != null;
  }

  /** Deletes the replica's data. */
  public void destroy(Runnable onDestroyed) {
    destroyed = true; // A transfer that is still running must not stage its copy.
    manifest.update(
        List.of(),
        _ -> Manifest.EMPTY,
        () -> {
          replaceTables(List.of());
          registry.runWhenEmpty(onDestroyed);
        });
  }

  private void writeCheckpoint(
      long position, List<TableLayout> layouts, byte[] metadata, Runnable onDurable) {
    manifest.update(
        layouts, current -> current.withCheckpoint(position, layouts, metadata), onDurable);
  }

  private SerialWorker createSiteCopyWorker() {
    return new SerialWorker(loop, EventLoop.Pool.SITE_COPY);
  }

  private TableStorage createTable(int tableId) {
    TableLayout layout = TableLayout.create(tableId, registry.createName());
    TableStorage table = new TableStorage(layout, registry, loop);
    tables.put(tableId, table);
    Generation generation = registry.retain(layout.listGenerations()).getFirst();
    loop.offload(
        EventLoop.Pool.STORAGE,
        generation::getStore,
        _ -> registry.release(layout.listGenerations()));
    return table;
  }

  private void replaceTables(List<TableLayout> layouts) {
    List<TableStorage> replaced = List.copyOf(tables.values());
    tables.clear();
    lastTable = null;
    layouts.forEach(
        layout -> tables.put(layout.tableId(), new TableStorage(layout, registry, loop)));
    replaced.forEach(TableStorage::close);
  }

  private List<TableLayout> listLayouts() {
    return tables.values().stream().map(TableStorage::getLayout).toList();
  }
}
