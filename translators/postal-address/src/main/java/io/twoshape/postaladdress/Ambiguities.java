package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.DIRECTION;
import static io.twoshape.postaladdress.TokenClass.QUADRANT;
import static io.twoshape.postaladdress.TokenClass.ROAD;
import static io.twoshape.postaladdress.TokenClass.US_COUNTRY;
import static io.twoshape.postaladdress.TokenClass.WEAK_TYPE;

import io.twoshape.postaladdress.StreetGrammar.Match;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the splits of version 3 that have a second reading, which version 4 declines. */
final class Ambiguities {
  private static final Pattern ROAD_NUMBER = Pattern.compile("# ?\\d{1,3}");

  private static final Pattern NUMBER = Pattern.compile("\\d{1,6}");

  private static final Pattern AVENUE_WITH_DIRECTION = Pattern.compile("(?i)av\\S* [ns]\\.?");

  /** What follows the first house in "Lindenweg 12, 14" and "Lindenweg 12a, b". */
  private static final Pattern FURTHER_HOUSE =
      Pattern.compile("(?i)(n[or]\\.? ?)?\\d\\S*|\\p{L}\\.?");

  /** The street types of Spain that Brazil does not use. */
  private static final Pattern SPANISH_TYPE =
      Pattern.compile(
          "(?i)(avda|c/|calle|camino|carrer|carretera|gran|paseo|passeig|plaza|rambla|ronda)\\.?");

  private static final Pattern SPAIN_OR_ESPIRITO_SANTO = Pattern.compile("(?i)e\\.?s\\.?");

  private Ambiguities() {}

  /**
   * Judges a number-first address in {@code country}. A city that no list has may be a remark or a
   * recipient, in an address that lacks its city.
   */
  static boolean isAmbiguous(Tokens tokens, DeliveryLine line, int cityEnd, TokenClass country) {
    return mayBeRoadNumber(tokens, line)
        || mayBeHouseNumberList(tokens, line)
        || mayBeLetteredStreet(tokens, line)
        || mayLackCity(tokens, line, cityEnd)
        || (country == US_COUNTRY && mayEndWithUnitLetter(tokens, line))
        || mayHaveLongerCity(tokens, line.getCityStart(), cityEnd, country)
        || mayHaveShorterCity(tokens, line, cityEnd, country)
        || !Gazetteer.confirmsCity(tokens, line.getCityStart(), cityEnd, country);
  }

  /** Judges a continental address whose unit, if any, ends at {@code postalStart}. */
  static boolean isAmbiguousContinental(
      Tokens tokens, int streetEnd, int postalStart, int countryStart) {
    return (streetEnd < postalStart && matchesText(tokens, streetEnd, postalStart, FURTHER_HOUSE))
        || (countryStart == tokens.getCount() - 1
            && tokens.hasClass(countryStart, TokenClass.CONTINENTAL_COUNTRY_CODE)
            && tokens.matchesPattern(postalStart, "99999")
            && ContinentalFormat.mayHaveProvince(tokens))
        || (countryStart < tokens.getCount()
            && matchesText(tokens, countryStart, tokens.getCount(), SPAIN_OR_ESPIRITO_SANTO)
            && !matchesText(tokens, 0, 1, SPANISH_TYPE));
  }

  /** Counties number their roads as in "Wellington Road #7". */
  private static boolean mayBeRoadNumber(Tokens tokens, DeliveryLine line) {
    return line.hasUnit()
        && line.unitStart() == line.streetEnd()
        && tokens.hasClass(line.streetEnd() - 1, ROAD)
        && !tokens.hasClass(line.unitStart(), DELIMITED)
        && matchesText(tokens, line.unitStart(), line.unitEnd(), ROAD_NUMBER);
  }

  /** A unit without a designator, and close to the house number: "12 - 14 King St". */
  private static boolean mayBeHouseNumberList(Tokens tokens, DeliveryLine line) {
    if (line.unitHyphen() > 0) {
      return !line.hasUnit()
          && areNeighbors(
              tokens.getText(0, 1), tokens.getText(0, 1).substring(line.unitHyphen() + 1));
    }
    return line.unitEnd() == line.unitStart() + 1
        && tokens.countLeadingDigits(line.unitStart()) > 0
        && areNeighbors(
            tokens.getText(line.unitStart(), line.unitEnd()),
            tokens.getText(line.streetStart(), line.streetEnd()));
  }

