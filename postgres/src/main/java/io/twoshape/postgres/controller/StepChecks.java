package io.twoshape.postgres.controller;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.CleanupScript;
import io.twoshape.postgres.shape.PlanDryRun;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.work.PendingEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Makes a database check the preconditions of a step itself. The gates may have inspected a later
 * state of it, which a restore has discarded.
 */
final class StepChecks {
  /** Contract drops the fenced functions, and its count says nothing about the next migration. */
  private static final String FENCE_REMOVAL =
      "UPDATE twoshape.control SET loss_fence_id = 0, is_loss_checked = false;\n";

  private static final String OBJECT_CHECK =
      """
      SELECT twoshape.raise_if_present(final_name || ' is not built yet')
      FROM twoshape.new_objects JOIN twoshape.progress USING (attempt) WHERE NOT is_built;
      """;

  private StepChecks() {}

  /** Returns the statements that fail the transaction of {@code pending} if it must wait. */
  static String formatChecks(PendingEpoch pending) {
    Epoch epoch = pending.epoch();
    return pending.findPurgedTable().map(StepChecks::formatPurgeCheck).orElse("")
        + (pending.isReplay() && pending.opensTargetShape() ? OBJECT_CHECK : "")
        + epoch.tables().stream().map(StepChecks::formatTableCheck).collect(Collectors.joining())
        + (epoch.tables().stream().anyMatch(Table::isContracted) ? FENCE_REMOVAL : "");
  }

  private static String formatPurgeCheck(Table table) {
    return """
      SELECT twoshape.raise_if_present('the purge has not finished in this database')
      WHERE EXISTS (SELECT FROM twoshape.queue WHERE attempt = %s)
        OR EXISTS (SELECT FROM pg_constraint WHERE starts_with(conname, %s) AND NOT convalidated);
      """
        .formatted(
            Objects.requireNonNull(table.migration()).attempt(),
            Sql.quoteText(ShapeScripts.CONSTRAINT_PREFIX));
  }

  private static String formatTableCheck(Table table) {
    String isInstalled =
        "obj_description(to_regnamespace(%s), 'pg_namespace') IS NOT NULL"
            .formatted(Sql.quoteText(ShapeLayout.formatFunctionSchema(table)));
    if (table.migration() == null) {
      String problem =
          "table %s still has the triggers of a migration that has ended, and the database has no record of its plan; restore a backup from after its contract or discard"
              .formatted(table.name());
      return "SELECT twoshape.raise_if_present(%s) WHERE %s;\n"
          .formatted(Sql.quoteText(problem), isInstalled);
    }
    return table.isContracted() && !table.acceptedLoss()
        ? """
      SELECT twoshape.raise_if_present(CASE WHEN lossy_count > 0 AND verification_id = %s
        THEN format('contract would lose an old value in %%s row(s), which ''migrate rows --lossy'' lists; write their right values in the new shape or, to accept the loss, run UPDATE twoshape.control SET is_loss_checked = true', lossy_count)
        ELSE 'contract waits for a count of this database''s lossy rows' END)
      FROM twoshape.control, twoshape.progress WHERE NOT is_loss_checked AND %s;
      """
            .formatted(ShapeScripts.SOURCE_FENCE_ID, isInstalled)
        : "";
  }

  /** Throws if an object depends on what a replayed contract, discard or cleanup would remove. */
  static void requireNoDependents(SqlSession session, PendingEpoch pending) {
    Epoch recorded = pending.recorded().orElse(null);
    // The gate of a discard may have waited for the repair of a bypass that a restore has undone.
    if (recorded == null
        || !(pending.isReplay()
            || (recorded.tables().stream().anyMatch(Table::isRolledBack)
                && session.queryBoolean("SELECT EXISTS (TABLE twoshape.bypassed_tables)")))) {
      return;
    }
    List<String> blockers = new ArrayList<>();
    List<ShapeLayout> layouts = ShapeLayout.listInstalled(session, recorded);
    List<ShapeLayout> running =
        layouts.stream()
            .filter(layout -> Transitions.listChangingTables(recorded).contains(layout.table()))
            .toList();
    for (ShapeLayout layout : layouts) {
      Table next = Objects.requireNonNull(pending.epoch().findTable(layout.table().name()));
      if (next.isContracted()) {
        blockers.addAll(new PlanDryRun(session, layout, running).listDependents());
      } else if (next.migration() != null
          && next.migration().stage() == Migration.Stage.DISCARDED) {
        blockers.addAll(new PlanDryRun(session, layout, List.of(layout)).listDiscardBlockers());
      }
    }
    for (Table table : recorded.tables()) {
      Table next = pending.epoch().findTable(table.name());
      if (table.needsCleanup() && next != null && next.cleanedUp()) {
        blockers.addAll(new CleanupScript(session, table).listBlockers());
      }
    }
    if (!blockers.isEmpty()) {
      throw new DatabaseException(blockers.getFirst());
    }
  }
}
