package io.twoshape.orchestrator.api;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.codec.Since;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Phase;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asks for. A {@link Goal} is stored in the control log and pursued by each
 * control leader until it is reached, cancelled or replaced. The others take effect when they
 * commit.
 */
public sealed interface Command {
  /** Returns the command as an operator types it. */
  default String formatCommandLine() {
    return switch (this) {
      case Start start ->
          "migrate start " + start.fileName() + (start.allowLowDisk() ? " --allow-low-disk" : "");
      case Advance advance ->
          "migrate advance"
              + formatOptions(advance)
              + (advance.acceptLoss() ? " --accept-loss" : "");
      case Amend amend -> "migrate amend " + amend.fileName();
      case Rollback rollback -> "migrate rollback" + formatOptions(rollback);
      case Verify _ -> "migrate verify";
      case Detach detach ->
          "migrate detach"
              + (detach.abandonMove() ? " --yes" : "")
              + (detach.acceptLoss() ? " --accept-loss" : "");
      case Discard discard ->
          "migrate discard"
              + (discard.table() == null ? "" : " --table " + discard.table())
              + (discard.force() ? " --force" : "");
      case DisableOldShape disable ->
          "migrate disable-old-shape" + (disable.force() ? " --force" : "");
      case EnableOldShape _ -> "migrate enable-old-shape";
      case Cleanup cleanup ->
          "migrate cleanup"
              + (cleanup.table() == null ? "" : " --table " + cleanup.table())
              + (cleanup.force() ? " --force" : "");
      case CreateTables create -> "table create " + create.fileName();
      case Cancel cancel ->
          "migrate cancel" + (cancel.requestId() == null ? "" : " --request " + cancel.requestId());
      case Pause _ -> "migrate pause";
      case Resume _ -> "migrate resume";
      case Throttle throttle -> "migrate throttle " + throttle.rowsPerSecondMax();
      case Prioritize prioritize -> "migrate prioritize " + prioritize.priority();
      case AddNode add -> "node add --id " + add.node().id();
      case DrainNode drain -> "node drain --id " + drain.nodeId();
      case UndoDrain undo -> "node drain --id " + undo.nodeId() + " --undo";
      case RemoveNode remove -> "node remove --id " + remove.nodeId();
    };
  }

  private static String formatOptions(PhaseChange change) {
    return (change.to() == null ? "" : " --to " + change.to())
        + (change.force() ? " --force" : "")
        + (change.allowSaturated() ? " --allow-saturated" : "")
        + (change.decideAt() == null ? "" : " --decide-at " + change.decideAt());
  }

  /** A command that may wait at gates. The control log holds at most one. */
  sealed interface Goal extends Command {}

  /** A goal that may pass through several phases. */
  sealed interface PhaseChange extends Goal {
    /** Returns the target phase, or null for the adjacent one. */
    @Nullable Phase to();

    /** Returns whether to skip the wait for a shape's traffic to end. */
    boolean force();

    /** Returns whether to switch sites although a store node is saturated. */
    boolean allowSaturated();

    /** Returns where a cutover is decided, or null for the source if that can hold the voters. */
    @Nullable DecisionSite decideAt();

    PhaseChange withTarget(Phase target);

    PhaseChange withDecisionSite(@Nullable DecisionSite site);
  }

  /** A goal that starts an attempt. */
  sealed interface PlanChange extends Goal {
    /** Returns the name of the plan file, for error messages. */
    String fileName();

    String planText();
  }

  /** A change to the set of nodes. */
  sealed interface NodeCommand extends Command {}

  /** Enters expand, with {@code allowLowDisk} even if a node's disk seems too small. */
  @Tag(1)
  record Start(String fileName, String planText, @Since(2) boolean allowLowDisk)
      implements PlanChange {
    public Start(String fileName, String planText) {
      this(fileName, planText, false);
    }
  }

  /** Replaces the running plan's expressions or translator versions. */
  @Tag(20)
  record Amend(String fileName, String planText) implements PlanChange {}

