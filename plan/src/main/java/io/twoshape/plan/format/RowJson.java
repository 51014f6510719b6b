package io.twoshape.plan.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.twoshape.core.codec.Utf8;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Shape;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Maps a row to and from a JSON object. An absent column is an absent member. Bytes are Base64
 * strings, and non-finite doubles are the strings "NaN", "Infinity" and "-Infinity". An integer may
 * be a string. Bad input throws {@link RefusalException} with BAD_REQUEST.
 */
public final class RowJson {
  public static final JsonFactory FACTORY = new JsonFactory();

  /** JavaScript's Number.MAX_SAFE_INTEGER. */
  private static final long SAFE_INTEGER_MAX = (1L << 53) - 1;

  private RowJson() {}

  /** Parses a document that holds exactly one object. */
  public static Row parse(byte[] json, @Nullable Shape shape) {
    return parse(json, 0, json.length, shape);
  }

  /** Parses the document in {@code length} bytes of {@code json} from {@code offset}. */
  public static Row parse(byte[] json, int offset, int length, @Nullable Shape shape) {
    try (JsonParser parser = FACTORY.createParser(json, offset, length)) {
      Row row = read(parser, shape);
      if (parser.nextToken() != null) {
        throw createRefusal("unexpected content after the JSON object");
      }
      return row;
    } catch (IOException e) {
      throw createRefusal(describeSyntaxError(e));
    }
  }

  /**
   * Reads the object at the parser's current token, or at its first token if it has none yet.
   *
   * @param shape null to accept any column, with the type of its JSON value
   */
  public static Row read(JsonParser parser, @Nullable Shape shape) throws IOException {
    if ((parser.hasCurrentToken() ? parser.currentToken() : parser.nextToken())
        != JsonToken.START_OBJECT) {
      throw createRefusal("expected a JSON object of columns");
    }
    Row.Builder row = Row.builder();
    Set<String> names = new HashSet<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (!names.add(name)) {
        throw createRefusal("duplicate column '" + name + "'");
      }
      if (shape == null && names.size() > Limits.COLUMN_COUNT_MAX) {
        throw createRefusal("the row exceeds the limit of " + Limits.COLUMN_COUNT_MAX + " columns");
      }
      parser.nextToken();
      row.set(name, readValue(parser, resolveColumn(shape, name, parser)));
    }
    return row.build();
  }

  /** Writes {@code row} as one object. */
  public static void write(JsonGenerator generator, Row row) throws IOException {
    writeObject(generator, row, false);
  }

  /** Also quotes the integers that a parser with only doubles would round. */
  public static void writeInteroperable(JsonGenerator generator, Row row) throws IOException {
    writeObject(generator, row, true);
  }

  private static void writeObject(JsonGenerator generator, Row row, boolean quoteLargeIntegers)
      throws IOException {
    generator.writeStartObject();
    for (int i = 0; i < row.size(); i++) {
      generator.writeFieldName(row.getName(i));
      switch (row.getValue(i)) {
        case null -> generator.writeNull();
        case Long number
            when quoteLargeIntegers && (number > SAFE_INTEGER_MAX || number < -SAFE_INTEGER_MAX) ->
            generator.writeString(number.toString());
        case Long number -> generator.writeNumber(number);
        case Double number -> generator.writeNumber(number);
        case Boolean flag -> generator.writeBoolean(flag);
        case Object value -> generator.writeString(ColumnValues.format(value));
      }
    }
    generator.writeEndObject();
  }

  /** Returns {@code row} as one line of JSON. */
  public static String format(Row row) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(text)) {
      write(generator, row);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** Jackson's own messages quote the input, which may be personal data. */
  private static String describeSyntaxError(IOException failure) {
    JsonLocation location =
        failure instanceof JsonProcessingException json ? json.getLocation() : null;
    return location == null ? "invalid JSON" : "invalid JSON near byte " + location.getByteOffset();
  }

  private static Column resolveColumn(@Nullable Shape shape, String name, JsonParser parser)
      throws IOException {
    if (shape == null) {
      ColumnType type =
          switch (parser.currentToken()) {
            // JavaScript writes a double below 1e21 without an exponent.
            case VALUE_NUMBER_INT ->
                parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                    ? ColumnType.DOUBLE
                    : ColumnType.INTEGER;
            case VALUE_NUMBER_FLOAT -> ColumnType.DOUBLE;
            case VALUE_TRUE, VALUE_FALSE -> ColumnType.BOOLEAN;
            default -> ColumnType.TEXT;
          };
      return new Column(0, name, type, true);
    }
    Column column = shape.findColumn(name);
    if (column == null) {
      throw ColumnValues.createUnknownColumnError(shape, name);
    }
    return column;
  }

  private static @Nullable Object readValue(JsonParser parser, Column column) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      return null;
    }
    String text = parser.getText();
    if (column.type() == ColumnType.INTEGER
        && token.isNumeric()
        && ColumnValues.isWholeDouble(text)) {
      return parser.getLongValue();
    }
    boolean matches =
        switch (column.type()) {
          case TEXT, BYTES -> token == JsonToken.VALUE_STRING;
          case INTEGER -> token == JsonToken.VALUE_NUMBER_INT || token == JsonToken.VALUE_STRING;
          case DOUBLE -> token.isNumeric() || text.equals("NaN") || text.endsWith("Infinity");
          case BOOLEAN -> token.isBoolean();
        };
    if (!matches) {
      throw ColumnValues.createTypeError(column);
    }
    if (Utf8.hasUnpairedSurrogate(text)) {
      throw createRefusal(
          "column '" + column.name() + "' has an unpaired surrogate, which UTF-8 cannot store");
    }
    return ColumnValues.parse(column, text);
  }

  private static RefusalException createRefusal(String message) {
    return new RefusalException(ErrorCode.BAD_REQUEST, message);
  }
}
