package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.DELIMITED_UNIT;
import static io.twoshape.postaladdress.TokenClass.DIRECTION;
import static io.twoshape.postaladdress.TokenClass.FLOOR;
import static io.twoshape.postaladdress.TokenClass.FREIGHT_UNIT;
import static io.twoshape.postaladdress.TokenClass.NUMBER_SIGN;
import static io.twoshape.postaladdress.TokenClass.NUMERIC;
import static io.twoshape.postaladdress.TokenClass.ORDINAL;
import static io.twoshape.postaladdress.TokenClass.PHRASE_START;
import static io.twoshape.postaladdress.TokenClass.STANDALONE_UNIT;
import static io.twoshape.postaladdress.TokenClass.UNIT;
import static io.twoshape.postaladdress.TokenClass.US_REGION;
import static io.twoshape.postaladdress.TokenClass.WEAK_TYPE;
import static io.twoshape.postaladdress.TokenClass.WORD;

/** Recognizes units such as "Apt 4B", "#12", "3rd Floor" and "Bldg 2, Suite 100". */
final class UnitGrammar {
  private static final int IDENTIFIER_LENGTH_MAX = 7;
  static final int BARE_IDENTIFIER_LENGTH_MAX = 4;

  /** A longer number after "Gate" or "Door" is more often an access code. */
  private static final int FREIGHT_DIGITS_MAX = 3;

  /** No unit starts with a WORD that has none of these classes. */
  private static final long FIRST_WORD_CLASSES =
      TokenClass.combineMasks(
          UNIT, NUMBER_SIGN, FREIGHT_UNIT, ORDINAL, DELIMITED_UNIT, STANDALONE_UNIT, PHRASE_START);

  private UnitGrammar() {}

  /** Returns the end of the units between {@code start} and {@code limit}, or {@code start}. */
  static int skipUnits(Tokens tokens, int start, int limit) {
    int end = start;
    while (end < limit
        && (tokens.hasAnyClass(end, FIRST_WORD_CLASSES) || !tokens.hasClass(end, WORD))) {
      int next = skipUnit(tokens, end);
      if (next == end || next > limit) {
        break;
      }
      end = next;
    }
    return end;
  }

  /** Returns the end of an identifier such as "4B", "C" or "# 12", or {@code start}. */
  static int skipIdentifier(Tokens tokens, int start) {
    int index = tokens.hasClass(start, NUMBER_SIGN) ? start + 1 : start;
    boolean valid =
        isNumericIdentifier(tokens, index)
            || tokens.matchesPattern(index, "A")
            || tokens.matchesPattern(index, "#A")
            || (tokens.matchesPattern(index, "AA") && tokens.hasClass(index + 1, DELIMITED));
    if (!valid || tokens.containsClass(start, index + 1, DELIMITED)) {
      return start;
    }
    boolean hasSuffix =
        (tokens.matchesPattern(index + 1, "A") || tokens.hasClass(index + 1, DIRECTION))
            && !tokens.hasClass(index + 1, DELIMITED)
            && tokens.hasClass(index + 2, DELIMITED);
    return index + (hasSuffix ? 2 : 1);
  }

  static boolean isNumericIdentifier(Tokens tokens, int index) {
    return tokens.hasClass(index, NUMERIC) && tokens.getLength(index) <= IDENTIFIER_LENGTH_MAX;
  }

  /** Recognizes "305" in "1 Elm St, 305, Salem", the join of a unit that has no designator. */
  static boolean isDelimitedIdentifier(Tokens tokens, int index) {
    return tokens.hasClass(index, DELIMITED)
        && tokens.hasClass(index + 1, DELIMITED)
        && !tokens.isVersion2()
        && (tokens.hasClass(index, NUMERIC)
            ? tokens.getLength(index) <= BARE_IDENTIFIER_LENGTH_MAX
            : tokens.matchesPattern(index, "A") && !StreetGrammar.isDirection(tokens, index));
  }

  private static int skipUnit(Tokens tokens, int start) {
    int next = start + 1;
    if (tokens.hasClass(start, UNIT) || tokens.hasClass(start, NUMBER_SIGN)) {
      int end = skipIdentifier(tokens, next);
      if (end > next && !endsStreetName(tokens, start, next)) {
        return end;
      }
    }
    int designatorEnd = start;
    while (tokens.hasClass(designatorEnd, FREIGHT_UNIT)
        && (designatorEnd == start || !tokens.hasClass(designatorEnd, DELIMITED))) {
      designatorEnd++;
    }
    if (designatorEnd > start && !followsNameWord(tokens, start)) {
      int end = skipIdentifier(tokens, designatorEnd);
      if (end > designatorEnd
          && !endsStreetName(tokens, start, designatorEnd)
          && tokens.countLeadingDigits(end - 1) <= FREIGHT_DIGITS_MAX) {
        return end;
      }
    }
    if (tokens.hasClass(next, FLOOR)
        && !tokens.hasClass(next, DELIMITED)
        && isFloorNumber(tokens, start)) {
      return next + 1;
    }
    boolean isOneToken =
        (tokens.getCharacter(start, 0) == '#'
                && (isNumericIdentifier(tokens, start) || tokens.matchesPattern(start, "#A")))
            || (tokens.isJoinedToNumber(start, UNIT) && !isFloridaRoad(tokens, start))
            || (tokens.hasClass(start, DELIMITED_UNIT) && tokens.hasClass(next, DELIMITED));
    return isOneToken ? next : tokens.skipPhrase(start, STANDALONE_UNIT);
  }

  /** In "Gold Flat Rd" and "Post Office Sq", a street type has the form of a unit identifier. */
  private static boolean endsStreetName(Tokens tokens, int designatorStart, int identifierIndex) {
    return tokens.getLength(identifierIndex) == 2
        && !tokens.isVersion2()
        && (StreetGrammar.isStrongType(tokens, identifierIndex)
            || tokens.hasClass(identifierIndex, WEAK_TYPE))
        && !tokens.hasClass(designatorStart, DELIMITED);
  }

  /** Returns whether the token at {@code index} may continue a street or city name. */
  private static boolean followsNameWord(Tokens tokens, int index) {
    if (index == 0 || tokens.hasClass(index, DELIMITED)) {
      return false;
    }
    int previous = StreetGrammar.isDirection(tokens, index - 1) ? index - 2 : index - 1;
    return !StreetGrammar.isStrongType(tokens, previous)
        && !(previous > 0
            && (tokens.hasClass(previous, NUMERIC) || tokens.getLength(previous) == 1));
  }

  /** "100 W FL-50" is on a road, not on a floor. */
  private static boolean isFloridaRoad(Tokens tokens, int index) {
    return !tokens.isVersion2()
        && tokens.isJoinedToNumber(index, US_REGION)
        && followsNameWord(tokens, index);
  }

  private static boolean isFloorNumber(Tokens tokens, int index) {
    return tokens.hasClass(index, ORDINAL)
        || (tokens.countLeadingDigits(index) > 0
            && !tokens.isInteger(index)
            && skipIdentifier(tokens, index + 2) == index + 2);
  }
}