  /**
   * Moves forward.
   *
   * @param acceptLoss whether contract may delete values that the new shape cannot reproduce
   */
  @Tag(2)
  record Advance(
      @Nullable Phase to,
      boolean force,
      boolean allowSaturated,
      @Since(2) boolean acceptLoss,
      @Since(2) @Nullable DecisionSite decideAt)
      implements PhaseChange {
    public Advance(@Nullable Phase to, boolean force) {
      this(to, force, false, false);
    }

    public Advance(@Nullable Phase to, boolean force, boolean allowSaturated, boolean acceptLoss) {
      this(to, force, allowSaturated, acceptLoss, null);
    }

    @Override
    public Advance withTarget(Phase target) {
      return new Advance(target, force, allowSaturated, acceptLoss, decideAt);
    }

    @Override
    public Advance withDecisionSite(@Nullable DecisionSite site) {
      return new Advance(to, force, allowSaturated, acceptLoss, site);
    }
  }

  /** Moves backward. */
  @Tag(3)
  record Rollback(
      @Nullable Phase to,
      boolean force,
      boolean allowSaturated,
      @Since(2) @Nullable DecisionSite decideAt)
      implements PhaseChange {
    public Rollback(@Nullable Phase to, boolean force) {
      this(to, force, false, null);
    }

    @Override
    public Rollback withTarget(Phase target) {
      return new Rollback(target, force, allowSaturated, decideAt);
    }

    @Override
    public Rollback withDecisionSite(@Nullable DecisionSite site) {
      return new Rollback(to, force, allowSaturated, site);
    }
  }

  /** Verifies every shard again. A mismatch yields {@link CommandResult.Refused}. */
  @Tag(4)
  record Verify() implements Command {}

  /**
   * Ends the stream to the standby site.
   *
   * @param abandonMove confirms that a running migration gives up its cutover and the way back, and
   *     continues at the current primary site
   * @param acceptLoss whether to give up a standby that may have writes which the primary has lost
   */
  @Tag(5)
  record Detach(@Since(3) boolean abandonMove, @Since(5) boolean acceptLoss) implements Goal {
    public Detach(boolean abandonMove) {
      this(abandonMove, false);
    }

    public Detach() {
      this(false);
    }
  }

  /**
   * Deletes the target shape of a migration that was rolled back to baseline.
   *
   * @param table null for the table whose migration started last
   */
  @Tag(6)
  record Discard(boolean force, @Since(2) @Nullable String table) implements Goal {
    public Discard(boolean force) {
      this(force, null);
    }
  }

  /**
   * Refuses the old shape as contract would, but reversibly.
   *
   * @param force whether to skip the wait for the old shape's traffic to end
   */
  @Tag(40)
  record DisableOldShape(boolean force) implements Goal {}

  /** Undoes {@link DisableOldShape}. */
  @Tag(41)
  record EnableOldShape() implements Goal {}

  /**
   * Removes what a contract has left in the database.
   *
   * @param table null for the table that was contracted last, of those that need a cleanup
   * @param force whether to skip the wait for the old shape's reads to end
   */
  @Tag(42)
  record Cleanup(@Nullable String table, @Since(5) boolean force) implements Goal {
    public Cleanup(@Nullable String table) {
      this(table, false);
    }
  }

  /** Adds the tables of a schema file. The control log assigns their ids. */
  @Tag(7)
  record CreateTables(String fileName, String schemaText) implements Goal {}

  /**
   * Drops a goal. Steps that it has taken stay.
   *
   * @param requestId the request to cancel, even if it has not arrived yet; null for whichever is
   *     in progress
   */
  @Tag(8)
  record Cancel(@Nullable String requestId) implements Command {
    public Cancel() {
      this(null);
    }
  }

  /** Stops backfill, verification, purge, new site copies and the goal in progress. */
  @Tag(9)
  record Pause() implements Command {}

  /** Undoes {@link Pause}. */
  @Tag(10)
  record Resume() implements Command {}

  /** Caps backfill and purge, summed over all shards; 0 removes the cap. */
  @Tag(11)
  record Throttle(long rowsPerSecondMax) implements Command {}

  /** Chooses between the latency of requests and the speed of background work. */
  @Tag(30)
  record Prioritize(WorkPriority priority) implements Command {}

  /** Adds a node. Replicas move to it once it reports. */
  @Tag(12)
  record AddNode(NodeInfo node) implements NodeCommand {}

  /** Moves every replica off a node. It is done when the node holds none. */
  @Tag(13)
  record DrainNode(int nodeId) implements NodeCommand {}

  /** Drains a node, live or dead, and then drops it from the shard map. */
  @Tag(14)
  record RemoveNode(int nodeId) implements NodeCommand {}

  /** Returns a drained node to service. */
  @Tag(15)
  record UndoDrain(int nodeId) implements NodeCommand {}
}
