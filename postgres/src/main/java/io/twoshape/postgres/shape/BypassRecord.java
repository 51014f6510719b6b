package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A table's row of twoshape.bypassed_tables. The scan of a running migration repairs a write that
 * passed no trigger, and a source that an earlier attempt derived. But a rollback ends that scan.
 * The row then calls for another.
 */
public record BypassRecord(ShapeLayout layout) {
  /**
   * Returns a statement that must precede any change of the triggers, which erases the evidence.
   */
  public String formatRecording(boolean restartsScan) {
    return layout.listTranslations().isEmpty()
        ? ""
        : "SELECT twoshape.run_script(%s) WHERE twoshape.record_bypass(%s, %s);\n"
                .formatted(
                    Sql.quoteText(restartsScan ? ShapeRepairs.RESTART_SCAN : ""),
                    layout.table().id(),
                    new ConversionChecks(layout).formatTriggerFunctionId())
            + formatAttemptRecording();
  }

  private String formatAttemptRecording() {
    return layout.migration().earlierAttempts().isEmpty()
        ? ""
        : "INSERT INTO twoshape.bypassed_tables AS bypassed VALUES (%s) ON CONFLICT (table_number) DO UPDATE SET bypass_count = bypassed.bypass_count + 1;\n"
            .formatted(layout.table().id());
  }

  /** Returns the condition that the sources of row t may lack a write of its targets. */
  public String formatRepairCondition() {
    return layout.listTranslations().stream()
        .map(
            translation ->
                " OR t.%1$s < 0 AND t.%1$s <> -%2$s"
                    .formatted(translation.origin().quoteName(), layout.migration().attempt()))
        .collect(
            Collectors.joining("", "(" + new RowStamp(layout).formatUntranslatedCondition(), ")"));
  }

  /**
   * Returns how often a bypass was recorded, or 0 if no trigger is left that could repair a row.
   */
  public long queryBypassCount(SqlSession session) {
    return layout.listTranslations().isEmpty()
        ? 0
        : session.queryLong(
            """
            SELECT coalesce(max(bypass_count), 0) FROM twoshape.bypassed_tables
            WHERE table_number = %s AND EXISTS (SELECT FROM pg_trigger WHERE tgfoid = %s)
            """
                .formatted(
                    layout.table().id(), new ConversionChecks(layout).formatTriggerFunctionId()));
  }

  /** Returns a statement that keeps the row if another bypass has followed {@code bypassCount}. */
  public String formatDeletion(long bypassCount) {
    return "DELETE FROM twoshape.bypassed_tables WHERE table_number = %s AND bypass_count = %s"
        .formatted(layout.table().id(), bypassCount);
  }

  public List<String> listDiscardBlockers(SqlSession session) {
    return queryBypassCount(session) == 0
        ? List.of()
        : session.queryTexts(
            "SELECT coalesce(twoshape.find_disabled_trigger(?::regclass), ?)",
            layout.stored().quoteName(),
            "writes to %s may have bypassed the trigger or preceded an amendment, so discard waits for a scan of its rows"
                .formatted(layout.stored().quoteName()));
  }
}
