package io.twoshape.plan.operation;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionOverload;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Corrects the CEL library's functions where they return a value for null or malformed input, or a
 * wrong value for valid input. No message quotes a value.
 *
 * @param library the library's implementation of one overload of {@code function}
 */
record CelCorrections(String function, CelFunctionOverload library) implements CelFunctionOverload {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");

  /** The texts that {@code string()} gives the doubles that are not finite. */
  private static final List<String> NON_FINITE_TEXTS = List.of("NaN", "Infinity", "-Infinity");

  /** Every double of at least this magnitude is an integer. */
  private static final double INTEGRAL_MAGNITUDE_MIN = 0x1p52;

  @Override
  public Object apply(Object[] arguments) throws CelEvaluationException {
    return switch (function) {
      case "double" ->
          arguments[0] instanceof String text ? parseDouble(text) : library.apply(arguments);
      case "int", "uint" -> parseInteger(arguments);
      case "join" -> joinStrings(arguments);
      case "format" -> formatValues(arguments);
      case "split" -> splitText(arguments);
      case "indexOf", "lastIndexOf" -> findIndex(arguments);
      case "math.@min", "math.@max" -> findExtremum(arguments);
      case "math.round", "math.trunc" ->
          Math.abs((Double) arguments[0]) >= INTEGRAL_MAGNITUDE_MIN
              ? arguments[0]
              : library.apply(arguments);
      case "_==_", "_!=_" -> library.apply(normalizeNumbers(arguments));
      case "_<_" -> compareValues(arguments, order -> order < 0);
      case "_<=_" -> compareValues(arguments, order -> order <= 0);
      case "_>_" -> compareValues(arguments, order -> order > 0);
      case "_>=_" -> compareValues(arguments, order -> order >= 0);
      default -> isTimeAccessor(function) ? readTimeField(arguments) : library.apply(arguments);
    };
  }

  /** Returns whether {@code function} is one such as getHours, whose argument is a time zone. */
  static boolean isTimeAccessor(String function) {
    return function.startsWith("get");
  }

  /** The library accepts Java's literals, such as 72F and 0x1p3, and ignores overflow. */
  private double parseDouble(String text) {
    if (NON_FINITE_TEXTS.contains(text)) {
      return Double.parseDouble(text);
    }
    Matcher decimal = DECIMAL.matcher(text);
    requireInput(decimal.matches(), "a decimal number");
    double value = Double.parseDouble(text);
    boolean underflows = value == 0 && CharMatcher.inRange('1', '9').matchesAnyOf(decimal.group(1));
    requireInput(Double.isFinite(value) && !underflows, "a number in the range of a double");
    return value;
  }

  private Object parseInteger(Object[] arguments) throws CelEvaluationException {
    if (arguments[0] instanceof String text) {
      requireInput(CharMatcher.ascii().matchesAllOf(text), "ASCII digits");
    }
    return library.apply(arguments);
  }

  private Object joinStrings(Object[] arguments) throws CelEvaluationException {
    requireInput(
        ((List<?>) arguments[0]).stream().allMatch(String.class::isInstance),
        "strings; to skip nulls, call filter(part, part != null) first");
    return library.apply(arguments);
  }

  private Object formatValues(Object[] arguments) throws CelEvaluationException {
    requireInput(isFormattable(arguments[1]), "values that are not null");
    String template = (String) arguments[0];
    List<?> values = (List<?>) arguments[1];
    List<String> clauses =
        Splitter.on('%').splitToStream(template.replace("%%", "")).skip(1).toList();
    requireInput(clauses.size() == values.size(), "one value for each clause");
    for (int i = 0; i < values.size(); i++) {
      if (clauses.get(i).startsWith("s") && values.get(i) instanceof CelByteString bytes) {
        requireInput(bytes.isValidUtf8(), "valid UTF-8 for %s");
      }
    }
    return library.apply(arguments);
  }

  private static boolean isFormattable(Object value) {
    return switch (value) {
      case Collection<?> elements -> elements.stream().allMatch(CelCorrections::isFormattable);
      case Map<?, ?> map -> isFormattable(map.values());
      default -> !(value instanceof NullValue);
    };
  }

  /** The library replaces a negative limit by the text's length, which can be one part too few. */
  private Object splitText(Object[] arguments) throws CelEvaluationException {
    boolean unlimited = arguments.length == 3 && (Long) arguments[2] < 0;
    return library.apply(
        unlimited
            ? new Object[] {arguments[0], arguments[1], (long) Integer.MAX_VALUE}
            : arguments);
  }

  /** The library fails on empty text, and returns any offset for an empty substring. */
  private Object findIndex(Object[] arguments) throws CelEvaluationException {
    String text = (String) arguments[0];
    if (arguments.length == 3) {
      long offset = (Long) arguments[2];
      requireInput(
          offset >= 0 && offset <= text.codePointCount(0, text.length()),
          "an offset inside the text");
    }
    return text.isEmpty() && !text.equals(arguments[1])
        ? Long.valueOf(-1)
        : library.apply(arguments);
  }

  private Object findExtremum(Object[] arguments) throws CelEvaluationException {
    List<?> values = arguments[0] instanceof List<?> list ? list : Arrays.asList(arguments);
    requireInput(values.stream().allMatch(Number.class::isInstance), "numbers");
    return values.contains(Double.NaN) ? Double.valueOf(Double.NaN) : library.apply(arguments);
  }

  /** The library orders strings by UTF-16 code unit instead of by code point. */
  private Object compareValues(Object[] arguments, IntPredicate acceptsOrder)
      throws CelEvaluationException {
    if (arguments[0] instanceof String left && arguments[1] instanceof String right) {
      return acceptsOrder.test(
          Arrays.compare(left.codePoints().toArray(), right.codePoints().toArray()));
    }
    boolean unordered = Arrays.asList(arguments).contains(Double.NaN);
    return !unordered && (Boolean) library.apply(normalizeNumbers(arguments));
  }

  /** Replaces -0.0, which the library orders below the integer 0, by 0.0. */
  private static Object[] normalizeNumbers(Object[] arguments) {
    return Arrays.stream(arguments)
        .map(value -> value.equals(-0.0) ? Double.valueOf(0) : value)
        .toArray();
  }

  private Object readTimeField(Object[] arguments) throws CelEvaluationException {
    // The library rounds the fraction of a negative duration down before it truncates.
    if (arguments[0] instanceof Duration duration && duration.isNegative()) {
      return -(Long) library.apply(new Object[] {duration.negated()});
    }
    // It also loses the sign of an offset whose hour is a single zero.
    if (arguments.length == 2 && arguments[1] instanceof String zone && zone.startsWith("-0:")) {
      return library.apply(new Object[] {arguments[0], "-0" + zone.substring(1)});
    }
    return library.apply(arguments);
  }

  private void requireInput(boolean valid, String expected) {
    if (!valid) {
      throw new RefusalException(
          ErrorCode.TRANSLATION_FAILED, function + "() requires " + expected);
    }
  }
}
