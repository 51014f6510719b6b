package io.twoshape.cli.operator;

import io.twoshape.cli.ProgressBar;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.ByteSizes;
import io.twoshape.core.driver.DatabaseStatistics;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.CutoverTrace;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.config.NodeEntry;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the control leader's responses for a terminal. */
final class StatusText {

  private static final int LISTED_COUNT_MAX = 10;

  private StatusText() {}

  static String formatStatus(Status status) {
    TextTable summary = new TextTable();
    summary.addRow("Migration", describeMigration(status.migration()));
    if (status.migration() != null) {
      status
          .migration()
          .translatorVersions()
          .forEach((name, version) -> summary.addRow("Translator", name + ", version " + version));
    }
    summary.addRow(
        "Phase", status.phase() + (status.sealed() ? ", switching sites; writes are paused" : ""));
    if (status.phase() == Phase.BASELINE && status.migration() != null) {
      summary.addRow(
          "Rolled back",
          "'migrate start' tries again; 'migrate discard --table %s' deletes the new shape"
              .formatted(status.migration().table()));
    }
    if (status.migration() != null) {
      addOldShape(summary, status.migration());
    }
    summary.addRow("Epoch", status.epoch() + (status.active() ? ", active" : ", pending"));
    summary.addRow("Primary site", status.primarySite());
    summary.addRow(
        "Replication",
        !status.replicating()
            ? "off"
            : status.lagMillis() == Status.UNKNOWN
                ? "lag unknown"
                : "lag %,d ms".formatted(status.lagMillis()));
    summary.addRow(
        "Nodes",
        "%d of %d live"
            .formatted(
                status.nodes().stream().filter(Status.NodeHealth::live).count(),
                status.nodes().size()));
    if (hasStoreNodes(status)) {
      addDisks(summary, status);
    }
    if (!status.databases().isEmpty()) {
      addDatabases(summary, status);
    }
    addWork(summary, status.work());
    Status.MigrationInfo migration = status.migration();
    if (migration != null) {
      addShapeUsage(summary, status.appServers().stream().filter(migration::coversUsage).toList());
    }
    if (!status.goal().isEmpty()) {
      summary.addRow("Running", status.goal());
    }
    GatedStep next = status.nextStep();
    return summary + (next == null ? "" : "\nNext: " + formatStep(next)) + formatProblems(status);
  }

  private static void addDatabases(TextTable summary, Status status) {
    summary.addRow(
        "Writes", formatRate(status.sumPrimaryDatabases(DatabaseStatistics::rowsWrittenPerSecond)));
    summary.addRow(
        "Reads", formatRate(status.sumPrimaryDatabases(DatabaseStatistics::rowsReadPerSecond)));
    status.databases().stream()
        .filter(database -> database.retainedWalBytes() != null)
        .max(Comparator.comparing(database -> Objects.requireNonNull(database.retainedWalBytes())))
        .ifPresent(database -> summary.addRow("Retained WAL", describeRetainedWal(database)));
  }

  private static String formatRate(Optional<Long> rowsPerSecond) {
    return rowsPerSecond.map(rate -> "%,d rows/s".formatted(rate)).orElse("no data");
  }

  private static String describeRetainedWal(DatabaseStatistics database) {
    Long remainingBytes = database.remainingWalBytes();
    Long remainingSeconds = database.remainingWalSeconds();
    return "up to %s, for shard %d at site %s%s"
        .formatted(
            ByteSizes.formatBytes(Objects.requireNonNull(database.retainedWalBytes())),
            database.shard(),
            database.site(),
            remainingBytes != null
                ? "; its slot is lost after "
                    + ByteSizes.formatBytes(Math.max(0.0, remainingBytes.doubleValue()))
                    + " more"
                    + (remainingSeconds == null
                        ? ""
                        : ", or %,d s at the current rate".formatted(remainingSeconds))
                : "");
  }

  private static void addOldShape(TextTable summary, Status.MigrationInfo migration) {
    if (migration.oldShapeDisabled()) {
      summary.addRow("Old shape", "disabled; 'migrate enable-old-shape' serves it again");
    } else if (migration.cleanupDue()) {
      summary.addRow(
          "Old shape",
          "retired; 'migrate cleanup --table %s' removes it".formatted(migration.table()));
    }
  }

