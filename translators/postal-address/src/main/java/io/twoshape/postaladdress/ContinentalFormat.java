package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.CITY_PREFIX;
import static io.twoshape.postaladdress.TokenClass.CONTINENTAL_COUNTRY;
import static io.twoshape.postaladdress.TokenClass.CONTINENTAL_COUNTRY_CODE;
import static io.twoshape.postaladdress.TokenClass.CONTINENTAL_REGION;
import static io.twoshape.postaladdress.TokenClass.CONTINENTAL_TYPE;
import static io.twoshape.postaladdress.TokenClass.CONTINENTAL_UNIT;
import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.ITALIAN_TYPE;
import static io.twoshape.postaladdress.TokenClass.LEADING_TYPE;
import static io.twoshape.postaladdress.TokenClass.LIKELY_TYPE;
import static io.twoshape.postaladdress.TokenClass.NUMERIC;
import static io.twoshape.postaladdress.TokenClass.PARENTHESIZED;
import static io.twoshape.postaladdress.TokenClass.PARTICLE;
import static io.twoshape.postaladdress.TokenClass.RURAL_ROUTE;
import static io.twoshape.postaladdress.TokenClass.WORD;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.twoshape.plan.spi.TextFields;
import java.util.List;

/** The continental European format "street number, unit, postal-code city, region, country". */
final class ContinentalFormat {
  private static final int NAME_LENGTH_MAX = 6;
  private static final int CITY_LENGTH_MAX = 4;
  private static final int SUFFIX_LENGTH_MIN = 3;
  private static final int SUFFIX_LENGTH_MAX = 7;

  /** "BE" is Belgium or the canton of Bern, and both have four-digit codes. */
  private static final RangeSet<Integer> BERN_POSTAL_CODES =
      ImmutableRangeSet.unionOf(
          List.of(Range.closed(1595, 1797), Range.closed(2333, 4955), Range.closed(6083, 6197)));

  private ContinentalFormat() {}

  /** Adds the six fields, or none. */
  static void parse(Tokens tokens, TextFields fields) {
    int countryStart = skipCountryBackward(tokens);
    int cityEnd = skipRegionBackward(tokens, countryStart);
    int numberEnd = cityEnd;
    while (tokens.hasClass(numberEnd - 1, WORD)) {
      numberEnd--;
    }
    int postalStart = PostalCodeFormat.CONTINENTAL.skipBackward(tokens, numberEnd);
    int cityStart = numberEnd;
    if (tokens.matchesPattern(numberEnd - 1, "9999") && tokens.matchesPattern(numberEnd, "AA")) {
      // Dutch "1012 LG Amsterdam" differs from Swiss "9000 St Gallen" only in its two letters.
      if (tokens.hasClass(numberEnd, PARTICLE) || tokens.hasClass(numberEnd, LIKELY_TYPE)) {
        return;
      }
      cityStart++;
    }
    boolean hasCountry = countryStart < tokens.getCount();
    if (postalStart == numberEnd || !isCity(tokens, cityStart, cityEnd)) {
      return;
    }
    int streetEnd = postalStart;
    if (!tokens.isVersion2()) {
      if (mayBeRegionCode(tokens, numberEnd, countryStart)) {
        return;
      }
      // Codes such as "87-100" and "3512 AB" identify a country as its name does.
      hasCountry |= cityStart - postalStart > 1 || !tokens.isInteger(postalStart);
      streetEnd = findUnitStart(tokens, postalStart);
    }
    if (!isStreet(tokens, streetEnd, hasCountry)
        || (tokens.declinesAmbiguities()
            && (Ambiguities.isAmbiguousContinental(tokens, streetEnd, postalStart, countryStart)
                || !Gazetteer.confirmsCity(tokens, cityStart, cityEnd, CONTINENTAL_COUNTRY)))
        || tokens.declinesLocality(
            new Locality(
                CONTINENTAL_COUNTRY,
                cityStart,
                cityEnd,
                countryStart,
                postalStart,
                cityStart,
                countryStart,
                tokens.getCount()))) {
      return;
    }
    tokens.addField(0, streetEnd, fields);
    tokens.addField(streetEnd, postalStart, fields);
    tokens.addField(cityStart, cityEnd, fields);
    tokens.addField(cityEnd, countryStart, fields);
    tokens.addField(postalStart, cityStart, fields);
    tokens.addField(countryStart, tokens.getCount(), fields);
  }

  /** Returns the start of the country that ends the text, or the token count. */
  static int skipCountryBackward(Tokens tokens) {
    int last = tokens.getCount() - 1;
    boolean isCode =
        tokens.hasClass(last, CONTINENTAL_COUNTRY_CODE)
            && tokens.hasClass(last, WORD)
            && (last == 0 || tokens.hasClass(last, DELIMITED) || !mayHaveProvince(tokens));
    return isCode ? last : tokens.skipPhraseBackward(last + 1, CONTINENTAL_COUNTRY);
  }

  /** Returns whether the text starts with a continental postal code. */
  static boolean isPostalCode(Tokens tokens) {
    return PostalCodeFormat.CONTINENTAL.skipBackward(tokens, 1) == 0
        || PostalCodeFormat.CONTINENTAL.skipBackward(tokens, 2) == 0;
  }

  /** In an Italian address, "FR" and "CH" after the city are provinces. */
  static boolean mayHaveProvince(Tokens tokens) {
    return tokens.isVersion2()
        || (tokens.hasClass(0, ITALIAN_TYPE)
            && !Ascii.equalsIgnoreCase(
                tokens.getText(tokens.getCount() - 1, tokens.getCount()), "IT"));
  }

