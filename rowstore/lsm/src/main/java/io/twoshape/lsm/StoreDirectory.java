package io.twoshape.lsm;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.VersionedFile;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of all of a node's stores, and the caches that they share. */
final class StoreDirectory {
  private static final String RUN_LIST_SUFFIX = ".runs";
  private static final String MARKER_SUFFIX = ".corrupt";
  private static final Pattern FILE_NAME =
      Pattern.compile("([^.]+)\\.(?:runs|runs\\.tmp|corrupt|(\\d{1,18})(?:\\.companion)?\\.run)");

  private static final int IDLE_BUFFER_COUNT_MAX = 4;

  /** Makes successive ids differ in both halves. */
  private static final long ID_INCREMENT = 0xd1b54a32d192ed03L;

  final Disk disk;
  final FifoCache<int[]> indexes;
  final FifoCache<RunFile.Descriptor> descriptors;
  final MappingBudget mappings;
  final TaskQueue deletions;
  final RunFileRegistry runFiles;
  final Queue<RunFileWriter.Buffers> idleWriteBuffers =
      new ArrayBlockingQueue<>(IDLE_BUFFER_COUNT_MAX);

  private final Set<String> storeNames = new ConcurrentSkipListSet<>();

  private final AtomicLong lastFileNumber = new AtomicLong();
  private final AtomicLong idSequence;
  private final Lock syncLock = new ReentrantLock(true);
  private @Nullable UncheckedIOException syncFailure;

  StoreDirectory(Disk disk, EventLoop loop, LsmSettings settings) {
    this.disk = disk;
    indexes = new FifoCache<>(settings.indexBytesMax(), _ -> {});
    descriptors = new FifoCache<>(settings.openFileCountMax(), open -> open.references().release());
    deletions = new TaskQueue(loop);
    mappings = new MappingBudget(settings.mappedBytesMax(), deletions);
    runFiles = new RunFileRegistry(disk, loop);
    idSequence = new AtomicLong(loop.getRandom().nextLong());
    for (String name : disk.listFiles()) {
      Matcher parts = FILE_NAME.matcher(name);
      if (parts.matches()) {
        storeNames.add(parts.group(1));
        if (parts.group(2) != null) {
          runFiles.addFile(name);
          lastFileNumber.accumulateAndGet(Long.parseLong(parts.group(2)), Math::max);
        }
      }
    }
    // After a process crash, a power loss could still restore a run list whose files are about to
    // be deleted.
    disk.syncDirectory();
  }

  List<String> listStoreNames() {
    return List.copyOf(storeNames);
  }

  void addStore(String storeName) {
    if (storeName.contains(".") || !storeNames.add(storeName)) {
      throw new IllegalArgumentException("store name " + storeName + " is in use or has a dot");
    }
  }

  VersionedFile<RunList> getRunListFile(String storeName) {
    return new VersionedFile<>(
        disk,
        storeName + RUN_LIST_SUFFIX,
        RunList.OLDEST_VERSION,
        RunList.FORMAT_VERSION,
        RunList.CODEC);
  }

  /** Returns a nonzero id from a sequence with a random start, which no restored disk repeats. */
  long createId() {
    return idSequence.addAndGet(ID_INCREMENT) | 1;
  }

  RunFile createRunFile(String storeName, RunFile.Kind kind) {
    RunFile file = new RunFile(this, storeName, kind, lastFileNumber.incrementAndGet(), 0);
    runFiles.addFile(file.getName());
    return file;
  }

  Fragment openFragment(
      String storeName, RunFile.Kind kind, RunList.StoredFile stored, long hashSeed) {
    List<Section.Extent> extents =
        stored.sections().stream().map(extent -> extent.withDefaults(hashSeed)).toList();
    RunFile file =
        new RunFile(this, storeName, kind, stored.number(), extents.getLast().computeEndPosition());
    return new Fragment(file, extents.stream().map(file::addSection).toList());
  }

  /** Makes the next start of the node discard the store. */
  void markCorrupt(String storeName) {
    disk.open(storeName + MARKER_SUFFIX).close();
  }

  boolean isMarkedCorrupt(String storeName) {
    return disk.exists(storeName + MARKER_SUFFIX);
  }

  /**
   * Runs one sync of a run file at a time, which keeps the disk's queue short. After a failure all
   * fail, since the kernel may report a lost write only once.
   */
  void runSync(Runnable sync) {
    syncLock.lock();
    try {
      if (syncFailure != null) {
        throw syncFailure;
      }
      sync.run();
    } catch (UncheckedIOException e) {
      syncFailure = e;
      throw e;
    } finally {
      syncLock.unlock();
    }
  }

  void deleteInBackground(String runFileName) {
    deletions.submit(() -> runFiles.deleteFile(runFileName));
  }

  void deleteStore(String storeName) {
    if (isMarkedCorrupt(storeName)) {
      // A recycled file would keep its unreadable sectors.
      runFiles.listFiles(storeName).forEach(runFiles::deleteFile);
    }
    Stream.of(RUN_LIST_SUFFIX, RUN_LIST_SUFFIX + Disk.TEMPORARY_SUFFIX, MARKER_SUFFIX)
        .map(storeName::concat)
        .filter(disk::exists)
        .forEach(disk::delete);
    runFiles.recycleFiles(storeName);
    storeNames.remove(storeName);
  }
}
