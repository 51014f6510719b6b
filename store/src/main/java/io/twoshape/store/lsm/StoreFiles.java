package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.ArrayList;
import java.util.List;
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
  private boolean runListExists;

  private StoreFiles(
      StoreDirectory directory, String storeName, int sectionBytes, long hashSeed, List<Run> runs) {
    this.directory = directory;
    this.storeName = storeName;
    this.sectionBytes = sectionBytes;
    this.hashSeed = hashSeed;
    durable = new StoreVersion(List.of(), runs);
    runs.forEach(run -> run.getFile().references.release());
  }

  /** Does no I/O: the first {@link #saveRunList} makes the store durable. */
  static StoreFiles create(
      StoreDirectory directory, String storeName, int sectionBytes, long hashSeed) {
    directory.addStore(storeName);
    return new StoreFiles(directory, storeName, sectionBytes, hashSeed, List.of());
  }

  /** Returns null if a file is missing, short, or known to be corrupt. */
  static @Nullable StoreFiles open(StoreDirectory directory, String storeName, int sectionBytes) {
    RunList runList = directory.getRunListFile(storeName).read();
    if (runList == null || directory.isMarkedCorrupt(storeName)) {
      return null;
    }
    List<String> unlistedFiles = new ArrayList<>(directory.runFiles.listFiles(storeName));
    List<Run> runs = new ArrayList<>();
    for (RunList.StoredRun run : runList.runs()) {
      RunFile file =
          new RunFile(
              directory,
              storeName,
              run.fileNumber(),
              run.sections().getLast().computeEndPosition());
      if (directory.runFiles.measureBytes(file.getName()) < file.getEndPosition()) {
        return null;
      }
      unlistedFiles.remove(file.getName());
      runs.add(new Run(file, run.sections().stream().map(file::addSection).toList()));
    }
    unlistedFiles.forEach(directory::deleteInBackground);
    StoreFiles files = new StoreFiles(directory, storeName, sectionBytes, runList.hashSeed(), runs);
    files.runListExists = true;
    return files;
  }

  long computeHash(byte[] key) {
    return Keys.computeHash(ByteSlice.of(key), hashSeed);
  }

  synchronized List<Run> getDurableRuns() {
    return durable.runs;
  }

  /** Reads all durable data, and returns whether it is intact. */
  boolean verifyChecksums() {
    try {
      getDurableRuns().forEach(Run::verifyChecksums);
      return true;
    } catch (CorruptFileException e) {
      LOG.warn("store {} is corrupt: {}", storeName, e.getMessage());
      unloadFiles();
      return false;
    }
  }

  RunWriter beginRun() {
    return createWriter(directory.createRunFile(storeName), List.of());
  }

  /** As {@link #beginRun}, but overwrites a spare file if there is one. */
  RunWriter beginLargeRun() {
    RunFile file = directory.createRunFile(storeName);
    directory.runFiles.reuseSpare(file.getName());
    return createWriter(file, List.of());
  }

  /** Begins a run in the file of {@code run}, with some of its sections. It overwrites none. */
  RunWriter continueRun(Run run, List<Section> sections) {
    run.getFile().references.retain();
    return createWriter(run.getFile(), sections);
  }

  /** Makes the current runs durable. */
  synchronized void saveRunList(CurrentVersion current) {
    // A failure leaks this reference, because the run list on disk may then be either.
    StoreVersion next = current.retainRuns();
    if (!runListExists || !next.runs.equals(durable.runs)) {
      next.runs.forEach(run -> run.getFile().trimAndSync());
      if (!listFiles(durable).containsAll(listFiles(next))) {
        directory.disk.syncDirectory();
      }
      List<RunList.StoredRun> runs =
          next.runs.stream()
              .map(run -> new RunList.StoredRun(run.getFile().getNumber(), run.listExtents()))
              .toList();
      directory.getRunListFile(storeName).write(new RunList(hashSeed, runs));
      runListExists = true;
    }
    durable.references.release();
    durable = next;
  }

  void unloadFiles() {
    getDurableRuns().forEach(run -> run.getFile().unload());
  }

  private RunWriter createWriter(RunFile file, List<Section> sections) {
    return new RunWriter(file, sections, sectionBytes, hashSeed, directory.idleWriteBuffers);
  }

  private static List<RunFile> listFiles(StoreVersion version) {
    return version.runs.stream().map(Run::getFile).toList();
  }
}
