package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.CANADIAN_COUNTRY;
import static io.twoshape.postaladdress.TokenClass.CANADIAN_REGION;
import static io.twoshape.postaladdress.TokenClass.CITY;
import static io.twoshape.postaladdress.TokenClass.COUNTRY_OR_REGION;
import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.FOREIGN_CODE;
import static io.twoshape.postaladdress.TokenClass.UK_COUNTRY;
import static io.twoshape.postaladdress.TokenClass.UK_REGION;
import static io.twoshape.postaladdress.TokenClass.US_COUNTRY;
import static io.twoshape.postaladdress.TokenClass.US_REGION;
import static io.twoshape.postaladdress.TokenClass.WEAK_TYPE;

import io.twoshape.plan.spi.TextFields;

/**
 * The format "number street, unit, city, region postal-code, country". The closed vocabularies are
 * at its end, so it is parsed from there.
 */
record NumberFirstFormat(TokenClass countries, TokenClass regions, PostalCodeFormat postalCodes) {
  static final NumberFirstFormat US =
      new NumberFirstFormat(US_COUNTRY, US_REGION, PostalCodeFormat.US);
  static final NumberFirstFormat CANADA =
      new NumberFirstFormat(CANADIAN_COUNTRY, CANADIAN_REGION, PostalCodeFormat.CANADA);
  static final NumberFirstFormat UK =
      new NumberFirstFormat(UK_COUNTRY, UK_REGION, PostalCodeFormat.UK);

  /** The half-open range of ZIP code prefixes whose city is "New York". */
  private static final int MANHATTAN_PREFIX_START = 100;

  private static final int MANHATTAN_PREFIX_END = 103;

  /**
   * Adds the six fields, or none. Returns false if another format may fit.
   *
   * @param omitsRegion whether the city directly precedes the postal code: Port Washington 11050
   */
  boolean parse(Tokens tokens, boolean omitsRegion, TextFields fields) {
    int countryEnd = tokens.getCount();
    int countryStart = tokens.skipPhraseBackward(countryEnd, countries);
    int postalEnd = countryStart;
    int postalStart = postalCodes.skipBackward(tokens, postalEnd);
    boolean hasShortZip =
        postalStart == postalEnd && !omitsRegion && isShortZip(tokens, postalEnd - 1);
    if (hasShortZip) {
      postalStart--;
    }
    if (countryStart == countryEnd && !omitsRegion) {
      // The country may also precede the postal code.
      countryEnd = postalStart;
      countryStart = tokens.skipPhraseBackward(countryEnd, countries);
    }
    int regionEnd = Math.min(countryStart, postalStart);
    int cityEnd = omitsRegion ? regionEnd : tokens.skipPhraseBackward(regionEnd, regions);
    boolean hasPostalCode = postalStart < postalEnd;
    if ((regions == UK_REGION || omitsRegion) ? !hasPostalCode : cityEnd == regionEnd) {
      return false;
    }
    DeliveryLine line = DeliveryLine.parse(tokens, cityEnd, regions == CANADIAN_REGION);
    if (line == null || !CityGrammar.isCity(tokens, line.getCityStart(), cityEnd)) {
      return false;
    }
    boolean hasCountry = countryStart < countryEnd;
    boolean isUnambiguous;
    if (regions == UK_REGION) {
      isUnambiguous = !mayIncludeLocality(tokens, line.getCityStart(), cityEnd);
    } else if (tokens.isVersion2()) {
      isUnambiguous =
          hasPostalCode || hasCountry || isCertainRegion(tokens, line.getCityStart(), cityEnd);
    } else if (omitsRegion) {
      isUnambiguous =
          isKnownCity(tokens, line, cityEnd) && !mayBeRegion(tokens, line.getCityStart(), cityEnd);
    } else if (hasShortZip) {
      isUnambiguous =
          isKnownCity(tokens, line, cityEnd)
              && Gazetteer.containsShortZip(tokens, cityEnd, regionEnd, postalStart);
    } else if (hasPostalCode) {
      isUnambiguous =
          Gazetteer.containsPostalCode(tokens, cityEnd, regionEnd, postalStart)
              && (hasCountry || !mayBeForeign(tokens, line, cityEnd));
    } else {
      // With nothing after it, "ok" or "me" may be a word, and "CO" a country.
      isUnambiguous =
          hasCountry
              || isKnownCity(tokens, line, cityEnd)
              || (tokens.hasClass(cityEnd, DELIMITED)
                  && !tokens.hasClass(cityEnd, FOREIGN_CODE)
                  && !line.hasOpenStreetName(tokens));
    }
    if (!isUnambiguous) {
      return false;
    }
    if (tokens.declinesAmbiguities()
        && (Ambiguities.isAmbiguous(tokens, line, cityEnd, countries)
            || (regions == CANADIAN_REGION
                && Ambiguities.mayLackDirection(
                    tokens,
                    line.getCityStart(),
                    cityEnd,
                    hasPostalCode && tokens.getCharacter(postalStart, 1) != '0')))) {
      return true;
    }
    if (tokens.declinesLocality(
        new Locality(
            countries,
            line.getCityStart(),
            cityEnd,
            regionEnd,
            postalStart,
            postalEnd,
            countryStart,
            countryEnd))) {
      return true;
    }
    line.addFields(tokens, fields);
    tokens.addFieldWithoutFinalPeriod(line.getCityStart(), cityEnd, fields);
    tokens.addField(cityEnd, regionEnd, fields);
    tokens.addFieldWithoutFinalPeriod(postalStart, postalEnd, fields);
    tokens.addField(countryStart, countryEnd, fields);
    return true;
  }

