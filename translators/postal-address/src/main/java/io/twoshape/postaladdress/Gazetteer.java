package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.CANADIAN_REGION;
import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.NUMERIC;
import static io.twoshape.postaladdress.TokenClass.US_REGION;
import static io.twoshape.postaladdress.TokenClass.WORD;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The cities and postal codes of each US state and Canadian province. */
final class Gazetteer {
  private static final Map<String, List<String>> ALTERNATIVE_WORDS =
      Map.of(
          "north", List.of("n", "no"),
          "south", List.of("s", "so"),
          "east", List.of("e"),
          "west", List.of("w"),
          "fort", List.of("ft"),
          "mount", List.of("mt"),
          "st", List.of("saint"),
          "heights", List.of("hts"));
  private static final int ZIP_PREFIX_LENGTH = 3;
  private static final int ZIP_LENGTH = 5;
  private static final Region UNKNOWN = new Region(List.of());
  private static final Map<Long, Region> REGIONS_BY_NAME = new HashMap<>();
  private static final Map<Integer, Region> STATES_BY_ZIP = new HashMap<>();
  private static final Region[] STATES_BY_ZIP_PREFIX = new Region[1000];
  private static final Region[][] PROVINCES_BY_LETTER = new Region[Ascii.MAX + 1][0];

  private static final Map<TokenClass, HashIndex> CITIES_BY_COUNTRY =
      new EnumMap<>(TokenClass.class);

  static {
    Arrays.fill(STATES_BY_ZIP_PREFIX, UNKNOWN);
    loadCities("us-cities.txt");
    loadCities("canadian-cities.txt");
    Lexicon.readSections("postal-prefixes.txt")
        .forEach(
            (names, prefixes) -> prefixes.forEach(prefix -> addPrefix(prefix, addRegion(names))));
    Lexicon.readSections("us-postal-cities.txt")
        .forEach((name, cities) -> addRegion(name).postalCities = indexCities(cities));
    Lexicon.readSections("other-cities.txt")
        .forEach(
            (name, cities) -> CITIES_BY_COUNTRY.put(TokenClass.valueOf(name), indexCities(cities)));
  }

  private static final class Region {
    HashIndex cities = HashIndex.create();
    HashIndex postalCities = HashIndex.create();

    private final long[] nameHashes;

    Region(List<Long> nameHashes) {
      this.nameHashes = Longs.toArray(nameHashes);
    }

    boolean hasName(long hash) {
      return Longs.contains(nameHashes, hash);
    }
  }

  private Gazetteer() {}

  static boolean contains(Tokens tokens, int start, int regionStart) {
    return start < regionStart && findCityStart(tokens, start, regionStart) == start;
  }

  /** Returns whether any list has the city, in {@code country}. */
  static boolean confirmsCity(Tokens tokens, int start, int end, TokenClass country) {
    return tokens.isPhrase(start, end, TokenClass.CITY)
        || contains(tokens, start, end)
        || containsFurtherCity(tokens, start, end, country);
  }

  /** Searches the lists of version 4, which no grammar uses to find a boundary. */
  static boolean containsFurtherCity(Tokens tokens, int start, int end, TokenClass country) {
    HashIndex cities =
        CITIES_BY_COUNTRY.getOrDefault(country, findRegion(tokens, end).postalCities);
    return cities.findEntry(tokens.hashPhrase(start, end)) != 0;
  }

  /**
   * Returns the start of the longest city that lies in the range, ends at {@code regionStart} and
   * belongs to the region whose name or postal code starts there. Returns {@code regionStart} if
   * there is none.
   */
  static int findCityStart(Tokens tokens, int startMin, int regionStart) {
    HashIndex cities = findRegion(tokens, regionStart).cities;
    int longest = regionStart;
    for (int start = regionStart - 1; start >= startMin && tokens.hasClass(start, WORD); start--) {
      if (cities.findEntry(tokens.hashPhrase(start, regionStart)) != 0) {
        longest = start;
      }
      if (tokens.hasClass(start, DELIMITED)) {
        break;
      }
    }
    return longest;
  }

