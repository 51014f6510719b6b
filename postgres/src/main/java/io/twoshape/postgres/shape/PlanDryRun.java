package io.twoshape.postgres.shape;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.twoshape.core.schema.Migration;
import io.twoshape.plan.TableDeclarations.ColumnOptions;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.operation.AddColumn;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.DropColumn;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.SplitColumn;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.check.Severity;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.function.PositionalFunctions;
import io.twoshape.postgres.function.ShapeChange;
import io.twoshape.postgres.function.WholeRowTriggers;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tests a plan against one table, without changing it. {@code planLayouts} has all of the plan's
 * tables.
 */
public record PlanDryRun(SqlSession session, ShapeLayout layout, List<ShapeLayout> planLayouts) {
  static final String SCHEMA = "twoshape_trial";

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

  /** Returns each property of the table that stops the plan, including those that it waives. */
  public List<Finding> listFindings() {
    List<Finding> findings =
        new ArrayList<>(
            layout.usesView() ? listViewFindings() : new TableAccess(layout).listFindings());
    if (!layout.usesView() && !findings.isEmpty()) {
      // The remedies of the other findings would be in vain.
      return findings;
    }
    findings.addAll(0, listDependentFindings());
    if (layout.stored().key().isEmpty()) {
      findings.add(Check.PRIMARY_KEY.createFinding(layout.stored().quoteName()));
    }
    if (Installation.findInstalled(session, layout.table()).isEmpty()
        && !layout.listAddedColumns().isEmpty()) {
      findings.add(Check.RESERVED_PREFIX.createFinding(ShapeLayout.COLUMN_PREFIX));
    }
    // The other findings include a table that the role may not read.
    if (findings.stream().allMatch(finding -> finding.check().getSeverity() == Severity.WARNING)) {
      findings.addAll(new ConversionChecks(layout).listExpiredChecks(session));
      findings.addAll(new NewObjects(session, layout, planLayouts).listFindings());
      findings.addAll(listNaturalJoins());
      ClockDefaultCheck clockDefaults = new ClockDefaultCheck(layout);
      if (!clockDefaults.listCandidates().isEmpty()) {
        findings.addAll(callWithDriverSchema(() -> clockDefaults.listFindings(session)));
      }
    }
    return findings;
  }

  /**
   * The later table of each pair has the finding. A dropped column can need a stamp at contract.
   */
  private List<Finding> listNaturalJoins() {
    List<String> stamped =
        planLayouts.stream()
            .filter(each -> each.findStamp().isPresent() || !each.listReplacedColumns().isEmpty())
            .map(each -> each.stored().quoteName())
            .toList();
    int index = stamped.indexOf(layout.stored().quoteName());
    return index <= 0
        ? List.of()
        : Finding.queryFindings(
            session,
            Sql.loadScript("natural-joins"),
            stamped.get(index),
            stamped.subList(0, index));
  }

  private List<Finding> listViewFindings() {
    List<Finding> findings =
        new ArrayList<>(
            Finding.queryFindings(
                session,
                Sql.loadScript("implicit-function-blockers"),
                layout.stored().quoteName(),
                listRemovedNames()));
    Optional<Installation> installed = Installation.findInstalled(session, layout.table());
    String viewSchema = layout.getViewSchema();
    if (viewSchema.length() > ShapeLayout.NAME_LENGTH_MAX || viewSchema.startsWith("pg_")) {
      findings.add(Check.SHAPE_SCHEMA_NAME.createFinding(viewSchema));
    } else if (!installed.map(Installation::viewSchema).equals(Optional.of(viewSchema))
        && session.queryBoolean(
            // A discarded shape's name is free again.
            "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = ? AND NOT EXISTS (SELECT FROM pg_views WHERE schemaname = nspname AND viewname = ? AND definition ~ 'twoshape.refuse_retired_shape'))",
            viewSchema,
            layout.stored().name())) {
      findings.add(Check.SHAPE_SCHEMA_EXISTS.createFinding(viewSchema));
    }
    return findings;
  }

  /**
   * Returns what contract would drop or break. The application may add such objects at any time.
   */
  public List<String> listDependents() {
    List<String> blockers = new ArrayList<>(listBlockers(listDependentFindings()));
    blockers.addAll(new NewObjects(session, layout, planLayouts).listContractBlockers());
    return blockers;
  }

  private List<String> listBlockers(List<Finding> findings) {
    return new Waivers(layout.plan().listWaivers()).listBlockers(findings);
  }