  /** Spreadsheets remove the leading zero of a ZIP code. */
  private boolean isShortZip(Tokens tokens, int index) {
    return regions == US_REGION && !tokens.isVersion2() && tokens.matchesPattern(index, "9999");
  }

  /** Requires a marked end of the street too, since "12 N Madison Ct" has no city. */
  private static boolean isKnownCity(Tokens tokens, DeliveryLine line, int cityEnd) {
    return Gazetteer.contains(tokens, line.getCityStart(), cityEnd)
        && (tokens.hasClass(line.getCityStart(), DELIMITED)
            || line.getCityStart() > line.streetEnd()
            || !line.hasOpenStreetName(tokens));
  }

  /** A foreign postal code can be in the range of the state that has its country's code. */
  private boolean mayBeForeign(Tokens tokens, DeliveryLine line, int cityEnd) {
    return regions == US_REGION
        && tokens.hasClass(cityEnd, FOREIGN_CODE)
        && !StreetGrammar.isStrongType(tokens, line.streetEnd() - 1)
        && !tokens.hasClass(line.streetEnd() - 1, WEAK_TYPE)
        && !tokens.isPhrase(line.getCityStart(), cityEnd, CITY)
        && !Gazetteer.contains(tokens, line.getCityStart(), cityEnd)
        && line.hasOpenStreetName(tokens);
  }

  /** In "12 Elm St, New York 14624", the city is missing instead of the state. */
  private boolean mayBeRegion(Tokens tokens, int start, int postalStart) {
    if (!tokens.isPhrase(start, postalStart, regions)
        || !Gazetteer.containsPostalCode(tokens, start, postalStart, postalStart)) {
      return false;
    }
    int prefix = regions == US_REGION ? tokens.parseDigits(postalStart, 3) : 0;
    return prefix < MANHATTAN_PREFIX_START || prefix >= MANHATTAN_PREFIX_END;
  }

  /** A UK address often has a village before its post town, and no field holds that. */
  private boolean mayIncludeLocality(Tokens tokens, int cityStart, int cityEnd) {
    return regions == UK_REGION
        && cityEnd - cityStart > 1
        && !tokens.isPhrase(cityStart, cityEnd, CITY)
        && (!tokens.hasClass(cityStart, DELIMITED) || tokens.hasClass(cityEnd - 1, CITY));
  }

  /** Version 2's rule for a region that ends the text. */
  private static boolean isCertainRegion(Tokens tokens, int cityStart, int regionStart) {
    return !tokens.hasClass(regionStart, COUNTRY_OR_REGION)
        && (tokens.hasClass(regionStart, DELIMITED)
            || tokens.isPhrase(cityStart, regionStart, CITY));
  }
}
