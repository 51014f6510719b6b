package io.twoshape.plan.input;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * A YAML value that knows its file and line. The caller chooses each scalar's type, so {@code no}
 * and {@code 01234} stay text where text is expected. Every defect throws {@link
 * InvalidInputException}.
 */
public final class YamlNode {
  private static final int NESTING_DEPTH_MAX = 20;

  private final String fileName;
  private final String label;
  private final int line;
  private final Node node;

  private YamlNode(String fileName, String label, Node position, Node node) {
    this.fileName = fileName;
    this.label = label;
    this.line = position.getStartMark().getLine() + 1;
    this.node = node;
  }

  public static YamlNode load(Path file) {
    return parse(file.toString(), TextFiles.read(file));
  }

  public static YamlNode parse(String fileName, String text) {
    TextFiles.requireSizeWithinLimit(fileName, text.length());
    LoaderOptions options = new LoaderOptions();
    options.setNestingDepthLimit(NESTING_DEPTH_MAX);
    Node root;
    try {
      root =
          new Composer(new ParserImpl(new StreamReader(text), options), new Resolver(), options)
              .getSingleNode();
    } catch (MarkedYAMLException e) {
      String context = e.getContext() == null ? "" : e.getContext() + ", ";
      throw new InvalidInputException(
          fileName,
          e.getProblemMark().getLine() + 1L,
          "invalid YAML: " + context + e.getProblem() + describeNoBreakSpace(text));
    } catch (YAMLException e) {
      throw new InvalidInputException(fileName, 0, "invalid YAML: " + e.getMessage());
    }
    if (root == null) {
      throw new InvalidInputException(fileName, 1, "the file is empty");
    }
    return new YamlNode(fileName, "the document", root, root);
  }

  /** Text copied from a web page may have U+00A0, which is invisible and is not YAML whitespace. */
  private static String describeNoBreakSpace(String text) {
    int index = text.indexOf('\u00a0');
    return index < 0
        ? ""
        : "; line %d has a no-break space (U+00A0)"
            .formatted(text.substring(0, index + 1).lines().count());
  }

  /** Returns an error at this value's line. */
  public InvalidInputException createError(String reason) {
    return new InvalidInputException(fileName, line, reason);
  }

  public boolean isList() {
    return node instanceof SequenceNode;
  }

  /** Refuses any key of this mapping that is not in {@code keys}, and returns this mapping. */
  public YamlNode allowKeys(String... keys) {
    List<String> allowed = List.of(keys);
    getEntries()
        .forEach(
            (key, value) -> {
              if (!allowed.contains(key)) {
                throw value.createError(Suggestions.describeUnknown("key", key, allowed));
              }
            });
    return this;
  }

  /** Returns this mapping with each of {@code inheritedKeys} that only {@code defaults} has. */
  public YamlNode withDefaults(YamlNode defaults, List<String> inheritedKeys) {
    List<String> ownKeys = getKeys();
    List<NodeTuple> entries = new ArrayList<>(((MappingNode) node).getValue());
    List<String> defaultKeys = defaults.getKeys();
    for (String key : inheritedKeys) {
      if (defaultKeys.contains(key) && !ownKeys.contains(key)) {
        entries.add(((MappingNode) defaults.node).getValue().get(defaultKeys.indexOf(key)));
      }
    }
    return new YamlNode(
        fileName,
        label,
        node,
        new MappingNode(Tag.MAP, entries, ((MappingNode) node).getFlowStyle()));
  }

  /** Returns this mapping's keys in file order. */
  public List<String> getKeys() {
    return List.copyOf(getEntries().keySet());
  }

  /** Returns the value of a required key. */
  public YamlNode get(String key) {
    YamlNode value = getEntries().get(key);
    if (value == null) {
      throw createError("missing key '" + key + "' in " + label);
    }
    return value;
  }

  /** Returns the value of {@code key}, unless it is missing or null. */
  public Optional<YamlNode> find(String key) {
    return Optional.ofNullable(getEntries().get(key)).filter(value -> !value.isNull());
  }

  public String getText(String key, String defaultValue) {
    return find(key).map(YamlNode::asText).orElse(defaultValue);
  }

  public int getInt(String key, int defaultValue, int min, int max) {
    return (int) getLong(key, defaultValue, min, max);
  }

