package io.twoshape.plan.record;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.plan.format.RowJson;
import io.twoshape.plan.operation.Direction;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.spi.TextFields;
import io.twoshape.plan.spi.Translator;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks that one operation's source values are recoverable from its derived target values. */
final class RoundTripCheck {
  private static final int QUOTED_CODE_POINT_COUNT_MAX = 200;

  private final PlanOperation operation;
  private final @Nullable Translator translator;
  private final int[] sourceSlots;
  private final int[] targetSlots;

  RoundTripCheck(PlanOperation operation, int[] sourceSlots, int[] targetSlots) {
    this.operation = operation;
    this.translator = operation.getTranslator().orElse(null);
    this.sourceSlots = sourceSlots;
    this.targetSlots = targetSlots;
  }

  /** Describes the first source value that is not recoverable, or returns null. */
  @Nullable String findLoss(Cells cells) {
    // add_column has no source value, and drop_column deletes its value on purpose.
    if (sourceSlots.length == 0 || targetSlots.length == 0) {
      return null;
    }
    try {
      return isSplitRecoverable(cells) ? null : compareValues(cells);
    } catch (RefusalException e) {
      return e.getMessage();
    } catch (RuntimeException | StackOverflowError | LinkageError | AssertionError e) {
      return "the translator's equivalence test threw " + e.getClass().getName();
    }
  }

  /** Decides the common case of a translator's split without building a String. */
  private boolean isSplitRecoverable(Cells cells) {
    if (translator == null || !cells.hasValue(sourceSlots[0])) {
      return false;
    }
    int fieldCount = targetSlots.length - 1;
    if (cells.hasValue(targetSlots[fieldCount])) {
      return true; // The unparsed column holds the whole text.
    }
    TextFields fields = cells.getFieldBuffer();
    fields.reset(cells.getContent(sourceSlots[0]));
    for (int i = 0; i < fieldCount; i++) {
      if (cells.hasValue(targetSlots[i])) {
        ByteSlice content = cells.getContent(targetSlots[i]);
        fields.add(content.getArray(), content.getOffset(), content.getLength());
      } else {
        fields.add(null);
      }
    }
    return translator.isRecoverable(cells.getContent(sourceSlots[0]), fields);
  }

  private @Nullable String compareValues(Cells cells) {
    @Nullable Object[] recovered =
        operation.recoverSourceValues(Arrays.stream(targetSlots).mapToObj(cells::get).toArray());
    for (int i = 0; i < sourceSlots.length; i++) {
      Object stored = cells.get(sourceSlots[i]);
      if (!isEquivalent(stored, recovered[i])) {
        String column = operation.getInputNames(Direction.UP).get(i);
        return formatValue(column, stored)
            + " is recovered as "
            + formatValue(column, recovered[i]);
      }
    }
    return null;
  }

  private boolean isEquivalent(@Nullable Object stored, @Nullable Object recovered) {
    if (Objects.equals(stored, recovered)) {
      return true;
    }
    if (stored instanceof Double number && recovered instanceof Double other) {
      return number.doubleValue() == other.doubleValue(); // -0.0 equals 0.0.
    }
    return translator != null
        && stored instanceof String text
        && recovered instanceof String joinedText
        && translator.isEquivalent(text, joinedText);
  }

  private static String formatValue(String column, @Nullable Object value) {
    String json = RowJson.format(Row.builder().set(column, value).build());
    return json.codePointCount(0, json.length()) <= QUOTED_CODE_POINT_COUNT_MAX
        ? json
        : json.substring(0, json.offsetByCodePoints(0, QUOTED_CODE_POINT_COUNT_MAX)) + "...";
  }
}
