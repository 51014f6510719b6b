package io.twoshape.orchestrator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.ShardHealth;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.api.StatusSummary;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.log.Goal;
import io.twoshape.raft.GroupStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assembles the {@link Status}. */
final class StatusBuilder {

  private final LeaderContext context;
  private final ControlState state;
  private final EpochTracker epochs;
  private final GoalRunner goals;
  private final Gates gates;
  private final WorkScheduler work;
  private final WorkReporter workReporter;

  StatusBuilder(
      LeaderContext context,
      EpochTracker epochs,
      GoalRunner goals,
      Gates gates,
      WorkScheduler work) {
    this.context = context;
    this.epochs = epochs;
    this.goals = goals;
    this.gates = gates;
    this.work = work;
    state = context.state();
    workReporter = new WorkReporter(context, work);
  }

  /** Records progress, so that a single status request already has a rate for its ETA. */
  void sampleProgress() {
    if (Transitions.findChangingTable(state.getEpoch()).isPresent()) {
      var _ = workReporter.summarizeWork();
      var _ = workReporter.listShardProgress();
    }
  }

  Status buildStatus() {
    Epoch epoch = state.getEpoch();
    Goal goal = state.getGoal();
    Change.Scope scope = state.getScope();
    GatedStep nextStep = goal == null ? evaluateNextAdvance() : goals.evaluateNextStep();
    String idleBlocker = nextStep == null ? "" : nextStep.findBlocker().orElse("");
    List<Status.ShardInfo> shards = listShards();
    List<Status.NodeHealth> nodes = listNodes(shards);
    return new Status(
        epoch.number(),
        epoch.phase(),
        epoch.primarySite(),
        epochs.isActive(),
        epoch.sealed(),
        epoch.replicating(),
        context.loop().currentTimeMillis(),
        context.group().getLeaderId(),
        scope == null || isUndone(scope) ? null : describeMigration(scope),
        formatGoal(),
        nextStep,
        goal == null ? idleBlocker : goals.describeBlocker(),
        workReporter.summarizeWork(),
        computeWorstLag(),
        computeCoveredOutageSeconds(nodes),
        state.getCutovers(),
        shards,
        nodes,
        context.shards().getShapeUsage(),
        context.shards().getTraffic(),
        context.driver().listStatistics(),
        workReporter.listShardProgress(),
        listProblems());
  }

  StatusSummary buildSummary() {
    Epoch epoch = state.getEpoch();
    return new StatusSummary(
        epoch.number(),
        epoch.phase(),
        epoch.primarySite(),
        epoch.replicating(),
        formatGoal(),
        workReporter.summarizeWork(),
        computeWorstLag(),
        state.getCutovers());
  }

  private String formatGoal() {
    Goal goal = state.getGoal();
    return goal == null ? "" : goal.command().formatCommandLine();
  }

  private @Nullable GatedStep evaluateNextAdvance() {
    if (!Transitions.isMigrating(state.getEpoch()) || state.getEpoch().sealed()) {
      return null;
    }
    Command.Goal advance = new Command.Advance(null, false);
    return gates.evaluateGates(new StepPlanner(state).planSteps(advance).getFirst(), advance);
  }

  /** Returns whether the migration was rolled back and has left no shape behind. */
  private boolean isUndone(Change.Scope scope) {
    return state.getEpoch().phase() == Phase.BASELINE
        && state.getEpoch().tables().stream()
            .filter(table -> scope.listTables().stream().anyMatch(each -> each.id() == table.id()))
            .noneMatch(Table::hasTwoReadableShapes);
  }

  private static Status.MigratedTable describeTable(Table table) {
    Migration migration = Objects.requireNonNull(table.migration());
    List<String> deletedColumns =
        table.shape().columns().stream()
            .filter(
                column ->
                    migration.target().columns().stream()
                        .noneMatch(kept -> kept.id() == column.id()))
            .map(Column::name)
            .toList();
    List<String> replacedColumns =
        migration.target().columns().stream()
            .map(Column::name)
            .filter(deletedColumns::contains)
            .toList();
    return new Status.MigratedTable(
        table.name(),
        table.shape().name(),
        migration.target().name(),
        deletedColumns,
        replacedColumns);
  }

