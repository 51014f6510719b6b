package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.NUMERIC;

import java.util.Arrays;
import java.util.stream.Stream;

/** The spellings of a postal code, as patterns for {@link Tokens#matchesPattern}. */
final class PostalCodeFormat {
  static final PostalCodeFormat US =
      new PostalCodeFormat("99999", "99999-9999", "99999 9999", "999999999");
  static final PostalCodeFormat CANADA = new PostalCodeFormat("A9A 9A9", "A9A9A9", "A9A-9A9");
  static final PostalCodeFormat UK =
      new PostalCodeFormat(
          Stream.of("A9", "A99", "AA9", "AA99", "A9A", "AA9A")
              .flatMap(outward -> Stream.of(outward + " 9AA", outward + "9AA"))
              .toArray(String[]::new));
  static final PostalCodeFormat CONTINENTAL =
      new PostalCodeFormat(
          "99999",
          "9999",
          "9999AA",
          "999 99",
          "99-999",
          "9999-999",
          "A-9999",
          "A-99999",
          "AA-9999",
          "AA-99999",
          "AA-999 99");

  private final String[][] spellings;

  private PostalCodeFormat(String... patterns) {
    spellings =
        Arrays.stream(patterns).map(pattern -> pattern.split(" ", -1)).toArray(String[][]::new);
  }

  /** Returns the start of the postal code that ends at {@code end}, or {@code end}. */
  int skipBackward(Tokens tokens, int end) {
    if (!tokens.hasClass(end - 1, NUMERIC)) {
      return end;
    }
    for (String[] patterns : spellings) {
      int start = end - patterns.length;
      if (tokens.matchesPattern(start, patterns[0])
          && (patterns.length == 1 || tokens.matchesPattern(start + 1, patterns[1]))) {
        return start;
      }
    }
    return end;
  }
}
