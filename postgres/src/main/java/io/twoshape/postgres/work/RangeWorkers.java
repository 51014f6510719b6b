package io.twoshape.postgres.work;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.pacing.Pacer;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ParallelCalls;
import io.twoshape.postgres.work.RangeSchedule.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task on consecutive key ranges in parallel, in rounds after which the caller stores its
 * progress. It adapts the ranges' size to their time, and their concurrency to a {@link Pacer}.
 */
final class RangeWorkers<T> {
  /** Each {@code workerIndex} has sessions of its own. */
  interface RangeTask<T> {
    T runTask(int workerIndex, KeyRange range) throws InterruptedException;
  }

  /** One result per range, in key order. {@code end} is empty after the table's last range. */
  record Round<T>(List<T> results, List<String> end) {}

  /**
   * A range should take {@code time}. A slow link or a busy server delays a range of any size, so
   * none has fewer rows than {@code rowCountMin}.
   *
   * @param dividesTable whether a task is so quick that finding the ranges must be parallel too
   */
  record RangeSize(Duration time, int rowCountMin, int rowCountMax, boolean dividesTable) {}

  private static final int WORKER_COUNT_MAX = 12;
  private static final Duration ROUND_TIME = Duration.ofSeconds(1);

  /** The first round opens the connections and the second measures, so both are short. */
  private static final int SHORT_ROUND_COUNT = 2;

  private static final int SHORT_ROUND_RANGE_COUNT = 4;

  /** The shards of this process share these workers, which bounds its memory. */
  private static final int PROCESS_WORKER_COUNT =
      Math.max(WORKER_COUNT_MAX, 2 * Runtime.getRuntime().availableProcessors());

  private static final AtomicInteger RUNNING_ROUND_COUNT = new AtomicInteger();

  private final Supplier<Orders> orders;
  private RangeSize size;
  private final Pacer pacer = new Pacer(WORKER_COUNT_MAX);
  private int rangeRowCount;
  private long roundRowCountMax = Long.MAX_VALUE;
  private long roundCount;
  private @Nullable RangeSchedule<T> lastSchedule;

  RangeWorkers(Supplier<Orders> orders, RangeSize size) {
    this.orders = orders;
    this.size = size;
    rangeRowCount = size.rowCountMin();
  }

  void setRangeSize(RangeSize newSize) {
    size = newSize;
  }

  void limitRounds(long rowCountMax) {
    roundRowCountMax = rowCountMax;
  }

  /**
   * Runs ranges from the key after {@code start}, for about a second or until the orders change.
   *
   * @param primaries returns a worker's session at the primary
   * @param standby a session at the standby, if the task uses that too
   */
  Round<T> runRound(
      IntFunction<SqlSession> primaries,
      @Nullable SqlSession standby,
      CatalogTable table,
      List<String> start,
      RangeTask<T> task)
      throws InterruptedException {
    SqlSession session = primaries.apply(0);
    RangeSchedule<T> schedule =
        lastSchedule != null && lastSchedule.continuesAt(table, start)
            ? lastSchedule
            : new RangeSchedule<>(table, start);
    // A round that fails leaves its ranges taken.
    lastSchedule = null;
    if (size.dividesTable() && roundCount >= SHORT_ROUND_COUNT && !start.isEmpty()) {
      schedule.divideTable(session);
    }
    RoundRun run = new RoundRun(schedule, task);
    int workerCount =
        pacer.countWorkers(
            run.roundOrders.work().priority(),
            standby == null ? new SqlSession[] {session} : new SqlSession[] {session, standby});
    int share = Math.max(1, PROCESS_WORKER_COUNT / RUNNING_ROUND_COUNT.incrementAndGet());
    try {
      // A session connects at its first statement, so a small table needs only one.
      Entry<T> first = schedule.takeRange(session, run.rowCount, () -> true);
      List<Callable<List<Long>>> calls = new ArrayList<>();
      calls.add(() -> run.runWorker(0, session, first));
      while (calls.size() < Math.min(workerCount, share)) {
        int index = calls.size();
        SqlSession own = primaries.apply(index);
        calls.add(() -> run.runWorker(index, own, run.takeRange(own)));
      }
      adaptRangeSize(
          run.rowCount, ParallelCalls.runAll(calls).stream().flatMap(List::stream).toList());
      lastSchedule = schedule;
      return schedule.removeResults();
    } finally {
      RUNNING_ROUND_COUNT.decrementAndGet();
    }
  }

  /** The median ignores a range that has waited. */
  private void adaptRangeSize(int rowCount, List<Long> rangeNanos) {
    if (!rangeNanos.isEmpty() && ++roundCount >= SHORT_ROUND_COUNT) {
      double fittingCount =
          rowCount * size.time().toNanos() / Quantiles.median().compute(rangeNanos);
      rangeRowCount = Math.clamp((long) fittingCount, size.rowCountMin(), size.rowCountMax());
    }
  }

  /** The limits of one round, whose first range is not subject to them. */
  private final class RoundRun {
    final Orders roundOrders = orders.get();
    final int rowCount = Math.clamp(roundRowCountMax, 1, rangeRowCount);
    private final boolean isShort = roundCount < SHORT_ROUND_COUNT;
    private final AtomicLong remainingRangeCount =
        new AtomicLong(
            Math.min(
                    roundRowCountMax / rowCount, isShort ? SHORT_ROUND_RANGE_COUNT : Long.MAX_VALUE)
                - 1);
    private final long deadlineNanos = System.nanoTime() + ROUND_TIME.toNanos();
    private final RangeSchedule<T> schedule;
    private final RangeTask<T> task;

    RoundRun(RangeSchedule<T> schedule, RangeTask<T> task) {
      this.schedule = schedule;
      this.task = task;
    }

    /** Returns the nanoseconds of each range, except a table's last, which has fewer rows. */
    List<Long> runWorker(int index, SqlSession session, @Nullable Entry<T> first)
        throws InterruptedException {
      List<Long> rangeNanos = new ArrayList<>();
      try {
        for (Entry<T> entry = first; entry != null; entry = takeRange(session)) {
          Stopwatch time = Stopwatch.createStarted();
          schedule.finishRange(entry, task.runTask(index, entry.getRange()));
          if (!entry.getRange().end().isEmpty()) {
            rangeNanos.add(time.elapsed().toNanos());
            pacer.paceBatch(session, time.elapsed());
          }
        }
        return rangeNanos;
      } finally {
        // After a failure, the other workers must not continue.
        remainingRangeCount.set(0);
      }
    }

    @Nullable Entry<T> takeRange(SqlSession session) throws InterruptedException {
      return schedule.takeRange(session, rowCount, this::allowsRange);
    }

    /** Overlapping batches keep the control row locked, so a new epoch must end the round. */
    private boolean allowsRange() {
      Orders current = orders.get();
      return remainingRangeCount.getAndDecrement() > 0
          && (isShort || System.nanoTime() - deadlineNanos < 0)
          && current.epoch().number() == roundOrders.epoch().number()
          && current.work().equals(roundOrders.work());
    }
  }
}
