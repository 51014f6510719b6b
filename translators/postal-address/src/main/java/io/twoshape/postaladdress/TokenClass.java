package io.twoshape.postaladdress;

import java.util.Arrays;

/** What a token or phrase can be. One token may belong to several classes. */
enum TokenClass {
  // Classes that the tokenizer derives from the characters.
  /** Follows a comma, a line break or a similar delimiter. */
  DELIMITED,
  /** Letters, perhaps with periods, apostrophes and hyphens. */
  WORD,
  /** Has a digit, and otherwise only letters and {@code . ' - / #}. */
  NUMERIC,
  PARENTHESIZED,

  // Classes that the lexicon lists.
  /** The first word of a phrase of several words. Other tokens need no phrase lookup. */
  PHRASE_START,
  PHRASE_END,
  /** A street type that no city name contains. */
  FINAL_TYPE,
  /** A street type that a few city names contain: St Louis, Federal Way. */
  LIKELY_TYPE,
  /** A street type that many city names contain: Oak Park. */
  WEAK_TYPE,
  /** A street name that needs no type. */
  STANDALONE_STREET,
  /** A street type that precedes the name. */
  LEADING_TYPE,
  ITALIAN_TYPE,
  /** Precedes a road number. */
  ROUTE,
  /** A street type that a road number sometimes follows. */
  ROAD,
  /** Says who maintains a road, and does not name it: State Highway. */
  ROUTE_QUALIFIER,
  /** A compass direction that can end a street or start a city. */
  DIRECTION,
  /** A compass direction that starts no city. */
  QUADRANT,
  NUMBER_WORD,
  NUMBER_SUFFIX,
  NUMBER_SIGN,
  /** Follows a number inside a street name: 8 Mile Rd. */
  NUMBERED_NAME,
  ORDINAL,
  /** Precedes a unit identifier. */
  UNIT,
  /** As UNIT, except inside a name: Dock 4, but Heron Bay N. */
  FREIGHT_UNIT,
  CONTINENTAL_UNIT,
  FLOOR,
  /** A unit without an identifier. */
  STANDALONE_UNIT,
  /** A unit only if a delimiter follows, since it can start a city: Upper Darby. */
  DELIMITED_UNIT,
  BOX,
  RURAL_ROUTE,
  STATION,
  GENERAL_DELIVERY,
  /** Shows that the text holds more than an address. */
  REMARK,
  /** As REMARK, except inside a street name that has a type: Dock St. */
  REMARK_NOUN,
  /** Starts a city name and is not one by itself. */
  CITY_PREFIX,
  /** Precedes a whole city name, after a delimiter: Upper Tantallon, St Jacobs. */
  CITY_QUALIFIER,
  /** Ends many city names. */
  CITY_SUFFIX,
  /** Is not a city name by itself. */
  GENERIC_PLACE,
  /** A word that follows "St" in a city name, or its first four letters. */
  SAINT,
  PARTICLE,
  /** Joins two words of a street name: Lewis and Clark Blvd. */
  CONJUNCTION,
  /** Joins a leading type to the name: Avenue of the Americas. */
  ARTICLE,
  /** Ends a continental street name, as a word or as a suffix. */
  CONTINENTAL_TYPE,
  US_COUNTRY,
  CANADIAN_COUNTRY,
  UK_COUNTRY,
  CONTINENTAL_COUNTRY,
  CONTINENTAL_COUNTRY_CODE,
  COUNTRY_OR_REGION,
  /** A US or Canadian region that is also a country, or a region elsewhere: DE, WA. */
  FOREIGN_CODE,
  US_REGION,
  CANADIAN_REGION,
  UK_REGION,
  CONTINENTAL_REGION,
  CITY,
  /** A city whose leading direction is abbreviated, and so may belong to the street instead. */
  ABBREVIATED_CITY;

  static long combineMasks(TokenClass... classes) {
    return Arrays.stream(classes).distinct().mapToLong(TokenClass::getMask).sum();
  }

  @SuppressWarnings("EnumOrdinal") // Masks exist only in memory.
  long getMask() {
    return 1L << ordinal();
  }
}
