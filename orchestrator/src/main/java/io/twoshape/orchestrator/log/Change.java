package io.twoshape.orchestrator.log;

import com.google.common.collect.Lists;
import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Since;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.CutoverTrace;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A new value for one part of the control state. A log entry, like a snapshot, is a list of these.
 */
public sealed interface Change
    permits Change.EpochChange,
        Change.GoalChange,
        Change.Scope,
        Change.Pacing,
        Change.CutoverCounts,
        Change.DeduplicationEntry,
        Change.Event,
        Change.Usage,
        Change.Timeline,
        Change.MembershipChange,
        Change.CatalogTable,
        Change.RequestDigest,
        Change.Decider,
        Change.Delegation,
        LegacyTopology,
        WorkState {
  /**
   * The current epoch.
   *
   * @param supersedable whether its own rollback may follow before it is active
   */
  @Tag(1)
  record EpochChange(Epoch epoch, boolean supersedable) implements Change {}

  /** The command in progress, or none. */
  @Tag(2)
  record GoalChange(@Nullable Goal goal) implements Change {}

  /**
   * What the current or last migration covers.
   *
   * @param table the first table, as its last attempt began
   * @param targetSite null unless the migration changes the primary site
   * @param replicatedBefore whether the sites replicated before expand
   */
  @Tag(3)
  record Scope(
      Table table,
      @Nullable Site targetSite,
      boolean replicatedBefore,
      @Since(5) List<Table> otherTables)
      implements Change {
    public Scope(List<Table> tables, @Nullable Site targetSite, boolean replicatedBefore) {
      this(
          tables.getFirst(),
          targetSite,
          replicatedBefore,
          List.copyOf(tables.subList(1, tables.size())));
    }

    public List<Table> listTables() {
      return Lists.asList(table, otherTables.toArray(Table[]::new));
    }
  }

  /**
   * The operator's limits on background work.
   *
   * @param exemptVerificationId a verification that was requested during the pause, or 0
   */
  @Tag(4)
  record Pacing(
      boolean paused,
      long rowsPerSecondMax,
      @Since(2) WorkPriority priority,
      @Since(3) long exemptVerificationId)
      implements Change {
    public Pacing withPause(boolean newPaused, long newExemptVerificationId) {
      return new Pacing(newPaused, rowsPerSecondMax, priority, newExemptVerificationId);
    }

    public Pacing withLimits(long newRowsPerSecondMax, WorkPriority newPriority) {
      return new Pacing(paused, newRowsPerSecondMax, newPriority, exemptVerificationId);
    }
  }

  /** The counts of cutovers. */
  @Tag(5)
  record CutoverCounts(Status.Cutovers switches) implements Change {}

  /**
   * The result of a request, kept for its retries.
   *
   * @param verificationId if not 0, the result is the verdict of this verification instead
   */
  @Tag(6)
  record DeduplicationEntry(String requestId, CommandResult result, long verificationId)
      implements Change {}

  /** An addition to the history. */
  @Tag(7)
  record Event(HistoryEntry entry) implements Change {}

  /** One app server's use of one shape, as of the wall-clock time {@code timeMillis}. */
  @Tag(10)
  record Usage(ShapeUsage usage, long timeMillis) implements Change {}

  /** The complete timeline, for the history entry of the decision {@code epochNumber}. */
  @Tag(11)
  record Timeline(long epochNumber, CutoverTrace timeline) implements Change {}

  /** The cluster's nodes, and the driver's placement. */
  @Tag(12)
  record MembershipChange(ClusterMembership membership) implements Change {}

  /**
   * The goal's tables as the database's catalog had them, so that every leader plans the same step.
   */
  @Tag(13)
  record CatalogTable(Table table, @Since(5) List<Table> otherTables) implements Change {
    public CatalogTable(List<Table> tables) {
      this(tables.getFirst(), List.copyOf(tables.subList(1, tables.size())));
    }

    public List<Table> listTables() {
      return Lists.asList(table, otherTables.toArray(Table[]::new));
    }
  }

  /**
   * The Raft group at a cutover's target to which the seal {@code sealNumber} may be delegated.
   *
   * @param founderNonces identify the processes that ran before this entry was proposed
   */
  @Tag(20)
  record Decider(
      long incarnation, long sealNumber, List<Integer> voterIds, List<Long> founderNonces)
      implements Change {}

  /**
   * Leaves the seal of the same entry to the {@link Decider} of {@code incarnation}, which orders
   * and decides it. Any later epoch ends the delegation.
   *
   * @param previous the epoch before the seal, which the control nodes go on publishing
   * @param leaderIds the nodes that led a shard
   */
  @Tag(21)
  record Delegation(long incarnation, Epoch previous, List<Integer> leaderIds) implements Change {}

  /** Identifies the command of a request. It precedes the request's {@link DeduplicationEntry}. */
  @Tag(14)
  record RequestDigest(String requestId, long commandHash, boolean goal) implements Change {}
}