  static String formatStep(GatedStep step) {
    TextTable gates = new TextTable();
    step.gates()
        .forEach(
            gate -> gates.addRow("", gate.open() ? "open" : "CLOSED", gate.name(), gate.reason()));
    return step.description() + "\n" + gates;
  }

  static String formatAppServers(List<ShapeUsage> usages) {
    TextTable table =
        new TextTable()
            .addRow("TABLE", "SHAPE", "APP SERVER", "LAST SEEN", "READS", "WRITES", "REFUSED");
    usages.stream()
        .sorted(
            Comparator.comparing(ShapeUsage::table)
                .thenComparing(ShapeUsage::shape)
                .thenComparingLong(ShapeUsage::idleMillis))
        .forEach(
            usage ->
                table.addRow(
                    usage.table(),
                    usage.shape(),
                    usage.clientName(),
                    formatSeconds(usage.idleMillis() / 1000) + " ago",
                    usage.readCount(),
                    usage.writeCount(),
                    usage.refusedCount()));
    return table.toString();
  }

  static String formatHistory(List<HistoryEntry> history) {
    TextTable table =
        new TextTable().addRow("TIME", "OPERATOR", "EPOCH", "PHASE", "PRIMARY", "ACTION");
    for (HistoryEntry entry : history) {
      table.addRow(
          Instant.ofEpochMilli(entry.timeMillis()).truncatedTo(ChronoUnit.SECONDS),
          entry.operator(),
          entry.epoch().number(),
          entry.epoch().phase(),
          entry.epoch().primarySite(),
          entry.action() + describeCutover(entry.cutover()));
    }
    return table.toString();
  }

  private static String describeCutover(@Nullable CutoverTrace timeline) {
    return timeline == null
        ? ""
        : " (decided at the "
            + timeline.decidedAt()
            + timeline
                .computeMillisBetween(
                    CutoverTrace.Event.SEAL_COMMITTED, CutoverTrace.Event.LAST_SHARD_OPENED)
                .map("; every shard open %.0f ms after the seal"::formatted)
                .orElse("")
            + ")";
  }

  static String formatNodes(Status status, boolean tls) {
    boolean showsReplicas = hasStoreNodes(status);
    TextTable table = new TextTable();
    if (showsReplicas) {
      table.addRow("ID", "ROLE", "SITE", "STATE", "REPLICAS", "LEADERS", "URL");
    } else {
      table.addRow("ID", "ROLE", "SITE", "STATE", "URL");
    }
    for (Status.NodeHealth health : status.nodes()) {
      NodeInfo node = health.node();
      String state = (health.live() ? "live" : "down") + (health.draining() ? ", draining" : "");
      String url = NodeEntry.formatHttpUrl(node, tls);
      if (showsReplicas) {
        table.addRow(
            node.id(),
            node.role(),
            node.site(),
            state,
            health.replicaCount(),
            health.leaderCount(),
            url);
      } else {
        table.addRow(node.id(), node.role(), node.site(), state, url);
      }
    }
    return table + formatProblems(status);
  }

  private static boolean hasStoreNodes(Status status) {
    return status.nodes().stream().anyMatch(health -> health.node().role() == NodeInfo.Role.STORE);
  }

  private static String formatProblems(Status status) {
    StringBuilder text = new StringBuilder(status.problems().isEmpty() ? "" : "\nProblems:\n");
    status.problems().stream()
        .limit(LISTED_COUNT_MAX)
        .forEach(
            problem -> text.append("  ").append(TextTable.escapeControls(problem)).append('\n'));
    if (status.problems().size() > LISTED_COUNT_MAX) {
      text.append(
          "  and %d more; see --json%n".formatted(status.problems().size() - LISTED_COUNT_MAX));
    }
    return text.toString();
  }

  private static String describeMigration(Status.@Nullable MigrationInfo migration) {
    if (migration == null) {
      return "none";
    }
    return migration.planName()
        + (!migration.changesShape()
            ? ""
            : migration.tables().stream()
                .map(
                    table ->
                        ", %s %s -> %s"
                            .formatted(table.table(), table.sourceShape(), table.targetShape()))
                .collect(Collectors.joining()))
        + (migration.targetSite() == null ? "" : ", to site " + migration.targetSite())
        + (migration.finished() ? " (finished)" : "");
  }

