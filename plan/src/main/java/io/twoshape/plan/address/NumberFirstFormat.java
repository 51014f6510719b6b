package io.twoshape.plan.address;

import static io.twoshape.plan.address.TokenClass.CANADIAN_COUNTRY;
import static io.twoshape.plan.address.TokenClass.CANADIAN_REGION;
import static io.twoshape.plan.address.TokenClass.CITY;
import static io.twoshape.plan.address.TokenClass.COUNTRY_OR_REGION;
import static io.twoshape.plan.address.TokenClass.DELIMITED;
import static io.twoshape.plan.address.TokenClass.UK_COUNTRY;
import static io.twoshape.plan.address.TokenClass.UK_REGION;
import static io.twoshape.plan.address.TokenClass.US_COUNTRY;
import static io.twoshape.plan.address.TokenClass.US_REGION;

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

  /** Adds the six fields, or adds none and returns false. */
  boolean parse(Tokens tokens, TextFields fields) {
    int countryEnd = tokens.getCount();
    int countryStart = tokens.skipPhraseBackward(countryEnd, countries);
    int postalEnd = countryStart;
    int postalStart = postalCodes.skipBackward(tokens, postalEnd);
    if (countryStart == countryEnd) {
      // The country may also precede the postal code.
      countryEnd = postalStart;
      countryStart = tokens.skipPhraseBackward(countryEnd, countries);
    }
    int regionEnd = Math.min(countryStart, postalStart);
    int cityEnd = tokens.skipPhraseBackward(regionEnd, regions);
    boolean hasPostalCode = postalStart < postalEnd;
    if (regions == UK_REGION ? !hasPostalCode : cityEnd == regionEnd) {
      return false;
    }
    DeliveryLine line = DeliveryLine.parse(tokens, cityEnd, regions == CANADIAN_REGION);
    if (line == null
        || !CityGrammar.isCity(tokens, line.getCityStart(), cityEnd)
        || mayIncludeLocality(tokens, line.getCityStart(), cityEnd)) {
      return false;
    }
    if (!hasPostalCode
        && countryStart == countryEnd
        && !isCertainRegion(tokens, line.getCityStart(), cityEnd)) {
      return false;
    }
    line.addFields(tokens, fields);
    tokens.addFieldWithoutFinalPeriod(line.getCityStart(), cityEnd, fields);
    tokens.addField(cityEnd, regionEnd, fields);
    tokens.addFieldWithoutFinalPeriod(postalStart, postalEnd, fields);
    tokens.addField(countryStart, countryEnd, fields);
    return true;
  }

  /** A UK address often has a village before its post town, and no field holds that. */
  private boolean mayIncludeLocality(Tokens tokens, int cityStart, int cityEnd) {
    return regions == UK_REGION
        && cityEnd - cityStart > 1
        && !tokens.isPhrase(cityStart, cityEnd, CITY)
        && (!tokens.hasClass(cityStart, DELIMITED) || tokens.hasClass(cityEnd - 1, CITY));
  }

  /** With nothing after it, "ok" or "me" may be a word, and "Georgia" or "CA" a country. */
  private static boolean isCertainRegion(Tokens tokens, int cityStart, int regionStart) {
    return !tokens.hasClass(regionStart, COUNTRY_OR_REGION)
        && (tokens.hasClass(regionStart, DELIMITED)
            || tokens.isPhrase(cityStart, regionStart, CITY));
  }
}
