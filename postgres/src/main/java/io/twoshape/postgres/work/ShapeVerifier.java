package io.twoshape.postgres.work;

import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.shape.TranslationFunctions;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks that the two shapes of each row agree, and counts the lossy and the unparsed rows. */
final class ShapeVerifier {
  private ShapeVerifier() {}

  static Findings checkRange(SqlSession session, ShapeLayout layout, KeyRange range) {
    return checkRange(
        session, layout, range, RangeSummary.querySummary(session, layout, range, false));
  }

  static Findings checkRange(
      SqlSession session, ShapeLayout layout, KeyRange range, Optional<RangeSummary> summary) {
    return summary
        .flatMap(RangeSummary::findings)
        .orElseGet(() -> inspectRows(session, layout, range));
  }

  private static Findings inspectRows(SqlSession session, ShapeLayout layout, KeyRange range) {
    String schema = ShapeLayout.formatFunctionSchema(layout.table());
    Findings findings =
        session
            .queryRows(
                """
                SELECT count(*), count(*) FILTER (WHERE 'lossy' = ANY (twoshape_states)),
                  min(%s::text) FILTER (WHERE %s OR 'invalid' = ANY (twoshape_states))
                FROM (SELECT t.*, ARRAY[%s]::text[] AS twoshape_states %s OFFSET 0) AS t
                """
                    .formatted(
                        layout.stored().formatJsonKey("t"),
                        layout.formatUnconvertedCondition(),
                        Sql.formatList(
                            layout.listTranslations(),
                            translation ->
                                new TranslationFunctions(schema, translation)
                                    .formatInspection("t")),
                        range.formatClauses()),
                row ->
                    new Findings(
                        row.getLong(1),
                        0,
                        row.getLong(2),
                        describeMismatch(layout, row.getString(3))),
                range.listParameters())
            .getFirst();
    return layout.listTranslations().stream()
        .filter(Translation::isDeferred)
        .flatMap(translation -> RefinedRow.checkRows(session, layout, translation, range).stream())
        .map(
            row ->
                new Findings(
                    0,
                    row.unparsed() ? 1 : 0,
                    0,
                    describeMismatch(layout, row.valid() ? null : row.key())))
        .reduce(findings, Findings::add);
  }

  private static String describeMismatch(ShapeLayout layout, @Nullable String key) {
    return key == null
        ? ""
        : layout.plan().locateMessage("the shapes of row ")
            + key
            + " disagree ('migrate rows --failed' lists such rows, and 'migrate amend' with the same plan, in phase expand, converts every row again)";
  }
}
