package io.twoshape.postgres.shape;

import com.google.common.hash.Hashing;
import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The column that tells which shape a statement wrote. The row trigger stores 64-bit hashes in it:
 * of each translation's sources, of its targets, and of the added columns. Each follows a label
 * that identifies its columns, because an amendment can change some of them.
 *
 * <p>A view hides the stamp. A client that saves back what it read from the table assigns it, even
 * one that saves only the differing columns, because the stamp differs whenever they do.
 */
public record RowStamp(ShapeLayout layout) {
  /** It is empty in a row that no trigger has stamped, and null in one from a staging table. */
  public static final CatalogColumn COLUMN =
      new CatalogColumn(ShapeLayout.COLUMN_PREFIX + "stamp", "text", true, "''");

  /** The inner view's default, which only an insert in the target shape gets. */
  static final String VIEW_INSERT = "'view'";

  /** No setting of the client's session changes how these types print. */
  private static final Pattern PLAIN_TYPES =
      Pattern.compile(
          "(text|character|character varying|varchar|smallint|integer|int|bigint|numeric|boolean|uuid|jsonb?)"
              + "(\\([\\d, ]+\\))?");

  private static final Pattern CONSTANT =
      Pattern.compile("true|false|[\\d.]+|'([^']|'')*+'(::[\\w .\"]++(\\[])?)?");

  /** The columns of one hash. Their {@code names} stay when the table's columns are renamed. */
  private record Group(List<String> names, List<CatalogColumn> columns) {
    String formatLabel() {
      return Hashing.murmur3_32_fixed().hashUnencodedChars(Sql.formatList(names, Sql::quoteName))
          + "=";
    }
  }

  /** Returns the columns that the stamp has a hash of. */
  List<CatalogColumn> listColumns() {
    return listGroups().stream().flatMap(group -> group.columns().stream()).toList();
  }

  /** Returns an expression for the stamp of the values in row {@code alias}. */
  public String formatValue(String alias) {
    return formatValue(alias, listGroups());
  }

  /** From contract on, the stamp has a hash of the dropped columns in place of the added ones. */
  String formatContractedValue(String alias) {
    return formatValue(alias, listGroups(listWrittenDrops()));
  }

  /** Returns the condition that every old column is as a contracted table's trigger left it. */
  String formatOldColumnMatch(String alias) {
    return Stream.concat(
            layout.listTranslations().stream().map(RowStamp::describeSources),
            Stream.of(describeStoredColumns(listWrittenDrops())))
        .filter(group -> !group.columns().isEmpty())
        .map(group -> " AND " + formatComparison(group, alias, "="))
        .collect(Collectors.joining("", "(true", ")"));
  }

  private List<CatalogColumn> listWrittenDrops() {
    return layout.listDroppedColumns().stream().filter(column -> !column.generated()).toList();
  }

  private static String formatValue(String alias, List<Group> groups) {
    return groups.stream()
        .map(
            group ->
                " || ':%s' || %s"
                    .formatted(group.formatLabel(), formatHash(alias, group.columns())))
        .collect(Collectors.joining("", "('h'", ")"));
  }

  /**
   * Returns the condition that one side of a translation in row t has changed without the other.
   */
  public String formatUntranslatedCondition() {
    return layout.listTranslations().stream()
        .map(
            translation ->
                " OR %s OR %s"
                    .formatted(
                        formatUntranslatedSources(translation, "t"),
                        formatUntranslatedTargets(translation, "t")))
        .collect(Collectors.joining("", "(false", ")"));
  }

  /** Returns the condition that both sides of row {@code alias} are as the trigger left them. */
  String formatMatch(Translation translation, String alias) {
    return "(%s AND %s)"
        .formatted(
            formatComparison(describeSources(translation), alias, "="),
            formatComparison(describeTargets(translation), alias, "="));
  }

  /** As {@link #formatMatch}, for a check constraint, whose expression has no alias. */
  String formatCheck(Translation translation) {
    String alias = "twoshape_guarded_row";
    return formatMatch(translation, alias).replace(alias + ".", "");
  }

  /** Returns whether the sources differ from the row's stamp, or null if that has no such hash. */
  String formatSourceDifference(Translation translation, String alias) {
    return formatComparison(describeSources(translation), alias, "<>");
  }

  /** As {@link #formatSourceDifference}, for the targets. */
  String formatTargetDifference(Translation translation, String alias) {
    return formatComparison(describeTargets(translation), alias, "<>");
  }

  /** Returns the condition that the sources have changed while no trigger ran. */
  String formatUntranslatedSources(Translation translation, String alias) {
    return "(%s OR %s AND (%s))"
        .formatted(
            formatUntranslatedSide(
                translation, alias, describeSources(translation), describeTargets(translation)),
            formatUntranslatedInsert(translation, alias),
            translation.sources().stream()
                .map(source -> formatWrittenCondition(source, alias))
                .collect(Collectors.joining(" OR ")));
  }