  /** "8120 - 128 A Street" may be house 8120 on 128A Street. */
  private static boolean mayBeLetteredStreet(Tokens tokens, DeliveryLine line) {
    int nameStart = line.streetStart() + 1;
    return (line.unitHyphen() > 0 || line.streetStart() == 1)
        && tokens.countLeadingDigits(0) > 0
        && tokens.getLength(nameStart) == 1
        && tokens.countLeadingDigits(nameStart) == 0
        && StreetGrammar.isStrongType(tokens, nameStart + 1);
  }

  private static boolean areNeighbors(String unit, String street) {
    Matcher first = NUMBER.matcher(unit);
    Matcher second = NUMBER.matcher(street);
    return first.lookingAt()
        && second.lookingAt()
        && Math.abs(Integer.parseInt(first.group()) - Integer.parseInt(second.group()))
            <= DeliveryLine.HOUSE_RANGE_MAX;
  }

  /** In "63rd Lane E Arvada", the letter may be the unit. "Ave N" and "Ave S" are usual names. */
  private static boolean mayEndWithUnitLetter(Tokens tokens, DeliveryLine line) {
    int last = line.streetEnd() - 1;
    return !line.hasUnit()
        && StreetGrammar.isDirection(tokens, last)
        && tokens.getLength(last) == 1
        && !tokens.hasClass(last + 1, DELIMITED)
        && StreetGrammar.isStrongType(tokens, last - 1)
        && !matchesText(tokens, last - 1, last + 1, AVENUE_WITH_DIRECTION);
  }

  /** In "Mines Road Line Lexington", the street's last word may start the city. */
  private static boolean mayHaveLongerCity(
      Tokens tokens, int cityStart, int cityEnd, TokenClass country) {
    return !tokens.hasClass(cityStart, DELIMITED)
        && Gazetteer.containsFurtherCity(tokens, cityStart - 1, cityEnd, country);
  }

  /** In "Suite 200 West Covina", the direction may end the unit or the street. */
  private static boolean mayHaveShorterCity(
      Tokens tokens, DeliveryLine line, int cityEnd, TokenClass country) {
    int cityStart = line.getCityStart();
    return cityStart + 1 < cityEnd
        && tokens.hasClass(cityStart, DIRECTION)
        && !tokens.hasClass(cityStart, DELIMITED)
        && !(cityStart == line.streetEnd() && tokens.hasClass(cityStart - 1, QUADRANT))
        && Gazetteer.confirmsCity(tokens, cityStart + 1, cityEnd, country);
  }

  /**
   * Judges a Canadian address. "King St E Hamilton" is usual, but no list has all small places such
   * as "East Selkirk". They spell out the direction, and most have a rural postal code, with 0 as
   * its second character.
   */
  static boolean mayLackDirection(Tokens tokens, int cityStart, int cityEnd, boolean hasUrbanCode) {
    return !tokens.hasClass(cityStart, DELIMITED)
        && tokens.hasClass(cityStart - 1, DIRECTION)
        && !(hasUrbanCode
            && tokens.getLength(cityStart - 1) == 1
            && Gazetteer.contains(tokens, cityStart, cityEnd));
  }

  /** In "10 Royal Oak Park IL", the whole name may be the street's. */
  private static boolean mayLackCity(Tokens tokens, DeliveryLine line, int cityEnd) {
    int nameStart = StreetGrammar.skipHouseNumber(tokens, line.streetStart());
    return line.getCityStart() == line.streetEnd()
        && !tokens.hasClass(line.streetEnd(), DELIMITED)
        && (tokens.hasClass(cityEnd - 1, WEAK_TYPE)
            || StreetGrammar.isStrongType(tokens, cityEnd - 1))
        && line.hasOpenStreetName(tokens)
        && StreetGrammar.matchName(tokens, nameStart, cityEnd) != Match.NONE;
  }

  private static boolean matchesText(Tokens tokens, int start, int end, Pattern pattern) {
    return pattern.matcher(tokens.getText(start, end)).matches();
  }
}
