package io.twoshape.simulator.storage;

import io.twoshape.core.row.Bytes;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.lsm.LsmSettings;
import io.twoshape.lsm.LsmStores;
import io.twoshape.lsm.RowCompression;
import io.twoshape.lsm.SortedStore;
import io.twoshape.lsm.SortedStores;
import io.twoshape.simruntime.InjectedDiskException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The production stores on a node's disk, with bounds so small that a few rows reach them. */
public final class SimStores implements SortedStores {
  private static final double CACHE_MISS_RATE = 0.05;

  private final Disk disk;
  private final EventLoop loop;
  private final Map<String, SimStore> openStores = new TreeMap<>();
  private @Nullable LsmStores engine;
  private boolean overloaded;
  private boolean full;
  private boolean refusingDrops;
  private int openSnapshotCount;
  private int entriesUntilScanFailure = -1;

  public SimStores(Disk disk, EventLoop loop) {
    this.disk = disk;
    this.loop = loop;
  }

  @Override
  public List<String> listNames() {
    return getEngine().listNames();
  }

  @Override
  public SortedStore create(String name) {
    return wrapStore(name, getEngine().create(name));
  }

  @Override
  public @Nullable SortedStore open(String name) {
    requireClosed(name);
    // The fault model counts a node as damaged only until it has recovered, so no damage may stay
    // latent.
    SortedStore store = getEngine().openVerified(name);
    return store == null ? null : wrapStore(name, store);
  }

  @Override
  public void delete(String name) {
    requireClosed(name);
    getEngine().delete(name);
  }

  @Override
  public void deleteSpareFiles() {
    getEngine().deleteSpareFiles();
  }

  @Override
  public boolean hasDeletedData(String namePrefix) {
    return getEngine().hasDeletedData(namePrefix);
  }

  @Override
  public void probeDisk() {
    getEngine().probeDisk();
  }

  @Override
  public boolean isOverloaded() {
    return overloaded || getEngine().isOverloaded();
  }

  @Override
  public boolean isFull() {
    return full || getEngine().isFull();
  }

  public void setFull(boolean full) {
    this.full = full;
  }

  public void setOverloaded(boolean overloaded) {
    this.overloaded = overloaded;
  }

  /** Makes each purge rewrite its rows, as it must when a record could not be split. */
  public void setRefusingDrops(boolean refusingDrops) {
    this.refusingDrops = refusingDrops;
  }

  boolean isRefusingDrops() {
    return refusingDrops;
  }

  /** Makes a scan throw once scans have visited {@code entryCount} more entries. */
  public void failScanAfter(int entryCount) {
    entriesUntilScanFailure = entryCount;
  }

  /** Makes every write durable, as a background flush may at any time. */
  public void flushStores() {
    openStores.values().forEach(SimStore::flush);
  }

  public void cancelScanFailure() {
    entriesUntilScanFailure = -1;
  }

  /** Returns the records of each open store of {@code shard}, by key. */
  public List<Map<String, Bytes>> dumpShard(int shard) {
    return openStores.entrySet().stream()
        .filter(entry -> belongsToShard(entry.getKey(), shard))
        .map(entry -> entry.getValue().dumpRecords())
        .toList();
  }

  /** Returns the names of the files of all stores. */
  public List<String> listFiles() {
    return disk.listFiles().stream().filter(name -> name.contains(".run")).toList();
  }

  public long countFiles(int shard) {
    return listFiles().stream().filter(name -> belongsToShard(name, shard)).count();
  }

  private static boolean belongsToShard(String name, int shard) {
    return name.startsWith("shard-" + shard + "-");
  }

  public int getOpenSnapshotCount() {
    return openSnapshotCount;
  }

  /** Makes it likely that a crash leaves writes that are later than the last checkpoint. */
  void scheduleRandomFlush(SimStore store, double probability) {
    if (loop.getRandom().nextDouble() < probability) {
      loop.offload(EventLoop.Pool.COMPACTION, store::flushIfOpen, _ -> {});
    }
  }

  /** Models the eviction of a page from the page cache. */
  boolean drawCacheMiss() {
    return loop.getRandom().nextDouble() < CACHE_MISS_RATE;
  }

  void addOpenSnapshots(int count) {
    openSnapshotCount += count;
  }

  void countScannedEntry() {
    if (entriesUntilScanFailure >= 0 && entriesUntilScanFailure-- == 0) {
      throw new InjectedDiskException("scan");
    }
  }

  // Opening may hit an injected fault, so it has to happen in a task of the node's process.
  private LsmStores getEngine() {
    if (engine == null) {
      RandomGenerator random = loop.getRandom();
      engine =
          new LsmStores(
              disk,
              loop,
              new LsmSettings(
                  random.nextInt(64 << 10, 256 << 10),
                  random.nextInt(1 << 10, 16 << 10),
                  () -> 32 << 10,
                  random.nextInt(1, 16),
                  // Sections of a few bytes divide these few rows into several fragments.
                  random.nextInt(4) == 0 ? random.nextInt(1, 4) : random.nextInt(128, 2048),
                  random.nextInt(256, 1024),
                  List.of(RowCompression.values())
                      .get(Math.floorMod(random.nextInt(), RowCompression.values().length))));
    }
    return engine;
  }

  private SimStore wrapStore(String name, SortedStore opened) {
    SimStore store = new SimStore(this, name, opened, () -> openStores.remove(name));
    openStores.put(name, store);
    return store;
  }

  private void requireClosed(String name) {
    if (openStores.containsKey(name)) {
      throw new IllegalStateException("store " + name + " is open");
    }
  }
}