  private Status.MigrationInfo describeMigration(Change.Scope scope) {
    Table table = scope.table();
    Migration migration = Objects.requireNonNull(table.migration());
    List<Status.MigratedTable> tables =
        scope.listTables().stream().map(StatusBuilder::describeTable).toList();
    Map<String, Integer> translatorVersions = new TreeMap<>();
    scope
        .listTables()
        .forEach(
            each ->
                translatorVersions.putAll(
                    Objects.requireNonNull(each.migration()).translatorVersions()));
    boolean finished =
        state.getEpoch().phase() == Phase.CONTRACT && !Transitions.isPurging(state.getEpoch());
    Table current = state.getEpoch().findTable(table.name());
    return new Status.MigrationInfo(
        migration.planName(),
        table.name(),
        table.shape().name(),
        migration.target().name(),
        scope.targetSite(),
        tables.getFirst().contractDeletes(),
        translatorVersions,
        finished,
        Transitions.isOldShapeDisabled(state.getEpoch()),
        context.driver().getCapabilities().hasCatalog()
            && current != null
            && current.needsCleanup(),
        tables);
  }

  private long computeWorstLag() {
    if (!state.getEpoch().replicating()) {
      return 0;
    }
    List<ShardStatus> statuses = context.listStatuses(state.getEpoch().primarySite());
    long worst =
        statuses.stream().mapToLong(status -> status.replication().lagMillis()).max().orElse(0);
    return statuses.size() < context.getShardCount() || worst == ShardStatus.Replication.LAG_UNKNOWN
        ? Status.UNKNOWN
        : worst;
  }

  private static long computeCoveredOutageSeconds(List<Status.NodeHealth> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(node.disk()))
        .flatMapToLong(disk -> disk.computeCoveredOutageSeconds().stream())
        .min()
        .orElse(Status.UNKNOWN);
  }

  private List<Status.ShardInfo> listShards() {
    List<Status.ShardInfo> shards = new ArrayList<>();
    for (Site site : Site.values()) {
      for (int shard = 0; shard < context.getShardCount(); shard++) {
        ShardHealth health = context.driver().getHealth(site, shard);
        shards.add(
            new Status.ShardInfo(
                site,
                shard,
                health.nodeIds(),
                health.healthyNodeCount(),
                context.shards().getStatus(site, shard)));
      }
    }
    return shards;
  }

  private List<Status.NodeHealth> listNodes(List<Status.ShardInfo> shards) {
    GroupStatus control = context.group().getStatus();
    Map<Integer, Integer> replicaCounts = new HashMap<>();
    Map<Integer, Integer> leaderCounts = new HashMap<>(Map.of(control.leaderId(), 1));
    control.membership().voters().forEach(id -> replicaCounts.put(id, 1));
    for (Status.ShardInfo shard : shards) {
      shard.replicas().forEach(id -> replicaCounts.merge(id, 1, Integer::sum));
      if (shard.status() != null) {
        leaderCounts.merge(shard.status().leaderId(), 1, Integer::sum);
      }
    }
    List<Status.NodeHealth> nodes = new ArrayList<>();
    for (NodeInfo node : state.getMembership().nodes()) {
      int id = node.id();
      DiskStatus disk =
          context
              .driver()
              .getClusterManager()
              .map(manager -> manager.findDiskStatus(id))
              .orElse(null);
      boolean live =
          id == control.leaderId() || control.healthyMembers().contains(id) || disk != null;
      nodes.add(
          new Status.NodeHealth(
              node,
              live,
              state.getMembership().drainingNodeIds().contains(id),
              replicaCounts.getOrDefault(id, 0),
              leaderCounts.getOrDefault(id, 0),
              disk));
    }
    return nodes;
  }

  private List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    if (!work.getRewriteFailure().isEmpty()) {
      problems.add(
          "a row cannot be rewritten in "
              + work.getRewriteFailure()
              + "; 'migrate rows --failed' lists all such rows");
    }
    state.getWork().findFault().ifPresent(problems::add);
    problems.addAll(context.driver().listProblems(state.getEpoch()));
    return problems;
  }
}
