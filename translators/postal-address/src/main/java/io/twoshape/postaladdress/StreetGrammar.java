package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.ARTICLE;
import static io.twoshape.postaladdress.TokenClass.CITY_PREFIX;
import static io.twoshape.postaladdress.TokenClass.CITY_QUALIFIER;
import static io.twoshape.postaladdress.TokenClass.CONJUNCTION;
import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.DIRECTION;
import static io.twoshape.postaladdress.TokenClass.FINAL_TYPE;
import static io.twoshape.postaladdress.TokenClass.LEADING_TYPE;
import static io.twoshape.postaladdress.TokenClass.LIKELY_TYPE;
import static io.twoshape.postaladdress.TokenClass.NUMBERED_NAME;
import static io.twoshape.postaladdress.TokenClass.NUMBER_SUFFIX;
import static io.twoshape.postaladdress.TokenClass.NUMBER_WORD;
import static io.twoshape.postaladdress.TokenClass.NUMERIC;
import static io.twoshape.postaladdress.TokenClass.QUADRANT;
import static io.twoshape.postaladdress.TokenClass.REMARK;
import static io.twoshape.postaladdress.TokenClass.REMARK_NOUN;
import static io.twoshape.postaladdress.TokenClass.ROUTE;
import static io.twoshape.postaladdress.TokenClass.STANDALONE_STREET;
import static io.twoshape.postaladdress.TokenClass.WEAK_TYPE;
import static io.twoshape.postaladdress.TokenClass.WORD;

/** Recognizes streets whose house number comes first. */
final class StreetGrammar {
  private static final int HOUSE_NUMBER_DIGITS_MAX = 6;
  private static final int HOUSE_NUMBER_LENGTH_MAX = 10;
  private static final int NAME_LENGTH_MAX = 7;
  private static final int UNTYPED_NAME_LENGTH_MAX = 3;

  /** The evidence that a range of tokens is a whole street name. */
  enum Match {
    NONE,
    /** A possible name, but nothing in it marks its end: "N Main", "rue Peel", "Beacon Hill". */
    OPEN,
    /** Its last tokens end a street: "Main St", "Highway 12 W". */
    TERMINATED
  }

  private StreetGrammar() {}

  /** Returns the end of the house number at {@code start}, or {@code start}. */
  static int skipHouseNumber(Tokens tokens, int start) {
    int digitCount = tokens.countLeadingDigits(start);
    // Parts of Wisconsin and Illinois use grid coordinates such as N64W23760.
    boolean isGridNumber = digitCount == 0 && tokens.isJoinedToNumber(start, DIRECTION);
    boolean isNumber =
        digitCount > 0
            && digitCount <= HOUSE_NUMBER_DIGITS_MAX
            && tokens.getLength(start) <= HOUSE_NUMBER_LENGTH_MAX
            && !isOrdinal(tokens, start);
    if (!isNumber && !isGridNumber && !tokens.hasClass(start, NUMBER_WORD)) {
      return start;
    }
    boolean hasSuffix =
        tokens.hasClass(start + 1, NUMBER_SUFFIX)
            || (isGridNumber && tokens.isJoinedToNumber(start + 1, DIRECTION));
    return start + (hasSuffix ? 2 : 1);
  }

  /** Classifies the tokens that follow the house number. */
  static Match matchName(Tokens tokens, int start, int end) {
    if (end <= start || end - start > NAME_LENGTH_MAX || !hasOnlyNameTokens(tokens, start, end)) {
      return Match.NONE;
    }
    if (end - start == 2
        && tokens.hasClass(start, LEADING_TYPE)
        && tokens.matchesPattern(start + 1, "A")) {
      return Match.TERMINATED;
    }
    int last = end - start > 1 && isDirection(tokens, end - 1) ? end - 2 : end - 1;
    int first = last > start && isDirection(tokens, start) ? start + 1 : start;
    if (first == last) {
      return matchSingleWord(tokens, first, first > start, last < end - 1);
    }
    int routeStart = findRouteStart(tokens, last);
    if (isTypedRoute(tokens, first, last)) {
      return Match.TERMINATED;
    }
    int typeStart = Math.min(routeStart, last);
    if (routeStart < last || isStrongType(tokens, last)) {
      return isProperName(tokens, first, typeStart) ? Match.TERMINATED : Match.NONE;
    }
    return isOpenName(tokens, first, last + 1) ? Match.OPEN : Match.NONE;
  }

  static boolean isStrongType(Tokens tokens, int index) {
    return tokens.hasClass(index, FINAL_TYPE) || tokens.hasClass(index, LIKELY_TYPE);
  }

  /** "St" is the only street type that also precedes names. */
  static boolean mayBeSaint(Tokens tokens, int index) {
    return tokens.hasClass(index, LIKELY_TYPE) && tokens.hasClass(index, CITY_QUALIFIER);
  }

  static boolean isDirection(Tokens tokens, int index) {
    return tokens.hasClass(index, DIRECTION) || tokens.hasClass(index, QUADRANT);
  }

