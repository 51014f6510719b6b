package io.twoshape.postgres.shape;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.ShardTerm;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Closes the target shape for a rollback that does not get the table's lock, or may not alter a
 * partition. Revoking privileges and replacing functions need neither. {@link ShapeRepairs}
 * replaces the view once it can.
 */
public final class ViewFence {
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  /** With thousands of partitions, the DDL can exceed its timeout or the server's lock table. */
  private static final List<String> FENCED_SQL_STATES =
      List.of(
          DatabaseException.LOCK_NOT_AVAILABLE,
          DatabaseException.QUERY_CANCELED,
          DatabaseException.OUT_OF_MEMORY,
          INSUFFICIENT_PRIVILEGE);

  private final ShardTerm term;

  /** The transactions that used each view just after the fence had committed. */
  private final Map<Integer, List<String>> transactionIdsByTableId = new HashMap<>();

  public ViewFence(ShardTerm term) {
    this.term = term;
  }

  /**
   * Runs {@code transaction}, which plans and installs {@code epoch}, behind a fence if it needs
   * one.
   */
  public void installEpoch(SqlSession session, Epoch epoch, Runnable transaction) {
    Map<ShapeLayout, Installation> writable = new LinkedHashMap<>();
    if (epoch.phase().compareTo(Phase.EXPAND) <= 0) {
      for (ShapeLayout layout : ShapeLayout.listInstalled(session, epoch)) {
        Installation.findInstalled(session, layout.table())
            .filter(Installation::isTargetWritable)
            .ifPresent(installed -> writable.put(layout, installed));
      }
    }
    if (!writable.values().stream().allMatch(Installation::isFenced)) {
      if (tryTransaction(transaction)) {
        return;
      }
      transactionIdsByTableId.clear();
      session.execute(
          term.formatCommand(epoch) + "SELECT twoshape.run_script(?)",
          writable.entrySet().stream()
              .map(entry -> formatFence(entry.getKey(), entry.getValue()))
              .collect(Collectors.joining()));
    }
    writable.keySet().forEach(layout -> requireEndedTransactions(session, layout));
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
    if (!installed.hasCurrentFormat()) {
      // This release's trigger needs objects that are missing, so the earlier one goes on refusing
      // a failed row.
      return formatFence(layout, installed);
    }
    Installation expected = Installation.createExpected(layout);
    return formatFence(layout, expected) + (layout.usesView() ? formatRowFunction(layout) : "");
  }

  private static String formatRowFunction(ShapeLayout layout) {
    return new TriggerFunction(layout, TriggerFunction.selectMode(layout, 0)).formatCreation();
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

  /** Without a view, the row trigger refuses the new shape. */
  private static String formatFence(ShapeLayout layout, Installation installation) {
    return (layout.usesView() ? "" : formatRowFunction(layout))
        + (installation.hasFormat1()
            ? ""
            : formatFlag(layout, true) + new TableTriggers(layout).formatCounterFunctions(true))
        + "SELECT twoshape.revoke_writes(to_regclass(%s)); COMMENT ON SCHEMA %s IS %s;\n"
            .formatted(
                Sql.quoteText(layout.quoteViewName()),
                ShapeLayout.formatFunctionSchema(layout.table()),
                Sql.quoteText(installation.withFence().formatComment()));
  }

  /** Returns false after a failure that a fence avoids. */
  private static boolean tryTransaction(Runnable transaction) {
    try {
      transaction.run();
      return true;
    } catch (DatabaseException e) {
      if (!FENCED_SQL_STATES.contains(e.getSqlState())) {
        throw e;
      }
      return false;
    }
  }

  /**
   * A transaction that already has the view's lock may not notice the fence. pg_dump reads only the
   * view's definition. Without a view, any transaction that has written the table may be such a
   * one.
   */
  private void requireEndedTransactions(SqlSession session, ShapeLayout layout) {
    String holders = " FROM twoshape.list_lock_holders(to_regclass(?))";
    String relation = layout.usesView() ? layout.quoteViewName() : layout.stored().quoteName();
    List<String> transactionIds =
        transactionIdsByTableId.computeIfAbsent(
            layout.table().id(),
            _ ->
                session.queryTexts(
                    """
              SELECT transaction_id %s
              WHERE holder NOT IN (SELECT 'process ' || pid FROM pg_stat_activity WHERE application_name = 'pg_dump')
                AND (? OR transaction_id IN (
                  SELECT virtualtransaction FROM pg_locks
                  WHERE mode = 'RowExclusiveLock' AND coalesce(pg_partition_root(relation), relation) = ?::regclass))
              """
                        .formatted(holders),
                    relation,
                    layout.usesView(),
                    layout.stored().quoteName()));
    List<String> remaining =
        session.queryTexts(
            "SELECT holder" + holders + " WHERE transaction_id = ANY (?) ORDER BY start_time",
            relation,
            transactionIds);
    if (!remaining.isEmpty()) {
      throw new DatabaseException(
          layout
                  .plan()
                  .locateMessage("the rollback waits for a transaction that %s the new shape: ")
                  .formatted(layout.usesView() ? "still uses" : "may still write")
              + remaining.getFirst());
    }
  }
}
