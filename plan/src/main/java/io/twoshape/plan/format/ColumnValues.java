package io.twoshape.plan.format;

import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.input.Suggestions;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks column values, and converts them to and from text. Errors never quote a value. */
public final class ColumnValues {

  /** More digits may have been rounded. */
  private static final Pattern WHOLE_DOUBLE = Pattern.compile("-?\\d{1,15}\\.0");

  private ColumnValues() {}

  /** Returns whether {@code text} is an integer as pandas writes it in a column that has nulls. */
  public static boolean isWholeDouble(String text) {
    return text.endsWith(".0") && WHOLE_DOUBLE.matcher(text).matches();
  }

  /** Returns whether {@code column} can hold {@code value}. */
  public static boolean isAssignable(Column column, @Nullable Object value) {
    if (value == null) {
      return column.nullable();
    }
    return switch (column.type()) {
      case TEXT -> value instanceof String;
      case INTEGER -> value instanceof Long;
      case DOUBLE -> value instanceof Double;
      case BOOLEAN -> value instanceof Boolean;
      case BYTES -> value instanceof Bytes;
    };
  }

  /** Returns the inverse of {@link #format}, or throws {@link RefusalException}. */
  public static Object parse(Column column, String text) {
    try {
      return switch (column.type()) {
        case TEXT -> text;
        case INTEGER -> Long.valueOf(text.strip());
        case DOUBLE -> parseDouble(text.strip());
        case BOOLEAN -> parseBoolean(text.strip());
        case BYTES -> Bytes.copyOf(Base64.getDecoder().decode(text.strip()));
      };
    } catch (IllegalArgumentException e) {
      throw createTypeError(column);
    }
  }

  /** Returns the text form of a value; Base64 for bytes. */
  public static String format(Object value) {
    return value instanceof Bytes bytes
        ? Base64.getEncoder().encodeToString(bytes.toByteArray())
        : value.toString();
  }

  /** Returns the refusal of a value that {@code column} cannot hold. */
  public static RefusalException createTypeError(Column column) {
    String expected =
        switch (column.type()) {
          case TEXT -> "text";
          case INTEGER -> "a 64-bit integer";
          case DOUBLE -> "a number such as 1234.5";
          case BOOLEAN -> "true or false";
          case BYTES -> "bytes (Base64 in text formats)";
        };
    return new RefusalException(
        ErrorCode.BAD_REQUEST,
        "column '"
            + column.name()
            + "' "
            + (column.nullable() ? "" : "is required and ")
            + "must be "
            + expected);
  }

  /** Returns the refusal of a column that {@code shape} does not have. */
  public static RefusalException createUnknownColumnError(Shape shape, String name) {
    return new RefusalException(
        ErrorCode.BAD_REQUEST,
        "shape "
            + shape.name()
            + ": "
            + Suggestions.describeUnknown("column", name, shape.getColumnNames()));
  }

  private static Double parseDouble(String text) {
    Double value = Double.valueOf(text);
    // Double.valueOf also accepts Java literals such as "5d", and rounds an overflow to infinity.
    boolean valid =
        Double.isFinite(value)
            ? !Character.isLetter(text.charAt(text.length() - 1))
            : text.equals(value.toString());
    if (!valid) {
      throw new NumberFormatException();
    }
    return value;
  }

  private static Boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "1" -> true;
      case "false", "f", "no", "0" -> false;
      default -> throw new IllegalArgumentException();
    };
  }
}
