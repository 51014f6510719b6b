package io.twoshape.postgres.shape;

import com.google.common.base.Utf8;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.operation.RenameTable;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses writes of the columns that the plan reads. Disabling the old shape does that reversibly,
 * and contract for good. Until cleanup, each name stays with its column or with one of the {@link
 * ReadGuards}, because a free name in a subquery would bind to the outer query.
 */
public record RetiredColumns(ShapeLayout layout) {
  /**
   * Of a column whose successor or read guard has its name, and of each one that release 0.4.0 has
   * retired.
   */
  static final String PREFIX = ShapeLayout.COLUMN_PREFIX + "retired_";

  private static final String INSERT_TRIGGER = TableTriggers.FIRST_PREFIX + "retired_insert";
  private static final String UPDATE_TRIGGER = TableTriggers.FIRST_PREFIX + "retired_update";
  private static final String RENAME_TRIGGER = TableTriggers.FIRST_PREFIX + "retired_name";
  private static final String REFUSAL = "twoshape.refuse_old_shape_write";

  /** The action of a foreign key must still reach its old column. */
  private static final String IS_CLIENT_WRITE = "pg_trigger_depth() = 0";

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

  /** Returns the old shape's name of each source, by its stored name. */
  Map<String, String> mapOldNames() {
    Map<String, String> names = new LinkedHashMap<>();
    layout.listSourceNames().forEach(name -> names.put(getStoredName(name), name));
    return names;
  }

  /** Returns the layout after {@link #formatSwitch}. */
  ShapeLayout projectLayout(boolean refusesReads) {
    Map<String, String> names = mapSwitchedNames(refusesReads);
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

  /** Returns whether the table lacks the effect of {@link #formatSwitch}. */
  boolean needsSwitch(SqlSession session) {
    boolean hasGuards =
        session.queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ?::regclass AND tgname = ?::name)",
            layout.stored().quoteName(),
            INSERT_TRIGGER);
    boolean hasFreeName =
        !formatRenames("", mapOldNames()).isEmpty() && !new ReadGuards(layout).isInstalled(session);
    return hasGuards != needsGuards() || hasFreeName;
  }

  /** Returns whether the epoch disables the old shape of a table that can refuse its reads. */
  boolean canRefuseReads(SqlSession session) {
    ReadGuards guards = new ReadGuards(layout);
    return needsGuards() && !guards.listNames().isEmpty() && guards.findBlocker(session).isEmpty();
  }

  /**
   * Returns the DDL that disables or enables the old shape, as the epoch says. The table's triggers
   * must then be generated again, from {@link #projectLayout}.
   */
  String formatSwitch(boolean refusesReads) {
    return formatGuardRemoval()
        + (needsGuards()
            ? formatStampAddition()
                + formatInsertGuard()
                + formatUpdateGuards(layout.listWrittenSources(), IS_CLIENT_WRITE)
            : "")
        + formatRenames(layout.stored().quoteName(), mapSwitchedNames(refusesReads))
        + (refusesReads ? new ReadGuards(layout).formatCreation() : "");
  }

  private Map<String, String> mapSwitchedNames(boolean refusesReads) {
    List<String> guardedNames = refusesReads ? new ReadGuards(layout).listNames() : List.of();
    Map<String, String> names = mapOldNames();
    names.replaceAll((_, name) -> guardedNames.contains(name) ? formatRetiredName(name) : name);
    return names;
  }

  /** A plan that only drops or renames columns has had no stamp. */
  String formatStampAddition() {
    return "ALTER TABLE %s ADD IF NOT EXISTS %s text DEFAULT %s;\n"
        .formatted(
            layout.stored().quoteName(),
            RowStamp.COLUMN.quoteName(),
            RowStamp.COLUMN.defaultValue());
  }

  /** An insert has a stamp if it has passed the view, is a copy, or changes its partition. */
  private String formatInsertGuard() {
    RowStamp stamp = new RowStamp(layout);
    String condition =
        "(coalesce(NEW.%s, '') = '' AND %s%s)"
            .formatted(
                RowStamp.COLUMN.quoteName(),
                layout.usesView()
                    ? "true"
                    : TableWrites.formatSuppliedCondition(layout.listWrittenSources()),
                layout.listTwoWayTranslations().stream()
                    .map(translation -> " OR " + stamp.formatSourceDifference(translation, "NEW"))
                    .collect(Collectors.joining()));
    return new TableTriggers(layout).formatRowTrigger(INSERT_TRIGGER, "INSERT", condition, REFUSAL);
  }

  /**
   * Both shapes write a renamed column, so only the use of the view tells them apart. A write that
   * passes by mistake is still stored where the new shape reads it.
   */
  String formatUpdateGuards(List<CatalogColumn> replaced, String condition) {
    return formatUpdateGuard(UPDATE_TRIGGER, replaced, condition)
        + formatUpdateGuard(
            RENAME_TRIGGER,
            layout.plan().operations().stream()
                .filter(layout::sharesColumn)
                .flatMap(operation -> layout.listSources(operation).stream())
                // No client can assign a generated column, and no BEFORE trigger can test it.
                .filter(column -> !(column.generated() && column.hasDefault()))
                .toList(),
            "%s AND NOT %s AND NOT twoshape.has_write_lock(%s)"
                .formatted(
                    IS_CLIENT_WRITE,
                    TriggerFunction.formatTargetSession(layout),
                    Sql.quoteText(layout.quoteViewName())));
  }

  /** A client of the new version may save back the values that it has read. */
  private String formatUpdateGuard(String name, List<CatalogColumn> columns, String condition) {
    return columns.isEmpty()
        ? ""
        : new TableTriggers(layout)
            .formatRowTrigger(
                name,
                TableTriggers.formatUpdateEvent(columns),
                TranslationFunctions.formatDifference(columns, "NEW", "OLD") + " AND " + condition,
                REFUSAL);
  }

  String formatGuardRemoval() {
    return Stream.of(INSERT_TRIGGER, UPDATE_TRIGGER, RENAME_TRIGGER)
        .map(
            name ->
                "DROP TRIGGER IF EXISTS %s ON %s;\n"
                    .formatted(Sql.quoteName(name), layout.stored().quoteName()))
        .collect(Collectors.joining("", "", new ReadGuards(layout).formatRemoval()));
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

  private boolean needsGuards() {
    return layout.table().isOldShapeDisabled() && !layout.listSourceNames().isEmpty();
  }

  private static List<CatalogColumn> renameColumns(
      List<CatalogColumn> columns, Map<String, String> names) {
    return columns.stream()
        .map(column -> column.withName(names.getOrDefault(column.name(), column.name())))
        .toList();
  }
}
