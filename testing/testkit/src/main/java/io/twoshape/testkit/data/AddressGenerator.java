package io.twoshape.testkit.data;

import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Synthetic postal addresses, as structured columns and as the text that a customer types. */
public final class AddressGenerator {
  private static final int UNPARSEABLE_PERCENT = 6;

  /** In {@code postalCodePattern}, '#' stands for a digit and '@' for a letter. */
  private record City(
      String name, @Nullable String region, String postalCodePattern, String country) {
    boolean isContinental() {
      return region == null && !country.equals("UK");
    }
  }

  private static final List<City> CITIES =
      List.of(
          new City("Portland", "OR", "972##", "USA"),
          new City("Seattle", "WA", "981##", "USA"),
          new City("San Francisco", "CA", "941##", "USA"),
          new City("Los Angeles", "CA", "900##-####", "USA"),
          new City("Salt Lake City", "UT", "841##", "USA"),
          new City("Denver", "CO", "802##", "USA"),
          new City("Austin", "TX", "787##", "USA"),
          new City("Chicago", "IL", "606##", "USA"),
          new City("Memphis", "TN", "381##", "USA"),
          new City("Atlanta", "GA", "303##-####", "USA"),
          new City("Columbus", "OH", "432##", "USA"),
          new City("New York", "NY", "100##", "USA"),
          new City("Boston", "MA", "021##", "USA"),
          new City("Newark", "NJ", "071##", "USA"),
          new City("Toronto", "ON", "M#@ #@#", "Canada"),
          new City("Montréal", "QC", "H#@ #@#", "Canada"),
          new City("Vancouver", "BC", "V#@ #@#", "Canada"),
          new City("Leeds", null, "LS1# #@@", "UK"),
          new City("Bristol", null, "BS1# #@@", "UK"),
          new City("München", null, "80###", "Germany"));
  private static final List<String> STREET_NAMES =
      List.of(
          "Alder",
          "Birch",
          "Cedar",
          "Maple",
          "Willow",
          "Juniper",
          "Harbor",
          "Mill",
          "Quarry",
          "Foundry",
          "Lincoln",
          "Jefferson",
          "Franklin",
          "Madison",
          "Sunset",
          "Highland",
          "Prospect",
          "Orchard",
          "Meadow",
          "Canal",
          "Depot",
          "Market",
          "Church",
          "Victoria",
          "N Main",
          "W Pine",
          "Martin Luther King",
          "O'Connor",
          "3rd",
          "42nd");
  private static final List<String> STREET_TYPES =
      List.of("St", "Street", "Ave", "Avenue", "Rd", "Road", "Blvd", "Lane", "Drive", "Way");
  private static final List<String> GERMAN_STREETS =
      List.of("Bahnhofstraße", "Lindenweg", "Gartenstraße", "Schillerplatz", "Ahornallee");
  private static final List<String> UNIT_PREFIXES = List.of("Apt ", "Suite ", "Unit ", "#");
  private static final List<String> DIRECTIONS =
      List.of(
          "leave at the rear dock behind ",
          "third gate past the old ",
          "ask at the kiosk near ",
          "same as last time, off ",
          "blue container opposite ");
  private static final List<String> SEPARATORS =
      List.of(", ", ", ", ", ", ", ", "\n", ",", " ,  ", " ");
  private static final String POSTAL_LETTERS = "ABEGHJLNPRSTWXY";

  private AddressGenerator() {}

  public static PostalAddress generateStructured(RandomGenerator random) {
    return generateIn(pickOne(CITIES, random), random);
  }

  /** Returns free text with varied case and separators. 6% of the results are not an address. */
  public static String generateText(RandomGenerator random) {
    if (random.nextInt(100) < UNPARSEABLE_PERCENT) {
      return pickOne(DIRECTIONS, random)
          + pickOne(STREET_NAMES, random)
          + " (ref "
          + random.nextInt(1_000_000)
          + ")";
    }
    City city = pickOne(CITIES, random);
    String text = formatText(generateIn(city, random), city, pickOne(SEPARATORS, random));
    return switch (random.nextInt(20)) {
      case 0 -> text.toUpperCase(Locale.ROOT);
      case 1 -> text.toLowerCase(Locale.ROOT);
      default -> text;
    };
  }

  public static String generateUnit(RandomGenerator random) {
    return pickOne(UNIT_PREFIXES, random) + (1 + random.nextInt(9999));
  }

  static <T> T pickOne(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static PostalAddress generateIn(City city, RandomGenerator random) {
    boolean postOfficeBox = city.region() != null && random.nextInt(25) == 0;
    boolean hasUnit = !postOfficeBox && city.region() != null && random.nextInt(3) == 0;
    boolean hasCountry = city.region() == null || random.nextInt(3) == 0;
    return new PostalAddress(
        postOfficeBox ? "PO Box " + (1 + random.nextInt(99_999)) : generateStreet(city, random),
        hasUnit ? generateUnit(random) : null,
        city.name(),
        city.region(),
        generatePostalCode(city.postalCodePattern(), random),
        hasCountry ? city.country() : null);
  }

  private static String generateStreet(City city, RandomGenerator random) {
    if (city.isContinental()) {
      return pickOne(GERMAN_STREETS, random) + " " + (1 + random.nextInt(299));
    }
    return (1 + random.nextInt(9999))
        + " "
        + pickOne(STREET_NAMES, random)
        + " "
        + pickOne(STREET_TYPES, random);
  }

  private static String generatePostalCode(String pattern, RandomGenerator random) {
    char[] code = pattern.toCharArray();
    for (int i = 0; i < code.length; i++) {
      if (code[i] == '#') {
        code[i] = (char) ('1' + random.nextInt(9));
      } else if (code[i] == '@') {
        code[i] = POSTAL_LETTERS.charAt(random.nextInt(POSTAL_LETTERS.length()));
      }
    }
    return new String(code);
  }

  private static String formatText(PostalAddress address, City city, String separator) {
    StringBuilder text = new StringBuilder(80).append(address.street());
    if (address.unit() != null) {
      text.append(separator).append(address.unit());
    }
    text.append(separator);
    if (city.isContinental()) {
      text.append(address.postalCode()).append(' ').append(address.city());
    } else {
      text.append(address.city()).append(separator);
      if (address.region() != null) {
        text.append(address.region()).append(' ');
      }
      text.append(address.postalCode());
    }
    if (address.country() != null) {
      text.append(separator).append(address.country());
    }
    return text.toString();
  }
}
