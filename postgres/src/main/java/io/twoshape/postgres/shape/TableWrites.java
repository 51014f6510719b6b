package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The rules of {@link WrittenSides} for 'access: table', where either version may save back the
 * other one's columns. The stamp that it saves with them shows which side it has edited.
 */
record TableWrites(ShapeLayout layout, Translation translation) {
  /** An UPDATE OF trigger appends this to the stamp, as it does {@link #formatBothSidesMark}. */
  private static final String STAMP_MARK = "':assigned:'";

  private static final String ORIGIN_MARK = "':origin:'";

  private static final String STAMP = "NEW." + RowStamp.COLUMN.quoteName();

  /** Returns the triggers that record what an update assigns. */
  static String formatTriggers(ShapeLayout layout) {
    UpdateGuards guards = new UpdateGuards(layout);
    List<CatalogColumn> origins =
        layout.listTranslations().stream().map(Translation::origin).toList();
    if (origins.isEmpty()) {
      return "";
    }
    // An origin counts only together with its stamp. The triggers fire in the order of their names.
    return guards.formatUpdateTrigger(
            TableTriggers.LAST_PREFIX,
            "assigned_1_stamp",
            List.of(RowStamp.COLUMN),
            "true",
            formatMarking(STAMP_MARK))
        + guards.formatUpdateTrigger(
            TableTriggers.LAST_PREFIX,
            "assigned_2_origin",
            origins,
            "true",
            "IF %s THEN %s ELSE %s END IF;"
                .formatted(
                    formatMarkTest(STAMP_MARK),
                    formatMarking(ORIGIN_MARK),
                    UpdateGuards.formatRestoration(origins)))
        + layout.listTwoWayTranslations().stream()
            .map(translation -> new TableWrites(layout, translation).formatSideTriggers(guards))
            .collect(Collectors.joining());
  }

  /**
   * A changed side is assigned, so these find an update that assigns both and changes one. They
   * follow {@link RefinedRowGuard}, and precede the application's triggers, which can change a
   * side.
   */
  private String formatSideTriggers(UpdateGuards guards) {
    return guards.formatUpdateTrigger(
            TableTriggers.FIRST_PREFIX,
            "side_source_" + translation.index(),
            translation.sources(),
            formatChange(translation.targets()),
            formatMarking(formatBothSidesMark()))
        + guards.formatUpdateTrigger(
            TableTriggers.FIRST_PREFIX,
            "side_target_" + translation.index(),
            translation.targets(),
            formatChange(translation.sources()),
            formatMarking(formatBothSidesMark()));
  }

  /** A copy of a stored row has its stamp, and keeps both sides unless it was edited. */
  String formatInsertDetection() {
    RowStamp stamp = new RowStamp(layout);
    return """
        source_changed := NULL;
        IF %1$s <> '' THEN
          source_changed := %2$s;
          target_changed := %3$s;
          PERFORM twoshape.refuse_partial_copy()
          WHERE source_changed <> target_changed AND CASE WHEN source_changed THEN NOT %5$s ELSE num_nonnulls(%4$s) = 0 END;
        END IF;
        IF source_changed IS NULL OR target_changed IS NULL THEN
          target_changed := num_nonnulls(%4$s) > 0;
          source_changed := NOT target_changed;
          IF target_changed THEN
            IF %5$s THEN
              source_changed := %6$s;
            END IF;
            %7$s
          %10$s
          END IF;
        ELSIF NEW.%8$s IS NULL AND NOT (source_changed OR target_changed) THEN
          %9$s
        END IF;
        """
        .formatted(
            STAMP,
            stamp.formatSourceDifference(translation, "NEW"),
            stamp.formatTargetDifference(translation, "NEW"),
            CatalogColumn.formatReferences("NEW", translation.targets()),
            formatSuppliedCondition(translation.sources()),
            formatUnchangedDefaultCondition(),
            formatTargetDefaultCheck(),
            translation.origin().quoteName(),
            formatOriginInference("NULL"),
            formatNullInsertBranch());
  }

  /**
   * Only the new version can omit a required source. {@link NullInsertCheck} has the other case.
   */
  private String formatNullInsertBranch() {
    return layout.table().getWritableShapes().contains(layout.migration().target())
            && translation.targets().stream().allMatch(CatalogColumn::nullable)
            && translation.sources().stream().anyMatch(source -> !source.nullable())
        ? "ELSIF num_nonnulls(%s) = 0 THEN source_changed := false; target_changed := true;"
            .formatted(CatalogColumn.formatReferences("NEW", translation.sources()))
        : "";
  }

  /**
   * Returns statements for a copy whose client has not saved its origin. Only Java could tell
   * refined fields from written ones, so fields that join to the text count as written.
   */
  private String formatOriginInference(String fallbackOrigin) {
    String inspection = layout.createFunctions(translation).formatInspection("NEW");
    return """
        NEW.%1$s := %2$s;
        IF %3$s THEN
          NEW.%1$s := -%2$s;
          IF %4$s <> 'valid' THEN
            NEW.%1$s := %5$s;
          END IF;
        END IF;"""
        .formatted(
            translation.origin().quoteName(),
            layout.migration().attempt(),
            translation.isDeferred()
                ? "NEW." + translation.targets().getLast().quoteName() + " IS NULL"
                : inspection + " = 'invalid'",
            inspection,
            fallbackOrigin);
  }

  /**
   * Returns the condition that an insert has named one of {@code columns}. A value that the
   * column's default may have supplied does not count.
   */
  static String formatSuppliedCondition(List<CatalogColumn> columns) {
    return columns.stream()
        .filter(column -> !column.hasDefault() || RowStamp.hasConstantDefault(column))
        .map(column -> " OR " + RowStamp.formatWrittenCondition(column, "NEW"))
        .collect(Collectors.joining("", "(false", ")"));
  }

