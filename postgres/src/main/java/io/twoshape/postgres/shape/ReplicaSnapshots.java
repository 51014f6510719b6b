package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;

/**
 * Keeps a physical replica's snapshot from reading unconverted rows. The conversion gate waits only
 * for the primary's snapshots. Each installation creates the schema of the functions anew, so a
 * snapshot that sees it is later than the conversion.
 */
public record ReplicaSnapshots(ShapeLayout layout) {
  private static final String IS_FROZEN =
      """
      SELECT NOT EXISTS (
        SELECT FROM pg_namespace, pg_class AS control
        WHERE nspname = ?::name AND control.oid = 'twoshape.control'::regclass
          AND age(pg_namespace.xmin) BETWEEN 0 AND age(control.relfrozenxid))
      """;

  /** A disconnected replica without a slot leaves no trace, so there is always one row. */
  private static final String OLD_SNAPSHOTS =
      """
      WITH senders AS (
        SELECT pid, backend_xmin FROM pg_stat_activity WHERE datname IS NULL
          AND pid IN (SELECT pid FROM pg_stat_replication)),
      slots AS (SELECT * FROM pg_replication_slots WHERE slot_type = 'physical'),
      holders (message, horizon) AS (
        SELECT format('a transaction on the replica of process %s has a snapshot from before the new shape; '
                      'end it, or turn off hot_standby_feedback there', pid), backend_xmin
        FROM senders
        UNION ALL
        SELECT format('a transaction on the replica of slot %I has a snapshot from before the new shape; '
                      'end it, or drop the slot if that replica is gone', slot_name), xmin
        FROM slots
        UNION ALL
        SELECT format('process %s has a snapshot from before the new shape, so such snapshots on replicas '
                      'cannot be ended; wait for it, or end it', pid), backend_xmin
        FROM pg_stat_activity WHERE datname = current_database())
      SELECT coalesce(
        (SELECT message FROM holders, pg_namespace
         WHERE nspname = ?::name AND age(pg_namespace.xmin) <= age(horizon) ORDER BY age(horizon) DESC LIMIT 1),
        'a transaction from before the new shape is open, so such snapshots on replicas cannot be ended; wait for it')
      """;

  /** Returns the writable view's condition, which runs once per execution. */
  String formatViewCondition() {
    return "twoshape.require_later_snapshot(%s)"
        .formatted(Sql.quoteText(ShapeLayout.formatFunctionSchema(layout.table())));
  }

  /**
   * After contract, a query can read the new columns without the view. So contract waits until the
   * control row, which each epoch writes, is frozen. A replica with hot_standby_feedback keeps that
   * from happening. Any other ends its older snapshots before it replays the freeze.
   */
  public List<String> listContractBlockers(SqlSession session) {
    String schema = ShapeLayout.formatFunctionSchema(layout.table());
    if (!layout.needsConversion() || session.queryBoolean(IS_FROZEN, schema)) {
      return List.of();
    }
    session.execute("VACUUM (FREEZE, SKIP_LOCKED, TRUNCATE false) twoshape.control");
    return session.queryBoolean(IS_FROZEN, schema)
        ? List.of()
        : session.queryTexts(OLD_SNAPSHOTS, schema);
  }
}
