package io.twoshape.cli.format;

import io.twoshape.core.codec.Since;
import io.twoshape.core.codec.Tag;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the declarations that {@link Codecs#derive} turns into a format. */
final class LayoutDescriber {
  private final Map<String, String> layoutsByName = new TreeMap<>();

  private LayoutDescriber() {}

  /** Returns one sorted line for each of {@code roots} and each type that they contain. */
  static List<String> describeTypes(Stream<Class<?>> roots) {
    LayoutDescriber describer = new LayoutDescriber();
    roots.forEach(describer::addType);
    return describer.layoutsByName.entrySet().stream()
        .map(entry -> entry.getKey() + " = " + entry.getValue())
        .toList();
  }

  static String formatName(Class<?> type) {
    return type.getCanonicalName().replaceFirst("^(io\\.twoshape|java\\.\\w+)\\.", "");
  }

  /** Records the layout of {@code type}, and returns its name. */
  private String addType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return "%s<%s>"
          .formatted(
              addType(generic.getRawType()),
              joinElements(generic.getActualTypeArguments(), this::addType));
    }
    Class<?> declaration = (Class<?>) type;
    String name = formatName(declaration);
    if (declaration.isEnum()) {
      layoutsByName.put(
          name,
          "enum "
              + joinElements(
                  declaration.getEnumConstants(), constant -> ((Enum<?>) constant).name()));
    } else if (declaration.isRecord()) {
      layoutsByName.put(
          name,
          "(" + joinElements(declaration.getRecordComponents(), this::describeComponent) + ")");
    } else if (declaration.isSealed()) {
      layoutsByName.put(
          name,
          streamVariants(declaration)
              .sorted(Comparator.comparingInt(LayoutDescriber::getTag))
              .map(variant -> getTag(variant) + ": " + addType(variant))
              .collect(Collectors.joining(" | ")));
    }
    return name;
  }

  private String describeComponent(RecordComponent component) {
    boolean optional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    Since since = component.getAnnotation(Since.class);
    return addType(component.getGenericType())
        + (optional ? "? " : " ")
        + component.getName()
        + (since == null ? "" : " since " + since.value());
  }

  private static Stream<Class<?>> streamVariants(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(LayoutDescriber::streamVariants)
        : Stream.of(type);
  }

  private static int getTag(Class<?> variant) {
    return variant.getAnnotation(Tag.class).value();
  }

  private static <T> String joinElements(T[] elements, Function<T, String> formatter) {
    return Arrays.stream(elements).map(formatter).collect(Collectors.joining(", "));
  }
}