  /** A code is a country only after that country's postal code: "NL" is also Nuevo León. */
  private static boolean mayBeRegionCode(Tokens tokens, int postalEnd, int countryStart) {
    if (!tokens.hasClass(countryStart, CONTINENTAL_COUNTRY_CODE)) {
      return false;
    }
    int last = postalEnd - 1;
    String code =
        CharMatcher.inRange('a', 'z')
            .retainFrom(Ascii.toLowerCase(tokens.getText(countryStart, countryStart + 1)));
    boolean isNationalCode =
        switch (code) {
          case "be" ->
              tokens.matchesPattern(last, "9999")
                  && !BERN_POSTAL_CODES.contains(tokens.parseDigits(last, 4));
          case "ch", "dk", "nl" -> tokens.countLeadingDigits(last) == 4;
          case "pl" ->
              tokens.matchesPattern(last, "99-999") || tokens.matchesPattern(last, "99999");
          default -> tokens.matchesPattern(last, "99999");
        };
    // A postal code may start with its country: "D-53111".
    return !isNationalCode
        && Ascii.toLowerCase(tokens.getCharacter(last, 0))
            != Ascii.toLowerCase(tokens.getCharacter(countryStart, 0));
  }

  private static int skipRegionBackward(Tokens tokens, int end) {
    if (isProvinceCode(tokens, end - 1)) {
      return end - 1;
    }
    int start = tokens.skipPhraseBackward(end, CONTINENTAL_REGION);
    return tokens.hasClass(start, DELIMITED)
            && tokens.hasClass(start - 1, WORD)
            && tokens.getLength(start - 1) > 2
        ? start
        : end;
  }

  /** Returns the start of a delimited unit that ends at {@code end}, or {@code end}. */
  private static int findUnitStart(Tokens tokens, int end) {
    for (int start = 2; start < end; start++) {
      if (tokens.hasClass(start, DELIMITED)
          && tokens.containsClass(0, start, NUMERIC)
          && (UnitGrammar.skipUnits(tokens, start, end) == end
              || (start + 1 == end && UnitGrammar.isDelimitedIdentifier(tokens, start))
              || (start + 1 < end
                  && tokens.hasClass(start, CONTINENTAL_UNIT)
                  && UnitGrammar.skipIdentifier(tokens, start + 1) == end))) {
        return start;
      }
    }
    return end;
  }

  /** Recognizes the province in the Italian "Via Roma 1, 20121 Milano (MI)". */
  private static boolean isProvinceCode(Tokens tokens, int index) {
    return tokens.hasClass(0, ITALIAN_TYPE)
        && tokens.matchesPattern(index, "AA")
        && (tokens.hasClass(index, PARENTHESIZED)
            || !tokens.hasClass(index, CONTINENTAL_COUNTRY_CODE));
  }

  /** Several words are one city only if a particle or prefix connects them: Frankfurt am Main. */
  static boolean isCity(Tokens tokens, int start, int end) {
    int length = end - start;
    return tokens.isName(start, end)
        && tokens.getLength(end - 1) > 2
        && length <= CITY_LENGTH_MAX
        && (length == 1
            || (length == 2 && tokens.hasClass(start, CITY_PREFIX))
            || (length > 2
                && tokens.hasClass(end - 2, PARTICLE)
                && (tokens.isVersion2() || hasOneLeadingName(tokens, start, end - 2))));
  }

  /** In "Opfingen Freiburg im Breisgau", a district precedes the city. */
  private static boolean hasOneLeadingName(Tokens tokens, int start, int lastParticle) {
    int nameEnd = start + (tokens.hasClass(start, CITY_PREFIX) ? 2 : 1);
    return nameEnd >= lastParticle || tokens.hasClass(nameEnd, PARTICLE);
  }

  static boolean isStreet(Tokens tokens, int end, boolean hasCountry) {
    if (!tokens.isVersion2() && tokens.hasClass(0, RURAL_ROUTE)) {
      return false;
    }
    int nameStart = StreetGrammar.skipHouseNumber(tokens, 0);
    if (nameStart > 0) {
      return tokens.hasClass(nameStart, LEADING_TYPE)
          && end - nameStart > 1
          && end - nameStart <= NAME_LENGTH_MAX
          && tokens.isName(nameStart, end);
    }
    boolean hasLetter =
        tokens.matchesPattern(end - 1, "A")
            && (tokens.isVersion2() || !tokens.hasClass(end - 1, DELIMITED));
    int nameEnd = hasLetter ? end - 2 : end - 1;
    if (StreetGrammar.skipHouseNumber(tokens, nameEnd) == nameEnd
        || nameEnd > NAME_LENGTH_MAX
        || !tokens.isName(0, nameEnd)) {
      return false;
    }
    // Any other leading word may be the recipient's name.
    return nameEnd == 1
        ? hasCountry || hasStreetSuffix(tokens)
        : tokens.hasClass(0, LEADING_TYPE)
            || tokens.hasClass(0, PARTICLE)
            || (nameEnd == 2 && tokens.hasClass(1, CONTINENTAL_TYPE));
  }

  private static boolean hasStreetSuffix(Tokens tokens) {
    int length = tokens.getLength(0);
    for (int start = length - SUFFIX_LENGTH_MIN;
        start >= Math.max(1, length - SUFFIX_LENGTH_MAX);
        start--) {
      if (tokens.hasPart(0, start, length, CONTINENTAL_TYPE)) {
        return true;
      }
    }
    return false;
  }
}
