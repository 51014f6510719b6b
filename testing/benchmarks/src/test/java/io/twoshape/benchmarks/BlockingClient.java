package io.twoshape.benchmarks;

import io.twoshape.client.ReadResult;
import io.twoshape.client.TableClient;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.core.row.Row;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Times the blocking client in a closed loop. Arguments: CLUSTER_DIRECTORY SECONDS. */
final class BlockingClient {
  private static final int READS_PER_WRITE = 4;

  public static void main(String[] arguments) throws Exception {
    Duration duration = Duration.ofSeconds(Long.parseLong(arguments[1]));
    try (TwoshapeClient client =
        TwoshapeClient.builder().clusterDirectory(Path.of(arguments[0])).connect()) {
      TableClient table = client.getTable("shipments", "v1");
      runThreads(table, 256, duration); // Warm-up.
      for (int threadCount : List.of(1, 256)) {
        long rate = runThreads(table, threadCount, duration) / duration.toSeconds();
        System.out.printf("Java client x%d: %,d/s%n", threadCount, rate);
      }
    }
  }

  private static long runThreads(TableClient table, int threadCount, Duration duration)
      throws Exception {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    List<Future<Long>> requestCounts = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      for (int i = 0; i < threadCount; i++) {
        String key = "thread-" + i;
        requestCounts.add(threads.submit(() -> sendRequests(table, key, deadlineNanos)));
      }
    }
    long requestCount = 0;
    for (Future<Long> count : requestCounts) {
      requestCount += count.get();
    }
    return requestCount;
  }

  /** Only this thread writes {@code key}, so each read must return its last write. */
  private static long sendRequests(TableClient table, String key, long deadlineNanos) {
    long requestCount = 0;
    do {
      Row row = Row.of("address", requestCount + " Main St, Springfield, IL 62701");
      long version = table.put(key, row).version();
      for (int i = 0; i < READS_PER_WRITE; i++) {
        ReadResult read = table.get(key).orElseThrow();
        if (read.version() != version || !read.columns().equals(row)) {
          throw new AssertionError("a read of " + key + " differs from version " + version);
        }
      }
      requestCount += 1 + READS_PER_WRITE;
    } while (System.nanoTime() < deadlineNanos);
    table.delete(key);
    return requestCount;
  }
}
