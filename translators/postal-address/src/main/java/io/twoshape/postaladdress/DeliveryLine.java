package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.DELIMITED_UNIT;
import static io.twoshape.postaladdress.TokenClass.NUMERIC;
import static io.twoshape.postaladdress.TokenClass.QUADRANT;
import static io.twoshape.postaladdress.TokenClass.ROUTE;
import static io.twoshape.postaladdress.TokenClass.UNIT;

import com.google.common.primitives.Ints;
import io.twoshape.plan.spi.TextFields;
import io.twoshape.postaladdress.StreetGrammar.Match;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The token ranges of the street and unit of an address whose house number comes first.
 *
 * @param unitHyphen if not 0, the offset in the street's first token of the hyphen that ends the
 *     unit
 */
record DeliveryLine(int streetStart, int streetEnd, int unitStart, int unitEnd, int unitHyphen) {
  /** In "12-14 King St", numbers this close may be a range of houses instead of unit and house. */
  static final int HOUSE_RANGE_MAX = 10;

  /** Both parts must be recognizable apart too, which a unit named as a direction is not. */
  private static final Pattern UNIT_AND_HOUSE_NUMBER =
      Pattern.compile("(?i)#?(?:(?=[a-z]*\\d)[a-z\\d]{1,4}|[a-z&&[^enosw]])[-–]\\d{1,6}[a-z]?");

  /**
   * Parses the tokens before {@code cityEnd}, or returns null.
   *
   * @param hyphenMarksUnit whether "5-120 King St" means unit 5, as it does in Canada
   */
  static @Nullable DeliveryLine parse(Tokens tokens, int cityEnd, boolean hyphenMarksUnit) {
    int boxEnd = BoxGrammar.skipBox(tokens);
    if (boxEnd > 0) {
      int unitEnd = tokens.isVersion2() ? boxEnd : UnitGrammar.skipUnits(tokens, boxEnd, cityEnd);
      return new DeliveryLine(0, boxEnd, boxEnd, unitEnd, 0);
    }
    boolean hasSpacedUnit =
        hyphenMarksUnit
            && tokens.followsHyphen(1)
            && UnitGrammar.isNumericIdentifier(tokens, 0)
            && (tokens.isVersion2()
                || tokens.getLength(0) <= UnitGrammar.BARE_IDENTIFIER_LENGTH_MAX);
    int start = hasSpacedUnit ? 1 : UnitGrammar.skipUnits(tokens, 0, cityEnd);
    int nameStart = StreetGrammar.skipHouseNumber(tokens, start);
    int numberIndex = tokens.hasClass(0, UNIT) ? 1 : 0;
    if (hyphenMarksUnit
        && (start == 0 || nameStart == start)
        && tokens.findNumberHyphen(numberIndex) > 0) {
      return parseHyphenatedUnit(tokens, numberIndex, cityEnd);
    }
    DeliveryLine line = nameStart > start ? parseStreet(tokens, start, nameStart, cityEnd) : null;
    if (line == null || start == 0) {
      return line;
    }
    boolean hasSecondUnit =
        line.hasUnit()
            || (hyphenMarksUnit && !tokens.isVersion2() && tokens.findNumberHyphen(start) > 0);
    return hasSecondUnit ? null : new DeliveryLine(start, line.streetEnd, 0, start, 0);
  }

  int getCityStart() {
    return Math.max(streetEnd, unitEnd);
  }

  /** Adds the street and the unit. */
  void addFields(Tokens tokens, TextFields fields) {
    if (unitHyphen == 0) {
      tokens.addField(streetStart, streetEnd, fields);
      tokens.addField(unitStart, unitEnd, fields);
      return;
    }
    String unitAndStreet = tokens.getText(streetStart, streetEnd);
    String designator = hasUnit() ? tokens.getText(unitStart, unitEnd) + " " : "";
    fields.add(unitAndStreet.substring(unitHyphen + 1));
    fields.add(designator + unitAndStreet.substring(0, unitHyphen));
  }

