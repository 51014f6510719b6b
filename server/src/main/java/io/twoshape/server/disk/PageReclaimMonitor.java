package io.twoshape.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Watches whether Linux reclaims pages of the page cache. Nothing else evicts a page that a process
 * has mapped and touched.
 */
final class PageReclaimMonitor {
  /** The period while pages are being reclaimed, or the counter cannot be read. */
  static final long NO_PERIOD = 0;

  private static final long SAMPLE_INTERVAL_MILLIS = 50;
  private static final String COUNTER_PREFIX = "\npgsteal_file ";
  private static final Path COUNTERS_FILE = Path.of("/proc/vmstat");

  static final PageReclaimMonitor SYSTEM = startSampling();

  private String previousCount = "";
  private long changeCount;
  private volatile long stablePeriod = NO_PERIOD;

  /** Returns a number that stays the same for as long as no page is reclaimed. */
  long getStablePeriod() {
    return stablePeriod;
  }

  /** Takes the content of /proc/vmstat. */
  void addSample(String counters) {
    int start = counters.indexOf(COUNTER_PREFIX);
    String count = start < 0 ? "" : counters.substring(start, counters.indexOf('\n', start + 1));
    boolean changed = count.isEmpty() || !count.equals(previousCount);
    changeCount += changed ? 1 : 0;
    stablePeriod = changed ? NO_PERIOD : changeCount;
    previousCount = count;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task throws nothing.
  private static PageReclaimMonitor startSampling() {
    PageReclaimMonitor monitor = new PageReclaimMonitor();
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("page-reclaim").daemon().factory())
        .scheduleWithFixedDelay(
            () -> monitor.addSample(readCounters()),
            0,
            SAMPLE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    return monitor;
  }

  private static String readCounters() {
    try {
      return Files.readString(COUNTERS_FILE);
    } catch (IOException _) {
      return "";
    }
  }
}
