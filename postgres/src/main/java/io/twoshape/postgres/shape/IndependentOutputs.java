package io.twoshape.postgres.shape;

import static io.twoshape.plan.operation.ColumnDependencies.selectIndexes;

import io.twoshape.plan.operation.ColumnDependencies;
import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Generates the row trigger's statements that keep the outputs on which an update has no influence.
 *
 * <p>If the shapes then disagree, the update is refused. Below dual-shape an old-shape update
 * succeeds instead, and leaves a conflict: a row with a negative origin whose inspection is
 * 'invalid'.
 */
record IndependentOutputs(
    ShapeLayout layout, Translation translation, ColumnDependencies dependencies) {
  /** Returns empty if every output of {@code translation} depends on every input. */
  static Optional<IndependentOutputs> find(ShapeLayout layout, Translation translation) {
    return translation
        .operation()
        .findPartialDependencies()
        .map(dependencies -> new IndependentOutputs(layout, translation, dependencies));
  }

  /**
   * Returns the statements that precede the translation. They set the record previous, which is the
   * inserted row itself in a copy or a move between partitions. An attempt with the same
   * expressions does not derive the sources again, since that would replace those of a conflict.
   */
  String formatPreparation() {
    return """
        IF TG_OP = 'UPDATE' THEN
          previous := OLD;
        ELSE
          previous := NEW;
          IF source_changed OR target_changed THEN
            previous.%1$s := NULL;
          END IF;
        END IF;
        IF NOT (source_changed OR target_changed) THEN
          IF NEW.%1$s = %2$s THEN
            source_changed := true;
          ELSIF -NEW.%1$s = ANY (ARRAY[%3$s]::bigint[]) THEN
            NEW.%1$s := -%4$s;
          END IF;
        END IF;
        """
        .formatted(
            translation.origin().quoteName(),
            Translation.FAILED_ORIGIN,
            Sql.formatList(
                PartialTransforms.listEqualAttempts(layout, translation.operation()),
                Object::toString),
            layout.migration().attempt());
  }

  /** Returns the statements that follow the translation, which has derived every output. */
  String formatRestoration(TriggerFunction.Mode mode) {
    TranslationFunctions functions = layout.createFunctions(translation);
    String origin = translation.origin().quoteName();
    // The old version must outlive a rollback, and the conflicts that the rollback left.
    String acceptsConflict =
        mode == TriggerFunction.Mode.RECORD_FAILURES
            ? "true"
            : "NOT has_outdated_stamp AND %s = 'invalid'"
                .formatted(functions.formatInspection("previous"));
    return """
        IF source_changed AND NOT target_changed AND (previous.%1$s < 0 OR previous.%1$s = %2$s) AND %3$s THEN
          IF NEW.%1$s IS NULL THEN
            %4$s
            NEW.%1$s := %2$s;
          ELSE
            %5$s
          END IF;
        ELSIF target_changed AND NOT source_changed AND (previous.%1$s < 0 OR previous.%1$s = %6$s) AND %7$s THEN
          %8$s
        END IF;
        """
        .formatted(
            origin,
            Translation.FAILED_ORIGIN,
            formatValueCondition(Direction.UP),
            formatEachOutput(Direction.UP, this::formatFailedTarget),
            formatCheckedRestoration(Direction.UP, acceptsConflict),
            layout.migration().attempt(),
            formatValueCondition(Direction.DOWN),
            formatCheckedRestoration(Direction.DOWN, "false"));
  }

  /** No expression runs on inputs that are all null, and such outputs hold nothing to keep. */
  private String formatValueCondition(Direction direction) {
    return "num_nonnulls(%s) > 0 AND num_nonnulls(%s) > 0"
        .formatted(
            CatalogColumn.formatReferences("NEW", translation.getInputs(direction)),
            CatalogColumn.formatReferences("previous", translation.getOutputs(direction)));
  }

  private String formatCheckedRestoration(Direction direction, String acceptsConflict) {
    return """
        DECLARE restored record := NEW; BEGIN
          %1$s
          restored.%2$s := -NEW.%2$s;
          IF %3$s THEN
            IF %4$s = 'invalid' AND (%5$s) IS NOT TRUE THEN
              RAISE USING MESSAGE = %6$s, ERRCODE = 'check_violation';
            END IF;
            NEW := restored;
          END IF;
        END;
        """
        .formatted(
            formatEachOutput(
                direction,
                output ->
                    "IF NOT %s THEN restored.%s := previous.%2$s; END IF;\n"
                        .formatted(formatInputChange(direction, output), output.quoteName())),
            translation.origin().quoteName(),
            TranslationFunctions.formatDifference(
                translation.getOutputs(direction), "restored", "NEW"),
            layout.createFunctions(translation).formatInspection("restored"),
            acceptsConflict,
            Sql.quoteText(dependencies.describeConflict(direction)));
  }

  /** A target that fails is null until a write changes its inputs, which derives it again. */
  private String formatFailedTarget(CatalogColumn target) {
    return """
        IF %1$s THEN
          BEGIN %2$s EXCEPTION WHEN OTHERS THEN NEW.%3$s := NULL; END;
        ELSE
          NEW.%3$s := previous.%3$s;
        END IF;
        """
        .formatted(
            formatInputChange(Direction.UP, target),
            layout
                .createFunctions(translation)
                .formatAssignment(Direction.UP, target, "NEW", "NEW"),
            target.quoteName());
  }

  private String formatEachOutput(Direction direction, Function<CatalogColumn, String> formatter) {
    return translation.getOutputs(direction).stream().map(formatter).collect(Collectors.joining());
  }

  /** Returns the condition that the write changes an input on which {@code output} depends. */
  private String formatInputChange(Direction direction, CatalogColumn output) {
    List<CatalogColumn> inputs = translation.getInputs(direction);
    List<CatalogColumn> relevantInputs =
        inputs.stream()
            .filter(
                input ->
                    dependencies
                        .findAffectedColumns(
                            direction,
                            selectIndexes(inputs.size(), index -> inputs.get(index).equals(input)))
                        .outputs()
                        .get(translation.getOutputs(direction).indexOf(output)))
            .toList();
    return TranslationFunctions.formatDifference(relevantInputs, "NEW", "previous");
  }
}
