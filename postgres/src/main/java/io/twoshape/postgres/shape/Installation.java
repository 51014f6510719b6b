package io.twoshape.postgres.shape;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.upgrade.StampUpgrade;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Describes a table's triggers and view. It is stored as the comment of their functions' schema.
 *
 * @param tableHash of the definitions that they were generated from, or "fenced" behind a {@link
 *     ViewFence}. From format 3 on it ends with the format, as in "-4". In format 1 it is empty or
 *     "fenced-1".
 */
record Installation(long attempt, TriggerFunction.Mode mode, String viewSchema, String tableHash) {
  private static final String FENCED = "fenced";
  private static final String FENCED_FORMAT_1 = "fenced-1";
  private static final String FORMAT_3_SUFFIX = "-3";
  private static final String CURRENT_FORMAT_SUFFIX = "-4";

  static Installation createExpected(ShapeLayout layout) {
    return new Installation(
        layout.migration().attempt(),
        TriggerFunction.selectMode(layout, 0),
        layout.getViewSchema(),
        computeTableHash(layout) + CURRENT_FORMAT_SUFFIX);
  }

  /** to_regnamespace ignores the snapshot, and would find no comment while a repair commits. */
  static Optional<Installation> findInstalled(SqlSession session, Table table) {
    return session
        .queryTexts(
            "SELECT description FROM pg_namespace JOIN pg_description ON classoid = 'pg_namespace'::regclass AND objoid = oid WHERE nspname = ?::name",
            ShapeLayout.formatFunctionSchema(table))
        .stream()
        .map(Installation::parseComment)
        .findFirst();
  }

  boolean isCompatibleWith(Installation installed) {
    return attempt == installed.attempt && mode == installed.mode && installed.hasCurrentFormat();
  }

  boolean isTargetWritable() {
    return mode != TriggerFunction.Mode.RECORD_FAILURES;
  }

  boolean usesView(Table table) {
    return !viewSchema.equals(ShapeLayout.formatFunctionSchema(table));
  }

  boolean isFenced() {
    return tableHash.startsWith(FENCED);
  }

  boolean hasFormat1() {
    return tableHash.isEmpty() || tableHash.equals(FENCED_FORMAT_1);
  }

  /** Returns false for the triggers of an earlier release, which {@link ShapeUpgrade} replaces. */
  boolean hasCurrentFormat() {
    return tableHash.endsWith(CURRENT_FORMAT_SUFFIX);
  }

  Installation withFence() {
    String suffix =
        Stream.of(FORMAT_3_SUFFIX, CURRENT_FORMAT_SUFFIX)
            .filter(tableHash::endsWith)
            .findFirst()
            .orElse("");
    String fence = hasFormat1() ? FENCED_FORMAT_1 : FENCED + suffix;
    return new Installation(attempt, mode, viewSchema, fence);
  }

  String formatComment() {
    return attempt + " " + mode + " " + viewSchema + " " + tableHash;
  }

  private static String computeTableHash(ShapeLayout layout) {
    CatalogTable stored = layout.stored();
    List<CatalogColumn> columns = new ArrayList<>(stored.columns());
    columns.removeAll(layout.listAddedColumns());
    // The view has a copy of each default that the owner gives a stored target.
    layout.listTranslations().stream()
        .flatMap(translation -> translation.targets().stream())
        .flatMap(target -> stored.findColumn(target.name()).stream())
        .filter(column -> column.hasDefault() && !StampUpgrade.isInsertFlag(column))
        .forEach(columns::add);
    List<Object> definitions =
        List.of(
            stored.quoteName(),
            columns.stream()
                .map(column -> List.of(column.name(), listDefaultWords(column)))
                .toList(),
            stored.key().stream().map(CatalogColumn::name).toList(),
            layout.listReplacedColumns().stream()
                .map(column -> List.of(column.type(), column.nullable(), column.defaultValue()))
                .toList());
    return Hashing.farmHashFingerprint64().hashUnencodedChars(definitions.toString()).toString();
  }

  /** The standby's restored expression can have its parentheses and casts in other places. */
  private static List<String> listDefaultWords(CatalogColumn column) {
    return Splitter.onPattern("\\W")
        .omitEmptyStrings()
        .splitToStream(column.defaultValue())
        .distinct()
        .sorted()
        .toList();
  }

  private static Installation parseComment(String comment) {
    List<String> words = Splitter.on(' ').splitToList(comment);
    return new Installation(
        Long.parseLong(words.get(0)),
        TriggerFunction.Mode.valueOf(words.get(1)),
        words.get(2),
        words.size() > 3 ? words.get(3) : "");
  }
}
