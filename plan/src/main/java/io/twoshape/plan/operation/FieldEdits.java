package io.twoshape.plan.operation;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.twoshape.core.row.RefusalException;
import io.twoshape.plan.spi.Translator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the one field of a split column that an edit of the joined text changed. It derives the
 * text's layout from the operation's down function, so it works for any translator.
 *
 * @param fieldCount the number of leading targets of {@code operation} that are fields
 */
record FieldEdits(PlanOperation operation, int fieldCount) {
  /** A Unicode noncharacter, which locates a field in a joined text. */
  private static final String MARKER = "\uffff";

  /** Implements {@link PlanOperation#carryEdit}. */
  @Nullable Object @Nullable [] carryEdit(@Nullable Object[] fields, @Nullable Object edited) {
    String original = joinFields(fields);
    if (!(edited instanceof String text) || original == null || !isEditOf(text, original)) {
      return null;
    }
    List<@Nullable Object[]> candidates = new ArrayList<>();
    for (int index = 0; index < fieldCount; index++) {
      @Nullable Object[] candidate = findCandidate(fields, index, text);
      if (candidate != null) {
        candidates.add(candidate);
      }
    }
    // A candidate that fills a null field is a guess, but it still makes the others ambiguous.
    if (candidates.size() != 1 || countValues(candidates.getFirst()) != countValues(fields)) {
      return null;
    }
    @Nullable Object[] split = splitText(text);
    boolean addsField =
        countValues(split) > Math.max(countValues(fields), countValues(splitText(original)));
    @Nullable Object[] edit = candidates.getFirst();
    return addsField || Arrays.equals(split, edit) || !isConfirmed(fields, edit, split)
        ? null
        : edit;
  }

  /** A translator classifies text, so a position alone does not show which field a value is. */
  private boolean isConfirmed(
      @Nullable Object[] fields, @Nullable Object[] edit, @Nullable Object[] split) {
    Translator translator = operation.getTranslator().orElse(null);
    int index = Arrays.mismatch(fields, edit);
    if (translator == null || index < 0) {
      return true;
    }
    return (countValues(split) == 0 || Objects.equals(split[index], edit[index]))
        && new FieldConfirmation(this, translator).confirmsEdit(fields, edit);
  }

  /** Distinguishes an edit from a replacement: it keeps at least half of the shorter text. */
  private static boolean isEditOf(String text, String original) {
    int keptLength =
        Strings.commonPrefix(text, original).length()
            + Strings.commonSuffix(text, original).length();
    return keptLength > 0 && 2 * keptLength >= Math.min(text.length(), original.length());
  }

  /** Returns {@code fields} with the value at {@code index} that joins to {@code text}, or null. */
  private @Nullable Object @Nullable [] findCandidate(
      @Nullable Object[] fields, int index, String text) {
    @Nullable Object[] candidate = Arrays.copyOf(fields, fields.length, Object[].class);
    candidate[index] = MARKER;
    List<String> context = splitAtMarkers(candidate);
    if (context.size() != 2 || !text.startsWith(context.getFirst())) {
      return null;
    }
    String remainder = text.substring(context.getFirst().length());
    if (!remainder.endsWith(context.getLast())) {
      return null;
    }
    String value = remainder.substring(0, remainder.length() - context.getLast().length());
    candidate[index] = value;
    return !value.isBlank()
            && !addsSeparator(Objects.toString(fields[index], ""), value)
            && text.equals(joinFields(candidate))
        ? candidate
        : null;
  }

  /** White space counts as a separator only in a layout that has no other. */
  private boolean addsSeparator(String before, String after) {
    @Nullable Object[] markers = new Object[operation.getTargets().size()];
    Arrays.fill(markers, 0, fieldCount, MARKER);
    List<String> separators = splitAtMarkers(markers);
    boolean onlyWhiteSpace = separators.stream().allMatch(String::isBlank);
    return separators.stream()
        .map(separator -> onlyWhiteSpace ? separator : separator.strip())
        .filter(separator -> !separator.isEmpty())
        .distinct()
        .map(Splitter::on)
        .anyMatch(
            splitter ->
                splitter.splitToStream(after).count() > splitter.splitToStream(before).count());
  }

  private List<String> splitAtMarkers(@Nullable Object[] fields) {
    return Splitter.on(MARKER).splitToList(Strings.nullToEmpty(joinFields(fields)));
  }

  private long countValues(@Nullable Object[] fields) {
    return Arrays.stream(fields).limit(fieldCount).filter(Objects::nonNull).count();
  }

  /** Returns null if the translator refuses {@code fields}, which it may for a marker. */
  @Nullable String joinFields(@Nullable Object[] fields) {
    try {
      return (String) operation.translate(Direction.DOWN, fields)[0];
    } catch (RefusalException e) {
      return null;
    }
  }

  /** Returns only nulls if the translator fails on {@code text}. */
  @Nullable Object[] splitText(String text) {
    try {
      return operation.translate(Direction.UP, new Object[] {text});
    } catch (RefusalException e) {
      return new Object[operation.getTargets().size()];
    }
  }
}
