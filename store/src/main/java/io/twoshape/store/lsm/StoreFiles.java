package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.record.RecordSplitter;
import io.twoshape.store.storage.SortedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One store's files. It keeps those that the durable {@link RunList} names from being deleted. */
final class StoreFiles {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFiles.class);

  private final StoreDirectory directory;
  private final String storeName;
  private final int sectionBytes;
  private final long hashSeed;
  private StoreVersion durable;
  private volatile @Nullable RecordSplitter splitter;

  private List<Long> checkpointIds = List.of(SortedStore.NO_CHECKPOINT);

  /** Whether the run list exists, and has the current splitter and checkpoint ids. */
  private boolean headerSaved;

  /** Whether the run list is the one that the last checkpoint wrote. */
  private boolean atCheckpoint;

  private StoreFiles(
      StoreDirectory directory, String storeName, int sectionBytes, long hashSeed, List<Run> runs) {
    this.directory = directory;
    this.storeName = storeName;
    this.sectionBytes = sectionBytes;
    this.hashSeed = hashSeed;
    durable = new StoreVersion(List.of(), runs);
    listFiles(runs).forEach(file -> file.references.release());
  }

  /** Does no I/O: the first {@link #saveRunList} makes the store durable. */
  static StoreFiles create(
      StoreDirectory directory, String storeName, int sectionBytes, long hashSeed) {
    directory.addStore(storeName);
    return new StoreFiles(directory, storeName, sectionBytes, hashSeed, List.of());
  }

  /**
   * Returns null if a file is missing, of another age than the run list, or known to be corrupt.
   */
  static @Nullable StoreFiles open(StoreDirectory directory, String storeName, int sectionBytes) {
    RunList runList = directory.getRunListFile(storeName).read();
    if (runList == null || directory.isMarkedCorrupt(storeName)) {
      return null;
    }
    List<Run> runs =
        runList.runs().stream().map(run -> openRun(directory, storeName, run)).toList();
    List<String> unlistedFiles = new ArrayList<>(directory.runFiles.listFiles(storeName));
    for (RunFile file : listFiles(runs)) {
      if (directory.runFiles.measureBytes(file.getName()) < file.getEndPosition()) {
        return null;
      }
      unlistedFiles.remove(file.getName());
    }

    StoreFiles files = new StoreFiles(directory, storeName, sectionBytes, runList.hashSeed(), runs);
    if (!files.verifyRuns(Run::verifyLastSections)) {
      return null;
    }
    unlistedFiles.forEach(directory::deleteInBackground);
    if (!runList.checkpointIds().isEmpty()) {
      files.checkpointIds = runList.checkpointIds();
    }
    files.splitter = runList.splitter();
    files.headerSaved = true;
    return files;
  }

  long computeHash(byte[] key) {
    return Keys.computeHash(ByteSlice.of(key), hashSeed);
  }

  @Nullable RecordSplitter getSplitter() {
    return splitter;
  }

  synchronized void setSplitter(@Nullable RecordSplitter newSplitter) {
    splitter = newSplitter;
    headerSaved = false;
  }

  /** Returns, without blocking, whether a dropped companion has yet to be deleted. */
  boolean hasDroppedCompanion() {
    return splitter == null
        && directory.runFiles.listFiles(storeName).stream()
            .anyMatch(name -> name.endsWith(RunFile.Kind.COMPANION.suffix));
  }

  synchronized List<Run> getDurableRuns() {
    return durable.runs;
  }

  /** Returns whether {@code check} finds every durable run intact. */
  boolean verifyRuns(Consumer<Run> check) {
    try {
      getDurableRuns().forEach(check);
      return true;
    } catch (CorruptFileException e) {
      LOG.warn("store {} is corrupt: {}", storeName, e.getMessage());
      unloadFiles();
      return false;
    }
  }

  RunWriter beginRun() {
    return addCompanionWriter(beginFile(RunFile.Kind.MAIN), null);
  }

  /** As {@link #beginRun}, but overwrites a spare file if there is one. */
  RunWriter beginLargeRun() {
    RunFile file = directory.createRunFile(storeName, RunFile.Kind.MAIN);
    directory.runFiles.reuseSpare(file.getName());
    return addCompanionWriter(createWriter(file, List.of()), null);
  }

  /** Begins a run that starts with the entries of {@code run}, in the same files. */
  RunWriter continueRun(Run run) {
    return addCompanionWriter(continueFile(run, run.listSections()), run.getCompanion());
  }

  /**
   * Returns {@code run} without its keys after {@code lastKey}, or an empty list if it has no
   * other.
   */
  List<Run> truncateRun(Run run, byte[] lastKey) {
    Run.Companion companion = run.getCompanion();
    return Run.attachCompanion(
        truncateFile(run.withCompanion(null), lastKey),
        companion == null ? List.of() : truncateFile(companion.run(), lastKey),
        run.hasWholeValueInCompanion());
  }

  /** Makes the current runs durable. */
  synchronized void saveRunList(CurrentVersion current) {
    // A failure leaks this reference, because the run list on disk may then be either.
    StoreVersion next = current.retainRuns();
    if (!headerSaved || !next.runs.equals(durable.runs)) {
      listFiles(next.runs).forEach(RunFile::trimAndSync);
      if (!listFiles(durable.runs).containsAll(listFiles(next.runs))) {
        directory.disk.syncDirectory();
      }
      List<RunList.StoredRun> runs = next.runs.stream().map(RunList.StoredRun::of).toList();
      directory
          .getRunListFile(storeName)
          .write(new RunList(hashSeed, splitter, runs, checkpointIds));
      headerSaved = true;
      atCheckpoint = false;
    }
    durable.references.release();
    durable = next;
    directory.mappings.enforceLimit();
  }

  /** See {@link SortedStore#checkpoint}. A store that has not changed keeps its id. */
  synchronized long saveCheckpoint(CurrentVersion current) {
    if (!atCheckpoint || !headerSaved || !current.peekVersion().runs.equals(durable.runs)) {
      checkpointIds = List.of(checkpointIds.getLast(), directory.createId());
      headerSaved = false;
      saveRunList(current);
      atCheckpoint = true;
    }
    return checkpointIds.getLast();
  }

  /** See {@link SortedStore#resumeFromCheckpoint}. */
  synchronized boolean resumeFromCheckpoint(long checkpointId) {
    boolean continued = checkpointIds.contains(checkpointId);
    if (continued) {
      // Replay takes the rows back in time, so they no longer continue a later checkpoint.
      checkpointIds = List.of(checkpointId);
    }
    return continued;
  }

  void unloadFiles() {
    listFiles(getDurableRuns()).forEach(RunFile::unload);
  }

  private List<Run> truncateFile(Run run, byte[] lastKey) {
    List<Section> kept = run.listSectionsBefore(lastKey);
    Cursor cursor =
        run.openCursor(kept.isEmpty() ? Keys.START : kept.getLast().getExtent().lastKey());
    try (RunWriter writer = continueFile(run, kept)) {
      while (cursor.advance() && cursor.key.compareUnsigned(lastKey) <= 0) {
        writer.copyEntry(cursor);
      }
      return writer.finishRun();
    }
  }

  private RunWriter addCompanionWriter(RunWriter main, Run.@Nullable Companion existing) {
    RecordSplitter current = splitter;
    if (current == null) {
      return main;
    }
    return existing == null
        ? new SplittingWriter(current, main, beginFile(RunFile.Kind.COMPANION), false)
        : new SplittingWriter(
            current,
            main,
            continueFile(existing.run(), existing.run().listSections()),
            existing.hasWholeValue());
  }

  private RunWriter beginFile(RunFile.Kind kind) {
    return createWriter(directory.createRunFile(storeName, kind), List.of());
  }

  /** Begins a run in the file of {@code run}, with some of its sections. It overwrites none. */
  private RunWriter continueFile(Run run, List<Section> sections) {
    run.getFile().references.retain();
    return createWriter(run.getFile(), sections);
  }

  private RunWriter createWriter(RunFile file, List<Section> sections) {
    return new RunFileWriter(file, sections, sectionBytes, hashSeed, directory.idleWriteBuffers);
  }

  private static Run openRun(StoreDirectory directory, String storeName, RunList.StoredRun stored) {
    Run main = directory.openRun(storeName, RunFile.Kind.MAIN, stored.main());
    return stored.companion() == null
        ? main
        : main.withCompanion(
            new Run.Companion(
                directory.openRun(storeName, RunFile.Kind.COMPANION, stored.companion()),
                stored.hasWholeValue()));
  }

  private static List<RunFile> listFiles(List<Run> runs) {
    return runs.stream().flatMap(Run::streamFiles).toList();
  }
}
