package io.twoshape.plan.address;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.spi.TextFields;
import io.twoshape.plan.spi.Translator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Splits US, Canadian, UK and continental European addresses. Fields keep the customer's spelling.
 * A text is split only if every token belongs to exactly one field; anything else is unparsed.
 */
public final class PostalAddressTranslator implements Translator {
  private static final NumberFirstFormat[] FORMATS = {
    NumberFirstFormat.US, NumberFirstFormat.CANADA, NumberFirstFormat.UK
  };

  @Override
  public String getName() {
    return "postal-address";
  }

  @Override
  public int getVersion() {
    return 2;
  }

  @Override
  public List<String> getFieldNames() {
    return List.of("street", "unit", "city", "region", "postal_code", "country");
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
    Tokens tokens = Tokenizer.tokenize(text);
    if (tokens == null) {
      return;
    }
    for (NumberFirstFormat format : FORMATS) {
      if (format.parse(tokens, fields)) {
        return;
      }
    }
    ContinentalFormat.parse(tokens, fields);
  }

  @Override
  public String join(@Nullable String[] fields) {
    String city = fields[2];
    String region = fields[3];
    String postalCode = fields[4];
    String country = fields[5];
    String locality =
        isContinental(country)
            ? joinParts(" ", postalCode, city, region)
            : joinParts(", ", city, joinParts(" ", region, postalCode));
    return joinParts(", ", fields[0], fields[1], locality, country);
  }

  private static boolean isContinental(@Nullable String country) {
    Tokens tokens = country == null ? null : Tokenizer.tokenize(encodeUtf8(country));
    return tokens != null && ContinentalFormat.skipCountryBackward(tokens) < tokens.getCount();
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
