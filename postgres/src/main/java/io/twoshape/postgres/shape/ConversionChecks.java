package io.twoshape.postgres.shape;

import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds out whether every row has its target shape. A step repeats its gate's check under the
 * table's lock.
 */
public record ConversionChecks(ShapeLayout layout) {
  public static final String UNVERIFIED_REASON =
      "(SELECT 'the rows have not been verified since writes bypassed the trigger; run ''migrate verify''' FROM twoshape.progress WHERE verification_id = 0)";

  /** The oldest rows tend to come first, and a whole scan could take hours. */
  private static final int CHECKED_ROW_COUNT = 100_000;

  /** Their rows take about 50 ms to check. */
  private static final int LOCKED_ENTRY_COUNT_MAX = 10_000;

  /** Returns why contract could delete a value that the target shape lacks. */
  public List<String> listContractBlockers(SqlSession session) {
    return !layout.needsConversion()
        ? List.of()
        : session.queryTexts(
            "SELECT * FROM coalesce(%s, %s) AS reason WHERE reason IS NOT NULL"
                .formatted(formatContractReasons(), UNVERIFIED_REASON));
  }

  /**
   * An update evaluates every check, index and generated column of a row. Returns a finding for
   * each one that would give another result now, or with the driver's settings.
   */
  List<Finding> listExpiredChecks(SqlSession session) {
    return layout.listTranslations().isEmpty()
        ? List.of()
        : Stream.concat(
                Finding.queryFindings(
                    session, Sql.loadScript("conversion-blockers"), layout.stored().quoteName())
                    .stream(),
                listFailingChecks(session).stream())
            .toList();
  }

  private List<Finding> listFailingChecks(SqlSession session) {
    return session
        .queryTexts(
            """
            WITH checks AS MATERIALIZED (SELECT * FROM pg_constraint WHERE coalesce(pg_partition_root(conrelid), conrelid) = ?::regclass AND oid IN (
              SELECT oid FROM pg_constraint, regexp_matches(conbin::text, ':(?:op)?funcid (\\d+)', 'g') AS call
              WHERE coninhcount = 0 AND NOT to_jsonb(pg_constraint) @> '{"conenforced": false}' AND conname !~ '^twoshape_'
                AND (SELECT provolatile <> 'i' FROM pg_proc WHERE pg_proc.oid = call[1]::oid)
              UNION ALL
            """
                + Sql.loadScript("time-dependent-checks")
                + """
            ))
            SELECT format('SELECT %L, %L::text[] FROM (SELECT tableoid, * FROM %s LIMIT %s) AS %I WHERE NOT (%s) LIMIT 1',
                          'expired-check', ARRAY[quote_ident(conname), conrelid::regclass::text],
                          conrelid::regclass, ?::int, relname, pg_get_expr(conbin, conrelid))
            FROM checks JOIN pg_class ON pg_class.oid = conrelid
            """,
            layout.stored().quoteName(),
            CHECKED_ROW_COUNT)
        .stream()
        .flatMap(query -> evaluateCheck(session, query).stream())
        .toList();
  }

  /** A check that cannot be evaluated here is left to the conversion, which reports its error. */
  private static List<Finding> evaluateCheck(SqlSession session, String query) {
    try {
      return Finding.queryFindings(session, query);
    } catch (DatabaseException e) {
      return List.of();
    }
  }

  public boolean isConverted(SqlSession session) {
    return !layout.needsConversion()
        || session.queryBoolean("SELECT " + formatUnconvertedReason() + " IS NULL");
  }

  /**
   * Returns the part of the check that precedes the lock. The queue can be long, so a second pass
   * reads what was queued during the first.
   */
  String formatDualShapePrecondition() {
    return formatSnapshotRecording("first")
        + formatCheck(formatUnconvertedReason())
        + formatSnapshotRecording("second")
        + formatCheck(formatUnconvertedReason(formatLaterEntries("first", Integer.MAX_VALUE - 1)));
  }