  /** Returns whether the street has a house number, and nothing in its name marks its end. */
  boolean hasOpenStreetName(Tokens tokens) {
    int nameStart = StreetGrammar.skipHouseNumber(tokens, streetStart);
    return nameStart > streetStart
        && StreetGrammar.matchName(tokens, nameStart, streetEnd) == Match.OPEN;
  }

  boolean hasUnit() {
    return unitStart < unitEnd;
  }

  /** Parses the street at {@code start}, and any unit after it. */
  private static @Nullable DeliveryLine parseStreet(
      Tokens tokens, int start, int nameStart, int cityEnd) {
    int streetEnd = findStreetEnd(tokens, nameStart, cityEnd);
    if (streetEnd == CityGrammar.NOT_FOUND) {
      return null;
    }
    int unitEnd = UnitGrammar.skipUnits(tokens, streetEnd, cityEnd);
    if (unitEnd == streetEnd
        && (isBareUnit(tokens, nameStart, streetEnd)
            || UnitGrammar.isDelimitedIdentifier(tokens, streetEnd))) {
      unitEnd++;
    }
    return new DeliveryLine(start, streetEnd, streetEnd, unitEnd, 0);
  }

  private static int findStreetEnd(Tokens tokens, int nameStart, int cityEnd) {
    for (int end = nameStart + 1; end < cityEnd; end++) {
      // The comma in "Pennsylvania Avenue, NW" does not end the street.
      boolean delimited =
          tokens.hasClass(end, DELIMITED)
              && !(tokens.hasClass(end, QUADRANT) && tokens.getLength(end) > 1);
      if (delimited
          || UnitGrammar.skipUnits(tokens, end, cityEnd) > end
          || isBareUnit(tokens, nameStart, end)) {
        if (!tokens.isVersion2() && tokens.skipPhraseBackward(end, ROUTE) < end) {
          return RouteGrammar.findStreetEnd(tokens, nameStart, end, cityEnd);
        }
        Match match = StreetGrammar.matchName(tokens, nameStart, end);
        // "Front" in "W Front, ..." is the street's name, not a unit.
        boolean needsType = !delimited && tokens.hasClass(end, DELIMITED_UNIT);
        return match == Match.NONE
                || (needsType && match == Match.OPEN)
                || (!tokens.isVersion2() && RouteGrammar.mayBeRoadNumber(tokens, nameStart, end))
            ? CityGrammar.NOT_FOUND
            : end;
      }
    }
    return CityGrammar.findStart(tokens, nameStart, cityEnd);
  }

  /**
   * Recognizes "4B" in "Main St 4B". A plain integer there could be a road number or postal code.
   */
  private static boolean isBareUnit(Tokens tokens, int nameStart, int index) {
    return tokens.hasClass(index, NUMERIC)
        && (tokens.matchesPattern(index, "9A") || tokens.matchesPattern(index, "99A"))
        && StreetGrammar.matchName(tokens, nameStart, index) == Match.TERMINATED
        && StreetGrammar.matchName(tokens, nameStart, index + 1) == Match.NONE;
  }

  private static @Nullable DeliveryLine parseHyphenatedUnit(
      Tokens tokens, int numberIndex, int cityEnd) {
    DeliveryLine line = parseStreet(tokens, numberIndex, numberIndex + 1, cityEnd);
    if (line == null || line.hasUnit()) {
      return null;
    }
    String numbers = tokens.getText(numberIndex, numberIndex + 1);
    int hyphen = tokens.findNumberHyphen(numberIndex);
    Integer first = Ints.tryParse(numbers.substring(0, hyphen));
    Integer second = Ints.tryParse(numbers.substring(hyphen + 1, tokens.getLength(numberIndex)));
    boolean mayBeHouseRange =
        numberIndex == 0
            && first != null
            && second != null
            && second > first
            && second - first <= HOUSE_RANGE_MAX;
    return mayBeHouseRange
            || !(tokens.isVersion2() || UNIT_AND_HOUSE_NUMBER.matcher(numbers).matches())
        ? null
        : new DeliveryLine(numberIndex, line.streetEnd, 0, numberIndex, hyphen);
  }
}
