package io.twoshape.orchestrator;

import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.orchestrator.log.Change;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Copies shape usage into the control log, so that it survives the restart of any node. */
final class UsageRecorder {
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(500);
  // Bounds the log traffic of app servers that never stop sending requests.
  private static final Duration BUSY_UPDATE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration IDLE_TIME_MIN = Duration.ofSeconds(1);
  private static final int ENTRY_CHANGE_COUNT_MAX = 256;

  private final LeaderContext context;
  private long nextScanNanos;

  UsageRecorder(LeaderContext context) {
    this.context = context;
    nextScanNanos = context.loop().nanoTime() + SCAN_INTERVAL.toNanos();
  }

  /** Passes the recorded usage to the driver, at the start of a term. */
  void restoreUsage() {
    long nowMillis = context.loop().currentTimeMillis();
    context
        .shards()
        .restoreShapeUsage(
            context.state().getUsages().stream()
                .map(
                    recorded ->
                        recorded
                            .usage()
                            .addIdleTime(Math.max(0, nowMillis - recorded.timeMillis())))
                .toList());
  }

  List<Change> planChanges() {
    if (context.loop().nanoTime() - nextScanNanos < 0) {
      return List.of();
    }
    nextScanNanos = context.loop().nanoTime() + SCAN_INTERVAL.toNanos();
    long nowMillis = context.loop().currentTimeMillis();
    return context.shards().getShapeUsage().stream()
        .filter(usage -> isUpdateDue(usage, nowMillis))
        .sorted(Comparator.comparingLong(this::findRecordedMillis))
        .limit(ENTRY_CHANGE_COUNT_MAX)
        .<Change>map(usage -> new Change.Usage(usage, nowMillis))
        .toList();
  }

  private boolean isUpdateDue(ShapeUsage usage, long nowMillis) {
    Change.Usage recorded = context.state().findUsage(usage.createKey());
    return recorded == null
        || (usage.countRequests() != recorded.usage().countRequests()
            && (usage.idleMillis() >= IDLE_TIME_MIN.toMillis()
                || Math.abs(nowMillis - recorded.timeMillis()) >= BUSY_UPDATE_INTERVAL.toMillis()));
  }

  private long findRecordedMillis(ShapeUsage usage) {
    Change.Usage recorded = context.state().findUsage(usage.createKey());
    return recorded == null ? 0 : recorded.timeMillis();
  }
}
