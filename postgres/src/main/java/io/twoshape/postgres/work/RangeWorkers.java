package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs a task on consecutive key ranges in parallel. */
record RangeWorkers(int workerCount, int rangeRowCount) {
  /** Each {@code workerIndex} has sessions of its own. */
  interface RangeTask<T> {
    T runTask(int workerIndex, KeyRange range) throws InterruptedException;
  }

  /** One result per range. {@code end} is empty after the table's last range. */
  record Round<T>(List<T> results, List<String> end) {}

  /** Runs one range per worker, from the key after {@code start}. */
  <T> Round<T> runRound(
      SqlSession session, CatalogTable table, List<String> start, RangeTask<T> task)
      throws InterruptedException {
    List<Callable<T>> calls = new ArrayList<>();
    List<String> end = start;
    do {
      KeyRange range = KeyRange.findNext(session, table, end, rangeRowCount);
      int workerIndex = calls.size();
      calls.add(() -> task.runTask(workerIndex, range));
      end = range.end();
    } while (!end.isEmpty() && calls.size() < workerCount);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<T> results = new ArrayList<>();
      for (Future<T> result : threads.invokeAll(calls)) {
        results.add(result.get());
      }
      return new Round<>(results, end);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