  private static Match matchSingleWord(
      Tokens tokens, int index, boolean afterDirection, boolean beforeDirection) {
    if (tokens.hasClass(index, STANDALONE_STREET) || tokens.isJoinedToNumber(index, ROUTE)) {
      return Match.TERMINATED;
    }
    if (isStrongType(tokens, index)) {
      // In "West St" and "E St NW", the direction is the name.
      return afterDirection ? Match.TERMINATED : Match.NONE;
    }
    if (tokens.isInteger(index)) {
      // A grid street such as "E 200 S".
      return afterDirection && beforeDirection ? Match.TERMINATED : Match.NONE;
    }
    return tokens.hasClass(index, REMARK_NOUN) ? Match.NONE : Match.OPEN;
  }

  /**
   * Returns the start of a road such as "County Road 12" that ends with {@code last}, or {@code
   * last}.
   */
  private static int findRouteStart(Tokens tokens, int last) {
    boolean isRoadNumber = tokens.hasClass(last, NUMERIC) || tokens.getLength(last) == 1;
    return isRoadNumber ? tokens.skipPhraseBackward(last, ROUTE) : last;
  }

  /** Recognizes a numbered road that has a type too: "FM 1960 Rd", "State Hwy 121 Bypass". */
  private static boolean isTypedRoute(Tokens tokens, int first, int last) {
    return tokens.isInteger(last - 1)
        && !tokens.isVersion2()
        && tokens.hasClass(last, FINAL_TYPE)
        && RouteGrammar.isRoadClass(tokens, first, last - 1);
  }

  /** Refuses the words before a street type if they hold another street or house number. */
  private static boolean isProperName(Tokens tokens, int start, int end) {
    for (int i = start; i < end - 1; i++) {
      // "Quail Run Ranch Rd" is one street; "Elm St Oak Rd" is two.
      boolean endsStreet =
          tokens.hasClass(i, FINAL_TYPE)
              || (tokens.hasClass(i, LIKELY_TYPE) && tokens.getLength(i) == 2);
      if ((i > start && endsStreet)
          || (tokens.isInteger(i) && !tokens.hasClass(i + 1, NUMBERED_NAME))) {
        return false;
      }
    }
    // "50 St" is a name; "Lumber 1019 Broadway" follows a company's number.
    return end - start <= 1 || !tokens.isInteger(end - 1);
  }

  private static boolean isOpenName(Tokens tokens, int start, int end) {
    boolean hasLeadingType = tokens.hasClass(start, LEADING_TYPE);
    for (int i = start + (hasLeadingType ? 2 : 1); i < end; i++) {
      if (isStrongType(tokens, i) || !tokens.hasClass(i, WORD)) {
        return false;
      }
    }
    if (!tokens.hasClass(start, WORD)) {
      return false;
    }
    if (tokens.hasClass(start, STANDALONE_STREET)) {
      return end - start == 2 && tokens.hasClass(end - 1, WEAK_TYPE);
    }
    if (tokens.hasClass(end - 1, WEAK_TYPE)) {
      return end - start <= UNTYPED_NAME_LENGTH_MAX + 1;
    }
    return !tokens.containsClass(start, end, REMARK_NOUN)
        && ((hasLeadingType && isShortName(tokens, start + 1, end))
            || (tokens.hasClass(start, CITY_PREFIX) && end - start <= UNTYPED_NAME_LENGTH_MAX));
  }

  /** Nothing ends the name in "Calle Real big dog", so only its length excludes a remark. */
  private static boolean isShortName(Tokens tokens, int start, int end) {
    int wordCount = 0;
    for (int i = start; i < end; i++) {
      boolean isPrefix =
          wordCount == 0
              && (tokens.hasClass(i, ARTICLE)
                  || tokens.hasClass(i, CITY_PREFIX)
                  || (!tokens.isVersion2() && mayBeSaint(tokens, i)));
      wordCount += isPrefix || isDirection(tokens, i) ? 0 : 1;
    }
    return wordCount <= (tokens.hasClass(end, DELIMITED) ? 2 : 1);
  }

  private static boolean hasOnlyNameTokens(Tokens tokens, int start, int end) {
    for (int i = start; i < end; i++) {
      if (tokens.hasClass(i, CONJUNCTION) && joinsNameWords(tokens, i, start, end)) {
        continue;
      }
      if (tokens.hasClass(i, REMARK)
          || tokens.isJoinedToNumber(i, LIKELY_TYPE)
          || !(tokens.hasClass(i, WORD) || UnitGrammar.isNumericIdentifier(tokens, i))) {
        return false;
      }
    }
    return true;
  }

  /** "Town & Country Ln" is one street; "Elm St & Oak Ln" is two. */
  private static boolean joinsNameWords(Tokens tokens, int index, int start, int end) {
    return index == (isDirection(tokens, start) ? start + 2 : start + 1)
        && index + 2 < end
        && !isStrongType(tokens, index - 1)
        && isStrongType(tokens, index + 2);
  }

  private static boolean isOrdinal(Tokens tokens, int index) {
    int digitCount = tokens.countLeadingDigits(index);
    return tokens.getLength(index) >= digitCount + 2
        && Character.isLetter(tokens.getCharacter(index, digitCount))
        && Character.isLetter(tokens.getCharacter(index, digitCount + 1));
  }
}
