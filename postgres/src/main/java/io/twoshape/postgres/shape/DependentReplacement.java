package io.twoshape.postgres.shape;

import com.google.common.collect.Streams;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.ReplaceDependents;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * {@code replace_dependents}. The named objects use the old columns for both versions until
 * contract, which runs the plan's SQL. See replacements.sql.
 */
record DependentReplacement(ShapeLayout layout, ReplaceDependents operation)
    implements OperationSteps {
  private static final Set<Check> RESOLVED_CHECKS =
      Set.of(
          Check.COLUMN_DEPENDENT,
          Check.VIEW_READS_WHOLE_ROWS,
          Check.TRIGGER_MENTIONS_COLUMN,
          Check.FUNCTION_USES_REUSED_NAME,
          Check.FUNCTION_TAKES_ROW);

  /** Unlike a view, a function's text finds a column only by the name that it has now. */
  static boolean needsFinalNames(Plan plan) {
    return plan.findOperation(ReplaceDependents.class)
        .filter(ReplaceDependents::hasFunctionText)
        .isPresent();
  }

  @Override
  public void adjustFindings(SqlSession session, List<Finding> findings) {
    List<String> objects = listObjects(session);
    findings.removeIf(
        finding -> RESOLVED_CHECKS.contains(finding.check()) && objects.contains(finding.object()));
  }

  /** An insert that bypasses the view fails until cleanup, also in a function that was replaced. */
  @Override
  public void adjustBoundFunctions(SqlSession session, List<String> messages) {
    for (String object : listObjects(session)) {
      messages.removeIf(
          message ->
              message.startsWith("function " + object + " ")
                  && !message.contains("seems to insert"));
    }
  }

  @Override
  public void validateOperation(SqlSession session) {
    for (String key : ReplaceDependents.NAME_KEYS) {
      for (String name : operation.listNames(key)) {
        if (listObjects(session, key, name).isEmpty()) {
          throw operation
              .getPosition()
              .createError("'%s' has %s, which does not exist".formatted(key, name));
        }
      }
    }
    if (operation.hasFunctionText()) {
      requireSameMeanings(session);
    }
    new TriggerAdapter(layout, operation).validateTriggers(session);
  }

  @Override
  public String formatInstallation(boolean isTargetWritable) {
    return (isTargetWritable ? new TriggerAdapter(layout, operation).formatCreation() : "")
        + formatTriggerEdits(
            layout.stored().quoteName(),
            translation -> listNames(translation.sources()),
            translation -> isTargetWritable ? listNames(translation.targets()) : List.of(),
            translation -> isTargetWritable ? List.of() : listNames(translation.targets()));
  }

  @Override
  public String formatContractLock() {
    return "SELECT twoshape.lock_views(%s, %s);\n"
        .formatted(layout.stored().formatId(), formatArray(operation.listNames("views")));
  }

  @Override
  public String formatContract(ContractedNames names) {
    return formatTriggerEdits(
        layout.quoteFinalName(),
        translation -> names.listNames(translation.sources()),
        translation -> names.listNames(translation.targets()),
        translation -> names.listNames(translation.sources()));
  }

  /**
   * Returns the script that follows the contract of {@code layouts}. The SQL sees the final names
   * in all of them. A view keeps its columns when they lose those names again.
   */
  static String formatReplacements(List<ShapeLayout> layouts) {
    String statements =
        listReplacements(layouts).stream()
            .map(DependentReplacement::formatStatement)
            .collect(Collectors.joining());
    String script = statements;
    for (ShapeLayout layout : statements.isEmpty() ? List.<ShapeLayout>of() : layouts) {
      script = ContractedNames.formatWithFinalNames(layout, script);
    }
    return script;
  }

  private static List<DependentReplacement> listReplacements(List<ShapeLayout> layouts) {
    return layouts.stream()
        .flatMap(
            layout ->
                layout
                    .plan()
                    .findOperation(ReplaceDependents.class)
                    .map(operation -> new DependentReplacement(layout, operation))
                    .stream())
        .toList();
  }

  private String formatStatement() {
    RetiredColumns retired = new RetiredColumns(layout);
    List<String> droppedNames = new ArrayList<>();
    for (CatalogColumn column : layout.listReplacedColumns()) {
      droppedNames.add(
          retired.formatRetiredName(retired.mapOldNames().getOrDefault(column.name(), "")));
    }
    droppedNames.add(ContractScript.MARKER);
    List<String> removedNames = new ArrayList<>(layout.listColumnNames(Direction.UP));
    removedNames.removeAll(layout.listColumnNames(Direction.DOWN));
    return "SELECT twoshape.replace_dependents(%s, %s, %s::name[], %s, %s::name[]);\n"
        .formatted(
            Sql.quoteText(layout.quoteFinalName()),
            Sql.quoteText(operation.getSql()),
            formatArray(droppedNames),
            formatArray(removedNames),
            formatArray(operation.listNames("triggers")));
  }

  /** A straggler can use a reused name from contract on, so it must mean what it did. */
  private void requireSameMeanings(SqlSession session) {
    for (String name : layout.listColumnNames(Direction.DOWN)) {
      if (layout.listColumnNames(Direction.UP).contains(name)
          && layout.listTranslations().stream()
              .filter(translation -> keepsMeaning(session, translation))
              .map(Translation::operation)
              .noneMatch(
                  each ->
                      each.getInputNames(Direction.UP).contains(name)
                          && each.getOutputNames(Direction.UP).contains(name))) {
        throw operation
            .getPosition()
            .createError(
                "column %s changes its values or their meaning and keeps its name, so no trigger or function can be replaced; give the new column another name"
                    .formatted(name));
      }
    }
  }

  /**
   * A cast is not enough: the same literal or operator can mean something else for another type.
   */
  private static boolean keepsMeaning(SqlSession session, Translation translation) {
    return translation.isOneToOne()
        && translation.keepsValues()
        && session.queryBoolean(
            """
            SELECT types[1] = types[2] OR types <@ '{int2, int4, int8}' OR types <@ '{text, varchar}'
            FROM (SELECT ARRAY[?::regtype, ?::regtype]) AS pair (types)
            """,
            translation.sources().getFirst().type(),
            translation.targets().getFirst().type());
  }

  /** Contract cannot be undone, so its SQL must have succeeded once on the contracted columns. */
  static void tryContract(SqlSession session, ShapeLayout layout, List<ShapeLayout> planLayouts) {
    // The driver's own objects would be in the way, so a later attempt has only the StepTrial.
    List<ShapeLayout> layouts =
        planLayouts.stream()
            .filter(each -> Installation.findInstalled(session, each.table()).isEmpty())
            .toList();
    List<DependentReplacement> replacements = listReplacements(layouts);
    // One trial covers every table, so it follows the validation of the last one.
    if (layout.equals(planLayouts.getLast()) && !replacements.isEmpty()) {
      replacements
          .getFirst()
          .tryScript(
              session,
              replacements.stream()
                      .map(DependentReplacement::formatContractLock)
                      .collect(Collectors.joining())
                  + TableLock.formatLocks(layouts)
                  + layouts.stream()
                      .map(DependentReplacement::formatTrialColumns)
                      .collect(Collectors.joining())
                  + formatReplacements(layouts));
    }
  }

  private static String formatTrialColumns(ShapeLayout layout) {
    ContractedNames names = ContractedNames.create(layout);
    String table = layout.stored().quoteName();
    String columns =
        Streams.concat(
                layout.listStoredTargets().stream()
                    .map(column -> column.quoteName() + " " + column.type()),
                ContractScript.needsCleanup(layout)
                    ? Stream.of(ContractScript.MARKER + " boolean")
                    : Stream.empty())
            .map(column -> "ALTER TABLE " + table + " ADD " + column + ";\n")
            .collect(Collectors.joining());
    return columns
        + RetiredColumns.formatRenames(table, names.byStoredName())
        + OperationSteps.formatAll(layout, steps -> steps.formatContract(names));
  }

  private void tryScript(SqlSession session, String script) {
    ContractTrial.tryScript(session, script)
        .ifPresent(
            failure -> {
              throw operation.getPosition().createError(ContractTrial.describeFailure(failure));
            });
  }

  private List<String> listObjects(SqlSession session) {
    return ReplaceDependents.NAME_KEYS.stream()
        .flatMap(
            key ->
                operation.listNames(key).stream()
                    .flatMap(name -> listObjects(session, key, name).stream()))
        .toList();
  }

  /** Returns each text by which a finding can name the object. */
  private List<String> listObjects(SqlSession session, String key, String name) {
    return session.queryTexts(
        """
        SELECT unnest(ARRAY[short_name, pg_describe_object(catalog, object_id, 0)])
        FROM (SELECT ?::regclass, ?::text, ?::text) AS plan (table_id, kind, name), LATERAL (%s) AS objects
        """
            .formatted(Sql.loadScript("named-objects")),
        layout.stored().quoteName(),
        key,
        name);
  }

  private String formatTriggerEdits(
      String table,
      Function<Translation, List<String>> oldNames,
      Function<Translation, List<String>> addedNames,
      Function<Translation, List<String>> removedNames) {
    StringBuilder script = new StringBuilder();
    for (String trigger : operation.listNames("triggers")) {
      for (Translation translation : layout.listTranslations()) {
        script.append(
            "SELECT twoshape.edit_trigger_columns(%s, %s, %s::name[], %s::name[], %s::name[]);\n"
                .formatted(
                    Sql.quoteText(table),
                    Sql.quoteText(trigger),
                    formatArray(oldNames.apply(translation)),
                    formatArray(addedNames.apply(translation)),
                    formatArray(removedNames.apply(translation))));
      }
    }
    return script.toString();
  }

  private static List<String> listNames(List<CatalogColumn> columns) {
    return columns.stream().map(CatalogColumn::name).toList();
  }

  private static String formatArray(List<String> texts) {
    return "ARRAY[" + Sql.formatList(texts, Sql::quoteText) + "]::text[]";
  }
}
