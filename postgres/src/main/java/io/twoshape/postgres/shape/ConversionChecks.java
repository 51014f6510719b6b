package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.SqlSession;
import java.util.List;

/**
 * Finds out whether every row has its target shape. A step repeats its gate's check under the
 * table's lock.
 */
public record ConversionChecks(ShapeLayout layout) {
  public static final String UNVERIFIED_REASON =
      "(SELECT 'the rows have not been verified since writes bypassed the trigger; run ''migrate verify''' FROM twoshape.progress WHERE verification_id = 0)";

  /** Returns why contract could delete a value that the target shape lacks. */
  public List<String> listContractBlockers(SqlSession session) {
    return layout.listTranslations().isEmpty()
        ? List.of()
        : session.queryTexts(
            "SELECT * FROM coalesce(%s, %s) AS reason WHERE reason IS NOT NULL"
                .formatted(formatContractReasons(), UNVERIFIED_REASON));
  }

  String formatDualShapeCheck() {
    return formatCheck(formatUnconvertedReason());
  }

  /** Text that awaits refinement would stay unparsed. */
  String formatContractCheck() {
    return formatCheck(
        formatContractReasons()
            + ", (SELECT 'contract waits for the refinement of the last old-shape writes' FROM twoshape.queue WHERE failure IS NULL AND attempt = %s LIMIT 1)"
                .formatted(layout.migration().attempt()));
  }

  private String formatCheck(String reasons) {
    return layout.listTranslations().isEmpty()
        ? ""
        : "SELECT twoshape.raise_if_present(coalesce(" + reasons + "));\n";
  }

  private String formatContractReasons() {
    return "twoshape.find_disabled_trigger(%1$s), (SELECT 'a new partition is not converted yet' FROM twoshape.list_new_partitions(%1$s) LIMIT 1), %2$s"
        .formatted(layout.stored().formatId(), formatUnconvertedReason());
  }

  private String formatUnconvertedReason() {
    return """
        CASE WHEN NOT EXISTS (SELECT FROM twoshape.progress WHERE attempt = %s AND is_scanned) OR EXISTS (SELECT FROM twoshape.queue WHERE %s)
        THEN 'some rows are not converted; correct those that ''migrate rows --failed'' lists' END
        """
        .formatted(layout.migration().attempt(), layout.formatUnconvertedEntryCondition());
  }
}
