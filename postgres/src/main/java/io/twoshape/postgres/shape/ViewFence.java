package io.twoshape.postgres.shape;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.ShardTerm;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Closes the target shape for a rollback that does not get the table's lock, or may not alter a
 * partition. Revoking privileges and replacing functions need neither. {@link ShapeRepairs}
 * replaces the view once it can.
 */
public final class ViewFence {
  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  private final ShardTerm term;

  /** The transactions that used the view just after the fence had committed. */
  private @Nullable List<String> transactionIds;

  public ViewFence(ShardTerm term) {
    this.term = term;
  }

  /**
   * Runs {@code transaction}, which plans and installs {@code epoch}, behind a fence if it needs
   * one.
   */
  public void installEpoch(SqlSession session, Epoch epoch, Runnable transaction) {
    List<ShapeLayout> layouts =
        epoch.phase().compareTo(Phase.EXPAND) > 0
            ? List.of()
            : ShapeLayout.listInstalled(session, epoch);
    for (ShapeLayout layout : layouts) {
      Installation installed = Installation.findInstalled(session, layout.table()).orElse(null);
      if (installed == null || !installed.isTargetWritable()) {
        continue;
      }
      if (!installed.isFenced()) {
        if (tryTransaction(transaction)) {
          return;
        }
        transactionIds = null;
        session.execute(
            term.formatCommand(epoch) + "SELECT twoshape.run_script(?)",
            formatFence(layout, installed));
      }
      requireEndedTransactions(session, layout);
    }
    transaction.run();
  }

  public static boolean hasFencedView(SqlSession session, Epoch epoch) {
    return epoch.tables().stream()
        .filter(Table::hasTwoReadableShapes)
        .flatMap(table -> Installation.findInstalled(session, table).stream())
        .anyMatch(Installation::isFenced);
  }

  /** Returns the epoch's script for a fenced view. It repeats the fence, for the standby. */
  static String formatClosing(ShapeLayout layout, Installation installed) {
    if (!installed.hasStamp()) {
      // This release's trigger needs the stamp, so the earlier one goes on refusing a failed row.
      return formatFence(layout, installed);
    }
    Installation expected = Installation.createExpected(layout);
    return formatFence(layout, expected)
        + new TriggerFunction(layout, expected.mode()).formatCreation();
  }

  /** The planner inlines this function, and plans again when it is replaced. */
  static String formatFlag(ShapeLayout layout, boolean fenced) {
    return "CREATE OR REPLACE FUNCTION %s.is_fenced() RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE RETURN %s;\n"
        .formatted(ShapeLayout.formatFunctionSchema(layout.table()), fenced);
  }

  /** Behind the fence, an untranslatable write succeeds and leaves outdated targets. */
  static String formatRowCondition(ShapeLayout layout, String origin) {
    return "(NOT %1$s.is_fenced() OR %2$s <> %3$s OR twoshape.refuse_failed_row(%2$s))"
        .formatted(
            ShapeLayout.formatFunctionSchema(layout.table()), origin, Translation.FAILED_ORIGIN);
  }

  /**
   * Returns a trigger's statement for the roles that need no grant. Only they pay for reading
   * pg_locks.
   */
  static String formatWriteCheck(String viewName) {
    return """
        IF has_any_column_privilege(to_regclass(%1$s), 'INSERT, UPDATE') AND twoshape.has_write_lock(%1$s) THEN
          RAISE 'the new shape is read-only after a rollback' USING ERRCODE = 'object_not_in_prerequisite_state';
        END IF;
        """
        .formatted(Sql.quoteText(viewName));
  }

  private static String formatFence(ShapeLayout layout, Installation installation) {
    return (installation.hasFormat1()
            ? ""
            : formatFlag(layout, true) + new TableTriggers(layout).formatCounterFunctions(true))
        + "SELECT twoshape.revoke_writes(to_regclass(%s)); COMMENT ON SCHEMA %s IS %s;\n"
            .formatted(
                Sql.quoteText(layout.quoteViewName()),
                ShapeLayout.formatFunctionSchema(layout.table()),
                Sql.quoteText(installation.withFence().formatComment()));
  }

  /** Returns false after a lock timeout, or if the role lacks a privilege. */
  private static boolean tryTransaction(Runnable transaction) {
    try {
      transaction.run();
      return true;
    } catch (DatabaseException e) {
      if (!List.of(LOCK_NOT_AVAILABLE, INSUFFICIENT_PRIVILEGE).contains(e.getSqlState())) {
        throw e;
      }
      return false;
    }
  }

  /**
   * A transaction that already has the view's lock may not notice the fence. pg_dump reads only the
   * view's definition.
   */
  private void requireEndedTransactions(SqlSession session, ShapeLayout layout) {
    String holders = " FROM twoshape.list_lock_holders(to_regclass(?))";
    if (transactionIds == null) {
      transactionIds =
          session.queryTexts(
              "SELECT transaction_id"
                  + holders
                  + " WHERE holder NOT IN (SELECT 'process ' || pid FROM pg_stat_activity WHERE application_name = 'pg_dump')",
              layout.quoteViewName());
    }
    List<String> remaining =
        session.queryTexts(
            "SELECT holder" + holders + " WHERE transaction_id = ANY (?) ORDER BY start_time",
            layout.quoteViewName(),
            transactionIds);
    if (!remaining.isEmpty()) {
      throw new DatabaseException(
          "the rollback waits for a transaction that still uses the new shape: "
              + remaining.getFirst());
    }
  }
}
