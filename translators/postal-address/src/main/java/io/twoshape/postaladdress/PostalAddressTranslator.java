package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.ITALIAN_TYPE;
import static io.twoshape.postaladdress.TokenClass.US_REGION;

import com.google.common.base.Strings;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.spi.TextFields;
import io.twoshape.plan.spi.Translator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits US, Canadian, UK and continental European addresses. Fields keep the customer's spelling.
 * A text is split only if every token belongs to exactly one field; anything else is unparsed.
 */
public sealed class PostalAddressTranslator implements Translator {
  private static final List<String> FIELD_NAMES =
      List.of("street", "unit", "city", "region", "postal_code", "country");
  private static final NumberFirstFormat[] FORMATS = {
    NumberFirstFormat.US, NumberFirstFormat.CANADA, NumberFirstFormat.UK
  };

  /**
   * The translator of release 0.1.0, with its wrong splits. A migration that started with it must
   * derive the same values on every replica until it is amended.
   */
  public static final class Version2 extends PostalAddressTranslator {
    @Override
    public int getVersion() {
      return 2;
    }
  }

  /** The translator of release 0.2.0, which also splits {@link Ambiguities}. */
  public static final class Version3 extends PostalAddressTranslator {
    @Override
    public int getVersion() {
      return 3;
    }
  }

  /** The translator of release 0.3.0, which also splits a text with a doubtful {@link Locality}. */
  public static final class Version4 extends PostalAddressTranslator {
    @Override
    public int getVersion() {
      return 4;
    }
  }

  @Override
  public String getName() {
    return "postal-address";
  }

  @Override
  public int getVersion() {
    return 5;
  }

  @Override
  public List<String> getFieldNames() {
    return FIELD_NAMES;
  }

  @Override
  public List<String> getRequiredFieldNames() {
    return List.of("street", "city");
  }

  @Override
  public List<String> getSampleTexts() {
    return List.of(
        "12 N Main St, Apt 4B, Springfield, IL 62701, USA",
        "480 oak avenue suite 210 fort worth texas 76102-1234",
        "77 Broadway New York NY 10006",
        "PO Box 315, Salem, OR 97301",
        "25 King St W #3, Toronto, ON M5H 1A1, Canada",
        "Flat 2, 9 High Street, Leeds LS1 4AP, United Kingdom",
        "Gartenstraße 8, 80331 München, Germany",
        "14 rue de la Gare, 69001 Lyon, France",
        "leave at the front desk");
  }

  @Override
  public @Nullable String @Nullable [] split(String text) {
    TextFields fields = new TextFields();
    ByteSlice utf8 = encodeUtf8(text);
    splitUtf8(utf8, fields);
    // Encoding replaces an unpaired surrogate, which no field may lose.
    return fields.hasText() && utf8.decodeUtf8().equals(text) ? fields.toStrings() : null;
  }

  @Override
  public void splitUtf8(ByteSlice text, TextFields fields) {
    Tokens tokens = Tokenizer.tokenize(text, getVersion());
    if (tokens == null) {
      return;
    }
    for (NumberFirstFormat format : FORMATS) {
      if (format.parse(tokens, false, fields)) {
        return;
      }
    }
    if (tokens.isVersion2()
        || !(NumberFirstFormat.US.parse(tokens, true, fields)
            || NumberFirstFormat.CANADA.parse(tokens, true, fields))) {
      ContinentalFormat.parse(tokens, fields);
    }
  }

  @Override
  public String join(@Nullable String[] fields) {
    String city = fields[2];
    String region = fields[3];
    String postalCode = fields[4];
    String country = fields[5];
    String locality;
    if (isContinental(fields[0], city, region, postalCode, country)) {
      boolean isCode =
          getVersion() == 2 || (region != null && region.length() == 2 && isItalian(fields[0]));
      locality = joinParts(isCode ? " " : ", ", joinParts(" ", postalCode, city), region);
    } else {
      locality = joinParts(", ", city, joinParts(" ", region, postalCode));
    }
    return joinParts(", ", fields[0], fields[1], locality, country);
  }

  /** Texts are equivalent if they differ only in punctuation, spacing and the order of words. */
  @Override
  public boolean isEquivalent(String text, String joinedText) {
    return TextEquivalence.haveSameWords(text, joinedText);
  }

  @Override
  public boolean isRecoverable(ByteSlice text, TextFields fields) {
    return TextEquivalence.consistsOfFields(text, fields, FIELD_NAMES.size())
        || Translator.super.isRecoverable(text, fields);
  }

  /** Returns whether the postal code precedes the city. Without a country, the street decides. */
  private boolean isContinental(
      @Nullable String street,
      @Nullable String city,
      @Nullable String region,
      @Nullable String postalCode,
      @Nullable String country) {
    if (getVersion() == 2 || !Strings.isNullOrEmpty(country)) {
      return matchesField(
          country, tokens -> ContinentalFormat.skipCountryBackward(tokens) < tokens.getCount());
    }
    // "MI" is Michigan, or Milano after an Italian street.
    boolean mayBeState =
        region != null
            && (region.length() == 2
                || matchesField(region, tokens -> tokens.skipPhrase(0, US_REGION) > 0));
    if ((mayBeState && !isItalian(street))
        || !matchesField(
            street, tokens -> ContinentalFormat.isStreet(tokens, tokens.getCount(), true))
        || !matchesField(postalCode, ContinentalFormat::isPostalCode)) {
      return false;
    }
    // "6420 Via Baron" and "Box 12" also exist in the US.
    if (startsWithDigit(street)) {
      return matchesField(city, tokens -> ContinentalFormat.isCity(tokens, 0, tokens.getCount()));
    }
    return !matchesField(street, tokens -> BoxGrammar.skipBox(tokens) > 0)
        || !matchesField(postalCode, tokens -> tokens.matchesPattern(0, "99999"));
  }

  private boolean isItalian(@Nullable String street) {
    return !startsWithDigit(street)
        && matchesField(street, tokens -> tokens.hasClass(0, ITALIAN_TYPE));
  }

  private static boolean startsWithDigit(@Nullable String field) {
    return field != null && !field.isEmpty() && Character.isDigit(field.charAt(0));
  }

  private boolean matchesField(@Nullable String field, Predicate<Tokens> predicate) {
    Tokens tokens = field == null ? null : Tokenizer.tokenize(encodeUtf8(field), getVersion());
    return tokens != null && predicate.test(tokens);
  }

  private static ByteSlice encodeUtf8(String text) {
    return ByteSlice.of(text.getBytes(StandardCharsets.UTF_8));
  }

  private static String joinParts(String separator, @Nullable String... parts) {
    StringJoiner text = new StringJoiner(separator);
    for (String part : parts) {
      if (part != null && !part.isEmpty()) {
        text.add(part);
      }
    }
    return text.toString();
  }
}
