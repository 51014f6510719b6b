package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.List;
import java.util.Objects;

/**
 * Extends a store's oldest run, so any number of loads of entries make one run and need no
 * compaction. The newer entries of batches make a second run.
 */
final class AppendingLoad implements SortedStore.BulkLoad {
  private final StoreFiles files;
  private final CurrentVersion current;
  private final RunReservations reservations;
  private final Runnable onClosed;
  private final List<Run> oldest;
  private final SectionAppender writer;
  private final RunWriter newerWriter;

  AppendingLoad(
      StoreFiles files, CurrentVersion current, RunReservations reservations, Runnable onClosed) {
    this.files = files;
    this.current = current;
    this.reservations = reservations;
    this.onClosed = onClosed;
    oldest = reservations.reserveOldest(1);
    writer = files.continueRun(oldest.isEmpty() ? List.of() : oldest.getFirst().getFragments());
    newerWriter = files.beginRun(0);
  }

  @Override
  public void add(ByteSlice key, ByteSlice value) {
    writer.addEntry(key, value);
  }

  @Override
  public boolean tryAddSections(SectionBatch batch) {
    if (!Objects.equals(batch.splitter(), files.getSplitter())) {
      return false;
    }
    BatchFormat.readVerifiedGroups(batch).forEach(writer::appendGroup);
    newerWriter.copyEntries(BatchFormat.openNewerEntries(batch));
    return true;
  }

  @Override
  public void commit() {
    current.commitLoad(
        oldest,
        Run.joinFragments(writer.finishFragments()),
        Run.joinFragments(newerWriter.finishFragments()));
  }

  @Override
  public void close() {
    writer.close();
    newerWriter.close();
    reservations.releaseRuns(oldest);
    onClosed.run();
  }
}
