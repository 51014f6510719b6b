package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.FLOOR;
import static io.twoshape.postaladdress.TokenClass.LIKELY_TYPE;
import static io.twoshape.postaladdress.TokenClass.NUMBER_SIGN;
import static io.twoshape.postaladdress.TokenClass.NUMERIC;
import static io.twoshape.postaladdress.TokenClass.ROAD;
import static io.twoshape.postaladdress.TokenClass.ROUTE;
import static io.twoshape.postaladdress.TokenClass.ROUTE_QUALIFIER;
import static io.twoshape.postaladdress.TokenClass.US_REGION;
import static io.twoshape.postaladdress.TokenClass.WEAK_TYPE;

import io.twoshape.postaladdress.StreetGrammar.Match;

/** Distinguishes a road number that has a number sign, as in "Highway #35", from a unit. */
final class RouteGrammar {
  private RouteGrammar() {}

  /**
   * Returns whether the street name is only a class of road, such as "Old State Highway", and so
   * needs a number.
   */
  static boolean isRoadClass(Tokens tokens, int nameStart, int end) {
    int routeStart = tokens.skipPhraseBackward(end, ROUTE);
    for (int i = nameStart; i < routeStart; i++) {
      if (!tokens.hasClass(i, ROUTE_QUALIFIER)
          && !StreetGrammar.isDirection(tokens, i)
          && !isRegionCode(tokens, i)) {
        return false;
      }
    }
    // "Market Road" is a class only after "Farm to".
    return routeStart < end && !tokens.hasClass(nameStart, WEAK_TYPE);
  }

  /** Returns the end of "#35" or "No. 35" at {@code start}, or {@code start}. */
  private static int skipSignedNumber(Tokens tokens, int start) {
    if (tokens.hasClass(start, NUMBER_SIGN)) {
      return tokens.countLeadingDigits(start + 1) > 0 ? start + 2 : start;
    }
    boolean isOneToken =
        tokens.hasClass(start, NUMERIC)
            && ((tokens.getCharacter(start, 0) == '#'
                    && Character.isDigit(tokens.getCharacter(start, 1)))
                || tokens.isJoinedToNumber(start, NUMBER_SIGN));
    return isOneToken ? start + 1 : start;
  }

  /**
   * Returns the end of a street whose name ends with a ROUTE phrase at {@code nameEnd}, including
   * any signed road number. Returns NOT_FOUND if a number may be the road's or a unit's.
   */
  static int findStreetEnd(Tokens tokens, int nameStart, int nameEnd, int cityEnd) {
    int numberEnd = skipSignedNumber(tokens, nameEnd);
    if (numberEnd == nameEnd
        || tokens.hasClass(nameEnd, DELIMITED)
        || !isRoadClass(tokens, nameStart, nameEnd)) {
      return mayPrecedeRoadNumber(tokens, nameStart, nameEnd)
              || StreetGrammar.matchName(tokens, nameStart, nameEnd) == Match.NONE
          ? CityGrammar.NOT_FOUND
          : nameEnd;
    }
    if (!StreetGrammar.isDirection(tokens, numberEnd) || tokens.hasClass(numberEnd, DELIMITED)) {
      return numberEnd;
    }
    int end = numberEnd + 1;
    return tokens.hasClass(end, DELIMITED) || UnitGrammar.skipUnits(tokens, end, cityEnd) > end
        ? end
        : CityGrammar.NOT_FOUND;
  }

  /** Recognizes possible road numbers that follow no ROUTE phrase: "NJ #35", "Mine Road No 4". */
  static boolean mayBeRoadNumber(Tokens tokens, int nameStart, int index) {
    if (tokens.hasClass(index, DELIMITED) || skipSignedNumber(tokens, index) == index) {
      return false;
    }
    return tokens.hasClass(index - 1, ROAD)
        ? tokens.getCharacter(index, 0) != '#'
        : isRegionCode(tokens, index - 1)
            && StreetGrammar.matchName(tokens, nameStart, index) != Match.TERMINATED;
  }

  private static boolean isRegionCode(Tokens tokens, int index) {
    return tokens.hasClass(index, US_REGION) && tokens.getLength(index) <= 3;
  }

  private static boolean mayPrecedeRoadNumber(Tokens tokens, int nameStart, int nameEnd) {
    boolean hasSignedNumber = skipSignedNumber(tokens, nameEnd) > nameEnd;
    if (isRoadClass(tokens, nameStart, nameEnd)) {
      // "State Road FL 7" names no floor.
      return hasSignedNumber
          || tokens.hasClass(nameEnd, NUMERIC)
          || tokens.hasClass(nameEnd, NUMBER_SIGN)
          || tokens.getCharacter(nameEnd, 0) == '#'
          || (tokens.hasClass(nameEnd, FLOOR) && tokens.hasClass(nameEnd, US_REGION));
    }
    // "Lincoln Highway #30" may be a road or an apartment. Only a state numbers its loops.
    return hasSignedNumber
        && !tokens.hasClass(nameEnd, DELIMITED)
        && (!tokens.hasClass(nameEnd - 1, LIKELY_TYPE) || tokens.hasClass(nameEnd - 2, US_REGION));
  }
}