  private static void addDisks(TextTable summary, Status status) {
    long coveredSeconds = status.coveredOutageSeconds();
    summary.addRow(
        "Retained log",
        listNodeIds(status, _ -> true).isEmpty()
            ? "unknown: no store node reports"
            : "covers a further outage of %s at the recent write rate"
                .formatted(
                    coveredSeconds == Status.UNKNOWN
                            || coveredSeconds > Duration.ofDays(7).toSeconds()
                        ? "over a week"
                        : formatSeconds(coveredSeconds)));
    List<Integer> waitingIds = listNodeIds(status, DiskStatus::erasureWaiting);
    if (!waitingIds.isEmpty()) {
      summary.addRow(
          "Log erasure",
          "waits on nodes %s, until every replica and the standby have caught up"
              .formatted(waitingIds));
    }
    List<Integer> lowSpaceIds =
        listNodeIds(status, disk -> DiskStatus.computeSpareBytes(disk.space()) < 0);
    if (!lowSpaceIds.isEmpty()) {
      summary.addRow(
          "Disk space",
          "under 20%% is free on nodes %s, which shortens the retained log".formatted(lowSpaceIds));
    }
  }

  private static List<Integer> listNodeIds(Status status, Predicate<DiskStatus> condition) {
    return status.nodes().stream()
        .filter(health -> health.disk() != null && condition.test(health.disk()))
        .map(health -> health.node().id())
        .toList();
  }

  private static void addWork(TextTable summary, Status.BackgroundWork work) {
    if (work.copy().state() == Status.Progress.State.DONE && work.copy().completedCount() == 0) {
      // The size is an estimate, which PostgreSQL lacks before a table's first ANALYZE.
      summary.addRow("Site copy", "done");
    } else {
      addProgress(summary, "Site copy", work.copy(), "bytes");
    }
    addProgress(summary, "Backfill", work.backfill(), "rows");
    addProgress(summary, "Verification", work.verification(), "rows");
    addProgress(summary, "Purge", work.purge(), "rows");
    if (work.lossyCount() != Status.UNKNOWN) {
      summary.addRow("Lossy", "%,d rows".formatted(work.lossyCount()));
    }
    if (work.unparsedCount() != Status.UNKNOWN) {
      summary.addRow("Unparsed", "%,d rows".formatted(work.unparsedCount()));
    }
    if (!work.mismatch().isEmpty()) {
      summary.addRow("Mismatch", work.mismatch());
    }
    if (work.priority() == WorkPriority.SPEED) {
      summary.addRow("Priority", "speed; undo with 'migrate prioritize latency'");
    }
    if (work.rowsPerSecondMax() > 0) {
      summary.addRow("Rate cap", "%,d rows/s".formatted(work.rowsPerSecondMax()));
    }
    if (work.paused() || !work.throttleReason().isEmpty()) {
      summary.addRow(
          "Throttled",
          work.paused() ? "paused; continue with 'migrate resume'" : work.throttleReason());
    }
  }

  private static void addProgress(
      TextTable summary, String name, Status.Progress progress, String unit) {
    switch (progress.state()) {
      case NOT_STARTED -> {}
      case DONE -> summary.addRow(name, "done, %,d %s".formatted(progress.completedCount(), unit));
      case RUNNING ->
          summary.addRow(
              name,
              "%s, %,d of about %,d %s, ETA %s"
                  .formatted(
                      ProgressBar.formatBar(progress.computeFraction()),
                      progress.completedCount(),
                      progress.totalCount(),
                      unit,
                      progress.etaSeconds() == Status.UNKNOWN
                          ? "unknown"
                          : formatSeconds(progress.etaSeconds())));
    }
  }

  private static void addShapeUsage(TextTable summary, List<ShapeUsage> usages) {
    usages.stream()
        .collect(
            Collectors.groupingBy(
                usage -> usage.table() + " " + usage.shape(), TreeMap::new, Collectors.toList()))
        .forEach(
            (shape, users) -> {
              ShapeUsage latest =
                  Collections.min(users, Comparator.comparingLong(ShapeUsage::idleMillis));
              summary.addRow(
                  "App servers",
                  "%s: %d seen, most recently %s, %s ago"
                      .formatted(
                          shape,
                          users.size(),
                          latest.clientName(),
                          formatSeconds(latest.idleMillis() / 1000)));
            });
  }

  static String formatSeconds(long seconds) {
    return Duration.ofSeconds(seconds).toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }
}
