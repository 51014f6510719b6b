package io.twoshape.postgres.copy;

import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The primary's snapshot at the start of the slot. A session of its own holds it, and outlives the
 * process that has opened it.
 */
record CopySnapshot(String name, String contents, String slotLsn) {
  private static final Logger LOG = LoggerFactory.getLogger(CopySnapshot.class);

  /** It names no term, so that the next term leaves the session running. */
  private static final String HOLDER_NAME = "twoshape snapshot";

  /** What SET TRANSACTION SNAPSHOT reports for a snapshot that is gone or another database's. */
  private static final Set<String> LOST_STATES = Set.of("42704", "22023", "55000", "0A000");

  static final String END_HOLDER =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE datname = current_database() AND usename = session_user AND application_name = '%s';
      """
          .formatted(HOLDER_NAME);

  /** Creates the slot, which waits for the server's running write transactions. */
  static CopySnapshot createSlot(SqlSession replication, String slotName) {
    List<String> slot =
        replication
            .queryRows(
                "CREATE_REPLICATION_SLOT %s LOGICAL pgoutput (SNAPSHOT 'export'%s)"
                    .formatted(
                        Sql.quoteName(slotName),
                        ServerVersion.readVersion(replication).hasFailoverSlots()
                            ? ", FAILOVER"
                            : ""),
                row -> List.of(row.getString("snapshot_name"), row.getString("consistent_point")))
            .getFirst();
    return startHolder(replication.getUrl(), slotName, slot.getFirst(), slot.getLast());
  }

  /** The slot's own export would end with its connection, so the holder exports it again. */
  private static CopySnapshot startHolder(
      DatabaseUrl url, String slotName, String exportedName, String slotLsn) {
    SqlSession holder = new SqlSession(url, HOLDER_NAME, Duration.ofMinutes(1));
    CopySnapshot snapshot;
    try {
      snapshot =
          holder
              .queryRows(
                  formatImport(exportedName) + "SELECT pg_export_snapshot(), pg_current_snapshot()",
                  row -> new CopySnapshot(row.getString(1), row.getString(2), slotLsn))
              .getFirst();
    } catch (DatabaseException e) {
      holder.close();
      throw e;
    }
    Thread.startVirtualThread(
        () -> {
          try (holder) {
            holder.setTimeout(Duration.ZERO);
            holder.execute("SELECT twoshape.hold_snapshot(?, ?::pg_lsn)", slotName, slotLsn);
          } catch (DatabaseException e) {
            LOG.debug("the holder of snapshot {} has ended: {}", snapshot.name, e.getMessage());
          }
        });
    return snapshot;
  }

  private static String formatImport(String name) {
    return "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT %s; "
        .formatted(Sql.quoteText(name));
  }

  /** Returns the statements that start a transaction with this snapshot, or fail. */
  String formatBegin() {
    return formatImport(name)
        + "SELECT twoshape.raise_if_present('the copy''s snapshot is lost') WHERE pg_current_snapshot()::text <> %s; "
            .formatted(Sql.quoteText(contents));
  }

  boolean isHeld(SqlSession primary) {
    try {
      primary.execute(formatBegin() + "COMMIT");
      return true;
    } catch (DatabaseException e) {
      primary.close();
      if (LOST_STATES.contains(e.getSqlState())) {
        return false;
      }
      throw e;
    }
  }

  /** Returns whether the slot still has every change after this snapshot. */
  boolean hasSlot(SqlSession primary, String slotName) {
    return primary.queryBoolean("SELECT twoshape.is_slot_at(?, ?::pg_lsn)", slotName, slotLsn);
  }
}
