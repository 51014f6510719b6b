package io.twoshape.plan.operation;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Sets;
import io.twoshape.plan.spi.Translator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a translator whether an edited value belongs in its field. A field that the translator does
 * not recognize makes it decline the whole text, so such fields are replaced by a sample's first.
 */
record FieldConfirmation(FieldEdits edits, Translator translator) {
  private static final int REPLACED_FIELD_COUNT_MAX = 2;
  private static final int ADDED_DIGIT_COUNT_MAX = 2;
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /**
   * Returns whether the fewest replacements that let {@code original} survive a join and a split
   * also let {@code edited}, which differs from it in one field.
   */
  boolean confirmsEdit(@Nullable Object[] original, @Nullable Object[] edited) {
    int editedIndex = Arrays.mismatch(original, edited);
    if (changesOnlyDigits(
        String.valueOf(original[editedIndex]), String.valueOf(edited[editedIndex]))) {
      return true;
    }
    Set<Integer> otherIndexes = new TreeSet<>();
    IntStream.range(0, edits.fieldCount()).forEach(otherIndexes::add);
    otherIndexes.remove(editedIndex);
    List<@Nullable Object[]> samples = new ArrayList<>();
    samples.add(new Object[original.length]);
    translator.getSampleTexts().forEach(text -> samples.add(edits.splitText(text)));
    for (int count = 0; count <= otherIndexes.size(); count++) {
      if (count > REPLACED_FIELD_COUNT_MAX && count < otherIndexes.size()) {
        continue; // In a country that the translator lacks, every other field must be replaced.
      }
      boolean recognizesOriginal = false;
      for (Set<Integer> indexes : Sets.combinations(otherIndexes, count)) {
        for (@Nullable Object[] sample : samples) {
          if (survivesRoundTrip(original, indexes, sample)) {
            if (survivesRoundTrip(edited, indexes, sample)) {
              return true;
            }
            recognizesOriginal = true;
          }
        }
      }
      if (recognizesOriginal) {
        return false;
      }
    }
    return false;
  }

  /** Such a value has the form of the one that a client gave to this field. */
  private static boolean changesOnlyDigits(String original, String edited) {
    return Math.abs(original.length() - edited.length()) <= ADDED_DIGIT_COUNT_MAX
        && DIGIT.collapseFrom(original, '0').equals(DIGIT.collapseFrom(edited, '0'));
  }

  private boolean survivesRoundTrip(
      @Nullable Object[] fields, Set<Integer> replacedIndexes, @Nullable Object[] sample) {
    @Nullable Object[] replaced = Arrays.copyOf(fields, fields.length, Object[].class);
    replacedIndexes.forEach(index -> replaced[index] = sample[index]);
    String text = edits.joinFields(replaced);
    // Many clients write a missing field as empty text.
    Arrays.setAll(replaced, index -> "".equals(replaced[index]) ? null : replaced[index]);
    return text != null && Arrays.equals(edits.splitText(text), replaced);
  }
}