  /** A write that leaves its row unconverted adds an entry, so the earlier ones need no check. */
  String formatDualShapeCheck() {
    return formatCheck(
        formatUnconvertedReason(formatLaterEntries("second", LOCKED_ENTRY_COUNT_MAX)));
  }

  private String formatSnapshotRecording(String pass) {
    return "SELECT set_config(%s, pg_current_snapshot()::text, true);\n"
        .formatted(formatSnapshotSetting(pass));
  }

  private String formatLaterEntries(String pass, int countMax) {
    return "twoshape.list_later_entries(current_setting(%s)::pg_snapshot, %s) AS queue"
        .formatted(formatSnapshotSetting(pass), countMax);
  }

  private String formatSnapshotSetting(String pass) {
    return "'twoshape.%s_snapshot_%s'".formatted(pass, layout.table().id());
  }

  /** Under the lock, this spares {@link #formatContractCheck} the rows of a late bulk write. */
  String formatRefinementCheck() {
    return formatCheck(formatRefinementReason());
  }

  private String formatRefinementReason() {
    return "(SELECT 'contract waits for the refinement of the last old-shape writes' FROM twoshape.queue WHERE failure IS NULL AND attempt = %s LIMIT 1)"
        .formatted(layout.migration().attempt());
  }

  /**
   * Text that awaits refinement would stay unparsed. A trigger may have been disabled since the
   * gates were read.
   */
  String formatContractCheck() {
    return formatCheck(
        formatContractReasons()
            + ", "
            + formatRefinementReason()
            + ", (SELECT 'contract waits for a new verification, because writes may have bypassed the trigger' FROM twoshape.progress WHERE verification_id = 0)");
  }

  String formatTriggerFunctionId() {
    return "to_regproc('" + ShapeLayout.formatFunctionSchema(layout.table()) + ".translate_row')";
  }

  private String formatCheck(String reasons) {
    return !layout.needsConversion()
        ? ""
        : "SELECT twoshape.raise_if_present(coalesce(" + reasons + "));\n";
  }

  private String formatContractReasons() {
    return "twoshape.find_disabled_trigger(%1$s), (SELECT 'a new partition is not converted yet' FROM twoshape.list_new_partitions(%1$s) LIMIT 1), (SELECT 'the table''s trigger was altered, so its rows will be scanned again' WHERE twoshape.has_altered_trigger(%3$s)), %4$s, %2$s"
        .formatted(
            layout.stored().formatId(),
            formatUnconvertedReason(),
            formatTriggerFunctionId(),
            formatSubscriptionReason());
  }

  private String formatSubscriptionReason() {
    return "(SELECT 'a subscription writes the table without firing its trigger' WHERE EXISTS (%s))"
        .formatted(
            Sql.loadScript("subscriptions").replace("?::regclass", layout.stored().formatId()));
  }

  private String formatUnconvertedReason() {
    return formatUnconvertedReason("twoshape.queue");
  }

  private String formatUnconvertedReason(String entries) {
    return """
        CASE WHEN NOT EXISTS (SELECT FROM twoshape.progress WHERE attempt = %s AND is_scanned) OR EXISTS (SELECT FROM %s WHERE %s)
        THEN %s END
        """
        .formatted(
            layout.migration().attempt(),
            entries,
            layout.formatUnconvertedEntryCondition() + formatReplacedKeyCondition(),
            Sql.quoteText(
                layout
                    .plan()
                    .locateMessage(
                        "some rows are not converted; correct those that 'migrate rows --failed' lists")));
  }

  /** An entry under a replaced key matches no row, until {@link ShapeRepairs} restarts the scan. */
  private String formatReplacedKeyCondition() {
    return layout.stored().hasUnrecordedKey()
        ? " OR queue.attempt = %s AND %s AND NOT %s"
            .formatted(
                layout.migration().attempt(),
                layout.formatQueueFilter(),
                layout.stored().formatEntryFilter())
        : "";
  }
}