  private List<Finding> listDependentFindings() {
    List<String> changedNames = layout.listColumnNames(Direction.UP);
    List<Translation> translations = layout.listTranslations();
    List<Finding> findings =
        new ArrayList<>(
            Finding.queryFindings(
                session,
                Sql.loadScript("table-blockers"),
                layout.stored().quoteName(),
                layout.listReplacedColumns().stream().map(CatalogColumn::name).toList(),
                translations.stream()
                    .flatMap(translation -> translation.sources().stream())
                    .map(CatalogColumn::name)
                    .toList(),
                changedNames,
                listReusedNames(),
                changesColumns(),
                (layout.usesView() || layout.findNewTableName().isPresent())
                    && layout.migration().stage() == Migration.Stage.EXPANDED,
                readInstalledViewSchema(),
                ShapeLayout.getUnqualifiedName(layout.table())));
    findings.addAll(listPositionalFindings(getTargetSchema()));
    if (!translations.isEmpty()) {
      findings.addAll(
          new WholeRowTriggers(session, layout.stored().quoteName()).listEarlyTriggers());
    }
    findings.addAll(
        Finding.queryFindings(
            session, Sql.loadScript("subscriptions"), layout.stored().quoteName()));
    layout
        .listConflictingNames()
        .forEach(name -> findings.add(Check.COLUMN_NAME_CONFLICT.createFinding(name)));
    new TableReplacement(layout)
        .findProblem(session)
        .map(problem -> problem.substring(0, problem.lastIndexOf("; ")))
        .ifPresent(
            cause ->
                findings.add(Check.TABLE_REPLACED.createFinding(layout.table().name(), cause)));
    // An amendment may have to drop the view, which contract keeps.
    findings.addAll(
        listDependents(
            layout.listBookkeepingColumns(),
            layout.migration().stage() == Migration.Stage.EXPANDED));
    // Contract replaces the foreign keys of the plan's own tables.
    if (findings.stream().anyMatch(finding -> finding.check() == Check.COLUMN_DEPENDENT)) {
      List<String> foreignKeys =
          planLayouts.stream()
              .flatMap(
                  each -> new NewObjects(session, each, planLayouts).describeForeignKeys().stream())
              .toList();
      findings.removeIf(
          finding ->
              finding.check() == Check.COLUMN_DEPENDENT && foreignKeys.contains(finding.object()));
    }
    OperationSteps.listSteps(layout).forEach(steps -> steps.adjustFindings(session, findings));
    IntegerWidening.listWidenings(layout)
        .forEach(widening -> widening.adjustReferenceFindings(session, planLayouts, findings));
    return findings;
  }

  /** Judges the functions in which the table's name leads to {@code schema}. */
  private List<Finding> listPositionalFindings(String schema) {
    return new PositionalFunctions(
            session,
            layout.stored().quoteName(),
            new ShapeChange(
                layout.stored().name(),
                schema,
                !schema.equals(layout.stored().schema()),
                changesColumns(),
                Sets.symmetricDifference(
                        Set.copyOf(layout.listColumnNames(Direction.UP)),
                        Set.copyOf(layout.listColumnNames(Direction.DOWN)))
                    .immutableCopy()))
        .listFindings();
  }

  /** Returns the schema in which the new version finds the table's name. */
  private String getTargetSchema() {
    return layout.usesView() ? layout.getViewSchema() : layout.stored().schema();
  }

  private boolean changesColumns() {
    return !layout.plan().operations().stream()
        .filter(PlanOperation::hasColumns)
        .allMatch(layout::sharesColumn);
  }

  /** Returns what would keep a discard from dropping the view and the added columns. */
  public List<String> listDiscardBlockers() {
    List<String> blockers =
        new ArrayList<>(listBlockers(listDependents(layout.listAddedColumns(), true)));
    blockers.addAll(new BypassRecord(layout).listDiscardBlockers(session));
    return blockers;
  }

  private List<Finding> listDependents(List<CatalogColumn> columns, boolean includesView) {
    // Contract also drops the view that has a renamed table's new name.
    Optional<String> newName = layout.findNewTableName();
    String viewSchema = includesView ? readInstalledViewSchema() : "";
    return Finding.queryFindings(
        session,
        Sql.loadScript("dependents"),
        newName.isPresent() ? layout.stored().schema() : viewSchema,
        newName.orElse(ShapeLayout.getUnqualifiedName(layout.table())),
        layout.stored().quoteName(),
        columns.stream().map(CatalogColumn::name).toList());
  }

