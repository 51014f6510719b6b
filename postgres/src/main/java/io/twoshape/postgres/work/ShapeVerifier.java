package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.shape.TranslationFunctions;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that the two shapes of each row agree, and counts the lossy and the unparsed rows. */
final class ShapeVerifier {
  private ShapeVerifier() {}

  static Findings checkRange(SqlSession session, ShapeLayout layout, KeyRange range) {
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
                        row.getLong(1), 0, row.getLong(2), describeMismatch(row.getString(3))),
                range.listParameters())
            .getFirst();
    return layout.listTranslations().stream()
        .filter(Translation::isDeferred)
        .flatMap(translation -> checkRefinedRows(session, translation, range).stream())
        .reduce(findings, Findings::add);
  }

  private static List<Findings> checkRefinedRows(
      SqlSession session, Translation translation, KeyRange range) {
    return session.queryRows(
        "SELECT %s, t.%s < 0, %s, %s %s"
            .formatted(
                range.table().formatJsonKey("t"),
                translation.origin().quoteName(),
                CatalogColumn.formatReferences("t", translation.sources()),
                CatalogColumn.formatReferences("t", translation.targets()),
                range.formatClauses()),
        row -> {
          String text = row.getString(3);
          List<@Nullable String> targets = new ArrayList<>();
          for (int index = 0; index < translation.targets().size(); index++) {
            targets.add(row.getString(4 + index));
          }
          boolean valid =
              row.getBoolean(2)
                  || targets.equals(translation.keepUnparsed(text))
                  || targets.equals(translation.refineText(text));
          return new Findings(
              0,
              targets.getLast() == null ? 0 : 1,
              0,
              describeMismatch(valid ? null : row.getString(1)));
        },
        range.listParameters());
  }

  private static String describeMismatch(@Nullable String key) {
    return key == null ? "" : "the shapes of row " + key + " disagree";
  }
}
