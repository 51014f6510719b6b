package io.twoshape.orchestrator;

import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.api.Status.Progress;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.WorkState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Sums the shards' background work for the status, and estimates when it ends. */
final class WorkReporter {
  /** Long enough to smooth batches, and short enough to follow a change of the throttle. */
  private static final Duration RATE_WINDOW = Duration.ofSeconds(10);

  private record Sample(long nanos, long completedCount) {}

  private final LeaderContext context;
  private final WorkScheduler scheduler;
  private final Map<Integer, ShardStatus> lastStatusesByShard = new TreeMap<>();
  private final Map<String, Deque<Sample>> samplesByTask = new HashMap<>();

  WorkReporter(LeaderContext context, WorkScheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
  }

  Status.BackgroundWork summarizeWork() {
    WorkState work = context.state().getWork();
    Change.Pacing pacing = context.state().getPacing();
    List<ShardStatus> shards = listLastStatuses();
    List<ShardStatus.Rewrite> rewrites =
        shards.stream()
            .map(shard -> shard.work().rewrite())
            .filter(rewrite -> rewrite.id() == work.rewriteId())
            .toList();
    long rowCount = sumCounts(shards, shard -> shard.work().rowCount());
    long byteCount = sumCounts(shards, shard -> shard.work().estimatedBytes());
    Progress rewrite =
        estimateProgress(
            "rewrite",
            sumCounts(rewrites, ShardStatus.Rewrite::scannedCount),
            sumCounts(shards, shard -> shard.work().tableRowCount()));
    String throttleReason =
        scheduler.isPaused()
            ? "paused by the operator"
            : shards.stream()
                .map(shard -> shard.work().throttleReason())
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse("");
    return new Status.BackgroundWork(
        summarizeCopy(shards, byteCount),
        summarizeBackfill(work, rewrite, rewrites.stream().anyMatch(this::isRewriting)),
        summarizeVerification(work, shards, rowCount),
        summarizePurge(rewrite),
        pacing.paused(),
        pacing.rowsPerSecondMax(),
        pacing.priority(),
        throttleReason,
        rowCount,
        byteCount,
        work.backfill() != null
            ? work.backfill().lostRaceCount()
            : sumCounts(rewrites, ShardStatus.Rewrite::lostRaceCount),
        work.verdict() != null ? work.verdict().unparsedCount() : Status.UNKNOWN,
        scheduler.getLosslessGate().countLossyRows(),
        work.verdict() != null ? work.verdict().untranslatableCount() : Status.UNKNOWN,
        work.getMismatch());
  }

  List<Status.ShardProgress> listShardProgress() {
    return context.listStatuses(context.getEpoch().primarySite()).stream()
        .map(
            shard ->
                new Status.ShardProgress(shard.shard(), computeLagMillis(shard), findTask(shard)))
        .toList();
  }

  private long computeLagMillis(ShardStatus shard) {
    long lagMillis = shard.replication().lagMillis();
    return context.getEpoch().replicating() && lagMillis != ShardStatus.Replication.LAG_UNKNOWN
        ? lagMillis
        : Status.UNKNOWN;
  }

  /** Returns the first of the shard's running tasks, which the others wait for. */
  private Status.@Nullable Task findTask(ShardStatus shard) {
    WorkState state = context.state().getWork();
    ShardStatus.Work work = shard.work();
    if (isRewriting(work.rewrite())) {
      String name = Transitions.isPurging(context.getEpoch()) ? "purge" : "backfill";
      return estimateTask(shard, name, work.rewrite().scannedCount(), work.tableRowCount());
    }
    if (shard.replication().state() == ShardStatus.Replication.State.COPYING) {
      return estimateTask(shard, "copy", shard.replication().copiedBytes(), work.estimatedBytes());
    }
    ShardStatus.Verification verification = work.verification();
    if (verification.id() != 0
        && verification.id() == state.verificationId()
        && !verification.done()) {
      return estimateTask(shard, "verification", verification.checkedCount(), work.rowCount());
    }
    return null;
  }

  /** PostgreSQL converts its rows before the backfill is ordered, and so without an id. */
  private boolean isRewriting(ShardStatus.Rewrite rewrite) {
    return !rewrite.done()
        && rewrite.id() == context.state().getWork().rewriteId()
        && (rewrite.id() != 0 || rewrite.scannedCount() > 0);
  }

