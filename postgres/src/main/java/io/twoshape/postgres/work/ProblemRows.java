package io.twoshape.postgres.work;

import io.twoshape.core.row.RowProblem;
import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.shape.NewObjects;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.shape.TranslationFunctions;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.driver.RowSource;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Lists the rows that need an operator's attention. */
public final class ProblemRows {
  private static final int RANGE_ROW_COUNT = 10_000;
  private static final int VIOLATION_COUNT_MAX = 100_000;

  private ProblemRows() {}

  public static void listRows(
      SqlSession session,
      ShapeLayout layout,
      RowProblem problem,
      Consumer<List<RowSource.ProblemRow>> onPage) {
    String reason =
        layout.listTranslations().stream()
            .map(
                translation ->
                    " WHEN "
                        + formatCondition(layout, translation, problem)
                        + " THEN "
                        + Sql.quoteText(describeProblem(translation, problem)))
            .collect(
                Collectors.joining(
                    "",
                    "CASE WHEN false THEN NULL",
                    (problem == RowProblem.FAILED ? formatRejection(layout) : "") + " END"));
    List<String> start = List.of();
    do {
      KeyRange range = KeyRange.findNext(session, layout.stored(), start, RANGE_ROW_COUNT);
      List<RowSource.ProblemRow> rows =
          session.queryRows(
              "SELECT %s, %s %s AND %2$s IS NOT NULL"
                  .formatted(layout.stored().formatJsonKey("t"), reason, range.formatClauses()),
              row -> new RowSource.ProblemRow(row.getString(1), null, row.getString(2)),
              range.listParameters());
      onPage.accept(
          problem == RowProblem.FAILED
              ? addRefinementMismatches(session, layout, range, rows)
              : rows);
      start = range.end();
    } while (!start.isEmpty());
    if (problem == RowProblem.FAILED && !layout.table().isRolledBack()) {
      listViolatingRows(session, layout, onPage);
    }
  }

  private static void listViolatingRows(
      SqlSession session, ShapeLayout layout, Consumer<List<RowSource.ProblemRow>> onPage) {
    for (Map.Entry<String, String> object :
        session.queryRows(
            "SELECT final_name, violation FROM twoshape.new_objects WHERE %s AND NOT is_built AND violation IS NOT NULL"
                .formatted(NewObjects.formatFilter(layout)),
            row -> Map.entry(row.getString(1), row.getString(2)))) {
      // Duplicates can be anywhere, so this query scans the whole table.
      session.setTimeout(Duration.ZERO);
      onPage.accept(
          listViolatingKeys(session, layout, object.getValue(), VIOLATION_COUNT_MAX).stream()
              .map(key -> new RowSource.ProblemRow(key, null, "it violates " + object.getKey()))
              .toList());
    }
  }

  /** Returns the keys of converted rows that meet {@code violation}. */
  static List<String> listViolatingKeys(
      SqlSession session, ShapeLayout layout, String violation, int rowCountMax) {
    return session.queryTexts(
        "SELECT twoshape.query_texts(?)",
        "SELECT %s::text FROM %s WHERE NOT %s AND %s LIMIT %s"
            .formatted(
                layout.stored().formatJsonKey("t"),
                layout.stored().formatSource(),
                layout.formatUnconvertedCondition(),
                violation,
                rowCountMax));
  }

  private static List<RowSource.ProblemRow> addRefinementMismatches(
      SqlSession session, ShapeLayout layout, KeyRange range, List<RowSource.ProblemRow> rows) {
    Map<Object, RowSource.ProblemRow> rowsByKey = new LinkedHashMap<>();
    rows.forEach(row -> rowsByKey.put(row.key(), row));
    for (Translation translation : layout.listTranslations()) {
      if (translation.isDeferred()) {
        String reason =
            translation.operation().getInputNames(Direction.UP)
                + " disagrees with the fields that were split from it";
        RefinedRow.checkRows(session, layout, translation, range).stream()
            .filter(row -> !row.valid())
            .forEach(
                row ->
                    rowsByKey.putIfAbsent(
                        row.key(), new RowSource.ProblemRow(row.key(), null, reason)));
      }
    }
    return List.copyOf(rowsByKey.values());
  }

  private static String formatRejection(ShapeLayout layout) {
    return " WHEN %s AND %s IN (SELECT queue.key FROM twoshape.queue WHERE starts_with(queue.failure, %s) AND %s) THEN 'a constraint of the table rejects any update of this row'"
        .formatted(
            layout.formatUnconvertedCondition(),
            layout.stored().formatQueueKey("t"),
            Sql.quoteText(RowConverter.UPDATE_FAILURE),
            layout.formatQueueFilter());
  }

  private static String formatCondition(
      ShapeLayout layout, Translation translation, RowProblem problem) {
    TranslationFunctions functions = layout.createFunctions(translation);
    String state =
        "CASE WHEN t.%1$s < 0 OR t.%1$s = %2$s THEN %3$s ELSE %4$s END"
            .formatted(
                translation.origin().quoteName(),
                layout.migration().attempt(),
                functions.formatInspection("t"),
                functions.formatTrial("t"));
    return switch (problem) {
      case FAILED -> state + " = 'invalid'";
      case LOSSY -> state + " = 'lossy'";
      case UNPARSED ->
          translation.isDeferred()
              ? "t." + translation.targets().getLast().quoteName() + " IS NOT NULL"
              : "false";
    };
  }

  private static String describeProblem(Translation translation, RowProblem problem) {
    return translation.operation().getInputNames(Direction.UP)
        + switch (problem) {
          case FAILED -> " cannot be translated, or disagrees with the new shape";
          case LOSSY -> " cannot be recovered from the new shape";
          case UNPARSED -> " is unparsed";
        };
  }
}
