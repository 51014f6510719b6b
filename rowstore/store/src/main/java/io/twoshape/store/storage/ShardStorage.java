package io.twoshape.store.storage;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.VersionedFile;
import io.twoshape.lsm.SortedStores;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
  private static final int FORMAT_VERSION = 5;
  private static final Codec<Manifest> MANIFEST_CODEC = Codecs.derive(Manifest.class);

  private final EventLoop loop;
  private final GenerationRegistry registry;
  private final ManifestWriter manifest;
  private final ShardCopies copies;
  private final Map<Integer, TableStorage> tables = new TreeMap<>();

  /** Saves most requests the cache misses of a lookup in {@link #tables}. */
  private @Nullable TableStorage lastTable;

  private int lastTableId;
  private boolean rowsDiscarded;

  /**
   * Opens the shard at its last checkpoint. A corrupt one opens empty, and Raft then repairs it
   * with a snapshot.
   */
  public ShardStorage(int shard, SortedStores stores, Disk disk, EventLoop loop) {
    this.loop = loop;
    this.registry = new GenerationRegistry(shard, stores, loop);
    VersionedFile<Manifest> file =
        new VersionedFile<>(
            disk, "shard-" + shard + ".manifest", 1, FORMAT_VERSION, MANIFEST_CODEC);
    Manifest intact = file.read();
    Manifest stored = Objects.requireNonNullElse(intact, Manifest.EMPTY);
    registry.retain(stored.listGenerations());
    if ((intact == null && disk.exists(file.name()))
        || !registry.openTables(stored.listLayouts(), stored.checkpointIds())) {
      LOG.warn(
          "shard {} has files that are missing, corrupt or of different ages, and will be restored from its peers",
          shard);
      file.write(Manifest.EMPTY);
      registry.release(stored.listGenerations());
      stored = Manifest.EMPTY;
    }
    for (CopyProgress progress : stored.imports()) {
      if (!openImport(progress, stored.checkpointIds())) {
        LOG.warn("shard {} has a damaged partial copy, which will be sent again", shard);
        stored = stored.withoutImport(progress.kind());
        file.write(stored);
        registry.release(TableLayout.listGenerations(progress.tables()));
      }
    }
    this.manifest = new ManifestWriter(file, stored, registry, loop);
    this.copies = new ShardCopies(registry, manifest, loop, this::listLayouts, this::replaceTables);
    registry.deleteUnreferenced(stores.listNames());
    replaceTables(stored.tables());
    rowsDiscarded = stored.rowsDiscarded();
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

  public ShardCopies getCopies() {
    return copies;
  }

  /**
   * Returns whether every rewrite is finished and checkpointed, and no older file is left, not even
   * of an abandoned copy.
   */
  public boolean isFullyRewritten() {
    return !rowsDiscarded
        && !hasPendingRewrite()
        && listLayouts().stream().allMatch(manifest.getDurable()::hasFinishedRewrites)
        && registry.getGenerationCount() == tables.size()
        && !registry.hasDeletedData()
        && !copies.hasOutdatedExport();
  }

  /** Returns false if the rows must be replaced, since they are discarded or lack a translator. */
  public boolean isReadable() {
    return !rowsDiscarded && tables.values().stream().allMatch(TableStorage::isReadable);
  }

  public boolean hasDiscardedRows() {
    return rowsDiscarded;
  }

  /**
   * Deletes the tables if a rewrite has one on disk twice, so that a snapshot does not add a third
   * copy. Returns whether it did. The storage is then unreadable until a snapshot is installed.
   */
  public boolean discardRowsIfRewriting() {
    if (tables.values().stream().noneMatch(TableStorage::hasRewriteCursor)) {
      return false;
    }
    discardRows();
    return true;
  }

  /** Deletes the tables. The storage is unreadable until a snapshot is installed. */
  public void discardRows() {
    replaceTables(List.of());
    rowsDiscarded = true;
    manifest.update(List.of(), Manifest::withoutRows, () -> {});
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
    List<TableLayout> layouts = listLayouts();
    boolean discarded = rowsDiscarded;
    manifest.update(
        layouts,
        current -> current.withCheckpoint(position, layouts, metadata, discarded),
        onDurable);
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
    copies.close();
    manifest.update(
        List.of(),
        _ -> Manifest.EMPTY,
        () -> {
          replaceTables(List.of());
          registry.runWhenEmpty(onDestroyed);
        });
  }

  private boolean openImport(CopyProgress progress, Map<String, Long> checkpointIds) {
    if (!registry.openTables(progress.tables(), checkpointIds)) {
      return false;
    }
    for (TableLayout table : progress.tables()) {
      if (table.tableId() == progress.cursor().tableId()) {
        // The files may have passed the recorded cursor, and a bulk load can only append.
        registry.get(table.generation()).getStore().deleteAfter(progress.cursor().lastKey());
      }
    }
    return true;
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
    rowsDiscarded = false;
    layouts.forEach(
        layout -> tables.put(layout.tableId(), new TableStorage(layout, registry, loop)));
    replaced.forEach(TableStorage::close);
  }

  private List<TableLayout> listLayouts() {
    return tables.values().stream().map(TableStorage::getLayout).toList();
  }
}
