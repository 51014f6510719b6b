package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.AddColumn;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.DropColumn;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What a plan with 'access: table' has in place of the view, and what it cannot do without one. */
record TableAccess(ShapeLayout layout) {
  private static final String CONVERSION_CHECK = "converted_by_twoshape";

  /** Returns the cases in which one statement could have either shape, with different effects. */
  List<Finding> listFindings() {
    List<Finding> findings = new ArrayList<>();
    List<String> sourceNames = layout.listColumnNames(Direction.UP);
    layout.listColumnNames(Direction.DOWN).stream()
        .filter(sourceNames::contains)
        .forEach(name -> findings.add(Check.ACCESS_REUSED_NAME.createFinding(name)));
    for (Translation translation : layout.listTwoWayTranslations()) {
      for (CatalogColumn source : translation.sources()) {
        if (layout.stored().key().contains(source)) {
          findings.add(Check.ACCESS_KEY_COLUMN.createFinding(source.name()));
        } else if (source.hasDefault()
            && translation.targets().stream().allMatch(CatalogColumn::nullable)) {
          findings.add(Check.ACCESS_SOURCE_DEFAULT.createFinding(source.name()));
        }
      }
    }
    for (Translation translation : layout.listTwoWayTranslations()) {
      translation.targets().stream()
          .filter(target -> layout.mapDeclaredDefaults().containsKey(target.name()))
          .filter(target -> target.nullable() || findRequiredSource(translation).isEmpty())
          .forEach(
              target ->
                  findings.add(
                      Check.ACCESS_TWO_DEFAULTS.createFinding(target.name(), "sql_default")));
    }
    for (AddColumn add : listSeparatelyFilledAdditions()) {
      CatalogColumn column = layout.listTargets(add).getFirst();
      if (column.nullable() || add.getDefaultValue() != null) {
        findings.add(Check.ACCESS_TWO_DEFAULTS.createFinding(column.name(), "old_shape_value"));
      }
    }
    for (DropColumn drop : layout.listDropsWithDefault()) {
      CatalogColumn column = layout.listSources(drop).getFirst();
      if (column.nullable() || column.hasDefault()) {
        findings.add(Check.ACCESS_TWO_DEFAULTS.createFinding(column.name(), "default"));
      }
    }
    return findings;
  }

  String formatCreation(boolean isTargetWritable) {
    return formatCountingDefaults()
        + formatAddedDefaults()
        + (isTargetWritable ? formatDroppedColumnTrigger() + formatTargetDefaultTrigger() : "")
        + formatConversionCheck(isTargetWritable);
  }

  /** Contract drops these defaults, so an insert that uses one has the old shape. */
  private String formatCountingDefaults() {
    return listSeparatelyFilledAdditions().stream()
        .map(add -> layout.listTargets(add).getFirst())
        .map(
            column ->
                "ALTER TABLE %s ALTER %s SET DEFAULT CASE WHEN %s THEN CAST(%s AS %s) END;\n"
                    .formatted(
                        layout.stored().quoteName(),
                        column.quoteName(),
                        WriteCounters.formatCountCall(layout, false),
                        column.defaultValue(),
                        column.type()))
        .collect(Collectors.joining());
  }

  private String formatAddedDefaults() {
    Map<String, String> defaults = layout.mapDeclaredDefaults();
    return layout.listAdditions().stream()
        .filter(column -> defaults.containsKey(column.name()))
        .map(
            column ->
                "ALTER TABLE %s ALTER %s SET DEFAULT %s;\n"
                    .formatted(
                        layout.stored().quoteName(),
                        column.quoteName(),
                        defaults.get(column.name())))
        .collect(Collectors.joining());
  }

  /** A stored default would pass for a value. Only the new version can omit a required source. */
  private String formatTargetDefaultTrigger() {
    Map<String, String> defaults = layout.mapDeclaredDefaults();
    TableTriggers triggers = new TableTriggers(layout);
    StringBuilder functions = new StringBuilder();
    StringBuilder statements = new StringBuilder();
    for (Translation translation : layout.listTranslations()) {
      for (CatalogColumn target : translation.targets()) {
        findRequiredSource(translation)
            .filter(_ -> defaults.containsKey(target.name()))
            .ifPresent(
                source ->
                    statements.append(
                        "IF num_nulls(NEW.%s, NEW.%s) = 2 THEN NEW.%2$s := %s; END IF;\n"
                            .formatted(
                                source.quoteName(),
                                target.quoteName(),
                                triggers.bindValue(
                                    functions, target, defaults.getOrDefault(target.name(), "")))));
      }
    }
    return statements.isEmpty()
        ? ""
        : functions
            + triggers.formatSmallTrigger(
                TableTriggers.FIRST_PREFIX,
                "target_default",
                "INSERT",
                List.of(),
                statements.toString());
  }

  private static Optional<CatalogColumn> findRequiredSource(Translation translation) {
    return translation.sources().stream()
        .filter(source -> !source.nullable() && !source.hasDefault())
        .findFirst();
  }

  /** These columns are NOT NULL. Unlike a default, a trigger leaves nothing for discard to undo. */
  private String formatDroppedColumnTrigger() {
    TableTriggers triggers = new TableTriggers(layout);
    StringBuilder functions = new StringBuilder();
    String statements =
        layout.listDropsWithDefault().stream()
            .map(
                drop ->
                    "IF num_nulls(NEW.%1$s) = 1 THEN NEW.%1$s := %2$s; END IF;\n"
                        .formatted(
                            layout.listSources(drop).getFirst().quoteName(),
                            triggers.bindValue(
                                functions,
                                layout.listSources(drop).getFirst(),
                                Sql.quoteValue(drop.getDefaultValue()))))
            .collect(Collectors.joining());
    return statements.isEmpty()
        ? ""
        : functions
            + triggers.formatSmallTrigger(
                TableTriggers.LAST_PREFIX, "dropped_column", "INSERT", List.of(), statements);
  }

  /**
   * Nothing can refuse a read of an unconverted row, so such a row must not be attached. ATTACH
   * PARTITION requires this constraint of the attached table.
   */
  private String formatConversionCheck(boolean isTargetWritable) {
    if (!layout.stored().partitioned() || layout.listTranslations().isEmpty()) {
      return "";
    }
    String alteration = "ALTER TABLE " + layout.stored().quoteName();
    return "%s DROP CONSTRAINT IF EXISTS %s;\n".formatted(alteration, CONVERSION_CHECK)
        + (isTargetWritable
            ? "%s ADD CONSTRAINT %s CHECK (coalesce(%s, '') <> '') NOT VALID;\n"
                .formatted(alteration, CONVERSION_CHECK, RowStamp.COLUMN.quoteName())
            : "");
  }

  private List<AddColumn> listSeparatelyFilledAdditions() {
    return layout.plan().listOperations(AddColumn.class).stream()
        .filter(AddColumn::hasSeparateOldShapeValue)
        .filter(
            add -> !layout.mapDeclaredDefaults().containsKey(add.getTargets().getFirst().name()))
        .toList();
  }
}
