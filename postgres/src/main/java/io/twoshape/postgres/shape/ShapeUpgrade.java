package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;

/**
 * Replaces the functions, triggers and view that an earlier release generated for a table. The
 * stream takes the primary's script to the standby, because it can change the table's columns.
 */
public record ShapeUpgrade(SqlSession session, ShapeLayout layout) {
  /** Returns false, and does nothing, at the standby or for a current installation. */
  public boolean upgradeTable(RepairRunner runner) {
    if (!runner.isPrimary()
        || Installation.findInstalled(session, layout.table())
            .filter(installed -> !installed.hasCurrentFormat())
            .isEmpty()) {
      return false;
    }
    runner.runScript(
        runner.convertsRows(layout)
            ? planScript(runner.control().lossFenceId(), /* converts= */ true)
                + new ShapeRepairs(session, layout).planKeyReplacement()
            : planScript(0, /* converts= */ false));
    return true;
  }

  /** Throws instead of making clients queue behind a holder of the table's lock. */
  private String planScript(long lossFenceId, boolean converts) {
    Optional<String> holder = TableLock.findHolder(session, layout.stored());
    if (holder.isPresent()) {
      throw new DatabaseException(
          "the upgrade of table %s waits for its lock, whose oldest holder is %s; wait for it or, if transactions always overlap, raise twoshape.control.lock_timeout_ms"
              .formatted(layout.stored().quoteName(), holder.get()));
    }
    return TableLock.formatLock(layout)
        + new BypassRecord(layout).formatRecording(converts)
        + formatChanges(lossFenceId)
        + "SELECT twoshape.send_upgrade_script(%s);\n".formatted(Sql.quoteText(formatChanges(0)));
  }

  private String formatChanges(long lossFenceId) {
    RetiredColumns retired = new RetiredColumns(layout);
    return retired.formatSwitch(/* refusesReads= */ false)
        + new ShapeScripts(session, retired.projectLayout(/* refusesReads= */ false))
            .formatInstallation(lossFenceId);
  }
}
