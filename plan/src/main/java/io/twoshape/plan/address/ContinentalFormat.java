package io.twoshape.plan.address;

import static io.twoshape.plan.address.TokenClass.CITY_PREFIX;
import static io.twoshape.plan.address.TokenClass.CONTINENTAL_COUNTRY;
import static io.twoshape.plan.address.TokenClass.CONTINENTAL_COUNTRY_CODE;
import static io.twoshape.plan.address.TokenClass.CONTINENTAL_TYPE;
import static io.twoshape.plan.address.TokenClass.DELIMITED;
import static io.twoshape.plan.address.TokenClass.ITALIAN_TYPE;
import static io.twoshape.plan.address.TokenClass.LEADING_TYPE;
import static io.twoshape.plan.address.TokenClass.LIKELY_TYPE;
import static io.twoshape.plan.address.TokenClass.PARENTHESIZED;
import static io.twoshape.plan.address.TokenClass.PARTICLE;
import static io.twoshape.plan.address.TokenClass.WORD;

import io.twoshape.plan.spi.TextFields;

/** The continental European format "street number, postal-code city, country". */
final class ContinentalFormat {
  private static final int NAME_LENGTH_MAX = 6;
  private static final int CITY_LENGTH_MAX = 4;
  private static final int SUFFIX_LENGTH_MIN = 3;
  private static final int SUFFIX_LENGTH_MAX = 7;

  private ContinentalFormat() {}

  /** Adds the six fields, or none. */
  static void parse(Tokens tokens, TextFields fields) {
    int countryStart = skipCountryBackward(tokens);
    int cityEnd = isProvinceCode(tokens, countryStart - 1) ? countryStart - 1 : countryStart;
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
    if (postalStart == numberEnd
        || !isCity(tokens, cityStart, cityEnd)
        || !isStreet(tokens, postalStart, hasCountry)) {
      return;
    }
    tokens.addField(0, postalStart, fields);
    fields.add(null);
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
            && (last == 0 || tokens.hasClass(last, DELIMITED));
    return isCode ? last : tokens.skipPhraseBackward(last + 1, CONTINENTAL_COUNTRY);
  }

  /** Recognizes the province in the Italian "Via Roma 1, 20121 Milano (MI)". */
  private static boolean isProvinceCode(Tokens tokens, int index) {
    return tokens.hasClass(0, ITALIAN_TYPE)
        && tokens.matchesPattern(index, "AA")
        && (tokens.hasClass(index, PARENTHESIZED)
            || !tokens.hasClass(index, CONTINENTAL_COUNTRY_CODE));
  }

  /** Several words are one city only if a particle or prefix connects them: Frankfurt am Main. */
  private static boolean isCity(Tokens tokens, int start, int end) {
    int length = end - start;
    return tokens.isName(start, end)
        && tokens.getLength(end - 1) > 2
        && length <= CITY_LENGTH_MAX
        && (length == 1
            || (length == 2 && tokens.hasClass(start, CITY_PREFIX))
            || (length > 2 && tokens.hasClass(end - 2, PARTICLE)));
  }

  private static boolean isStreet(Tokens tokens, int end, boolean hasCountry) {
    int nameStart = StreetGrammar.skipHouseNumber(tokens, 0);
    if (nameStart > 0) {
      return tokens.hasClass(nameStart, LEADING_TYPE)
          && end - nameStart > 1
          && end - nameStart <= NAME_LENGTH_MAX
          && tokens.isName(nameStart, end);
    }
    int nameEnd = tokens.matchesPattern(end - 1, "A") ? end - 2 : end - 1;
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