  private Status.Task estimateTask(
      ShardStatus shard, String name, long completedCount, long estimatedTotal) {
    return new Status.Task(
        name, estimateProgress(name + " " + shard.shard(), completedCount, estimatedTotal));
  }

  /** A shard that is down still has its rows and its progress. */
  private List<ShardStatus> listLastStatuses() {
    context
        .listStatuses(context.getEpoch().primarySite())
        .forEach(status -> lastStatusesByShard.put(status.shard(), status));
    return List.copyOf(lastStatusesByShard.values());
  }

  private Progress summarizeCopy(List<ShardStatus> shards, long byteCount) {
    if (!context.getEpoch().replicating()) {
      return createNotStarted(byteCount);
    }
    Predicate<ShardStatus> isStreaming =
        shard -> shard.replication().state() == ShardStatus.Replication.State.STREAMING;
    if (shards.stream().filter(isStreaming).count() == context.getShardCount()) {
      return createDone(byteCount);
    }
    return estimateProgress(
        "copy",
        sumCounts(
            shards,
            shard ->
                isStreaming.test(shard)
                    ? shard.work().estimatedBytes()
                    : shard.replication().copiedBytes()),
        byteCount);
  }

  private Progress summarizeBackfill(WorkState work, Progress rewrite, boolean isRewriting) {
    if (work.backfill() != null) {
      return createDone(work.backfill().scannedCount());
    }
    if (!Transitions.isMigrating(context.getEpoch())) {
      return createNotStarted(rewrite.totalCount());
    }
    if (work.rewriteId() == 0) {
      return isRewriting ? rewrite : createNotStarted(rewrite.totalCount());
    }
    return scheduler.isRewritten() ? createDone(rewrite.completedCount()) : rewrite;
  }

  private Progress summarizeVerification(WorkState work, List<ShardStatus> shards, long rowCount) {
    if (work.verificationId() == 0) {
      return work.verdict() == null
          ? createNotStarted(rowCount)
          : createDone(work.verdict().checkedCount());
    }
    long checkedCount =
        shards.stream()
            .map(shard -> shard.work().verification())
            .filter(verification -> verification.id() == work.verificationId())
            .mapToLong(ShardStatus.Verification::checkedCount)
            .sum();
    return estimateProgress("verification", checkedCount, rowCount);
  }

  private Progress summarizePurge(Progress rewrite) {
    if (Transitions.isPurging(context.getEpoch())) {
      return rewrite;
    }
    return context.getEpoch().phase() == Phase.CONTRACT
        ? createDone(rewrite.totalCount())
        : createNotStarted(rewrite.totalCount());
  }

  private Progress estimateProgress(String task, long completedCount, long estimatedTotal) {
    long now = context.loop().nanoTime();
    Deque<Sample> samples = samplesByTask.computeIfAbsent(task, _ -> new ArrayDeque<>());
    samples.removeIf(
        sample ->
            now - sample.nanos() > RATE_WINDOW.toNanos()
                || sample.completedCount() > completedCount
                || completedCount == 0);
    if (samples.isEmpty() || now - samples.getLast().nanos() > RATE_WINDOW.toNanos() / 10) {
      samples.add(new Sample(now, completedCount));
    }
    long totalCount = Math.max(estimatedTotal, completedCount);
    long recentCount = completedCount - samples.getFirst().completedCount();
    double recentSeconds = (now - samples.getFirst().nanos()) / 1e9;
    // A task that has passed its estimate is not about to end.
    long etaSeconds =
        recentCount == 0 || completedCount >= estimatedTotal
            ? Status.UNKNOWN
            : (long) Math.ceil(recentSeconds * (totalCount - completedCount) / recentCount);
    return new Progress(Progress.State.RUNNING, completedCount, totalCount, etaSeconds);
  }

  private static Progress createNotStarted(long totalCount) {
    return new Progress(Progress.State.NOT_STARTED, 0, totalCount, Status.UNKNOWN);
  }

  private static Progress createDone(long totalCount) {
    return new Progress(Progress.State.DONE, totalCount, totalCount, 0);
  }

  private static <T> long sumCounts(List<T> items, ToLongFunction<T> counter) {
    return items.stream().mapToLong(counter).sum();
  }
}
