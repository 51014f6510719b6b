package io.twoshape.server.disk;

/**
 * The pages of a mapping that have been read since the kernel last reclaimed memory, and so need no
 * {@code mincore} call. A race between threads only loses a mark.
 */
final class ResidentPages {
  private record Bitmap(long period, long[] words) {}

  private static final int PAGE_BYTES = 4096;

  private final PageReclaimMonitor monitor;
  private final int wordCount;
  private Bitmap bitmap = new Bitmap(-1, new long[0]);

  ResidentPages(PageReclaimMonitor monitor, long mappedBytes) {
    this.monitor = monitor;
    wordCount = computeWordIndex(mappedBytes / PAGE_BYTES) + 1;
  }

  /** Marks a range that is about to be read. */
  void addRange(long position, int length) {
    long period = monitor.getStablePeriod();
    if (period == PageReclaimMonitor.NO_PERIOD || containsRange(position, length)) {
      return;
    }
    Bitmap current = bitmap;
    if (current.period != period) {
      current = new Bitmap(period, new long[wordCount]);
      bitmap = current;
    }
    for (long page = position / PAGE_BYTES; page * PAGE_BYTES < position + length; page++) {
      current.words[computeWordIndex(page)] |= 1L << page;
    }
  }

  boolean containsRange(long position, int length) {
    Bitmap current = bitmap;
    boolean resident = current.period == monitor.getStablePeriod();
    for (long page = position / PAGE_BYTES;
        resident && page * PAGE_BYTES < position + length;
        page++) {
      resident = (current.words[computeWordIndex(page)] & (1L << page)) != 0;
    }
    return resident;
  }

  private static int computeWordIndex(long page) {
    return (int) (page / Long.SIZE);
  }
}
