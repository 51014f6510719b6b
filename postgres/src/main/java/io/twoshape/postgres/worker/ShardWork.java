package io.twoshape.postgres.worker;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.work.WorkAssignment;
import io.twoshape.postgres.work.WorkReport;
import java.time.Duration;
import java.util.function.Consumer;

/** One shard's bulk jobs during one term, wherever they run. Any thread may use it. */
public interface ShardWork {
  /** Runs no job. */
  ShardWork NONE =
      new ShardWork() {
        @Override
        public void startWork(WorkAssignment assignment, Consumer<WorkReport> onReport) {}

        @Override
        public void assignWork(WorkAssignment assignment) {}

        @Override
        public void cancelStepsAt(Site site, Duration waitTimeMin) {}
      };

  /** {@code onReport} receives each report that differs from the last, on the event loop. */
  void startWork(WorkAssignment assignment, Consumer<WorkReport> onReport);

  void assignWork(WorkAssignment assignment);

  /** Ends each step whose statement at {@code site} has waited for over {@code waitTimeMin}. */
  void cancelStepsAt(Site site, Duration waitTimeMin);
}
