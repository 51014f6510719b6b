package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Handles the save of a row that its client may have loaded before the refinement. That client has
 * seen null fields and the unparsed text, so each of its saves of them assigns the unparsed column.
 * See journal/postgres-save-crosses-refinement.md.
 */
record RefinedRowGuard(ShapeLayout layout, Translation translation) {
  private static final String MERGE_ACTIONS = "twoshape.read_merge_actions()";

  /**
   * Null fields with the source's own text are no change. A field that keeps its value is marked,
   * because the client may take it for null.
   *
   * @param renameReferences gives the function's text the names that the columns have when it runs
   */
  String formatTriggers(TableTriggers triggers, UnaryOperator<String> renameReferences) {
    String name = "fields_" + translation.index();
    String statements =
        """
        IF NEW.%1$s IS NULL THEN
          %2$s
          %8$s
        ELSIF num_nonnulls(%3$s) = 0 AND NEW.%1$s::text COLLATE "C" = OLD.%4$s::text AND NOT %5$s AND %6$s IS NOT TRUE THEN
          %7$s
        END IF;"""
            .formatted(
                translation.targets().getLast().quoteName(),
                StampMarks.formatMarking(
                    Sql.formatList(
                        listFields(),
                        field ->
                            "CASE WHEN NEW.%1$s = OLD.%1$s THEN %2$s END"
                                .formatted(field.quoteName(), formatMark(field)))),
                CatalogColumn.formatReferences("NEW", listFields()),
                translation.sources().getFirst().quoteName(),
                TranslationFunctions.formatDifference(translation.sources(), "NEW", "OLD"),
                new RowStamp(layout).formatTargetDifference(translation, "OLD"),
                UpdateGuards.formatRestoration(translation.targets()),
                formatMergeMarking());
    // An unparsed row has crossed no refinement, so its fields are not read.
    String hasNoText = "OLD.%s IS NULL".formatted(translation.targets().getLast().quoteName());
    String hasField =
        "num_nonnulls(%s) > 0".formatted(CatalogColumn.formatReferences("OLD", listFields()));
    return triggers.formatSmallTrigger(
            TableTriggers.FIRST_PREFIX,
            name,
            TableTriggers.formatUpdateEvent(List.of(translation.targets().getLast())),
            List.of(
                renameReferences.apply(hasNoText),
                renameReferences.apply(hasField),
                UpdateGuards.CLIENT_CONDITION),
            renameReferences.apply(statements))
        + listFields().stream()
            .map(
                field ->
                    new StampMarks(layout, triggers.schema())
                        .formatRemovalTrigger(
                            name + "_" + listFields().indexOf(field),
                            List.of(field),
                            formatMark(field)))
            .collect(Collectors.joining());
  }

  /**
   * Another action of a MERGE can remove a field's mark. No trigger removes this one, which is set
   * if an action that can have written the row assigns the text and omits a field that keeps its
   * value.
   */
  private String formatMergeMarking() {
    return "IF %1$s <> '[]' THEN IF twoshape.has_partial_action(%1$s, ARRAY[%2$s, %3$s], ARRAY[%4$s]) THEN %5$s END IF; END IF;"
        .formatted(
            MERGE_ACTIONS,
            quoteFinalName(translation.targets().getLast()),
            formatFieldNames("IS DISTINCT FROM"),
            formatFieldNames("="),
            StampMarks.formatMarking("'%smerge:'".formatted(formatMarkPrefix())));
  }

  /**
   * Returns the condition that an action of a MERGE may have assigned a field, and not the text.
   */
  String formatFieldActionCondition() {
    CatalogColumn text = translation.targets().getLast();
    return "(NEW.%1$s IS NOT DISTINCT FROM OLD.%1$s AND %2$s <> '[]' AND (%3$s))"
        .formatted(
            text.quoteName(),
            MERGE_ACTIONS,
            listFields().stream()
                .map(
                    field ->
                        "twoshape.has_partial_action(%s, ARRAY[%s], ARRAY[%s])"
                            .formatted(MERGE_ACTIONS, quoteFinalName(field), quoteFinalName(text)))
                .collect(Collectors.joining(" OR ")));
  }

  /** Returns the name of each field whose new and old values satisfy {@code operator}, or null. */
  private String formatFieldNames(String operator) {
    return Sql.formatList(
        listFields(),
        field ->
            "CASE WHEN NEW.%1$s %2$s OLD.%1$s THEN %3$s END"
                .formatted(field.quoteName(), operator, quoteFinalName(field)));
  }

  private String quoteFinalName(CatalogColumn target) {
    return Sql.quoteText(
        translation
            .operation()
            .getOutputNames(Direction.UP)
            .get(translation.targets().indexOf(target)));
  }

  /** Returns the row trigger's statement. A retry of the same statement would fail again. */
  String formatCheck() {
    List<String> names = translation.operation().getOutputNames(Direction.UP);
    return "IF %s THEN RAISE USING MESSAGE = %s, ERRCODE = 'check_violation'; END IF;\n"
        .formatted(
            StampMarks.formatTest("'%s'".formatted(formatMarkPrefix())),
            Sql.quoteText(
                "the text of this row is split, so an update that assigns %s must also assign each of %s that is not null"
                    .formatted(
                        names.getLast(), String.join(", ", names.subList(0, names.size() - 1)))));
  }

  private List<CatalogColumn> listFields() {
    return translation.targets().subList(0, translation.targets().size() - 1);
  }

  private String formatMarkPrefix() {
    return ":omitted_" + translation.index() + "_";
  }

  private String formatMark(CatalogColumn field) {
    return "'%s%s:'".formatted(formatMarkPrefix(), listFields().indexOf(field));
  }
}
