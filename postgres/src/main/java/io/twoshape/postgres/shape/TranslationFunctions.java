package io.twoshape.postgres.shape;

import com.google.common.collect.Streams;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.Transform;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The functions of one {@link Translation}, which live in {@code schema}. */
public record TranslationFunctions(String schema, Translation translation) {
  private static final String RECOVERY = "recover";
  private static final String DERIVATION = "derive";

  /** Returns the script that creates the functions. */
  String formatCreation() {
    StringBuilder script = new StringBuilder();
    for (Direction direction : Direction.values()) {
      script.append(
          formatFunctions(
              direction.name(), direction, OperationToSql.compileOutputs(translation, direction)));
    }
    // A column's name may be that of a variable of PL/pgSQL, such as found.
    Translation renamed =
        new Translation(
            translation.index(),
            translation.operation(),
            renameColumns(translation.sources(), "source_"),
            renameColumns(translation.targets(), "target_"),
            translation.origin());
    return script
        + formatFunctions(RECOVERY, Direction.DOWN, OperationToSql.compileRecovery(translation))
        + new TranslationFunctions(schema, renamed).formatInspectionFunction();
  }

  /**
   * Creates a function from a row of {@code table} to each target. Unlike a column, a row has no
   * collation to pass on.
   */
  String formatDerivationFunctions(String table) {
    return translation.targets().stream()
        .map(
            target ->
                "CREATE FUNCTION %s(stored %s) RETURNS %s LANGUAGE plpgsql STABLE COST 1 AS %s;\n"
                    .formatted(
                        formatName(DERIVATION, translation.targets().indexOf(target)),
                        table,
                        target.type(),
                        Sql.quoteText(
                            "BEGIN %s RETURN stored.%s; END"
                                .formatted(
                                    formatAssignments(Direction.UP, "stored", "stored"),
                                    target.quoteName()))))
        .collect(Collectors.joining());
  }

  /** Returns an expression that computes {@code target} from the sources of row {@code alias}. */
  String formatDerivation(CatalogColumn target, String alias) {
    return formatName(DERIVATION, translation.targets().indexOf(target)) + "(" + alias + ".*)";
  }

  /** This form binds its names now, and the planner inlines it into its callers. */
  private String formatFunctions(String prefix, Direction direction, List<String> expressions) {
    Optional<TypeChange> generated = TypeChange.findGenerated(translation, direction);
    if (generated.isPresent()) {
      return generated.get().formatCreation(formatName(prefix, 0), direction);
    }
    return Streams.mapWithIndex(
            expressions.stream(),
            (expression, index) ->
                """
                CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE sql STABLE RETURN %s;
                SELECT twoshape.pin_output_settings(%s);
                """
                    .formatted(
                        formatName(prefix, index),
                        widenSources().formatParameters(direction),
                        translation.getOutputs(direction).get((int) index).type(),
                        expression,
                        Sql.quoteText(formatName(prefix, index))))
        .collect(Collectors.joining());
  }

  /** CEL reads every integer as a bigint. A default can then pass one that its column rejects. */
  private Translation widenSources() {
    return new Translation(
        translation.index(),
        translation.operation(),
        translation.sources().stream()
            .map(
                source ->
                    translation.operation() instanceof Transform
                            && source.type().matches("smallint|integer")
                        ? new CatalogColumn(
                            source.name(), "bigint", source.nullable(), source.defaultValue())
                        : source)
            .toList(),
        translation.targets(),
        translation.origin());
  }

  /** Returns a script that fails if an expression of the created functions has read the clock. */
  String formatLiteralChecks() {
    StringBuilder script = new StringBuilder();
    for (Direction direction : Direction.values()) {
      List<String> expressions = OperationToSql.compileOutputs(translation, direction);
      for (int index = 0; index < expressions.size(); index++) {
        script.append(
            "SELECT twoshape.require_absolute_literals(%s, %s);\n"
                .formatted(
                    Sql.quoteText(formatName(direction.name(), index)),
                    Sql.quoteText(expressions.get(index))));
      }
    }
    return script.toString();
  }

  private static List<CatalogColumn> renameColumns(List<CatalogColumn> columns, String prefix) {
    return columns.stream()
        .map(
            column ->
                new CatalogColumn(
                    prefix + columns.indexOf(column),
                    column.type(),
                    column.nullable(),
                    column.defaultValue()))
        .toList();
  }

