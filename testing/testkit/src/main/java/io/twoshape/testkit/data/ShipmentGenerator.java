package io.twoshape.testkit.data;

import io.twoshape.core.row.Row;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Generates rows of {@code examples/shipments.yaml}. It is immutable and thread-safe. */
public final class ShipmentGenerator {
  public static final String TABLE = "shipments";

  /** On PostgreSQL, the table of rows that refer to a shipment, and its column with that key. */
  public static final String EVENT_TABLE = "shipment_events";

  public static final String EVENT_COLUMN = "shipment_key";
  public static final String OLD_SHAPE = "v1";
  public static final String NEW_SHAPE = "v2";
  public static final int DEFAULT_ROW_BYTES_MIN = 200;
  public static final int DEFAULT_ROW_BYTES_MAX = 400;

  private static final String KEY_PREFIX = "shp-";
  private static final int KEY_LENGTH = 16;
  private static final List<String> STATUSES =
      List.of(
          "created",
          "picked-up",
          "in-transit",
          "at-depot",
          "out-for-delivery",
          "delivered",
          "returned");
  private static final List<String> GIVEN_NAMES =
      List.of(
          "Ada", "Bruno", "Chen", "Dalia", "Emeka", "Farah", "Gustav", "Hana", "Imani", "Jorge",
          "Kiran", "Lena");
  private static final List<String> FAMILY_NAMES =
      List.of(
          "Abbott",
          "Baptiste",
          "Costa",
          "Dubois",
          "Eriksen",
          "Fujita",
          "Garcia",
          "Haddad",
          "Ivanov",
          "Joshi",
          "Kowalski",
          "Lam");
  // Six random bits per byte keep a 300-byte row from compressing better than 2:1.
  private static final byte[] NOTE_ALPHABET =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._"
          .getBytes(StandardCharsets.US_ASCII);

  private final long seed;
  private final int rowBytesMin;
  private final int rowBytesMax;
  private final List<String> addresses;

  /** Creates a generator of rows that average 300 bytes, with synthetic addresses. */
  public ShipmentGenerator(long seed) {
    this(seed, DEFAULT_ROW_BYTES_MIN, DEFAULT_ROW_BYTES_MAX, List.of());
  }

  /**
   * Creates a generator whose row sizes (key plus values) are uniform between the bounds,
   * inclusive.
   *
   * @param addresses the address texts to draw from; empty for synthetic addresses
   */
  public ShipmentGenerator(long seed, int rowBytesMin, int rowBytesMax, List<String> addresses) {
    this.seed = new SplittableRandom(seed).nextLong();
    this.rowBytesMin = rowBytesMin;
    this.rowBytesMax = rowBytesMax;
    this.addresses = List.copyOf(addresses);
  }

  /** Returns the key of row {@code index}, which must be below 10^12. Keys sort as indexes do. */
  public static String formatKey(long index) {
    byte[] key = {'s', 'h', 'p', '-', '0', '0', '0', '0', '0', '0', '0', '0', '0', '0', '0', '0'};
    long remaining = index;
    for (int i = KEY_LENGTH - 1; remaining > 0 && i >= KEY_PREFIX.length(); i--) {
      key[i] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
    return new String(key, StandardCharsets.ISO_8859_1);
  }

  /** Returns row {@code index} in shape {@code v1}. It depends only on the seed and the index. */
  public Row generateRow(long index) {
    return generateOldShapeRow(new SplittableRandom(seed + index));
  }

  public Row generateOldShapeRow(RandomGenerator random) {
    String address = generateAddressText(random);
    return addOtherColumns(Row.builder().set("address", address), address.length(), random);
  }

  public Row generateNewShapeRow(RandomGenerator random) {
    PostalAddress address = AddressGenerator.generateStructured(random);
    int addressBytes =
        address.street().length() + address.city().length() + address.postalCode().length();
    return addOtherColumns(address.addTo(Row.builder()), addressBytes, random);
  }

  public String generateAddressText(RandomGenerator random) {
    return addresses.isEmpty()
        ? AddressGenerator.generateText(random)
        : AddressGenerator.pickOne(addresses, random);
  }

  /** Returns a status with a random suffix, so that a read identifies the write that it saw. */
  public static Row generateStatusColumn(RandomGenerator random) {
    return Row.of(
        "status",
        AddressGenerator.pickOne(STATUSES, random) + "/" + random.nextInt(Integer.MAX_VALUE));
  }

  private Row addOtherColumns(Row.Builder row, int addressBytes, RandomGenerator random) {
    String status = AddressGenerator.pickOne(STATUSES, random);
    String recipient =
        AddressGenerator.pickOne(GIVEN_NAMES, random)
            + " "
            + AddressGenerator.pickOne(FAMILY_NAMES, random);
    int usedBytes = KEY_LENGTH + addressBytes + status.length() + recipient.length() + Long.BYTES;
    int noteLength = Math.max(0, random.nextInt(rowBytesMin, rowBytesMax + 1) - usedBytes);
    return row.set("status", status)
        .set("recipient", recipient)
        .set("weight_grams", random.nextLong(50, 30_000))
        .set("notes", generateNotes(noteLength, random))
        .build();
  }

  private static String generateNotes(int length, RandomGenerator random) {
    byte[] text = new byte[length];
    long bits = 0;
    for (int i = 0; i < length; i++) {
      bits = i % 10 == 0 ? random.nextLong() : bits >>> 6;
      text[i] = NOTE_ALPHABET[(int) (bits & 63)];
    }
    return new String(text, StandardCharsets.ISO_8859_1);
  }
}
