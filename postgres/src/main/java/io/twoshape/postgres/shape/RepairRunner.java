package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;

/**
 * Runs the scripts of {@link ShapeRepairs} in one database, each in its own transaction.
 *
 * @param fence the statement that makes a script fail once its term or epoch is stale
 * @param control as read before any layout, because a script is valid only for that installation
 */
public record RepairRunner(
    SqlSession session, String fence, DriverSchema.ControlRow control, boolean isPrimary) {
  /** Returns whether this database converts the table's rows. */
  public boolean convertsRows(ShapeLayout layout) {
    return isPrimary && !layout.table().isRolledBack() && layout.needsConversion();
  }

  /**
   * Makes the repairs that the other site could not make after a cutover. Its own repairs erase the
   * evidence of rows that need a conversion, and only the primary can queue them.
   */
  public void prepareCutover(ShapeRepairs repairs) {
    repairTriggers(repairs);
    if (convertsRows(repairs.layout()) && !repairs.planKeyReplacement().isEmpty()) {
      reinstallShape(repairs);
    }
    // The standby's copy lacks the marks, without which it would queue every row as the primary.
    markNewPartitions(repairs);
  }

  public void repairTriggers(ShapeRepairs repairs) {
    runScript(repairs.planTriggerRepair(isPrimary, convertsRows(repairs.layout())));
  }

  public void reinstallShape(ShapeRepairs repairs) {
    boolean converts = convertsRows(repairs.layout());
    String reinstallation =
        repairs.planReinstallation(converts ? control.lossFenceId() : 0, isPrimary, converts);
    if (!reinstallation.isEmpty()) {
      runScript(reinstallation + (converts ? repairs.planKeyReplacement() : ""));
    }
  }

  public void markNewPartitions(ShapeRepairs repairs) {
    runScript(repairs.planNewPartitions(convertsRows(repairs.layout())));
  }

  /** Does nothing for an empty {@code script}. */
  public void runScript(String script) {
    if (!script.isEmpty()) {
      session.execute(
          fence
              + ShapeScripts.formatUnchangedCheck("script_epoch", control.scriptEpoch())
              + ShapeScripts.formatUnchangedCheck("loss_fence_id", control.lossFenceId())
              + "SET LOCAL lock_timeout = '500ms'; SELECT twoshape.run_script(?)",
          script);
    }
  }
}