  /**
   * Returns an expression for the state of row {@code alias}: 'valid', 'lossy', or 'invalid' if its
   * shapes disagree.
   */
  public String formatInspection(String alias) {
    return "%s.inspect_%s(%s) COLLATE \"C\""
        .formatted(
            schema,
            translation.index(),
            CatalogColumn.formatReferences(alias, listInspectedColumns()));
  }

  /** As {@link #formatInspection}, before expand: 'invalid' means that the translation fails. */
  public String formatTrial(String alias) {
    return "%s.inspect_%s(%s%s, 0) COLLATE \"C\""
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
    return formatAssignments(direction.name(), direction, input, output);
  }

  private String formatAssignments(
      String prefix, Direction direction, String input, String output) {
    return translation.getOutputs(direction).stream()
        .map(column -> formatAssignment(prefix, direction, column, input, output))
        .collect(Collectors.joining());
  }

  /** As {@link #formatAssignments}, for the one output {@code column}. */
  String formatAssignment(Direction direction, CatalogColumn column, String input, String output) {
    return formatAssignment(direction.name(), direction, column, input, output);
  }

  private String formatAssignment(
      String prefix, Direction direction, CatalogColumn column, String input, String output) {
    return "%s.%s := %s;\n"
        .formatted(output, column.quoteName(), formatOutput(prefix, direction, column, input));
  }

  /** Returns an expression that computes {@code column} from the inputs in row {@code alias}. */
  public String formatOutput(Direction direction, CatalogColumn column, String alias) {
    return formatOutput(direction.name(), direction, column, alias);
  }

  private String formatOutput(
      String prefix, Direction direction, CatalogColumn column, String alias) {
    String call =
        "%s(%s)"
            .formatted(
                formatName(prefix, translation.getOutputs(direction).indexOf(column)),
                CatalogColumn.formatReferences(alias, translation.getInputs(direction)));
    return column.nullable() ? call : "twoshape.require_value(" + call + ")";
  }

  /**
   * As {@link #formatInspection} for a converted row, but it calls that function only if the
   * inlined translation does not return the stored bytes. So it can fail where that cannot.
   */
  public String formatQuickInspection(String alias) {
    return "CASE WHEN CASE WHEN %s.%s < 0 THEN %s ELSE %s END THEN 'valid' ELSE %s END"
        .formatted(
            alias,
            translation.origin().quoteName(),
            formatAgreement(Direction.DOWN.name(), Direction.DOWN, alias),
            // Unparsed text is never lossy, and only Java can check a refined row.
            translation.isDeferred()
                ? "true"
                : formatAgreement(Direction.UP.name(), Direction.UP, alias)
                    + " AND "
                    + formatAgreement(RECOVERY, Direction.DOWN, alias),
            formatInspection(alias));
  }

  private String formatAgreement(String prefix, Direction direction, String alias) {
    List<CatalogColumn> outputs = translation.getOutputs(direction);
    return "record_image_eq(ROW(%s), ROW(%s))"
        .formatted(
            CatalogColumn.formatReferences(alias, outputs),
            Sql.formatList(outputs, column -> formatOutput(prefix, direction, column, alias)));
  }

  /** Compares stored bytes, because some types have no equality and others ignore case or scale. */
  static String formatDifference(List<CatalogColumn> columns, String left, String right) {
    if (!columns.isEmpty() && columns.stream().allMatch(CatalogColumn::isText)) {
      // An array is cheaper to prepare than a row.
      return "(%s <> %s)"
          .formatted(
              CatalogColumn.formatTextArray(left, columns),
              CatalogColumn.formatTextArray(right, columns));
    }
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
                listInspectedColumns().stream()
                    .map(
                        column ->
                            declare.apply(column) + " := " + stored + "." + column.quoteName())
                    .collect(Collectors.joining("; ")),
                formatAssignments(Direction.DOWN, stored, "computed"),
                formatAssignments(Direction.UP, stored, "computed"),
                formatAssignments(RECOVERY, Direction.DOWN, "computed", "computed"),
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

  String formatName(String prefix, long outputIndex) {
    return "%s.%s_%s_%s"
        .formatted(schema, prefix.toLowerCase(Locale.ROOT), translation.index(), outputIndex);
  }
}
