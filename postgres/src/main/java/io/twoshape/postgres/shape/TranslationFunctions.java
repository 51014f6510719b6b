package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The functions of one {@link Translation}, which live in {@code schema}. */
public record TranslationFunctions(String schema, Translation translation) {
  /** Returns the script that creates the functions. */
  String formatCreation() {
    StringBuilder script = new StringBuilder();
    for (Direction direction : Direction.values()) {
      List<String> expressions = OperationToSql.compileOutputs(translation, direction);
      for (int index = 0; index < expressions.size(); index++) {
        // This form binds its names now, and the planner inlines it into its callers.
        script.append(
            "CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE sql STABLE RETURN %s;\n"
                .formatted(
                    formatName(direction, index),
                    translation.formatParameters(direction),
                    translation.getOutputs(direction).get(index).type(),
                    expressions.get(index)));
      }
    }
    return script + formatInspectionFunction();
  }

  /**
   * Returns an expression for the state of row {@code alias}: 'valid', 'lossy', or 'invalid' if its
   * shapes disagree.
   */
  public String formatInspection(String alias) {
    return "%s.inspect_%s(%s)"
        .formatted(
            schema,
            translation.index(),
            CatalogColumn.formatReferences(alias, listInspectedColumns()));
  }

  /** As {@link #formatInspection}, before expand: 'invalid' means that the translation fails. */
  public String formatTrial(String alias) {
    return "%s.inspect_%s(%s%s, 0)"
        .formatted(
            schema,
            translation.index(),
            CatalogColumn.formatReferences(alias, translation.sources()),
            ", NULL".repeat(translation.targets().size()));
  }

  /**
   * Returns statements that compute the outputs in {@code output} from the inputs in {@code input}.
   */
  String formatAssignments(Direction direction, String input, String output) {
    StringBuilder statements = new StringBuilder();
    List<CatalogColumn> outputs = translation.getOutputs(direction);
    for (int index = 0; index < outputs.size(); index++) {
      String call =
          formatName(direction, index)
              + "("
              + CatalogColumn.formatReferences(input, translation.getInputs(direction))
              + ")";
      statements.append(
          "%s.%s := %s;\n"
              .formatted(
                  output,
                  outputs.get(index).quoteName(),
                  outputs.get(index).nullable() ? call : "twoshape.require_value(" + call + ")"));
    }
    return statements.toString();
  }

  /** Compares stored bytes, because some types have no equality and others ignore case or scale. */
  static String formatDifference(List<CatalogColumn> columns, String left, String right) {
    return "record_image_ne(ROW(%s), ROW(%s))"
        .formatted(
            CatalogColumn.formatReferences(left, columns),
            CatalogColumn.formatReferences(right, columns));
  }

  private String formatInspectionFunction() {
    String stored = "inspect_" + translation.index();
    Function<CatalogColumn, String> declare = column -> column.quoteName() + " " + column.type();
    String body =
        """
        <<computed>>
        DECLARE
          twoshape_failure_state text := 'invalid';
          %2$s;
        BEGIN
          IF %1$s < 0 THEN
            %3$s
            RETURN CASE WHEN %6$s THEN 'invalid' ELSE 'valid' END;
          END IF;
          %4$s
          IF %1$s <> 0 AND %7$s THEN
            RETURN 'invalid';
          END IF;
          twoshape_failure_state := 'lossy';
          %5$s
          RETURN CASE WHEN %6$s THEN 'lossy' ELSE 'valid' END;
        EXCEPTION WHEN OTHERS THEN
          RETURN twoshape_failure_state;
        END
        """
            .formatted(
                stored + "." + translation.origin().quoteName(),
                listInspectedColumns().stream().map(declare).collect(Collectors.joining("; ")),
                formatAssignments(Direction.DOWN, stored, "computed"),
                formatAssignments(Direction.UP, stored, "computed"),
                formatAssignments(Direction.DOWN, "computed", "computed"),
                formatDifference(translation.sources(), stored, "computed"),
                // Only Java can check a refined row.
                translation.isDeferred()
                    ? "false"
                    : formatDifference(translation.targets(), stored, "computed"));
    return "CREATE FUNCTION %s.%s(%s) RETURNS text LANGUAGE plpgsql STABLE AS %s;\n"
        .formatted(
            schema, stored, Sql.formatList(listInspectedColumns(), declare), Sql.quoteText(body));
  }

  private List<CatalogColumn> listInspectedColumns() {
    return Stream.of(translation.sources(), translation.targets(), List.of(translation.origin()))
        .flatMap(List::stream)
        .toList();
  }

  private String formatName(Direction direction, int outputIndex) {
    return "%s.%s_%s_%s"
        .formatted(
            schema, direction.name().toLowerCase(Locale.ROOT), translation.index(), outputIndex);
  }
}
