package io.twoshape.checker.format;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The typed fields of one JSON object. A defect throws an IllegalArgumentException that names the
 * field.
 */
final class JsonFields {
  private final JsonNode object;
  private final Set<String> knownNames = new HashSet<>();

  JsonFields(JsonNode object) {
    if (!object.isObject()) {
      throw new IllegalArgumentException("expected one JSON object per line");
    }
    this.object = object;
  }

  boolean hasField(String name) {
    knownNames.add(name);
    return object.hasNonNull(name);
  }

  String getText(String name) {
    return getField(name, JsonNode::isTextual, "a string").textValue();
  }

  List<String> getTextList(String name) {
    return hasField(name)
        ? getField(
                name,
                node -> node.isArray() && node.valueStream().allMatch(JsonNode::isTextual),
                "an array of strings")
            .valueStream()
            .map(JsonNode::textValue)
            .toList()
        : List.of();
  }

  long getLong(String name) {
    return getField(
            name,
            node -> node.isIntegralNumber() && node.canConvertToLong() && node.longValue() >= 0,
            "a non-negative integer")
        .longValue();
  }

  long getLong(String name, long defaultValue) {
    return hasField(name) ? getLong(name) : defaultValue;
  }

  int getInt(String name) {
    return getField(name, JsonNode::isInt, "a 32-bit integer").intValue();
  }

  /** Returns false for a missing field. */
  boolean getFlag(String name) {
    return hasField(name) && getField(name, JsonNode::isBoolean, "true or false").booleanValue();
  }

  <E extends Enum<E>> E getEnum(String name, Class<E> type) {
    String text = getText(name);
    for (E constant : type.getEnumConstants()) {
      if (constant.name().equalsIgnoreCase(text.replace('-', '_'))) {
        return constant;
      }
    }
    throw new IllegalArgumentException(
        "field '"
            + name
            + "' is '"
            + text
            + "'; expected one of "
            + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT));
  }

  JsonNode getObject(String name) {
    return getField(name, JsonNode::isObject, "an object");
  }

  /**
   * Converts the nested object {@code name}, which may have only the fields that {@code parser}
   * reads.
   */
  <T> T parseObject(String name, Function<JsonFields, T> parser) {
    JsonFields nested = new JsonFields(getObject(name));
    T value = parser.apply(nested);
    nested.rejectUnknownFields();
    return value;
  }

  /** A misspelled optional field would silently weaken the check. */
  void rejectUnknownFields() {
    object
        .fieldNames()
        .forEachRemaining(
            name -> {
              if (!knownNames.contains(name) && object.hasNonNull(name)) {
                throw new IllegalArgumentException("unexpected field '" + name + "'");
              }
            });
  }

  private JsonNode getField(String name, Predicate<JsonNode> isValid, String expected) {
    if (!hasField(name)) {
      throw new IllegalArgumentException("missing field '" + name + "'");
    }
    if (!isValid.test(object.get(name))) {
      throw new IllegalArgumentException("field '" + name + "' must be " + expected);
    }
    return object.get(name);
  }
}
