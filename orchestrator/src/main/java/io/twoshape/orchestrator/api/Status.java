package io.twoshape.orchestrator.api;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseStatistics;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Phase;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The control leader's view of the cluster.
 *
 * @param active whether every primary shard has the epoch
 * @param migration the current or last migration; null before the first
 * @param goal the command in progress; empty if there is none
 * @param nextStep the goal's next step or, without a goal, the next advance; null if there is none
 * @param blocker the first closed gate of {@code nextStep}; empty if there is none
 * @param lagMillis the worst shard's lag, 0 unless replicating, or {@link #UNKNOWN}
 * @param coveredOutageSeconds the further outage time of a node or of the link that every live
 *     node's log covers, or {@link #UNKNOWN} without writes
 * @param appServers who used which shape of a migrating table, and how long ago
 * @param databases what PostgreSQL's servers have counted; {@code traffic} is then empty
 * @param shardProgress the lag and the running task of each shard that has reported
 * @param problems what needs an operator, such as a stopped shard or an untranslatable row
 */
public record Status(
    long epoch,
    Phase phase,
    Site primarySite,
    boolean active,
    boolean sealed,
    boolean replicating,
    long timeMillis,
    int controlLeaderId,
    @Nullable MigrationInfo migration,
    String goal,
    @Nullable GatedStep nextStep,
    String blocker,
    BackgroundWork work,
    long lagMillis,
    long coveredOutageSeconds,
    Cutovers switches,
    List<ShardInfo> shards,
    List<NodeHealth> nodes,
    List<ShapeUsage> appServers,
    TrafficTotals traffic,
    List<DatabaseStatistics> databases,
    List<ShardProgress> shardProgress,
    List<String> problems) {
  /** Stands for a lag, count or ETA that is not known. */
  public static final long UNKNOWN = -1;

  public Status {
    // A leader of a release before 0.5.0 does not send it.
    shardProgress = Objects.requireNonNullElse(shardProgress, List.of());
  }

  /** Returns the sum over the primary site's databases, or empty unless each has that value. */
  public Optional<Long> sumPrimaryDatabases(Function<DatabaseStatistics, @Nullable Long> getValue) {
    List<@Nullable Long> values =
        databases.stream()
            .filter(each -> each.site() == primarySite)
            .<@Nullable Long>map(getValue)
            .toList();
    return values.stream().anyMatch(Objects::isNull)
        ? Optional.empty()
        : values.stream().map(Objects::requireNonNull).reduce(Long::sum);
  }

  /**
   * One table of a migration.
   *
   * @param contractDeletes the source columns that contract deletes
   * @param contractReplaces those of {@code contractDeletes} whose name a target column takes
   */
  public record MigratedTable(
      String table,
      String sourceShape,
      String targetShape,
      List<String> contractDeletes,
      List<String> contractReplaces) {}

  /**
   * A migration. The shape names are equal for a site-only plan. {@code table}, the shapes and
   * {@code contractDeletes} repeat the first of {@code tables}.
   *
   * @param targetSite null for a schema-only plan
   * @param contractDeletes the source columns that contract deletes
   * @param finished whether contract and its purge are complete
   * @param oldShapeDisabled whether {@code migrate disable-old-shape} is in effect
   * @param cleanupDue whether the database needs {@code migrate cleanup} before the table's next
   *     plan
   */
  public record MigrationInfo(
      String planName,
      String table,
      String sourceShape,
      String targetShape,
      @Nullable Site targetSite,
      List<String> contractDeletes,
      Map<String, Integer> translatorVersions,
      boolean finished,
      boolean oldShapeDisabled,
      boolean cleanupDue,
      List<MigratedTable> tables) {
    public boolean coversUsage(ShapeUsage usage) {
      return tables.stream()
          .anyMatch(
              each ->
                  usage.table().equals(each.table())
                      && (usage.shape().equals(each.sourceShape())
                          || usage.shape().equals(each.targetShape())));
    }

    public boolean changesShape() {
      return !sourceShape.equals(targetShape);
    }
  }

  /**
   * The migration's background work.
   *
   * @param rowsPerSecondMax the operator's cap; 0 for none
   * @param throttleReason why work is slowed or stopped; empty if it is not
   * @param rowCount the rows of all tables, as the primary shards last reported them to this leader
   * @param lostRaceCount backfill rows skipped because a client wrote them first
   * @param unparsedCount rows with unparsed text at the last verification, or {@link #UNKNOWN}
   * @param lossyCount rows whose old value cannot be recovered from the new shape now, or {@link
   *     #UNKNOWN}
   * @param failedCount rows that the plan could not translate at the last verification, or {@link
   *     #UNKNOWN}
   * @param mismatch what the last verification found; empty if it was clean or none has run
   */
  public record BackgroundWork(
      Progress copy,
      Progress backfill,
      Progress verification,
      Progress purge,
      boolean paused,
      long rowsPerSecondMax,
      WorkPriority priority,
      String throttleReason,
      long rowCount,
      long estimatedBytes,
      long lostRaceCount,
      long unparsedCount,
      long lossyCount,
      long failedCount,
      String mismatch) {}

  /**
   * One task over all shards, counted in rows, or in bytes for the site copy.
   *
   * @param totalCount an estimate until the task is done
   * @param etaSeconds the remaining time, or {@link #UNKNOWN}
   */
  public record Progress(State state, long completedCount, long totalCount, long etaSeconds) {
    /** How far a task is. */
    public enum State {
      NOT_STARTED,
      RUNNING,
      DONE
    }

    /** Returns the share that is done. The total is an estimate, so only the state yields 1. */
    public double computeFraction() {
      return state == State.DONE
          ? 1
          : Math.min(0.99, (double) completedCount / Math.max(1, totalCount));
    }
  }

  /**
   * One shard of the primary site.
   *
   * @param lagMillis {@link #UNKNOWN} also without a standby
   * @param task null if none is running
   */
  public record ShardProgress(int shard, long lagMillis, @Nullable Task task) {}

  /**
   * One shard's share of a task.
   *
   * @param name "copy", "backfill", "verification" or "purge"
   */
  public record Task(String name, Progress progress) {}

  /** Cutovers over the life of the cluster. */
  public record Cutovers(long completedCount, long abortedCount, long heldByLagCount) {
    public Cutovers add(int completed, int aborted, int heldByLag) {
      return new Cutovers(
          completedCount + completed, abortedCount + aborted, heldByLagCount + heldByLag);
    }
  }

  /**
   * One cell of the shard grid.
   *
   * @param status null if no leader has reported recently
   */
  public record ShardInfo(
      Site site,
      int shard,
      List<Integer> replicas,
      int healthyReplicaCount,
      @Nullable ShardStatus status) {}

  /**
   * One node.
   *
   * @param replicaCount the shard replicas that the map assigns to it; 1 for a control voter
   * @param disk null unless it is a live store node
   */
  public record NodeHealth(
      NodeInfo node,
      boolean live,
      boolean draining,
      int replicaCount,
      int leaderCount,
      @Nullable DiskStatus disk) {}
}
