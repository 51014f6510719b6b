package io.twoshape.postgres.pacing;

import io.twoshape.core.driver.WorkPriority;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces one job's workers by a {@link PacingPolicy}. While they run, it samples the primary on a
 * thread and a connection of its own, because a stall of the server stops the workers too. It is
 * thread-safe.
 */
public final class Pacer {
  private static final Logger LOG = LoggerFactory.getLogger(Pacer.class);
  private static final Duration WINDOW_TIME = Duration.ofMillis(300);

  /**
   * The work stops at each multiple of this on the wall clock, to measure the latency without it.
   * So all jobs that share a server stop together.
   */
  private static final Duration BASELINE_INTERVAL = Duration.ofSeconds(8);

  /** A divisor of {@code BASELINE_INTERVAL}, which applies until the policy has its reference. */
  private static final Duration FIRST_BASELINE_INTERVAL = Duration.ofSeconds(2);

  /** The workers' batches end within this time. */
  private static final Duration SETTLE_TIME = Duration.ofMillis(100);

  private static final Duration DELAY_MAX = Duration.ofSeconds(1);

  /** The sampling ends once no worker has ended a batch or its delay for this long. */
  private static final Duration IDLE_TIMEOUT = DELAY_MAX.plus(WINDOW_TIME);

  private record Window(List<Double> latenciesMillis, double lagMillis, double poolWaitMillis) {}

  private final int workerCountMax;

  /** Only the thread that has set {@code isSampling} uses it, and the next two fields. */
  private final PacingPolicy policy;

  private long baselineMillis;
  private boolean hasTraffic;
  private final AtomicBoolean isSampling = new AtomicBoolean();

  /** The sampling thread holds it during a stop. */
  private final ReentrantLock stopLock = new ReentrantLock();

  /** A job that ends within its first window is not worth a connection. */
  private volatile long samplingDueNanos = System.nanoTime() + WINDOW_TIME.toNanos();

  private volatile long lastBatchNanos;
  private volatile double level = 1;
  private volatile WorkPriority priority = WorkPriority.LATENCY;
  private volatile int workerCount = 1;
  private volatile int connectedCount = 1;

  public Pacer(int workerCountMax) {
    this.workerCountMax = workerCountMax;
    policy = new PacingPolicy(workerCountMax);
  }

  /**
   * Returns how many workers may run now. One thread calls it about once a second.
   *
   * @param sessions one for each server at which a worker needs a connection
   */
  public int countWorkers(WorkPriority newPriority, SqlSession... sessions) {
    priority = newPriority;
    long count = newPriority == WorkPriority.SPEED ? workerCountMax : (long) Math.ceil(level);
    for (SqlSession session : sessions) {
      if (count > connectedCount) {
        long spareCount = session.queryLong("SELECT twoshape.count_spare_connections()");
        count = Math.min(count, connectedCount + Math.max(0, spareCount));
      }
    }
    workerCount = (int) count;
    connectedCount = Math.max(connectedCount, (int) count);
    return workerCount;
  }

  /** A worker calls this after each batch, and it returns when the next one may start. */
  public void paceBatch(SqlSession primary, Duration batchTime) throws InterruptedException {
    if (priority == WorkPriority.SPEED) {
      return;
    }
    lastBatchNanos = System.nanoTime();
    if (lastBatchNanos - samplingDueNanos >= 0 && isSampling.compareAndSet(false, true)) {
      SqlSession sampler = primary.createSibling();
      Thread.startVirtualThread(() -> sampleUntilIdle(sampler));
    }
    double delayNanos = batchTime.toNanos() * (workerCount / level - 1);
    Thread.sleep(Duration.ofNanos(Math.clamp((long) delayNanos, 0, DELAY_MAX.toNanos())));
    stopLock.lockInterruptibly();
    stopLock.unlock();
    lastBatchNanos = System.nanoTime();
  }

  private void sampleUntilIdle(SqlSession sampler) {
    try (sampler) {
      sampler.setTimeout(Duration.ofSeconds(10));
      while (System.nanoTime() - lastBatchNanos < IDLE_TIMEOUT.toNanos()) {
        observeWindow(sampler);
      }
    } catch (DatabaseException | InterruptedException e) {
      // Without samples, more than one connection is not known to be harmless.
      LOG.debug("sampling the applications' latency failed", e);
      level = Math.min(level, 1);
      samplingDueNanos = System.nanoTime() + FIRST_BASELINE_INTERVAL.toNanos();
    } finally {
      isSampling.set(false);
    }
  }

  private void observeWindow(SqlSession sampler) throws InterruptedException {
    Window window = sampleWindow(sampler);
    hasTraffic |= !window.latenciesMillis().isEmpty();
    policy.addSamples(window.latenciesMillis());
    policy.adjustLevel(window.lagMillis(), window.poolWaitMillis());
    level = policy.getLevel();
    long intervalMillis =
        (policy.hasReference() ? BASELINE_INTERVAL : FIRST_BASELINE_INTERVAL).toMillis();
    long nowMillis = System.currentTimeMillis();
    if (hasTraffic && nowMillis / intervalMillis != baselineMillis / intervalMillis) {
      baselineMillis = nowMillis;
      hasTraffic = false;
      measureBaseline(sampler);
    }
  }

  private void measureBaseline(SqlSession sampler) throws InterruptedException {
    stopLock.lock();
    try {
      Thread.sleep(SETTLE_TIME);
      policy.addBaseline(sampleWindow(sampler).latenciesMillis());
    } finally {
      stopLock.unlock();
    }
  }

  private static Window sampleWindow(SqlSession sampler) {
    return sampler
        .queryRows(
            "SELECT * FROM twoshape.sample_latency(?)",
            row ->
                new Window(
                    List.of((Double[]) row.getArray(1).getArray()),
                    row.getDouble(2),
                    row.getDouble(3)),
            (double) WINDOW_TIME.toMillis())
        .getFirst();
  }
}
