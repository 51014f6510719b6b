package io.twoshape.postgres.shape;

import com.google.common.base.Utf8;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.RenameTable;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Takes the old shape's names from the columns that the plan reads, so that no statement can name
 * them. Disabling the old shape does that reversibly, and contract for good.
 */
public record RetiredColumns(ShapeLayout layout) {
  static final String PREFIX = ShapeLayout.COLUMN_PREFIX + "retired_";

  private static final String INSERT_TRIGGER = TableTriggers.FIRST_PREFIX + "retired_insert";
  private static final String UPDATE_TRIGGER = TableTriggers.FIRST_PREFIX + "retired_update";
  private static final String CLEARING_TRIGGER = TableTriggers.LAST_PREFIX + "retired_clearing";
  private static final String REFUSAL = "twoshape.refuse_old_shape_write";

  /** Returns why the old shape of {@code table} cannot be disabled before contract. */
  public static Optional<String> findDisableBlocker(Table table) {
    if (table.migration() == null) {
      return Optional.empty();
    }
    Plan plan = ShapeLayout.restorePlan(table);
    if (DependentReplacement.needsFinalNames(plan)) {
      return Optional.of(
          "the triggers and functions in replace_dependents need the old columns until contract");
    }
    return plan.findOperation(RenameTable.class)
        .map(_ -> "with rename_table, the old name stays until contract");
  }

  /** A name that would be too long is replaced by its index among the plan's sources. */
  String formatRetiredName(String sourceName) {
    return Utf8.encodedLength(PREFIX + sourceName) <= ShapeLayout.NAME_LENGTH_MAX
        ? PREFIX + sourceName
        : PREFIX + "_" + layout.listSourceNames().indexOf(sourceName);
  }

  /** Returns the name under which the table stores a column of the old shape now. */
  String getStoredName(String sourceName) {
    String retiredName = formatRetiredName(sourceName);
    return layout.stored().findColumn(retiredName).isPresent() ? retiredName : sourceName;
  }

  /** Returns the name that each source should have, by its stored name. */
  Map<String, String> mapNames(boolean shouldRetire) {
    Map<String, String> names = new LinkedHashMap<>();
    for (String name : layout.listColumnNames(Direction.UP)) {
      names.put(getStoredName(name), shouldRetire ? formatRetiredName(name) : name);
    }
    return names;
  }

  /** As {@link #mapNames}, for contract, which also retires the widened columns. */
  Map<String, String> mapContractedNames() {
    Map<String, String> names = new LinkedHashMap<>();
    layout
        .listSourceNames()
        .forEach(name -> names.put(getStoredName(name), formatRetiredName(name)));
    return names;
  }

  /** Returns the layout after {@link #formatSwitch}. */
  ShapeLayout projectLayout() {
    boolean disabled = layout.table().isOldShapeDisabled();
    Map<String, String> names = mapNames(disabled);
    CatalogTable stored = layout.stored();
    List<CatalogColumn> columns = new ArrayList<>(renameColumns(stored.columns(), names));
    if (needsGuards() && stored.findColumn(RowStamp.COLUMN.name()).isEmpty()) {
      columns.add(RowStamp.COLUMN);
    }
    return new ShapeLayout(
        layout.table(),
        layout.migration(),
        layout.plan(),
        new CatalogTable(
            stored.schema(),
            stored.name(),
            stored.partitioned(),
            List.copyOf(columns),
            renameColumns(stored.key(), names),
            stored.recordedKeyNames()));
  }

