package io.twoshape.server.monitoring;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseStatistics;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Status;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state of the whole cluster. {@code status} is null unless this node is the control leader.
 */
record ClusterMetrics(@Nullable Status status) implements MetricSource {
  @Override
  public void addMetrics(MetricSet metrics) {
    metrics.addFlag("control.leader", "1 on the control leader.", status != null);
    if (status != null) {
      addMigrationMetrics(metrics, status);
      addWorkMetrics(metrics, status.work());
      status.databases().forEach(database -> addDatabaseMetrics(metrics, database));
      status.shardProgress().forEach(shard -> addShardMetrics(metrics, shard));
      for (Site site : Site.values()) {
        addSiteMetrics(metrics, status, site);
      }
    }
  }

  private static void addMigrationMetrics(MetricSet metrics, Status status) {
    for (Phase phase : Phase.values()) {
      metrics.addFlag(
          "phase", "1 for the current phase.", phase == status.phase(), "phase", phase.toString());
    }
    metrics.addFlag("epoch.active", "1 once every primary shard has the epoch.", status.active());
    metrics.addFlag("sealed", "1 while a cutover is undecided.", status.sealed());
    metrics.addGauge("problems", "Conditions that need an operator.", status.problems().size());
    metrics.addGauge(
        "replication.lag.seconds",
        "The worst shard's lag; +Inf if unknown.",
        status.lagMillis() == Status.UNKNOWN
            ? Double.POSITIVE_INFINITY
            : status.lagMillis() / 1000.0);
    metrics.addCounter(
        "switches.completed", "Completed cutovers.", status.switches().completedCount());
    metrics.addCounter(
        "switches.aborted", "Cutovers aborted after the seal.", status.switches().abortedCount());
    metrics.addCounter(
        "switches.held",
        "Cutovers that waited for lag to fall.",
        status.switches().heldByLagCount());
  }

  /** A value that is not measured has no series. */
  private static void addDatabaseMetrics(MetricSet metrics, DatabaseStatistics database) {
    String[] tags = {
      "site", database.site().toString(), "shard", Integer.toString(database.shard())
    };
    Optional.ofNullable(database.rowsReadPerSecond())
        .ifPresent(
            rate -> metrics.addGauge("database.read.rate", "Rows read per second.", rate, tags));
    Optional.ofNullable(database.rowsWrittenPerSecond())
        .ifPresent(
            rate ->
                metrics.addGauge("database.write.rate", "Rows written per second.", rate, tags));
    Optional.ofNullable(database.retainedWalBytes())
        .ifPresent(
            bytes ->
                metrics.addGauge(
                    "wal.retained.bytes", "WAL kept for the other site.", bytes, tags));
    Optional.ofNullable(database.remainingWalBytes())
        .ifPresent(
            bytes ->
                metrics.addGauge(
                    "wal.remaining.bytes", "Further WAL until the slot is lost.", bytes, tags));
    Optional.ofNullable(database.remainingWalSeconds())
        .ifPresent(
            seconds ->
                metrics.addGauge(
                    "wal.remaining.seconds",
                    "Time until the slot is lost, if its stream stops now.",
                    seconds,
                    tags));
  }

  private static void addShardMetrics(MetricSet metrics, Status.ShardProgress shard) {
    String index = Integer.toString(shard.shard());
    if (shard.lagMillis() != Status.UNKNOWN) {
      metrics.addGauge(
          "shard.lag.seconds", "The standby's lag.", shard.lagMillis() / 1000.0, "shard", index);
    }
    Status.Task task = shard.task();
    if (task == null) {
      return;
    }
    String[] tags = {"shard", index, "task", task.name()};
    Status.Progress progress = task.progress();
    metrics.addGauge(
        "shard.task.ratio", "The finished share of the task.", progress.computeFraction(), tags);
    if (progress.etaSeconds() != Status.UNKNOWN) {
      metrics.addGauge(
          "shard.task.remaining.seconds",
          "The task's remaining time.",
          progress.etaSeconds(),
          tags);
    }
  }

  private static void addWorkMetrics(MetricSet metrics, Status.BackgroundWork work) {
    metrics.addFlag(
        "work.paused", "1 while an operator has paused background work.", work.paused());
    metrics.addFlag(
        "work.throttled",
        "1 while background work is slowed or stopped.",
        !work.throttleReason().isEmpty());
    metrics.addFlag(
        "verification.mismatch", "1 if the last verification failed.", !work.mismatch().isEmpty());
    addTaskMetrics(metrics, "copy", work.copy());
    addTaskMetrics(metrics, "backfill", work.backfill());
    addTaskMetrics(metrics, "verification", work.verification());
    addTaskMetrics(metrics, "purge", work.purge());
  }

  private static void addTaskMetrics(MetricSet metrics, String task, Status.Progress progress) {
    String[] tags = {"task", task};
    boolean running = progress.state() == Status.Progress.State.RUNNING;
    metrics.addFlag("task.running", "1 while the task runs.", running, tags);
    metrics.addGauge(
        "task.completed", "Rows done, or bytes for the copy.", progress.completedCount(), tags);
    metrics.addGauge(
        "task.size", "Estimated total rows, or bytes for the copy.", progress.totalCount(), tags);
  }

  private static void addSiteMetrics(MetricSet metrics, Status status, Site site) {
    String[] tags = {"site", site.toString()};
    List<Status.ShardInfo> shards =
        status.shards().stream().filter(shard -> shard.site() == site).toList();
    metrics.addFlag("site.primary", "1 for the primary site.", site == status.primarySite(), tags);
    metrics.addFlag(
        "site.in.use",
        "1 for the primary, and for the standby while it is replicated to.",
        site == status.primarySite() || status.replicating(),
        tags);
    metrics.addGauge(
        "nodes.down",
        "Nodes without a recent heartbeat.",
        status.nodes().stream().filter(node -> node.node().site() == site && !node.live()).count(),
        tags);
    metrics.addGauge(
        "shards.leaderless",
        "Shards without a leader.",
        shards.stream().filter(shard -> shard.status() == null).count(),
        tags);
    metrics.addGauge(
        "shards.degraded",
        "Shards with an unhealthy replica.",
        shards.stream()
            .filter(shard -> shard.healthyReplicaCount() < shard.replicas().size())
            .count(),
        tags);
  }
}
