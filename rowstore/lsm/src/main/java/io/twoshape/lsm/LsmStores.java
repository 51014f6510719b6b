package io.twoshape.lsm;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** A node's stores, in one directory and under one memory budget. */
public final class LsmStores implements SortedStores {
  private final StoreDirectory directory;
  private final SharedResources shared;
  private final long hashSeed;

  private final NavigableMap<String, LsmStore> loadedStores = new ConcurrentSkipListMap<>();

  /**
   * Damage is rarely confined to one file, so after any, each store is read in full when it opens.
   */
  private final Set<String> suspectNames;

  /** Opens the directory. Call it on {@code loop}, whose pool runs flushes and compactions. */
  public LsmStores(Disk disk, EventLoop loop, LsmSettings settings) {
    directory = new StoreDirectory(disk, loop, settings);

    FlushScheduler flushes =
        new FlushScheduler(settings.memtableBytesMax(), loadedStores.values(), loop);
    shared =
        new SharedResources(
            settings,
            new SlabPool(settings.memtableBytesMax()),
            flushes,
            new TaskQueue(loop),
            new TaskQueue(loop));
    hashSeed = loop.getRandom().nextLong();
    List<String> names = listNames();
    suspectNames =
        names.stream().anyMatch(directory::isMarkedCorrupt) ? Set.copyOf(names) : Set.of();
  }

  @Override
  public List<String> listNames() {
    return directory.listStoreNames();
  }

  @Override
  public SortedStore create(String name) {
    return loadStore(name, StoreFiles.create(directory, name, shared.settings(), hashSeed));
  }

  @Override
  public @Nullable SortedStore open(String name) {
    return openStore(name, suspectNames.contains(name));
  }

  /** As {@link #open}, but reads the whole store to find any corruption now. */
  public @Nullable SortedStore openVerified(String name) {
    return openStore(name, true);
  }

  @Override
  public void delete(String name) {
    directory.deleteStore(name);
  }

  @Override
  public void deleteSpareFiles() {
    directory.runFiles.drainSpares().forEach(directory::deleteInBackground);
  }

  @Override
  public boolean hasDeletedData(String namePrefix) {
    return directory.runFiles.hasOrigin(namePrefix)
        || loadedStores.subMap(namePrefix, namePrefix + Character.MAX_VALUE).values().stream()
            .anyMatch(LsmStore::hasDroppedColumnGroup);
  }

  @Override
  public void probeDisk() {
    directory.disk.writeProbe();
  }

  @Override
  public boolean isOverloaded() {
    return shared.flushes().isOverloaded();
  }

  @Override
  public boolean isFull() {
    return shared.flushes().isFull();
  }

  /** Returns the memory of all memtables, including flushed ones that a snapshot keeps. */
  public long getMemtableBytes() {
    return shared.slabs().getUsedBytes();
  }

  private @Nullable SortedStore openStore(String name, boolean verifying) {
    StoreFiles files = StoreFiles.open(directory, name, shared.settings());
    return files == null || (verifying && !files.verifyFragments(Fragment::verifyChecksums))
        ? null
        : loadStore(name, files);
  }

  private LsmStore loadStore(String name, StoreFiles files) {
    LsmStore store = new LsmStore(name, shared, files, () -> loadedStores.remove(name));
    loadedStores.put(name, store);
    return store;
  }
}
