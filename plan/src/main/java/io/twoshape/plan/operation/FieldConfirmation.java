package io.twoshape.plan.operation;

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

  /**
   * Returns whether the fewest replacements that let {@code original} survive a join and a split
   * also let {@code edited}, which differs from it in one field.
   */
  boolean confirmsEdit(@Nullable Object[] original, @Nullable Object[] edited) {
    Set<Integer> otherIndexes = new TreeSet<>();
    IntStream.range(0, edits.fieldCount()).forEach(otherIndexes::add);
    otherIndexes.remove(Arrays.mismatch(original, edited));
    List<@Nullable Object[]> samples = new ArrayList<>();
    samples.add(new Object[original.length]);
    translator.getSampleTexts().forEach(text -> samples.add(edits.splitText(text)));
    for (int count = 0; count <= Math.min(REPLACED_FIELD_COUNT_MAX, otherIndexes.size()); count++) {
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
