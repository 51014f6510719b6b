package io.twoshape.lsm;

import io.twoshape.core.runtime.CorruptFileException;
import io.twoshape.plan.record.RecordSplitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One store's files. It keeps those that the durable {@link RunList} names from being deleted. */
final class StoreFiles {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFiles.class);

  private final StoreDirectory directory;
  private final String storeName;
  private final LsmSettings settings;
  private final long hashSeed;
  private final Map<RunFile.Kind, EncoderSource> encoders = new ConcurrentHashMap<>();
  private StoreVersion durable;
  private volatile @Nullable RecordSplitter splitter;

  private List<Long> checkpointIds = List.of(SortedStore.NO_CHECKPOINT);

  /** Whether the run list exists, and has the current splitter and checkpoint ids. */
  private boolean headerSaved;

  /** Whether the run list is the one that the last checkpoint wrote. */
  private boolean atCheckpoint;

  private StoreFiles(
      StoreDirectory directory,
      String storeName,
      LsmSettings settings,
      long hashSeed,
      List<Run> runs) {
    this.directory = directory;
    this.storeName = storeName;
    this.settings = settings;
    this.hashSeed = hashSeed;
    durable = new StoreVersion(List.of(), runs);
    listFiles(runs).forEach(file -> file.references.release());
  }

  /** Does no I/O: the first {@link #saveRunList} makes the store durable. */
  static StoreFiles create(
      StoreDirectory directory, String storeName, LsmSettings settings, long hashSeed) {
    directory.addStore(storeName);
    return new StoreFiles(directory, storeName, settings, hashSeed, List.of());
  }

  /**
   * Returns null if a file is missing, of another age than the run list, or known to be corrupt.
   */
  static @Nullable StoreFiles open(
      StoreDirectory directory, String storeName, LsmSettings settings) {
    RunList runList = directory.getRunListFile(storeName).read();
    if (runList == null || directory.isMarkedCorrupt(storeName)) {
      return null;
    }
    List<Run> runs = openRuns(directory, storeName, runList);
    List<String> unlistedFiles = new ArrayList<>(directory.runFiles.listFiles(storeName));
    for (RunFile file : listFiles(runs)) {
      if (directory.runFiles.measureBytes(file.getName()) < file.getEndPosition()) {
        return null;
      }
      unlistedFiles.remove(file.getName());
    }

    StoreFiles files = new StoreFiles(directory, storeName, settings, runList.hashSeed(), runs);
    if (!files.verifyFragments(Fragment::verifyLastSections)) {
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
    return Keys.computeHash(key, hashSeed);
  }

  @Nullable RecordSplitter getSplitter() {
    return splitter;
  }

  synchronized void setSplitter(@Nullable RecordSplitter newSplitter) {
    splitter = newSplitter;
    // A symbol table of whole values would put an old column's text into a main file.
    encoders.clear();
    headerSaved = false;
  }

  /** Returns, without blocking, whether a dropped column group has yet to be deleted. */
  boolean hasDroppedColumnGroup() {
    return splitter == null
        && directory.runFiles.listFiles(storeName).stream()
            .anyMatch(name -> name.endsWith(RunFile.Kind.COLUMN_GROUP.suffix));
  }

  synchronized List<Run> getDurableRuns() {
    return durable.runs;
  }

  /** Returns whether {@code check} finds every durable fragment intact. */
  boolean verifyFragments(Consumer<Fragment> check) {
    try {
      getDurableRuns().forEach(run -> run.getFragments().forEach(check));
      return true;
    } catch (CorruptFileException e) {
      LOG.warn("store {} is corrupt: {}", storeName, e.getMessage());
      unloadFiles();
      return false;
    }
  }

  /** Begins a run whose fragments suit a store of {@code storeBytes}, or of the run's own size. */
  RunWriter beginRun(long storeBytes) {
    return new FragmentingWriter(
        this, new CompactionPolicy(settings), List.of(), storeBytes, false);
  }

  /**
   * Begins a run that starts with {@code fragments}. It overwrites spare files if there are any.
   */
  SectionAppender continueRun(List<Fragment> fragments) {
    return new FragmentingWriter(this, new CompactionPolicy(settings), fragments, 0, true);
  }

  SectionAppender beginFragment(boolean bulkLoad) {
    RunFile file = directory.createRunFile(storeName, RunFile.Kind.MAIN);
    if (bulkLoad) {
      directory.runFiles.reuseSpare(file.getName());
    }
    return addColumnGroupWriter(createWriter(file, List.of(), bulkLoad), null, bulkLoad);
  }

  /** Begins a fragment that starts with the entries of {@code fragment}, in the same files. */
  SectionAppender continueFragment(Fragment fragment, boolean bulkLoad) {
    return addColumnGroupWriter(
        continueFile(fragment, fragment.listSections(), bulkLoad),
        fragment.getColumnGroup(),
        bulkLoad);
  }

  /** Returns {@code run} without its keys after {@code lastKey}, or no run if it has no other. */
  List<Run> truncateRun(Run run, byte[] lastKey) {
    int index = run.findFragmentIndex(lastKey);
    Fragment cut = run.getFragments().get(index);
    Fragment.ColumnGroup columnGroup = cut.getColumnGroup();
    List<Fragment> kept = new ArrayList<>(run.getFragments().subList(0, index));
    for (Fragment truncated :
        Fragment.attachColumnGroup(
            truncateFile(cut.withColumnGroup(null), lastKey),
            columnGroup == null ? List.of() : truncateFile(columnGroup.fragment(), lastKey),
            cut.hasWholeValueInColumnGroup())) {
      kept.add(restoreLowerBound(truncated, cut.getLowerBound()));
    }
    return Run.joinFragments(kept);
  }

  /** Runs {@code task} once the files that have been released so far are deleted. */
  void runAfterDeletions(Runnable task) {
    directory.deletions.submit(task);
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
      List<RunList.StoredFragment> fragments =
          next.runs.stream()
              .flatMap(
                  run ->
                      run.getFragments().stream()
                          .map(fragment -> RunList.StoredFragment.of(fragment, run)))
              .toList();
      directory
          .getRunListFile(storeName)
          .write(new RunList(hashSeed, splitter, fragments, checkpointIds));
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

  private List<Fragment> truncateFile(Fragment fragment, byte[] lastKey) {
    List<Section> kept = fragment.listSectionsBefore(lastKey);
    Cursor cursor =
        fragment.openCursor(kept.isEmpty() ? Keys.START : kept.getLast().getExtent().lastKey());
    try (RunWriter writer = continueFile(fragment, kept, false)) {
      while (cursor.advance() && cursor.key.compareUnsigned(lastKey) <= 0) {
        writer.copyEntry(cursor);
      }
      return writer.finishFragments();
    }
  }

  private SectionAppender addColumnGroupWriter(
      RunFileWriter main, Fragment.@Nullable ColumnGroup existing, boolean bulkLoad) {
    RecordSplitter current = splitter;
    if (current == null) {
      return main;
    }
    return existing == null
        ? new SplittingWriter(current, main, beginFile(RunFile.Kind.COLUMN_GROUP, bulkLoad), false)
        : new SplittingWriter(
            current,
            main,
            continueFile(existing.fragment(), existing.fragment().listSections(), bulkLoad),
            existing.hasWholeValue());
  }

  private RunFileWriter beginFile(RunFile.Kind kind, boolean bulkLoad) {
    return createWriter(directory.createRunFile(storeName, kind), List.of(), bulkLoad);
  }

  /**
   * Begins a fragment in the file of {@code fragment}, with some of its sections. It overwrites
   * none.
   */
  private RunFileWriter continueFile(Fragment fragment, List<Section> sections, boolean bulkLoad) {
    fragment.getFile().references.retain();
    return createWriter(fragment.getFile(), sections, bulkLoad);
  }

  private RunFileWriter createWriter(RunFile file, List<Section> sections, boolean bulkLoad) {
    return new RunFileWriter(
        file,
        sections,
        settings.sectionBytes(),
        hashSeed,
        settings.compression().appliesTo(bulkLoad)
            ? encoders.computeIfAbsent(
                file.getKind(), _ -> new EncoderSource(settings.sectionBytes()))
            : null,
        directory.idleWriteBuffers);
  }

  private static List<Run> openRuns(StoreDirectory directory, String storeName, RunList runList) {
    List<List<Fragment>> runs = new ArrayList<>();
    for (RunList.StoredFragment stored : runList.fragments()) {
      Fragment fragment =
          directory.openFragment(storeName, RunFile.Kind.MAIN, stored.main(), runList.hashSeed());
      if (stored.columnGroup() != null) {
        Fragment columnGroup =
            directory.openFragment(
                storeName, RunFile.Kind.COLUMN_GROUP, stored.columnGroup(), runList.hashSeed());
        fragment =
            fragment.withColumnGroup(new Fragment.ColumnGroup(columnGroup, stored.hasWholeValue()));
      }
      if (!stored.continuesRun()) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(restoreLowerBound(fragment, stored.lowerBound()));
    }
    return runs.stream().flatMap(fragments -> Run.joinFragments(fragments).stream()).toList();
  }

  private static Fragment restoreLowerBound(Fragment fragment, byte @Nullable [] lowerBound) {
    return lowerBound == null ? fragment : fragment.dropThrough(lowerBound).getFirst();
  }

  private static List<RunFile> listFiles(List<Run> runs) {
    return runs.stream().flatMap(Run::streamFiles).toList();
  }
}