  /** The owner may have changed a source's default since the trigger was generated. */
  String formatUnchangedDefaultCondition() {
    return translation.sources().stream()
        .map(
            source ->
                "coalesce(twoshape.get_default(TG_RELID, %s), 'NULL') = %s"
                    .formatted(Sql.quoteText(source.name()), Sql.quoteText(source.defaultValue())))
        .collect(Collectors.joining(" AND "));
  }

  /**
   * A default on a target would pass for a value of the new version. lacks_default runs once per
   * plan, and its literal is resolved only while the table has that name.
   */
  private String formatTargetDefaultCheck() {
    return """
        may_have_default := TG_RELID IS DISTINCT FROM to_regclass(%1$s);
        IF NOT may_have_default THEN
          may_have_default := NOT (%2$s);
        END IF;
        IF may_have_default THEN
          IF NOT (%3$s) THEN
            IF NOT source_changed THEN
              RAISE 'a new column of table %% has a default, so the shape of this insert is unknown; '
                'drop the default until contract', TG_RELID::regclass
                USING ERRCODE = 'object_not_in_prerequisite_state';
            END IF;
            target_changed := false;
          END IF;
        END IF;
        """
        .formatted(
            Sql.quoteText(layout.stored().quoteName()),
            translation.targets().stream()
                .map(
                    target ->
                        "twoshape.lacks_default(%s, %s)"
                            .formatted(layout.stored().formatId(), Sql.quoteText(target.name())))
                .collect(Collectors.joining(" AND ")),
            WrittenSides.formatNamedTargetCondition(translation));
  }

  /**
   * Returns the statements that undo an update's assignment of a side that it only saved back. They
   * set is_copy if it edited neither side, and writes_both_sides if it wrote both.
   */
  String formatUpdatePreparation() {
    return """
        is_copy := false;
        writes_both_sides := false;
        IF %1$s IS DISTINCT FROM OLD.%2$s THEN
          writes_both_sides := %3$s;
          IF %4$s THEN
            %5$s
            IF NOT is_copy AND NEW.%6$s IS NOT NULL THEN
              NEW.%6$s := OLD.%6$s;
            END IF;
          END IF;
        END IF;
        """
        .formatted(
            STAMP,
            RowStamp.COLUMN.quoteName(),
            formatMarkTest(formatBothSidesMark()),
            formatMarkTest(STAMP_MARK),
            formatStampComparison(),
            translation.origin().quoteName());
  }

  /**
   * A row that was loaded before its conversion has no hashes, and null targets. An object that was
   * never loaded has no hashes either, and the shape that its insert would have. If the statement
   * assigns one side, the other has the stored value, which need not be the one that was loaded.
   */
  private String formatStampComparison() {
    RowStamp stamp = new RowStamp(layout);
    return """
        DECLARE
          edits_source boolean := %3$s;
          edits_target boolean := %4$s;
          assigns_both boolean := writes_both_sides;
        BEGIN
          IF edits_source IS NULL THEN
            edits_target := %2$s AND num_nonnulls(%5$s) > 0;
            edits_source := %1$s OR NOT edits_target;
            IF assigns_both AND num_nonnulls(%5$s) > 0 AND NOT (%11$s ^@ 'h' OR %12$s) THEN
              edits_source := false;
              edits_target := true;
            END IF;
            assigns_both := true;
          END IF;
          writes_both_sides := false;
          IF NOT (%1$s OR %2$s) THEN
            NULL;
          ELSIF edits_target IS NULL THEN
            PERFORM twoshape.refuse_outdated_stamp() WHERE %2$s;
          ELSIF NOT (edits_source OR edits_target) THEN
            is_copy := true;
            IF NOT %13$s THEN
              %14$s
            END IF;
            PERFORM twoshape.refuse_outdated_stamp() WHERE abs(NEW.%6$s) = %7$s AND %8$s = 'invalid';
          ELSIF NOT assigns_both THEN
            PERFORM twoshape.refuse_outdated_stamp()
            WHERE %1$s AND NOT edits_source OR %2$s AND NOT edits_target;
          ELSIF NOT edits_source THEN
            %9$s
            %1$s := false;
          ELSIF NOT edits_target THEN
            %10$s
            %2$s := false;
          ELSE
            writes_both_sides := true;
          END IF;
        END;"""
        .formatted(
            translation.formatSourceFlag(),
            translation.formatTargetFlag(),
            stamp.formatSourceDifference(translation, "NEW"),
            stamp.formatTargetDifference(translation, "NEW"),
            CatalogColumn.formatReferences("NEW", translation.targets()),
            translation.origin().quoteName(),
            layout.migration().attempt(),
            layout.createFunctions(translation).formatInspection("NEW"),
            UpdateGuards.formatRestoration(translation.sources()),
            UpdateGuards.formatRestoration(translation.targets()),
            STAMP,
            formatSuppliedCondition(translation.sources()),
            formatMarkTest(ORIGIN_MARK),
            formatOriginInference(String.valueOf(layout.migration().attempt())));
  }

  private String formatBothSidesMark() {
    return "':both_sides_" + translation.index() + ":'";
  }

  private static String formatMarking(String mark) {
    return "%1$s := concat(%1$s, %2$s);".formatted(STAMP, mark);
  }

  private static String formatMarkTest(String mark) {
    return "(strpos(%s, %s) > 0 IS TRUE)".formatted(STAMP, mark);
  }

  private static String formatChange(List<CatalogColumn> columns) {
    return TranslationFunctions.formatDifference(columns, "NEW", "OLD");
  }
}
