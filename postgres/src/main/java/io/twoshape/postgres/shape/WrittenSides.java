package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.stream.Collectors;

/**
 * Generates the row trigger's statements that set source_changed and target_changed for one
 * translation. They read the row and its {@link RowStamp}, and nothing of the session.
 */
record WrittenSides(ShapeLayout layout, Translation translation) {
  String formatDeclarations() {
    return "%s boolean; %s boolean;\n"
        .formatted(translation.formatSourceFlag(), translation.formatTargetFlag());
  }

  /** Returns the statements that precede the detection in an update. */
  String formatComparisons() {
    return "%s := %s;\n%s := %s;\n"
        .formatted(
            translation.formatSourceFlag(),
            TranslationFunctions.formatDifference(translation.sources(), "NEW", "OLD"),
            translation.formatTargetFlag(),
            TranslationFunctions.formatDifference(translation.targets(), "NEW", "OLD"));
  }

  String formatDetection() {
    if (layout.usesView()) {
      return """
          source_changed := false;
          target_changed := false;
          IF TG_OP = 'INSERT' THEN
          %sELSE
          %sEND IF;
          """
          .formatted(formatInsertDetection(), formatUpdateDetection(""));
    }
    TableWrites writes = new TableWrites(layout, translation);
    String targetWrite = formatTargetWrite();
    String bothSides =
        "IF writes_both_sides THEN source_changed := true; target_changed := true; END IF;\n";
    return """
        IF TG_OP = 'INSERT' THEN
        %1$s%2$sELSE
          source_changed := false;
          target_changed := false;
          %3$s
          IF NOT is_copy THEN
          %4$sEND IF;
        END IF;
        """
        .formatted(
            writes.formatInsertDetection(),
            targetWrite,
            writes.formatUpdatePreparation(),
            formatUpdateDetection(bothSides + targetWrite));
  }

  /** Without a view, only the row trigger can refuse or count a client's write of the targets. */
  private String formatTargetWrite() {
    return "IF target_changed THEN %s END IF;\n"
        .formatted(
            layout.table().getWritableShapes().contains(layout.migration().target())
                ? WriteCounters.formatTargetCount(layout)
                : // The action of a new foreign key must not fail a delete of the old version.
                "PERFORM twoshape.refuse_new_shape() WHERE TG_OP = 'INSERT' OR pg_trigger_depth() = 1;");
  }

  /**
   * A row with a stamp or an origin is a copy of a stored one, or is moving to another partition.
   * It keeps both sides if they match its stamp, or if a client wrote its targets and they still
   * agree.
   */
  private String formatInsertDetection() {
    return """
        IF NEW.%1$s = %2$s THEN
          target_changed := true;
        ELSIF NEW.%3$s IS NULL AND coalesce(NEW.%1$s, '') = '' THEN
          IF num_nonnulls(%4$s) > 0 THEN
            target_changed := %5$s;
          END IF;
          source_changed := NOT target_changed OR num_nonnulls(%6$s) > 0;
        ELSIF %7$s IS NOT TRUE THEN
          source_changed := CASE WHEN NEW.%3$s < 0 THEN %8$s <> 'valid' ELSE true END;
        END IF;
        """
        .formatted(
            RowStamp.COLUMN.quoteName(),
            RowStamp.VIEW_INSERT,
            translation.origin().quoteName(),
            CatalogColumn.formatReferences("NEW", translation.targets()),
            formatNamedTargetCondition(translation),
            CatalogColumn.formatReferences("NEW", translation.sources()),
            new RowStamp(layout).formatMatch(translation, "NEW"),
            layout.createFunctions(translation).formatInspection("NEW"));
  }

  /** A default that the owner gives a stored target is meant for the target shape. */
  static String formatNamedTargetCondition(Translation translation) {
    return translation.targets().stream()
        .map(
            target ->
                "num_nonnulls(NEW.%s) > 0 AND NOT twoshape.has_default(TG_RELID, %s)"
                    .formatted(target.quoteName(), Sql.quoteText(target.name())))
        .collect(Collectors.joining(" OR "));
  }

  /**
   * {@link UpdateGuards} has restored the targets in an update of the table, so the changed side is
   * the written one. So is a side that an earlier update changed while no trigger ran. The driver
   * gives its own updates a special origin. {@code clientRules} see only what this update wrote.
   */
  private String formatUpdateDetection(String clientRules) {
    RowStamp stamp = new RowStamp(layout);
    return """
        IF NEW.%1$s IN (%6$s, %7$s) AND NEW.%1$s IS DISTINCT FROM OLD.%1$s THEN
          NEW.%1$s := CASE NEW.%1$s WHEN %6$s THEN %2$s ELSE -%2$s END;
          IF NEW.%1$s < 0 AND %3$s <> 'valid' THEN
            RAISE 'the edited fields do not join to the text' USING ERRCODE = 'check_violation';
          END IF;
        ELSE
          source_changed := %4$s;
          target_changed := %5$s;
          %10$s%11$s
          IF has_outdated_stamp THEN
            source_changed := source_changed OR %8$s;
            target_changed := target_changed OR %9$s;
          END IF;
          IF NEW.%1$s IS NULL AND OLD.%1$s IS NOT NULL AND NOT target_changed THEN
            NEW.%1$s := OLD.%1$s;
            source_changed := OLD.%1$s >= 0 AND source_changed OR %3$s = 'invalid';
          END IF;
          NEW.%1$s := OLD.%1$s;
        END IF;
        """
        .formatted(
            translation.origin().quoteName(),
            layout.migration().attempt(),
            layout.createFunctions(translation).formatInspection("NEW"),
            translation.formatSourceFlag(),
            translation.formatTargetFlag(),
            Translation.REFINED_ORIGIN,
            Translation.CARRIED_ORIGIN,
            stamp.formatUntranslatedSources(translation, "OLD"),
            stamp.formatUntranslatedTargets(translation, "OLD"),
            clientRules,
            new UnconvertedRowGuard(layout, translation).formatCheck()
                + (translation.isDeferred()
                    ? new RefinedRowGuard(layout, translation).formatCheck()
                    : ""));
  }
}