  /** Returns whether the US or Canadian postal code at {@code postalStart} is in the region. */
  static boolean containsPostalCode(
      Tokens tokens, int regionStart, int regionEnd, int postalStart) {
    long name = tokens.hashPhrase(regionStart, regionEnd);
    if (Character.isDigit(tokens.getCharacter(postalStart, 0))) {
      return STATES_BY_ZIP_PREFIX[tokens.parseDigits(postalStart, ZIP_PREFIX_LENGTH)].hasName(name)
          || findState(tokens, postalStart).hasName(name);
    }
    for (Region province : findProvinces(tokens, postalStart)) {
      if (province.hasName(name)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link #containsPostalCode}, for four digits that may have lost a leading zero. */
  static boolean containsShortZip(Tokens tokens, int regionStart, int regionEnd, int postalStart) {
    int prefix = tokens.parseDigits(postalStart, ZIP_PREFIX_LENGTH - 1);
    // Digits of other scripts give a larger value.
    return prefix < STATES_BY_ZIP_PREFIX.length
        && findRegionByName(tokens, regionStart, regionEnd) == STATES_BY_ZIP_PREFIX[prefix];
  }

  private static Region findRegion(Tokens tokens, int start) {
    int end = tokens.skipPhrase(start, US_REGION);
    if (end > start || tokens.isVersion2()) {
      return findRegionByName(tokens, start, end);
    }
    if (tokens.countLeadingDigits(start) >= ZIP_LENGTH) {
      return findState(tokens, start);
    }
    return tokens.hasClass(start, NUMERIC)
        ? Arrays.stream(findProvinces(tokens, start)).findFirst().orElse(UNKNOWN)
        : findRegionByName(tokens, start, tokens.skipPhrase(start, CANADIAN_REGION));
  }

  private static Region findRegionByName(Tokens tokens, int start, int end) {
    return start < end
        ? REGIONS_BY_NAME.getOrDefault(tokens.hashPhrase(start, end), UNKNOWN)
        : UNKNOWN;
  }

  private static Region findState(Tokens tokens, int postalStart) {
    return STATES_BY_ZIP.getOrDefault(
        tokens.parseDigits(postalStart, ZIP_LENGTH),
        STATES_BY_ZIP_PREFIX[tokens.parseDigits(postalStart, ZIP_PREFIX_LENGTH)]);
  }

  private static Region[] findProvinces(Tokens tokens, int postalStart) {
    return PROVINCES_BY_LETTER[
        Math.min(Ascii.MAX, Ascii.toLowerCase(tokens.getCharacter(postalStart, 0)))];
  }

  private static void loadCities(String resourceName) {
    Lexicon.readSections(resourceName)
        .forEach((names, cities) -> addRegion(names).cities = indexCities(cities));
  }

  static HashIndex indexCities(List<String> cities) {
    LongStream.Builder hashes = LongStream.builder();
    cities.forEach(city -> addSpellings(city, hashes));
    return HashIndex.create(hashes.build().distinct().toArray());
  }

  /**
   * Returns the region with the first of the space-separated {@code names}, which it creates if
   * absent.
   */
  private static Region addRegion(String names) {
    List<Long> hashes = Splitter.on(' ').splitToStream(names).map(WordHash::hashPhrase).toList();
    Region region = REGIONS_BY_NAME.computeIfAbsent(hashes.getFirst(), _ -> new Region(hashes));
    hashes.forEach(hash -> REGIONS_BY_NAME.put(hash, region));
    return region;
  }

  private static void addPrefix(String prefix, Region region) {
    List<String> bounds = Splitter.on('-').splitToList(prefix);
    if (Character.isLetter(prefix.charAt(0))) {
      char letter = prefix.charAt(0);
      PROVINCES_BY_LETTER[letter] = ObjectArrays.concat(PROVINCES_BY_LETTER[letter], region);
    } else if (bounds.getFirst().length() == ZIP_LENGTH) {
      STATES_BY_ZIP.put(Integer.parseInt(prefix), region);
    } else {
      Arrays.fill(
          STATES_BY_ZIP_PREFIX,
          Integer.parseInt(bounds.getFirst()),
          Integer.parseInt(bounds.getLast()) + 1,
          region);
    }
  }

  private static void addSpellings(String city, LongStream.Builder hashes) {
    hashes.add(WordHash.hashPhrase(city));
    if (city.contains("-")) {
      hashes.add(WordHash.hashPhrase(city.replace('-', '_')));
    }
    for (String word : Splitter.on('_').split(city)) {
      for (String alternative : ALTERNATIVE_WORDS.getOrDefault(word, List.of())) {
        String padded = ("_" + city + "_").replace("_" + word + "_", "_" + alternative + "_");
        hashes.add(WordHash.hashPhrase(padded.substring(1, padded.length() - 1)));
      }
    }
  }
}
