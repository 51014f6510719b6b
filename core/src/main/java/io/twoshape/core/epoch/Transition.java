package io.twoshape.core.epoch;

import io.twoshape.core.schema.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step from one epoch to the next. {@code movesSite} says whether the migration's plan changes
 * the primary site.
 */
public sealed interface Transition {
  /** Adds tables, under new ids. */
  record CreateTables(List<Table> tables) implements Transition {}

  /** Starts a migration; each of {@code tables} has it attached. */
  record Expand(List<Table> tables, boolean movesSite) implements Transition {
    public Expand(Table table, boolean movesSite) {
      this(List.of(table), movesSite);
    }
  }

  /**
   * Replaces the running plan, in the same phase; each of {@code tables} has the new attempt
   * attached.
   */
  record Amend(List<Table> tables) implements Transition {
    public Amend(Table table) {
      this(List.of(table));
    }
  }

  /**
   * Enters the next phase, or seals if that changes the primary site.
   *
   * @param acceptsLoss what a contract records as {@link Table#acceptedLoss}
   */
  record Advance(boolean movesSite, boolean acceptsLoss) implements Transition {
    public Advance(boolean movesSite) {
      this(movesSite, false);
    }
  }

  /**
   * Enters the previous phase, or seals if that changes the primary site.
   *
   * @param replicatedBefore whether the sites replicated before expand
   */
  record Rollback(boolean movesSite, boolean replicatedBefore) implements Transition {}

  /** Decides a seal for the target site. */
  record HandOver() implements Transition {}

  /** Decides a seal for the source site. */
  record Abort() implements Transition {}

  /**
   * Starts the purge of the target shapes that a rollback has retained in the tables of one plan.
   *
   * @param table null for the table whose migration started last
   */
  record Discard(@Nullable String table) implements Transition {}

  /** Drops the migration whose purge is complete. */
  record FinishPurge() implements Transition {}

  /** Refuses the old shape as contract would, while rows keep both shapes. */
  record DisableOldShape() implements Transition {}

  /** Undoes {@link DisableOldShape}. */
  record EnableOldShape() implements Transition {}

  /**
   * Removes what a contract has left in the tables of one plan.
   *
   * @param table null for the table that was contracted last, of those that need a cleanup
   */
  record Cleanup(@Nullable String table) implements Transition {}

  /** Ends replication to the standby site. */
  record Detach() implements Transition {}
}
