package io.twoshape.postgres.work;

import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a row's deferred operation, which SQL cannot check.
 *
 * @param valid false if this attempt's derived fields are not those of the row's text
 */
record RefinedRow(String key, boolean unparsed, boolean valid) {
  static List<RefinedRow> checkRows(
      SqlSession session, ShapeLayout layout, Translation translation, KeyRange range) {
    return range.splitBySize(session, translation.listColumns()).stream()
        .flatMap(part -> checkPart(session, layout, translation, part).stream())
        .toList();
  }

  private static List<RefinedRow> checkPart(
      SqlSession session, ShapeLayout layout, Translation translation, KeyRange range) {
    return session.queryRows(
        "SELECT %s, t.%s IS NOT NULL, t.%s IS DISTINCT FROM %s OR NOT %s, %s %s"
            .formatted(
                range.table().formatJsonKey("t"),
                translation.targets().getLast().quoteName(),
                translation.origin().quoteName(),
                layout.migration().attempt(),
                FetchedText.formatCondition(translation.listColumns(), FetchedText.BYTES_MAX),
                Sql.formatList(
                    translation.listColumns(),
                    column -> FetchedText.formatValue("t." + column.quoteName())),
                range.formatClauses()),
        row -> {
          String text = row.getString(4);
          List<@Nullable String> targets = new ArrayList<>();
          for (int index = 0; index < translation.targets().size(); index++) {
            targets.add(row.getString(5 + index));
          }
          return new RefinedRow(
              row.getString(1),
              row.getBoolean(2),
              row.getBoolean(3)
                  || targets.equals(translation.keepUnparsed(text))
                  || targets.equals(translation.refineText(text)));
        },
        range.listParameters());
  }
}
