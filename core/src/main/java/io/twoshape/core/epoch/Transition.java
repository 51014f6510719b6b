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

  /** Starts a migration; {@code table} has it attached. */
  record Expand(Table table, boolean movesSite) implements Transition {}

  /** Replaces the running plan, in the same phase; {@code table} has the new attempt attached. */
  record Amend(Table table) implements Transition {}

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
   * Starts the purge of a target shape that a rollback has retained.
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
   * Removes what a contract has left in the database.
   *
   * @param table null for the table that was contracted last, of those that need a cleanup
   */
  record Cleanup(@Nullable String table) implements Transition {}

  /** Ends replication to the standby site. */
  record Detach() implements Transition {}
}