  /** An earlier attempt may have had another target shape. */
  private String readInstalledViewSchema() {
    return Installation.findInstalled(session, layout.table())
        .map(Installation::viewSchema)
        .orElse(layout.getViewSchema());
  }

  /** Returns a message for each function that seems to fail after contract, judged by its text. */
  public List<String> listBoundFunctions() {
    List<String> messages =
        new ArrayList<>(
            session.queryTexts(
                Sql.loadScript("bound-functions"),
                layout.stored().quoteName(),
                layout.getViewSchema(),
                listRemovedNames(),
                listReusedNames(),
                layout.usesView() && !layout.listReplacedColumns().isEmpty()));
    // These functions have worked so far, because they bypass the view.
    List<String> reported =
        listPositionalFindings(getTargetSchema()).stream().map(Finding::object).toList();
    listPositionalFindings(layout.stored().schema()).stream()
        .filter(finding -> !reported.contains(finding.object()))
        .map(
            finding ->
                finding.message() + "; change it, because contract changes the table's columns")
        .forEach(messages::add);
    messages.addAll(
        new WholeRowTriggers(session, layout.stored().quoteName())
            .listTriggersOfReusedNames(listReusedNames()));
    OperationSteps.listSteps(layout)
        .forEach(steps -> steps.adjustBoundFunctions(session, messages));
    return messages;
  }

  /** Returns the names that only the old shape has. */
  private List<String> listRemovedNames() {
    return layout.listColumnNames(Direction.UP).stream()
        .filter(name -> !layout.migration().target().getColumnNames().contains(name))
        .toList();
  }

  /** Returns the names that mean another column in the new shape. */
  private List<String> listReusedNames() {
    return layout.listColumnNames(Direction.UP).stream()
        .filter(layout.migration().target().getColumnNames()::contains)
        .toList();
  }

