package io.twoshape.testkit.run;

import io.twoshape.testkit.measure.RunListener;
import io.twoshape.testkit.workload.GeneratorShare;
import java.util.concurrent.atomic.AtomicLong;

/** Reports how many of a generator's rows have been loaded or audited. It is thread-safe. */
final class RowProgress {
  private final RunListener listener;
  private final double expectedRowCount;
  private final AtomicLong rowCount = new AtomicLong();

  RowProgress(RunListener listener, int totalRowCount, GeneratorShare share) {
    this.listener = listener;
    expectedRowCount = (double) totalRowCount / share.count();
  }

  void addRows(int addedCount) {
    long count = rowCount.addAndGet(addedCount);
    listener.onProgress(count / expectedRowCount, "%,d rows".formatted(count));
  }
}
