package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.ABBREVIATED_CITY;
import static io.twoshape.postaladdress.TokenClass.CITY;
import static io.twoshape.postaladdress.TokenClass.CITY_PREFIX;
import static io.twoshape.postaladdress.TokenClass.CITY_QUALIFIER;
import static io.twoshape.postaladdress.TokenClass.CITY_SUFFIX;
import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.DIRECTION;
import static io.twoshape.postaladdress.TokenClass.FINAL_TYPE;
import static io.twoshape.postaladdress.TokenClass.GENERIC_PLACE;
import static io.twoshape.postaladdress.TokenClass.PARENTHESIZED;
import static io.twoshape.postaladdress.TokenClass.QUADRANT;
import static io.twoshape.postaladdress.TokenClass.REMARK_NOUN;
import static io.twoshape.postaladdress.TokenClass.SAINT;
import static io.twoshape.postaladdress.TokenClass.US_REGION;

import io.twoshape.postaladdress.StreetGrammar.Match;

/**
 * Recognizes a city, and finds its start when no delimiter or unit separates it from the street.
 */
final class CityGrammar {
  static final int NOT_FOUND = -1;

  private static final int SAINT_STEM_LENGTH = 4;

  private CityGrammar() {}

  static boolean isCity(Tokens tokens, int start, int end) {
    if (start >= end || tokens.containsClass(start, end, PARENTHESIZED)) {
      return false;
    }
    if (tokens.isPhrase(start, end, CITY) || Gazetteer.contains(tokens, start, end)) {
      return tokens.isVersion2() || !mayEndUnit(tokens, start, end);
    }
    if (!isPlausibleName(tokens, start, end)) {
      return false;
    }
    if (tokens.hasClass(start, DELIMITED)) {
      boolean hasQualifier = end - start > 1 && tokens.hasClass(start, CITY_QUALIFIER);
      return isOneName(tokens, hasQualifier ? start + 1 : start, end);
    }
    // The gazetteer has most US names, so "Salem Bend" is more often two cities or a person.
    boolean mayHaveSuffix =
        tokens.skipPhrase(end, US_REGION) == end && !tokens.hasClass(start, CITY);
    return end - start == 1
        || (!tokens.hasClass(start, DIRECTION)
            && (mayHaveSuffix || tokens.hasClass(start, CITY_PREFIX))
            && isOneName(tokens, start, end));
  }

  /** In "Apt 4 E Rochester NY", the letter may belong to the unit or to the city. */
  private static boolean mayEndUnit(Tokens tokens, int start, int end) {
    return tokens.getLength(start) == 1
        && !tokens.hasClass(start, DELIMITED)
        && Gazetteer.contains(tokens, start + 1, end);
  }

  /** Only a typical prefix or suffix shows that several unlisted words are one name. */
  private static boolean isOneName(Tokens tokens, int start, int end) {
    int first = tokens.hasClass(start, CITY_PREFIX) ? start + 1 : start;
    int last = end - 1;
    while (last > first && tokens.hasClass(last, CITY_SUFFIX)) {
      last--;
    }
    return first == last;
  }

  /** Returns the only index that divides the range into a street name and a city, or NOT_FOUND. */
  static int findStart(Tokens tokens, int nameStart, int end) {
    if (tokens.skipPhraseBackward(end, ABBREVIATED_CITY) < end) {
      return NOT_FOUND;
    }
    int listedStart = tokens.skipPhraseBackward(end, CITY);
    // After an unambiguous street type, a listed city needs no gazetteer lookup.
    boolean followsType =
        listedStart < end
            && tokens.hasClass(listedStart - 1, FINAL_TYPE)
            && !tokens.hasClass(listedStart, DIRECTION);
    int start = followsType ? listedStart : Gazetteer.findCityStart(tokens, nameStart, end);
    // "North Springfield" is listed, but a state may have only "Springfield".
    if (start == end || (listedStart < start && !tokens.hasClass(listedStart, DIRECTION))) {
      start = listedStart;
    }
    if (start == end) {
      return findUnlistedStart(tokens, nameStart, end);
    }
    if (tokens.hasClass(start, DIRECTION)
        && !includesDirection(tokens, start, end)
        && (tokens.isVersion2() || !tokens.hasClass(start - 1, QUADRANT))) {
      return NOT_FOUND;
    }
    if (!followsType && !tokens.isVersion2() && hasLaterStart(tokens, nameStart, start, end)) {
      return NOT_FOUND;
    }
    boolean followsLetter = start == listedStart && tokens.getLength(start - 1) == 1;
    return endsStreet(tokens, nameStart, start)
            && (followsLetter || !followsAmbiguousDirection(tokens, nameStart, start, end))
        ? start
        : NOT_FOUND;
  }