  /**
   * Compiles the plan and translates up to {@code rowCountMax} rows. Throws {@link
   * InvalidInputException} if PostgreSQL rejects a type, default or expression.
   */
  public Sample translateSample(int rowCountMax) {
    return callWithDriverSchema(
        () -> {
          session.execute("CREATE SCHEMA " + SCHEMA);
          layout.plan().operations().forEach(this::checkOptions);
          layout.plan().operations().forEach(this::checkColumns);
          new NewObjects(session, layout, planLayouts).checkDeclarations();
          List<TranslationFunctions> functions =
              layout.listTranslations().stream()
                  .map(translation -> new TranslationFunctions(SCHEMA, translation))
                  .toList();
          functions.forEach(
              each ->
                  runScript(
                      each.translation().operation(),
                      each.formatCreation() + each.formatLiteralChecks()));
          OperationSteps.listSteps(layout).forEach(steps -> steps.validateOperation(session));
          DependentReplacement.tryContract(session, layout, planLayouts);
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

  /** Returns a line for each index and constraint of a replaced column. */
  public List<String> describeDependents() {
    return callWithDriverSchema(
        () -> new NewObjects(session, layout, planLayouts).describeDependents());
  }

  /** Undoes whatever {@code action} has done. */
  private <T> T callWithDriverSchema(Supplier<T> action) {
    return session.callAndRollBack(
        () -> {
          if (!DriverSchema.isCreated(session)) {
            session.execute(DriverSchema.formatCreation("", 0, 0, true));
          }
          // TRUNCATE locks the table before its partitions, and pg_partition_tree only the latter.
          session.execute(
              "SELECT twoshape.run_script(format('LOCK ONLY %s IN ACCESS SHARE MODE', oid::regclass)) FROM pg_class WHERE oid = to_regclass(?) AND relkind = 'p' AND has_table_privilege(oid, 'SELECT')",
              layout.stored().quoteName());
          return action.get();
        });
  }

  private void checkOptions(PlanOperation operation) {
    for (String name : operation.getOutputNames(Direction.UP)) {
      ColumnOptions options = layout.plan().parseDeclarations().findColumn(name).orElse(null);
      if (options == null) {
        continue;
      }
      if (layout.sharesColumn(operation)) {
        throw options
            .position()
            .createError("with 'access: view', a renamed column keeps its properties");
      }
      if (operation instanceof SplitColumn
          && (options.nullable().isPresent() || options.sqlDefault().isPresent())) {
        throw options
            .position()
            .createError(
                "a field is null while its text is unparsed, so it can only have a 'sql_type'");
      }
      if (operation instanceof AddColumn
          && (options.nullable().isPresent() || options.sqlType().isPresent())) {
        throw options.position().createError("give 'sql_type' and 'nullable' in add_column");
      }
    }
  }

  /**
   * An insert through the view computes a replaced column's default before the trigger can fill it.
   */
  private void requireOmissible(PlanOperation operation, CatalogColumn source) {
    if (operation instanceof DropColumn drop
        && drop.getDefaultValue() == null
        && !source.nullable()) {
      throw operation
          .getPosition()
          .createError(
              "column %s is NOT NULL, so inserts in the new shape would fail; give the operation a 'default'"
                  .formatted(source.name()));
    }
    try {
      session.execute("SELECT NULL::" + source.type());
    } catch (DatabaseException e) {
      throw e.getSqlState().startsWith("23")
          ? operation
              .getPosition()
              .createError(
                  "the domain %s of column %s rejects null, so inserts in the new shape would fail; give the column a default, or move NOT NULL from the domain to the column"
                      .formatted(source.type(), source.name()))
          : e;
    }
  }

  /** An insert in the new shape assigns the plan's default to the dropped column. */
  private void requireAssignable(DropColumn drop) {
    String name = layout.listSources(drop).getFirst().name();
    if (session.queryBoolean(
        "SELECT attidentity = 'a' OR attgenerated <> '' FROM pg_attribute WHERE attrelid = ?::regclass AND attname = ?::name",
        layout.stored().quoteName(),
        name)) {
      throw drop.getPosition()
          .createError(
              "column %s is GENERATED ALWAYS, so it accepts no 'default'; write 'keep_default: true' instead"
                  .formatted(name));
    }
  }

  private void checkColumns(PlanOperation operation) {
    layout.listSources(operation).stream()
        .filter(
            source ->
                !layout.sharesColumn(operation) && !source.hasDefault() && !source.generated())
        .forEach(source -> requireOmissible(operation, source));
    if (operation instanceof DropColumn drop && drop.getDefaultValue() != null) {
      requireAssignable(drop);
      runScript(
          operation,
          "SELECT "
              + Sql.quoteValue(drop.getDefaultValue())
              + "::"
              + layout.listSources(drop).getFirst().type());
    }
    for (CatalogColumn target :
        layout.sharesColumn(operation) ? List.<CatalogColumn>of() : layout.listTargets(operation)) {
      runScript(
          operation,
          "SELECT %s::regtype; CREATE TABLE %s.sample (value %s); INSERT INTO %2$s.sample VALUES (%4$s)"
              .formatted(
                  Sql.quoteText(target.type()), SCHEMA, target.type(), target.defaultValue()));
      String declaredDefault = layout.mapDeclaredDefaults().get(target.name());
      if (declaredDefault != null) {
        runScript(
            operation,
            "ALTER TABLE %s.sample ALTER value SET DEFAULT %s".formatted(SCHEMA, declaredDefault));
      }
      if (operation instanceof AddColumn add) {
        runScript(
            operation,
            "INSERT INTO %s.sample VALUES (%s)"
                .formatted(SCHEMA, Sql.quoteValue(add.getDefaultValue())));
      }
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
   * PostgreSQL does not check the implicit cast to that column's type.
   */
  private void requireImmutable(Translation translation) {
    String encoding = session.queryTexts("SHOW server_encoding").getFirst();
    if (encoding.equals("SQL_ASCII") && translation.isDeferred()) {
      throw translation
          .operation()
          .getPosition()
          .createError(
              "a Java translator cannot decode the text of a database that has SQL_ASCII; use 'sql_up' and 'sql_down'");
    }
    if (!encoding.equals("UTF8") && OperationToSql.requiresUtf8(translation)) {
      throw translation
          .operation()
          .getPosition()
          .createError(
              "CEL's size and order of text need the encoding UTF8, and the database has "
                  + encoding
                  + "; use 'sql_up' and 'sql_down'");
    }
    for (Direction direction : Direction.values()) {
      Streams.forEachPair(
          OperationToSql.compileOutputs(translation, direction).stream(),
          translation.getOutputs(direction).stream(),
          (expression, output) ->
              runScript(
                  translation.operation(),
                  "CREATE TABLE %s.sample (%s, twoshape_output %s GENERATED ALWAYS AS (CAST((%s) AS %3$s)) STORED); DROP TABLE %1$s.sample"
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
