package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.CITY;
import static io.twoshape.postaladdress.TokenClass.US_COUNTRY;

import com.google.common.base.CharMatcher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The token ranges of an address's city, region, postal code and country. From version 5, a text is
 * split only if these parts confirm each other. The region starts at {@code cityEnd}, and an empty
 * range is a missing part.
 *
 * @param countries the class of the country names in the address's format
 */
record Locality(
    TokenClass countries,
    int cityStart,
    int cityEnd,
    int regionEnd,
    int postalStart,
    int postalEnd,
    int countryStart,
    int countryEnd) {
  private static final int ZIP_LENGTH = 5;
  private static final HashIndex REMARK_WORDS = loadIndex("remark-words.txt");
  private static final HashIndex REMARK_CITIES_WITH_ZIP = loadIndex("remark-cities.txt");
  private static final Map<Long, HashIndex> FOREIGN_CITIES_BY_REGION = new HashMap<>();
  private static final Map<Long, Integer> DIGIT_COUNTS_BY_COUNTRY = new HashMap<>();

  static {
    Lexicon.readSections("foreign-cities.txt")
        .forEach(
            (code, cities) ->
                FOREIGN_CITIES_BY_REGION.put(
                    WordHash.hashPhrase(code), Gazetteer.indexCities(cities)));
    Lexicon.readSections("postal-code-lengths.txt")
        .forEach(
            (digitCount, names) ->
                names.forEach(
                    name ->
                        DIGIT_COUNTS_BY_COUNTRY.put(
                            WordHash.hashPhrase(name), Integer.valueOf(digitCount))));
  }

  boolean isDoubtful(Tokens tokens) {
    return hasWrongPostalCodeLength(tokens) || mayBeRemark(tokens) || mayBeElsewhere(tokens);
  }

  /** "NJ 7030" may have lost its leading zero, or any other digit. */
  private boolean hasWrongPostalCodeLength(Tokens tokens) {
    if (countries == US_COUNTRY) {
      return hasPostalCode() && tokens.countLeadingDigits(postalStart) < ZIP_LENGTH;
    }
    Integer digitCount =
        hasCountry()
            ? DIGIT_COUNTS_BY_COUNTRY.get(tokens.hashPhrase(countryStart, countryEnd))
            : null;
    return digitCount != null
        && digitCount
            != CharMatcher.inRange('0', '9').countIn(tokens.getText(postalStart, postalEnd));
  }

  /**
   * Oklahoma has a town named Gate. Only its own ZIP code, or a city's size, rules out a remark.
   */
  private boolean mayBeRemark(Tokens tokens) {
    for (int i = cityStart; i < cityEnd; i++) {
      if (REMARK_WORDS.findEntry(tokens.hashPhrase(i, i + 1)) == 0) {
        return false;
      }
    }
    boolean isLargeCity =
        tokens.isPhrase(cityStart, cityEnd, CITY) && Gazetteer.contains(tokens, cityStart, cityEnd);
    return !isLargeCity && !hasZipOfRemarkCity(tokens);
  }

  private boolean hasZipOfRemarkCity(Tokens tokens) {
    if (countries != US_COUNTRY || !hasPostalCode()) {
      return false;
    }
    long zipHash = WordHash.hashWord(tokens.getText(postalStart, postalEnd), 0, ZIP_LENGTH);
    long cityHash = tokens.hashPhrase(cityStart, cityEnd);
    return REMARK_CITIES_WITH_ZIP.findEntry(WordHash.extendHash(cityHash, zipHash)) != 0;
  }

  /**
   * Without a postal code or a country, the region must have the city, and no other country or
   * region with that code may have it: "Richmond, CA" is in California or in Canada.
   */
  private boolean mayBeElsewhere(Tokens tokens) {
    if (hasPostalCode() || hasCountry()) {
      return false;
    }
    HashIndex foreignCities = FOREIGN_CITIES_BY_REGION.get(tokens.hashPhrase(cityEnd, regionEnd));
    return !(Gazetteer.contains(tokens, cityStart, cityEnd)
            || Gazetteer.containsFurtherCity(tokens, cityStart, cityEnd, countries))
        || (foreignCities != null
            && foreignCities.findEntry(tokens.hashPhrase(cityStart, cityEnd)) != 0);
  }

  private boolean hasPostalCode() {
    return postalStart < postalEnd;
  }

  private boolean hasCountry() {
    return countryStart < countryEnd;
  }

  private static HashIndex loadIndex(String resourceName) {
    return Gazetteer.indexCities(
        Lexicon.readSections(resourceName).values().stream().flatMap(List::stream).toList());
  }
}
