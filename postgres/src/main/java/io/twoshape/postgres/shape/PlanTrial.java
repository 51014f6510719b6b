package io.twoshape.postgres.shape;

import com.google.common.collect.Streams;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.DropColumn;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;

/** Tests a plan against one database, without changing it. */
public record PlanTrial(SqlSession session, ShapeLayout layout) {
  private static final String SCHEMA = "twoshape_trial";

  /**
   * These are not immutable in general, but they are for text. An inlined stub would be a constant
   * without a collation.
   */
  private static final String TEXT_FUNCTIONS =
      """
      CREATE FUNCTION twoshape_trial.concat(VARIADIC text[]) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN ''; END$$;
      CREATE FUNCTION twoshape_trial.concat_ws(text, VARIADIC text[]) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN ''; END$$;
      SET LOCAL search_path = twoshape_trial, pg_catalog;
      """;

  /** The results of translating a sample of rows. */
  public record Sample(long rowCount, long failedCount, long lossyCount) {
    public static final Sample NONE = new Sample(0, 0, 0);

    public Sample add(Sample other) {
      return new Sample(
          rowCount + other.rowCount,
          failedCount + other.failedCount,
          lossyCount + other.lossyCount);
    }
  }

  /** Returns each property of the table that stops the plan, with its remedy. */
  public List<String> listBlockers() {
    List<String> blockers = new ArrayList<>(listDependents());
    if (layout.stored().key().isEmpty()) {
      blockers.add(
          "table "
              + layout.stored().quoteName()
              + " needs a primary key of built-in types; add one");
    }
    List<String> installed = ShapeScripts.readInstallation(session, layout.table());
    String viewSchema = layout.getViewSchema();
    if (viewSchema.length() > ShapeLayout.NAME_LENGTH_MAX || viewSchema.startsWith("pg_")) {
      blockers.add(
          "the new shape's schema cannot be named " + viewSchema + "; choose a shorter 'to'");
    } else if (!installed.contains(viewSchema)
        && session.queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = ?)", viewSchema)) {
      blockers.add("the new shape's schema " + viewSchema + " already exists; choose another 'to'");
    }
    if (installed.isEmpty()
        && layout.stored().columns().stream()
            .anyMatch(column -> column.name().startsWith(ShapeLayout.COLUMN_PREFIX))) {
      blockers.add(
          "the prefix "
              + ShapeLayout.COLUMN_PREFIX
              + " is reserved; rename the columns that have it");
    }
    return blockers;
  }

  /**
   * Returns what contract would drop or break. The application may add such objects at any time.
   */
  public List<String> listDependents() {
    List<String> retiredNames = new ArrayList<>(layout.table().shape().getColumnNames());
    retiredNames.removeAll(layout.migration().target().getColumnNames());
    return session.queryTexts(
        Sql.loadScript("table-blockers"),
        layout.stored().quoteName(),
        layout.listReplacedColumns().stream().map(CatalogColumn::name).toList(),
        layout.listTranslations().stream()
            .flatMap(translation -> translation.sources().stream())
            .map(CatalogColumn::name)
            .toList(),
        retiredNames);
  }

  /** Returns the functions that seem to name the table in a way that ignores a caller's shape. */
  public List<String> listBoundFunctions() {
    return session.queryTexts(
        """
        SELECT oid::regprocedure FROM pg_proc, regexp_replace(?, '\\W', '.', 'g') AS schema, regexp_replace(?, '\\W', '.', 'g') AS name
        WHERE pronamespace::regnamespace::text !~ '^(pg_|information_schema$|twoshape)'
          AND (prosrc ~* ('\\m' || schema || '"?\\."?' || name || '\\M')
            OR prosrc ~* ('\\m' || name || '\\M') AND proconfig::text ~ 'search_path' AND strpos(proconfig::text, ?) = 0)
        """,
        layout.stored().schema(),
        layout.stored().name(),
        layout.getViewSchema());
  }

  /**
   * Compiles the plan and translates up to {@code rowCountMax} rows. Throws {@link
   * InvalidInputException} if PostgreSQL rejects a type, default or expression.
   */
  public Sample translateSample(int rowCountMax) {
    return session.callAndRollBack(
        () -> {
          if (!DriverSchema.isCreated(session)) {
            session.execute(DriverSchema.formatCreation("", 0, 0, true));
          }
          session.execute("CREATE SCHEMA " + SCHEMA);
          layout.plan().operations().forEach(this::checkColumns);
          List<TranslationFunctions> functions =
              layout.listTranslations().stream()
                  .map(translation -> new TranslationFunctions(SCHEMA, translation))
                  .toList();
          functions.forEach(
              each -> runScript(each.translation().operation(), each.formatCreation()));
          session.execute(TEXT_FUNCTIONS);
          layout.listTranslations().forEach(this::requireImmutable);
          return session
              .queryRows(
                  """
                  SELECT count(*), count(*) FILTER (WHERE 'invalid' = ANY (states)), count(*) FILTER (WHERE 'lossy' = ANY (states) AND 'invalid' <> ALL (states))
                  FROM (SELECT ARRAY[%s]::text[] AS states FROM %s LIMIT ?) AS sample
                  """
                      .formatted(
                          Sql.formatList(functions, each -> each.formatTrial("t")),
                          layout.stored().formatSource()),
                  row -> new Sample(row.getLong(1), row.getLong(2), row.getLong(3)),
                  rowCountMax)
              .getFirst();
        });
  }

  private void checkColumns(PlanOperation operation) {
    if (operation instanceof DropColumn drop && drop.getDefaultValue() != null) {
      runScript(
          operation,
          "SELECT "
              + Sql.quoteValue(drop.getDefaultValue())
              + "::"
              + layout.listSources(drop).getFirst().type());
    }
    for (CatalogColumn target :
        operation.sharesCell() ? List.<CatalogColumn>of() : layout.listTargets(operation)) {
      runScript(
          operation,
          "SELECT %s::regtype; CREATE TABLE %s.sample (value %s); INSERT INTO %2$s.sample VALUES (%4$s)"
              .formatted(
                  Sql.quoteText(target.type()), SCHEMA, target.type(), target.defaultValue()));
      if (session.queryBoolean(
          "SELECT typtype = 'd' FROM pg_type WHERE oid = ?::regtype", target.type())) {
        throw operation
            .getPosition()
            .createError(
                "adding a column of the domain "
                    + target.type()
                    + " could rewrite the table; use its base type");
      }
      String type = CatalogTable.resolveTable(session, "sample", SCHEMA).getColumn("value").type();
      if (layout
          .stored()
          .findColumn(target.name())
          .filter(stored -> !stored.type().equals(type))
          .isPresent()) {
        throw operation
            .getPosition()
            .createError(
                "an earlier attempt gave this column another type than "
                    + type
                    + "; roll back to baseline, and run 'migrate discard'");
      }
      session.execute("DROP TABLE " + SCHEMA + ".sample");
    }
  }

  /**
   * An expression must give the same result in every session, as that of a generated column does.
   */
  private void requireImmutable(Translation translation) {
    for (Direction direction : Direction.values()) {
      Streams.forEachPair(
          OperationToSql.compileOutputs(translation, direction).stream(),
          translation.getOutputs(direction).stream(),
          (expression, output) ->
              runScript(
                  translation.operation(),
                  "CREATE TABLE %s.sample (%s, twoshape_output %s GENERATED ALWAYS AS (%s) STORED); DROP TABLE %1$s.sample"
                      .formatted(
                          SCHEMA,
                          translation.formatParameters(direction),
                          output.type(),
                          expression)));
    }
  }

  /** Inside a function, no text of the plan can end the transaction. */
  private void runScript(PlanOperation operation, String script) {
    try {
      session.execute("SELECT twoshape.run_script(?)", script);
    } catch (DatabaseException e) {
      // These classes are data exceptions, unsupported features, and errors of syntax or names.
      throw e.getSqlState().matches("(22|0A|42|3F).*")
          ? operation
              .getPosition()
              .createError(
                  "PostgreSQL rejects this operation: "
                      + e.getMessage()
                          .replace(
                              "generation expression is not immutable",
                              "an expression depends on the time or on session settings"))
          : e;
    }
  }
}
