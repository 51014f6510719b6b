package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.stream.Collectors;

/**
 * Generates the row trigger's statements that set source_changed and target_changed for one
 * translation. They read the row and its {@link RowStamp}, and nothing of the session.
 */
record WrittenSides(ShapeLayout layout, Translation translation) {
  String formatDetection() {
    return """
        source_changed := false;
        target_changed := false;
        IF TG_OP = 'INSERT' THEN
        %sELSE
        %sEND IF;
        """
        .formatted(formatInsertDetection(), formatUpdateDetection());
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
            formatNamedTargetCondition(),
            CatalogColumn.formatReferences("NEW", translation.sources()),
            new RowStamp(layout).formatMatch(translation, "NEW"),
            layout.createFunctions(translation).formatInspection("NEW"));
  }

  /** A default that the owner gives a stored target is meant for the target shape. */
  private String formatNamedTargetCondition() {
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
   * gives its own updates a special origin.
   */
  private String formatUpdateDetection() {
    RowStamp stamp = new RowStamp(layout);
    return """
        IF NEW.%1$s = %6$s AND OLD.%1$s IS DISTINCT FROM %6$s THEN
          NEW.%1$s := %2$s;
        ELSIF NEW.%1$s = %7$s AND OLD.%1$s IS DISTINCT FROM %7$s THEN
          NEW.%1$s := -%2$s;
          IF %3$s <> 'valid' THEN
            RAISE 'the edited fields do not join to the text' USING ERRCODE = 'check_violation';
          END IF;
        ELSE
          source_changed := %4$s;
          target_changed := %5$s;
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
            TranslationFunctions.formatDifference(translation.sources(), "NEW", "OLD"),
            TranslationFunctions.formatDifference(translation.targets(), "NEW", "OLD"),
            Translation.REFINED_ORIGIN,
            Translation.CARRIED_ORIGIN,
            stamp.formatUntranslatedSources(translation, "OLD"),
            stamp.formatUntranslatedTargets(translation, "OLD"));
  }
}