  /**
   * Returns the DDL that disables or enables the old shape, as the epoch says, or an empty text.
   * The table's triggers must then be generated again, from {@link #projectLayout}.
   */
  String formatSwitch() {
    String renames =
        formatRenames(layout.stored().quoteName(), mapNames(layout.table().isOldShapeDisabled()));
    if (renames.isEmpty() || !needsGuards()) {
      return renames.isEmpty() ? "" : formatGuardRemoval() + renames;
    }
    // Only the view gives an inserted row a stamp. A plan that only drops columns has had none.
    return "ALTER TABLE %s ADD IF NOT EXISTS %s text DEFAULT %s;\n"
            .formatted(
                layout.stored().quoteName(),
                RowStamp.COLUMN.quoteName(),
                RowStamp.COLUMN.defaultValue())
        + new TableTriggers(layout)
            .formatRowTrigger(
                INSERT_TRIGGER,
                "INSERT",
                "coalesce(NEW.%s, '') = '' AND %s"
                    .formatted(
                        RowStamp.COLUMN.quoteName(),
                        layout.usesView()
                            ? "true"
                            : TableWrites.formatSuppliedCondition(layout.listWrittenSources())),
                REFUSAL)
        // The action of a foreign key must still reach its old column, and is translated.
        + formatUpdateGuard(layout.listWrittenSources(), "pg_trigger_depth() = 0")
        + renames;
  }

  /** A client that saves back what it has read can change a retired column without naming it. */
  String formatUpdateGuard(List<CatalogColumn> replaced, String condition) {
    return replaced.isEmpty()
        ? ""
        : new TableTriggers(layout)
            .formatRowTrigger(
                UPDATE_TRIGGER,
                "UPDATE OF " + Sql.formatList(replaced, CatalogColumn::quoteName),
                TranslationFunctions.formatDifference(replaced, "NEW", "OLD") + " AND " + condition,
                REFUSAL);
  }

  /**
   * Returns the triggers of a contracted table for a client that uses positions. It could read an
   * outdated value, or insert an edited copy of a row, which has the view's mark. A row that moves
   * between partitions is inserted too, so it loses its old values first.
   *
   * @param columns the replaced columns that accept null
   */
  String formatPositionGuards(List<CatalogColumn> columns) {
    if (columns.isEmpty()) {
      return "";
    }
    TableTriggers triggers = new TableTriggers(layout);
    String hasValue = "num_nonnulls(" + CatalogColumn.formatReferences("NEW", columns) + ") > 0";
    String insertGuard = triggers.formatRowTrigger(INSERT_TRIGGER, "INSERT", hasValue, REFUSAL);
    List<CatalogColumn> watched = new ArrayList<>();
    layout.listTranslations().forEach(translation -> watched.addAll(translation.targets()));
    if (layout.stored().partitioned()) {
      watched.addAll(layout.stored().key());
    }
    if (watched.isEmpty()) {
      return insertGuard;
    }
    Map<String, String> names = mapContractedNames();
    return insertGuard
        + triggers.formatRowTrigger(
            CLEARING_TRIGGER,
            "UPDATE",
            hasValue + " AND " + TranslationFunctions.formatDifference(watched, "NEW", "OLD"),
            "twoshape.clear_columns",
            columns.stream().map(column -> names.get(column.name())).toList());
  }

  String formatGuardRemoval() {
    return "DROP TRIGGER IF EXISTS %2$s ON %1$s; DROP TRIGGER IF EXISTS %3$s ON %1$s;\n"
        .formatted(
            layout.stored().quoteName(),
            Sql.quoteName(INSERT_TRIGGER),
            Sql.quoteName(UPDATE_TRIGGER));
  }

  /** No new name may be the stored name of another column. */
  static String formatRenames(String table, Map<String, String> namesByStoredName) {
    return namesByStoredName.entrySet().stream()
        .filter(names -> !names.getKey().equals(names.getValue()))
        .map(
            names ->
                "ALTER TABLE %s RENAME %s TO %s;\n"
                    .formatted(
                        table, Sql.quoteName(names.getKey()), Sql.quoteName(names.getValue())))
        .collect(Collectors.joining());
  }

  /** A renamed column keeps its position and its meaning, so any write to it is right. */
  private boolean needsGuards() {
    return layout.table().isOldShapeDisabled() && !layout.listReplacedColumns().isEmpty();
  }

  private static List<CatalogColumn> renameColumns(
      List<CatalogColumn> columns, Map<String, String> names) {
    return columns.stream()
        .map(column -> column.withName(names.getOrDefault(column.name(), column.name())))
        .toList();
  }
}
