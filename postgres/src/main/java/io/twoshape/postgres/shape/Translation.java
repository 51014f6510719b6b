package io.twoshape.postgres.shape;

import com.google.common.collect.Streams;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.operation.ChangeType;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.SplitColumn;
import io.twoshape.plan.operation.WidenInteger;
import io.twoshape.plan.spi.TextFields;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    if (text == null) {
      return keepUnparsed(null);
    }
    TextFields fields = new TextFields();
    refineText(ByteSlice.of(text.getBytes(StandardCharsets.UTF_8)), fields);
    return Arrays.asList(fields.toStrings());
  }

  /** As {@link #refineText(String)}, from UTF-8 to {@code fields}. */
  public void refineText(ByteSlice text, TextFields fields) {
    try {
      ((SplitColumn) operation).translateText(text, fields);
      if (fields.get(targets.size() - 1) != null
          || operation.getTranslator().orElseThrow().isRecoverable(text, fields)) {
        return;
      }
    } catch (RuntimeException | StackOverflowError | LinkageError | AssertionError e) {
      // A user's translator must not stop the job, and its message may quote the value.
    }
    keepUnparsed(text, fields);
  }

  /** As {@link #keepUnparsed(String)}, from UTF-8 to {@code fields}. */
  public void keepUnparsed(ByteSlice text, TextFields fields) {
    fields.reset(text);
    for (int index = 1; index < targets.size(); index++) {
      fields.add(null);
    }
    fields.add(text.getArray(), text.getOffset(), text.getLength());
  }

  /** Returns the values of a deferred operation's targets before their refinement. */
  public List<@Nullable String> keepUnparsed(@Nullable String text) {
    @Nullable String[] values = new String[targets.size()];
    values[values.length - 1] = text;
    return Arrays.asList(values);
  }

  /** Returns whether the target is only a copy, which no client uses before contract. */
  boolean isWidening() {
    return operation instanceof WidenInteger;
  }

  boolean isOneToOne() {
    return sources.size() == 1 && targets.size() == 1;
  }

  /** Returns whether the one target is the one source, or a cast of it, as after ALTER COLUMN. */
  boolean keepsValues() {
    if (operation instanceof ChangeType change) {
      return change.findExpression(Direction.UP).isEmpty() && change.findNullValue().isEmpty();
    }
    String source = "\"?" + Pattern.quote(operation.getInputNames(Direction.UP).getFirst()) + "\"?";
    String type =
        "[\\w.\"]+( precision| varying)?( ?\\([\\d, ]+\\))?( with(out)? time zone)?(\\[])?";
    Pattern cast =
        Pattern.compile("(?i)%1$s( ?:: ?%2$s)?|cast ?\\(%1$s as %2$s\\)".formatted(source, type));
    return operation.sharesCell()
        || isWidening()
        || Stream.of("up", "sql_up")
            .flatMap(key -> operation.getPosition().find(key).stream())
            .map(node -> node.get(node.getKeys().getFirst()).asText().strip())
            .anyMatch(cast.asMatchPredicate());
  }

  /** Returns the row trigger's variable that is true if an update changes the sources. */
  String formatSourceFlag() {
    return "changes_source_" + index;
  }

  String formatTargetFlag() {
    return "changes_target_" + index;
  }

  /** Returns the sources, and then the targets. */
  public List<CatalogColumn> listColumns() {
    return Streams.concat(sources.stream(), targets.stream()).toList();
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