  /** "Forest Park Ridge" divides in two ways where both Park Ridge and Ridge are cities. */
  private static boolean hasLaterStart(Tokens tokens, int nameStart, int start, int end) {
    for (int later = start + 1; later < end; later++) {
      if (StreetGrammar.matchName(tokens, nameStart, later) != Match.NONE
          && Gazetteer.contains(tokens, later, end)) {
        return true;
      }
    }
    return false;
  }

  /**
   * In "Harbor Dr South Venice FL", both "South Venice" and "Venice" exist, so the direction may
   * belong to either field. Version 2 gave it to a large city.
   */
  private static boolean includesDirection(Tokens tokens, int start, int end) {
    boolean isCityWithout =
        tokens.isPhrase(start + 1, end, CITY) || Gazetteer.contains(tokens, start + 1, end);
    return !isCityWithout
        || (tokens.isVersion2()
            && tokens.isPhrase(start, end, CITY)
            && Gazetteer.contains(tokens, start, end));
  }

  /** Many US postal names such as "North Chelmsford" are in no list, although "Chelmsford" is. */
  private static boolean followsAmbiguousDirection(
      Tokens tokens, int nameStart, int start, int end) {
    return tokens.hasClass(start - 1, DIRECTION)
        && (tokens.skipPhrase(end, US_REGION) > end
            || (!tokens.isVersion2() && tokens.countLeadingDigits(end) > 0))
        && StreetGrammar.matchName(tokens, nameStart, start - 1) != Match.NONE;
  }

  private static int findUnlistedStart(Tokens tokens, int nameStart, int end) {
    int found = NOT_FOUND;
    for (int start = nameStart + 1; start < end; start++) {
      if (StreetGrammar.matchName(tokens, nameStart, start) == Match.TERMINATED
          && isPlausibleName(tokens, start, end)) {
        if (found != NOT_FOUND
            || (!tokens.isVersion2() && mayFollowPrefix(tokens, nameStart, start))) {
          return NOT_FOUND;
        }
        found = start;
      }
    }
    return found;
  }

  /**
   * The last token of the street may start the city instead: "Main St O Fallon", or "Harbor Pkwey
   * St Peterburg" with its misspelled street type.
   */
  private static boolean mayFollowPrefix(Tokens tokens, int nameStart, int cityStart) {
    if (tokens.hasClass(cityStart - 1, QUADRANT) && tokens.getLength(cityStart - 1) == 1) {
      return true;
    }
    int firstWord = StreetGrammar.isDirection(tokens, nameStart) ? nameStart + 1 : nameStart;
    return StreetGrammar.mayBeSaint(tokens, cityStart - 1)
        && (cityStart - firstWord > 2
            || tokens.hasClass(cityStart, SAINT)
            || tokens.hasPart(
                cityStart, 0, Math.min(SAINT_STEM_LENGTH, tokens.getLength(cityStart)), SAINT));
  }

  private static boolean endsStreet(Tokens tokens, int nameStart, int cityStart) {
    return switch (StreetGrammar.matchName(tokens, nameStart, cityStart)) {
      case NONE -> false;
      case TERMINATED -> true;
      // In "Main St Louis", the street and the city both have a claim to "St".
      case OPEN ->
          !StreetGrammar.isStrongType(tokens, cityStart)
              && !tokens.hasClass(cityStart, DIRECTION)
              && !tokens.hasClass(cityStart - 1, CITY_PREFIX)
              // "30 W Madison Ct 06443" has no city.
              && (tokens.isVersion2()
                  || cityStart > nameStart + 1
                  || !StreetGrammar.isDirection(tokens, nameStart));
    };
  }

  private static boolean isPlausibleName(Tokens tokens, int start, int end) {
    boolean isFragment =
        end - start == 1
            && (tokens.hasClass(start, GENERIC_PLACE)
                || tokens.hasClass(start, DIRECTION)
                || tokens.hasClass(start, CITY_PREFIX));
    // "Portland OR" before a second region.
    boolean endsWithRegionCode = tokens.getLength(end - 1) <= 2;
    return tokens.isName(start, end)
        && !isFragment
        && !endsWithRegionCode
        && (tokens.getLength(start) > 1 || tokens.hasClass(start, DIRECTION))
        && !tokens.hasClass(start, QUADRANT)
        && !tokens.containsClass(start, end, FINAL_TYPE)
        && !tokens.containsClass(start, end, REMARK_NOUN);
  }
}
