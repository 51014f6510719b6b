package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogColumn;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses the target shape's statements on a row that this attempt has not converted. Its targets
 * are null or outdated, and so is any value that a statement computes from them.
 */
record UnconvertedRowGuard(ShapeLayout layout, Translation translation) {
  /**
   * Returns the writable view's condition. Behind a fence, {@link ViewFence} decides instead,
   * except for the origin 1 that a partition's default can have from release 0.3.0. The null test
   * keeps the planner's estimate of the row count.
   */
  String formatViewCondition() {
    String origin = "t." + translation.origin().quoteName();
    return "(CASE WHEN %s OR %s.is_fenced() AND %3$s IS DISTINCT FROM 1 THEN true ELSE twoshape.refuse_unconverted_row(%3$s) END IS NOT NULL)"
        .formatted(
            formatConvertedCondition("t"),
            ShapeLayout.formatFunctionSchema(layout.table()),
            origin);
  }

  /**
   * Marks an assignment of the targets, because {@code cents + 1} changes no null. An old version's
   * save also assigns a source, the stamp or an origin. With a view, the trigger old_shape then
   * removes the mark.
   */
  String formatTriggers() {
    if (layout.usesView() && !isTargetWritable()) {
      return "";
    }
    String name = "converted_" + translation.index();
    List<CatalogColumn> oldShapeColumns = new ArrayList<>(layout.listBookkeepingColumns());
    layout.listTwoWayTranslations().forEach(each -> oldShapeColumns.addAll(each.sources()));
    return new UpdateGuards(layout)
            .formatUpdateTrigger(
                TableTriggers.FIRST_PREFIX,
                name,
                translation.targets(),
                formatConvertedCondition("OLD") + " IS NOT TRUE",
                StampMarks.formatMarking(formatMark()))
        + (layout.usesView()
            ? ""
            : new StampMarks(layout).formatRemovalTrigger(name, oldShapeColumns, formatMark()));
  }

  /** Returns the row trigger's statement, which follows the detection of the written sides. */
  String formatCheck() {
    String isMarked = StampMarks.formatTest(formatMark());
    if (!isTargetWritable()) {
      // The action of a new foreign key must not fail a delete of the old version.
      return layout.usesView()
          ? ""
          : "IF %s AND pg_trigger_depth() = 1 THEN PERFORM twoshape.refuse_new_shape(); END IF;\n"
              .formatted(isMarked);
    }
    return """
        IF target_changed AND NOT source_changed OR %s THEN
          IF %s IS NOT TRUE THEN
            PERFORM twoshape.refuse_unconverted_row(OLD.%s);
          END IF;
        END IF;
        """
        .formatted(isMarked, formatConvertedCondition("OLD"), translation.origin().quoteName());
  }

  /** A row that was inserted in the target shape while no trigger ran has its targets too. */
  private String formatConvertedCondition(String alias) {
    return "(abs(%s.%s) = %s OR %s)"
        .formatted(
            alias,
            translation.origin().quoteName(),
            layout.migration().attempt(),
            new RowStamp(layout).formatUntranslatedInsert(translation, alias));
  }

  private boolean isTargetWritable() {
    return layout.table().getWritableShapes().contains(layout.migration().target());
  }

  private String formatMark() {
    return "':unconverted_%s:'".formatted(translation.index());
  }
}
