package io.twoshape.postgres.shape;

import com.google.common.collect.Streams;
import io.twoshape.core.row.RefusalException;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.SplitColumn;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An operation whose two sides are both stored, so that the trigger must keep them in agreement.
 *
 * @param origin the column that holds the attempt which converted the row: negative if a client
 *     wrote the targets, and null if the row is not converted
 */
public record Translation(
    int index,
    PlanOperation operation,
    List<CatalogColumn> sources,
    List<CatalogColumn> targets,
    CatalogColumn origin) {
  /**
   * A row whose translation has failed, and which keeps targets that a client wrote. A deferred
   * operation has no such rows.
   */
  static final int FAILED_ORIGIN = 0;

  // The trigger stores none of the following origins. The first attempt is 2.

  /** In an update: a client assigns null to a field of unparsed text. */
  static final int CLEARED_FIELD_ORIGIN = -1;

  /** In an update: the driver has split the source. */
  public static final int REFINED_ORIGIN = 0;

  /**
   * In an update: the driver has carried an edit of the source into targets that a client wrote.
   */
  public static final int CARRIED_ORIGIN = 1;

  /** Returns whether the trigger stores text unparsed, and a Java translator splits it later. */
  public boolean isDeferred() {
    return operation instanceof SplitColumn;
  }

  /** Returns the values of a deferred operation's targets. Lossy or failing text stays unparsed. */
  public List<@Nullable String> refineText(@Nullable String text) {
    try {
      @Nullable Object[] values = operation.translate(Direction.UP, new @Nullable Object[] {text});
      if (text == null
          || (operation.recoverSourceValues(values)[0] instanceof String joined
              && operation.getTranslator().orElseThrow().isEquivalent(text, joined))) {
        return Arrays.asList(Arrays.copyOf(values, values.length, String[].class));
      }
      return keepUnparsed(text);
    } catch (RefusalException e) {
      return keepUnparsed(text);
    }
  }

  /** Returns the values of a deferred operation's targets before their refinement. */
  public List<@Nullable String> keepUnparsed(@Nullable String text) {
    @Nullable String[] values = new String[targets.size()];
    values[values.length - 1] = text;
    return Arrays.asList(values);
  }

  List<CatalogColumn> getInputs(Direction direction) {
    return direction == Direction.UP ? sources : targets;
  }

  List<CatalogColumn> getOutputs(Direction direction) {
    return direction == Direction.UP ? targets : sources;
  }

  /** Returns the declarations of the inputs, under the names that the plan gives them. */
  String formatParameters(Direction direction) {
    return Streams.zip(
            operation.getInputNames(direction).stream(),
            getInputs(direction).stream(),
            (name, column) -> Sql.quoteName(name) + " " + column.type())
        .collect(Collectors.joining(", "));
  }
}
