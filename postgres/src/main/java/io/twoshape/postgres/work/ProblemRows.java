package io.twoshape.postgres.work;

import io.twoshape.core.row.RowProblem;
import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.shape.TranslationFunctions;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.driver.RowSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Lists the rows that need an operator's attention. */
public final class ProblemRows {
  private static final int RANGE_ROW_COUNT = 10_000;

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
    return " WHEN %s AND %s IN (SELECT queue.key FROM twoshape.queue WHERE starts_with(queue.failure, %s)) THEN 'a constraint of the table rejects any update of this row'"
        .formatted(
            layout.formatUnconvertedCondition(),
            layout.stored().formatQueueKey("t"),
            Sql.quoteText(RowConverter.UPDATE_FAILURE));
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
