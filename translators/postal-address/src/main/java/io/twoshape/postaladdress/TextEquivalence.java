package io.twoshape.postaladdress;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.spi.TextFields;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compares address texts, ignoring punctuation, spacing and the order of words. */
final class TextEquivalence {
  /** A word, a number, or a symbol that stands for one, such as '½' and '&'. */
  private static final Pattern TERM = Pattern.compile("[\\p{L}\\p{M}]+|\\p{Nd}+|[\\p{N}\\p{S}&%@]");

  private static final int NO_MATCH = -1;

  private TextEquivalence() {}

  static boolean haveSameWords(String first, String second) {
    return sortTerms(first).equals(sortTerms(second));
  }

  /**
   * Returns whether {@code text} is the first {@code fieldCount} fields, verbatim and in any order,
   * with only commas and white space around them. Most split texts are, and this allocates nothing.
   */
  static boolean consistsOfFields(ByteSlice text, TextFields fields, int fieldCount) {
    byte[] bytes = text.getArray();
    int end = text.getOffset() + text.getLength();
    int offset = skipSeparators(bytes, text.getOffset(), end);
    int remainingMask = (1 << fieldCount) - 1;
    int previousMask;
    do {
      previousMask = remainingMask;
      for (int mask = previousMask; mask != 0; mask &= mask - 1) {
        int nextOffset =
            skipField(bytes, offset, end, fields.get(Integer.numberOfTrailingZeros(mask)));
        if (nextOffset != NO_MATCH) {
          offset = nextOffset;
          remainingMask ^= Integer.lowestOneBit(mask);
        }
      }
    } while (remainingMask != previousMask);
    return remainingMask == 0 && offset == end;
  }

  /** Returns the offset after {@code field} and the separators that end it, or NO_MATCH. */
  private static int skipField(byte[] bytes, int start, int end, @Nullable ByteSlice field) {
    if (field == null) {
      return start;
    }
    int fieldEnd = start + field.getLength();
    if (fieldEnd > end || !field.matchesAt(bytes, start)) {
      return NO_MATCH;
    }
    int offset = skipSeparators(bytes, fieldEnd, end);
    return offset > fieldEnd || offset == end ? offset : NO_MATCH;
  }

  private static int skipSeparators(byte[] bytes, int start, int end) {
    int offset = start;
    while (offset < end
        && (bytes[offset] == ' '
            || bytes[offset] == ','
            || bytes[offset] == '\n'
            || bytes[offset] == '\r')) {
      offset++;
    }
    return offset;
  }

  private static List<String> sortTerms(String text) {
    return TERM.matcher(text).results().map(MatchResult::group).sorted().toList();
  }
}
