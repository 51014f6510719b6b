package io.twoshape.testkit.measure;

import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Derives from successive statuses when each shard began and ended each task, and when each gate
 * held a command. It is not thread-safe.
 */
public final class ShardTimeline {
  /** These gates have one blocker per shard, and their reason counts the blockers. */
  private static final Set<String> PER_SHARD_GATES = Set.of("conversion", "indexes");

  private static final String GATE_PREFIX = "gate ";
  private static final Pattern FURTHER_BLOCKERS = Pattern.compile("\\(and (\\d+) more\\)$");

  /**
   * One task of one shard, from the last status before it to the first status after it.
   *
   * @param name "enter PHASE", "scan", "copy", "verification", "loss check", "purge" or "gate NAME"
   * @param epoch the epoch in which it began
   * @param index the shard; for a gate, which does not name every shard, the blocker's position
   * @param rowCount the rows that the shard's scan has read; 0 for a gate
   * @param reason the last reason of a gate's first blocker, or else empty
   */
  public record Span(
      String name,
      long epoch,
      int index,
      Interval interval,
      boolean completed,
      long rowCount,
      String reason) {
    private Key getKey() {
      return new Key(name, index);
    }

    private Span extendTo(double endSeconds, boolean isCompleted) {
      Interval extended = new Interval(interval.startSeconds(), endSeconds);
      return new Span(name, epoch, index, extended, isCompleted, rowCount, reason);
    }
  }

  private record Key(String name, int index) {}

  private final List<Span> completedSpans = new ArrayList<>();
  private Map<Key, Span> openSpans = new LinkedHashMap<>();
  private long previousEpoch;
  private double previousSeconds;

  public void addStatus(Status status, double seconds) {
    Map<Key, Span> running = new LinkedHashMap<>();
    Interval interval = new Interval(previousSeconds, seconds);
    for (Status.ShardInfo shard : status.shards()) {
      if (shard.site() == status.primarySite() && status.phase() != Phase.BASELINE) {
        addShardSpans(status, shard, interval, running);
      }
    }
    for (Gate gate : listClosedGates(status)) {
      for (int index = 0; index < countBlockers(gate); index++) {
        String reason = index == 0 ? gate.reason() : "";
        continueSpan(
            new Span(GATE_PREFIX + gate.name(), status.epoch(), index, interval, false, 0, reason),
            running);
      }
    }
    openSpans.keySet().removeAll(running.keySet());
    openSpans.values().forEach(span -> completedSpans.add(span.extendTo(seconds, true)));
    openSpans = running;
    previousEpoch = status.epoch();
    previousSeconds = seconds;
  }

  public List<Span> listSpans() {
    List<Span> spans = new ArrayList<>(completedSpans);
    spans.addAll(openSpans.values());
    return spans;
  }

  private void addShardSpans(
      Status status, Status.ShardInfo shard, Interval interval, Map<Key, Span> running) {
    ShardStatus report = shard.status();
    if (report == null) {
      // A shard without a recent report has not ended its tasks.
      openSpans.values().stream()
          .filter(span -> span.index == shard.shard() && !span.name.startsWith(GATE_PREFIX))
          .forEach(span -> running.put(span.getKey(), span.extendTo(interval.endSeconds(), false)));
      return;
    }
    Span entry = createTask("enter " + status.phase(), status, report, interval);
    if (report.epoch() < status.epoch()) {
      continueSpan(entry, running);
    } else if (status.epoch() != previousEpoch) {
      // The shard has installed the epoch between two statuses.
      openSpans.putIfAbsent(entry.getKey(), entry);
    }
    if (report.work().loss().fenceId() == 0
        && listClosedGates(status).stream().anyMatch(gate -> gate.name().equals("lossless"))) {
      continueSpan(createTask("loss check", status, report, interval), running);
    }
    countProgressByTask(status, report)
        .forEach(
            (name, count) -> {
              Span task = createTask(name, status, report, interval);
              // A task without progress waits for another one, so it has not begun yet.
              if (count == 0) {
                openSpans.remove(task.getKey());
              }
              continueSpan(task, running);
            });
  }

  private void continueSpan(Span span, Map<Key, Span> running) {
    Span first = openSpans.getOrDefault(span.getKey(), span);
    Interval interval = new Interval(first.interval.startSeconds(), span.interval.endSeconds());
    running.put(
        span.getKey(),
        new Span(span.name, first.epoch, span.index, interval, false, span.rowCount, span.reason));
  }

  private static Map<String, Long> countProgressByTask(Status status, ShardStatus report) {
    Map<String, Long> counts = new LinkedHashMap<>();
    ShardStatus.Rewrite rewrite = report.work().rewrite();
    if (!rewrite.done() && (rewrite.id() != 0 || rewrite.scannedCount() > 0)) {
      counts.put(status.phase() == Phase.CONTRACT ? "purge" : "scan", rewrite.scannedCount());
    }
    if (report.replication().state() == ShardStatus.Replication.State.COPYING) {
      counts.put("copy", report.replication().copiedBytes());
    }
    ShardStatus.Verification verification = report.work().verification();
    if (verification.id() != 0 && !verification.done()) {
      counts.put("verification", verification.checkedCount());
    }
    return counts;
  }

  private static List<Gate> listClosedGates(Status status) {
    return status.goal().isEmpty() || status.nextStep() == null
        ? List.of()
        : status.nextStep().gates().stream().filter(gate -> !gate.open()).toList();
  }

  private static int countBlockers(Gate gate) {
    Matcher further = FURTHER_BLOCKERS.matcher(gate.reason());
    return PER_SHARD_GATES.contains(gate.name()) && further.find()
        ? 1 + Integer.parseInt(further.group(1))
        : 1;
  }

  private static Span createTask(
      String name, Status status, ShardStatus report, Interval interval) {
    return new Span(
        name,
        status.epoch(),
        report.shard(),
        interval,
        false,
        report.work().rewrite().scannedCount(),
        "");
  }
}
