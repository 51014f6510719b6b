package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Handles the save of a row that its client may have loaded before the refinement. That client has
 * seen null fields and the unparsed text, so each of its saves of them assigns the unparsed column.
 * See journal/postgres-save-crosses-refinement.md.
 */
record RefinedRowGuard(ShapeLayout layout, Translation translation) {
  /**
   * Null fields with the source's own text are no change. A field that keeps its value is marked,
   * because the client may take it for null.
   */
  String formatTriggers() {
    String name = "fields_" + translation.index();
    String statements =
        """
        IF NEW.%1$s IS NULL THEN
          %2$s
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
                UpdateGuards.formatRestoration(translation.targets()));
    return new UpdateGuards(layout)
            .formatUpdateTrigger(
                TableTriggers.FIRST_PREFIX,
                name,
                List.of(translation.targets().getLast()),
                "num_nonnulls(%s) > 0"
                    .formatted(CatalogColumn.formatReferences("OLD", listFields())),
                statements)
        + listFields().stream()
            .map(
                field ->
                    new StampMarks(layout)
                        .formatRemovalTrigger(
                            name + "_" + listFields().indexOf(field),
                            List.of(field),
                            formatMark(field)))
            .collect(Collectors.joining());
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