  public long getLong(String key, long defaultValue, long min, long max) {
    return find(key).map(value -> value.asLong(min, max)).orElse(defaultValue);
  }

  public double getDouble(String key, double defaultValue, double min, double max) {
    return find(key).map(value -> value.asDouble(min, max)).orElse(defaultValue);
  }

  public boolean getBoolean(String key, boolean defaultValue) {
    return find(key).map(YamlNode::asBoolean).orElse(defaultValue);
  }

  public Duration getDuration(String key, Duration defaultValue) {
    return find(key).map(YamlNode::asDuration).orElse(defaultValue);
  }

  public <E extends Enum<E>> E getEnum(String key, E defaultValue) {
    return find(key)
        .map(value -> value.asEnum(defaultValue.getDeclaringClass()))
        .orElse(defaultValue);
  }

  /** Returns the items under {@code key}; empty if the key is missing. */
  public List<YamlNode> getList(String key) {
    return find(key).map(YamlNode::asList).orElse(List.of());
  }

  /** Returns the texts of the items under {@code key}; empty if the key is missing. */
  public List<String> getTexts(String key) {
    return getList(key).stream().map(YamlNode::asText).toList();
  }

  public String asText() {
    if (node instanceof ScalarNode scalar && !isNull()) {
      return scalar.getValue();
    }
    throw createError(label + (isNull() ? " has no value" : " must be a single value"));
  }

  public int asInt(int min, int max) {
    return (int) asLong(min, max);
  }

  /** Returns a decimal integer, which may contain underscores. */
  public long asLong(long min, long max) {
    return requireRange(
        convertScalar("an integer", text -> Long.parseLong(text.replace("_", ""))), min, max);
  }

  public double asDouble(double min, double max) {
    return requireRange(
        convertScalar("a number", text -> new BigDecimal(text.replace("_", "")).doubleValue()),
        min,
        max);
  }

  public boolean asBoolean() {
    return switch (asText().toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw createTypeError("true or false");
    };
  }

  public Duration asDuration() {
    return convertScalar("a duration such as 30ms, 2s or 5m", Durations::parse);
  }

  /** Returns the constant with this name, ignoring case and reading hyphens as underscores. */
  public <E extends Enum<E>> E asEnum(Class<E> type) {
    Map<String, E> constants = new LinkedHashMap<>();
    for (E constant : type.getEnumConstants()) {
      constants.put(normalizeConstant(constant.name()), constant);
    }
    E match = constants.get(normalizeConstant(asText()));
    if (match == null) {
      throw createError(
          label + ": " + Suggestions.describeUnknown("value", asText(), constants.keySet()));
    }
    return match;
  }

  public List<YamlNode> asList() {
    if (!(node instanceof SequenceNode sequence)) {
      throw createError(label + " must be a list");
    }
    return sequence.getValue().stream()
        .map(item -> new YamlNode(fileName, "an item of " + label, item, item))
        .toList();
  }

  private boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }

  private Map<String, YamlNode> getEntries() {
    if (!(node instanceof MappingNode mapping)) {
      throw createError(label + " must be a mapping of keys to values");
    }
    Map<String, YamlNode> entries = new LinkedHashMap<>();
    for (NodeTuple entry : mapping.getValue()) {
      YamlNode keyNode = new YamlNode(fileName, "a key", entry.getKeyNode(), entry.getKeyNode());
      String key = keyNode.asText();
      if (entries.put(
              key,
              new YamlNode(fileName, "'" + key + "'", entry.getKeyNode(), entry.getValueNode()))
          != null) {
        throw keyNode.createError("duplicate key '" + key + "'");
      }
    }
    return entries;
  }

  private <T> T convertScalar(String expected, Function<String, T> parser) {
    try {
      return parser.apply(asText());
    } catch (IllegalArgumentException e) {
      throw createTypeError(expected);
    }
  }

  private <T extends Comparable<T>> T requireRange(T value, T min, T max) {
    if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
      throw createTypeError("between " + min + " and " + max);
    }
    return value;
  }

  private InvalidInputException createTypeError(String expected) {
    return createError(label + " must be " + expected + ", not '" + asText() + "'");
  }

  private static String normalizeConstant(String name) {
    return name.toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
