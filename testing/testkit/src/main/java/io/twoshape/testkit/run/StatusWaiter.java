package io.twoshape.testkit.run;

import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.Deadline;
import io.twoshape.server.operator.OperatorClient;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunListener;
import io.twoshape.testkit.scenario.Action;
import java.time.Duration;

/** Polls the control leader's status until it shows a condition, and reports the progress. */
record StatusWaiter(
    OperatorClient operator, Duration taskTimeout, RunDeadline runDeadline, RunListener listener) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  void awaitTask(Action.Await await) {
    Deadline deadline = Deadline.after(taskTimeout);
    while (true) {
      Status.BackgroundWork work = operator.getStatusSummary().work();
      Status.Progress progress =
          switch (await.task()) {
            case COPY -> work.copy();
            case BACKFILL -> work.backfill();
            case VERIFICATION -> work.verification();
            case PURGE -> work.purge();
          };
      double fraction = progress.computeFraction();
      String detail =
          "%,d %s %s"
              .formatted(
                  progress.completedCount(),
                  await.task() == Action.Task.COPY ? "bytes" : "rows",
                  work.throttleReason())
              .strip();
      listener.onProgress(fraction, detail);
      if (fraction >= await.share()) {
        return;
      }
      runDeadline.requireNotReached();
      deadline.sleepOrFail(POLL_INTERVAL, "the task has reached " + detail);
    }
  }

  /** Waits until the standby is {@code lag} behind. An unknown lag counts from this call. */
  void awaitLag(Duration lag) {
    long startMicros = RunClock.readMicros();
    Deadline deadline = Deadline.after(lag.multipliedBy(5).plusSeconds(30));
    while (true) {
      long reportedMillis = operator.getStatusSummary().lagMillis();
      double lagMillis =
          reportedMillis == Status.UNKNOWN
              ? 1e3 * RunClock.measureSecondsSince(startMicros)
              : (double) reportedMillis;
      String detail = "the standby is %.1f s behind".formatted(lagMillis / 1e3);
      listener.onProgress(lagMillis / lag.toMillis(), detail);
      if (lagMillis >= lag.toMillis()) {
        return;
      }
      runDeadline.requireNotReached();
      deadline.sleepOrFail(POLL_INTERVAL.multipliedBy(4), detail);
    }
  }
}