  /** Returns the condition that the targets have changed while no trigger ran. */
  public String formatUntranslatedTargets(Translation translation, String alias) {
    return "(%s OR %s)"
        .formatted(
            formatUntranslatedSide(
                translation, alias, describeTargets(translation), describeSources(translation)),
            formatUntranslatedInsert(translation, alias));
  }

  /** Returns the condition that the row was inserted in the new shape while no trigger ran. */
  public String formatUntranslatedInsert(Translation translation, String alias) {
    String stamp = alias + "." + COLUMN.quoteName();
    return layout.usesView()
        ? "(%s IS NOT DISTINCT FROM %s)".formatted(stamp, VIEW_INSERT)
        : "(coalesce(%s, '') = '' AND %s.%s IS NULL AND num_nonnulls(%s) > 0)"
            .formatted(
                stamp,
                alias,
                translation.origin().quoteName(),
                CatalogColumn.formatReferences(alias, translation.targets()));
  }

  /** Returns the row trigger's statement that finds an earlier write which passed no trigger. */
  String formatOutdatedDetection() {
    return """
        IF OLD.%1$s <> '' THEN
          has_outdated_stamp := OLD.%1$s <> %2$s;
        ELSE
          has_outdated_stamp := false%3$s;
        END IF;"""
        .formatted(
            COLUMN.quoteName(),
            formatValue("OLD"),
            layout.listTranslations().stream()
                .map(translation -> " OR " + formatUntranslatedInsert(translation, "OLD"))
                .collect(Collectors.joining()));
  }

  /**
   * An insert through the view gives a source its default. Only a constant one can be told from a
   * written value, so any other counts as written.
   */
  static String formatWrittenCondition(CatalogColumn source, String alias) {
    String value = alias + "." + source.quoteName();
    return hasConstantDefault(source)
        ? "record_image_ne(ROW(%s), ROW(CAST(%s AS %s)))"
            .formatted(value, source.defaultValue(), source.type())
        : "num_nonnulls(" + value + ") > 0";
  }

  static boolean hasConstantDefault(CatalogColumn column) {
    return CONSTANT.matcher(column.defaultValue()).matches();
  }

  /** Sides that agree need no translation. Only Java can check a refined row. */
  private String formatUntranslatedSide(
      Translation translation, String alias, Group changed, Group other) {
    return "(CASE WHEN %s AND %s IS NOT TRUE THEN %s%s = 'invalid' ELSE false END)"
        .formatted(
            formatComparison(changed, alias, "<>"),
            formatComparison(other, alias, "<>"),
            translation.isDeferred()
                ? alias + "." + translation.origin().quoteName() + " > 0 IS TRUE OR "
                : "",
            layout.createFunctions(translation).formatInspection(alias));
  }

  /** The result is null if the stamp has no hash of {@code group}. */
  private static String formatComparison(Group group, String alias, String operator) {
    return "(nullif(split_part(split_part(%s.%s, '%s', 2), ':', 1), '') %s %s)"
        .formatted(
            alias,
            COLUMN.quoteName(),
            group.formatLabel(),
            operator,
            formatHash(alias, group.columns()));
  }

  private List<Group> listGroups() {
    return listGroups(layout.listGuardedAdditions());
  }

  private List<Group> listGroups(List<CatalogColumn> untranslated) {
    List<Group> groups = new ArrayList<>();
    for (Translation translation : layout.listTranslations()) {
      groups.add(describeSources(translation));
      groups.add(describeTargets(translation));
    }
    groups.add(describeStoredColumns(untranslated));
    groups.removeIf(group -> group.columns().isEmpty());
    return groups;
  }

  private static Group describeSources(Translation translation) {
    return new Group(translation.operation().getInputNames(Direction.UP), translation.sources());
  }

  private static Group describeTargets(Translation translation) {
    return describeStoredColumns(translation.targets());
  }

  private static Group describeStoredColumns(List<CatalogColumn> columns) {
    return new Group(columns.stream().map(CatalogColumn::name).toList(), columns);
  }

  /** Printing a row needs several catalog lookups per column in each transaction. */
  private static String formatHash(String alias, List<CatalogColumn> columns) {
    if (columns.stream().allMatch(CatalogColumn::isText)) {
      return "to_hex(hash_array_extended(%s, 0))"
          .formatted(CatalogColumn.formatTextArray(alias, columns));
    }
    return (columns.stream().allMatch(column -> PLAIN_TYPES.matcher(column.type()).matches())
            ? "to_hex(hashtextextended(ROW(%s)::text COLLATE \"C\", 0))"
            : "to_hex(twoshape.hash_row(ROW(%s)))")
        .formatted(CatalogColumn.formatReferences(alias, columns));
  }
}
