package io.twoshape.postgres.work;

import com.google.common.base.Stopwatch;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Vacuums twoshape.queue beside the refinement, which must not wait for it. Autovacuum comes only
 * once a minute, and some clients' writes read the whole queue.
 */
final class QueueVacuum extends Reconciler {
  private static final int ENTRY_COUNT = 5000;
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Beside a long snapshot, each vacuum reads all dead entries and removes none. */
  private static final int BREAK_FACTOR = 100;

  private final LongSupplier removedCount;
  private long vacuumedCount;

  /** {@code removedCount} returns how many entries the refinement has deleted so far. */
  QueueVacuum(ShardTerm term, LongSupplier removedCount) {
    super(term, Duration.ofMinutes(1));
    this.removedCount = removedCount;
  }

  @Override
  protected Duration runStep(Orders orders) {
    long count = removedCount.getAsLong();
    if (count - vacuumedCount < ENTRY_COUNT || orders.epoch().sealed()) {
      return INTERVAL;
    }
    vacuumedCount = count;
    Stopwatch vacuumTime = Stopwatch.createStarted();
    runWithoutTimeout(
        orders.epoch().primarySite(),
        session -> session.execute("VACUUM (SKIP_LOCKED) twoshape.queue"));
    return vacuumTime.elapsed().multipliedBy(BREAK_FACTOR);
  }
}
