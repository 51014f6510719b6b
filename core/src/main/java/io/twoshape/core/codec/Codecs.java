package io.twoshape.core.codec;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives a codec from a type's declaration, so a format is written once, as a record.
 *
 * <p>Supported: boolean, int, long, double, String, byte[], enums (by declaration order), List,
 * Map, non-recursive records (components in order, {@code @Nullable} honored), sealed interfaces of
 * records with a {@link Tag}, and other classes with a public static {@code CODEC} field. Changing
 * a declaration changes the format.
 */
public final class Codecs {
  private static final Codec<Boolean> BOOLEAN =
      Codec.of(ByteWriter::writeBoolean, ByteReader::readBoolean);
  private static final Codec<Integer> INT =
      Codec.of(ByteWriter::writeVarInt, ByteReader::readVarInt);
  private static final Codec<Long> LONG =
      Codec.of(ByteWriter::writeVarLong, ByteReader::readVarLong);
  private static final Codec<Double> DOUBLE =
      Codec.of(ByteWriter::writeDouble, ByteReader::readDouble);
  private static final Codec<Object> NAME =
      Codec.of((output, name) -> output.writeString((String) name), ByteReader::readName);
  private static final Map<Class<?>, Codec<?>> SCALARS =
      Map.of(
          boolean.class,
          BOOLEAN,
          Boolean.class,
          BOOLEAN,
          int.class,
          INT,
          Integer.class,
          INT,
          long.class,
          LONG,
          Long.class,
          LONG,
          double.class,
          DOUBLE,
          Double.class,
          DOUBLE,
          String.class,
          Codec.of(ByteWriter::writeString, ByteReader::readString),
          byte[].class,
          Codec.of(ByteWriter::writeBytes, ByteReader::readBytes));

  private static final ClassValue<Codec<?>> CODECS_BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return deriveClass(type);
        }
      };

  private record NullableCodec(Codec<Object> codec) implements Codec<@Nullable Object> {
    @Override
    public void write(ByteWriter output, @Nullable Object value) {
      output.writeBoolean(value != null);
      if (value != null) {
        codec.write(output, value);
      }
    }

    @Override
    @SuppressWarnings("NullAway") // NullAway ignores the nullable type argument.
    public @Nullable Object read(ByteReader input) {
      return input.readBoolean() ? codec.read(input) : null;
    }
  }

  private Codecs() {}

  @SuppressWarnings("unchecked")
  public static <T> Codec<T> derive(Class<T> type) {
    return (Codec<T>) CODECS_BY_CLASS.get(type);
  }

  /** Returns the codec of a component of {@code record}. Generated codecs call it. */
  public static Codec<?> deriveComponent(Class<?> record, int componentIndex) {
    return deriveComponent(record.getRecordComponents()[componentIndex]);
  }

  static Codec<?> deriveComponent(RecordComponent component) {
    Codec<Object> codec =
        component.isAnnotationPresent(Interned.class)
            ? NAME
            : deriveGeneric(component.getGenericType());
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class)
        ? new NullableCodec(codec)
        : codec;
  }

  @SuppressWarnings("unchecked")
  static Codec<Object> deriveGeneric(Type type) {
    return (Codec<Object>)
        (type instanceof ParameterizedType generic
            ? deriveCollection(generic)
            : CODECS_BY_CLASS.get((Class<?>) type));
  }

  private static Codec<?> deriveClass(Class<?> type) {
    Codec<?> scalar = SCALARS.get(type);
    if (scalar != null) {
      return scalar;
    }
    if (type.isEnum()) {
      return deriveEnum(type);
    }
    if (type.isRecord()) {
      return new RecordCodecGenerator(type).generateCodec();
    }
    if (type.isSealed()) {
      return new SealedCodec(type);
    }
    try {
      return (Codec<?>) type.getField("CODEC").get(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("no codec for " + type.getName(), e);
    }
  }

  private static Codec<?> deriveCollection(ParameterizedType type) {
    Type[] arguments = type.getActualTypeArguments();
    if (type.getRawType().equals(List.class)) {
      return createListCodec(deriveGeneric(arguments[0]));
    }
    if (type.getRawType().equals(Map.class)) {
      return createMapCodec(deriveGeneric(arguments[0]), deriveGeneric(arguments[1]));
    }
    throw new IllegalArgumentException("no codec for " + type);
  }

  @SuppressWarnings("EnumOrdinal") // Declaration order is the format.
  private static Codec<Object> deriveEnum(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    return Codec.of(
        (output, value) -> output.writeByte(((Enum<?>) value).ordinal()),
        input -> {
          int ordinal = input.readByte();
          if (ordinal >= constants.length) {
            throw new MalformedDataException("unknown " + type.getSimpleName() + " " + ordinal);
          }
          return constants[ordinal];
        });
  }

  public static <E> Codec<List<E>> createListCodec(Codec<E> elementCodec) {
    return Codec.of(
        (output, list) -> {
          output.writeVarLong(list.size());
          if (list instanceof EncodedList<E> encoded) {
            encoded.writeElements(output);
            return;
          }
          for (E element : list) {
            elementCodec.write(output, element);
          }
        },
        input -> {
          int size = input.readLength();
          if (size <= 1) {
            return size == 0
                ? Collections.emptyList()
                : Collections.singletonList(elementCodec.read(input));
          }
          List<E> list = new ArrayList<>(size);
          for (int i = 0; i < size; i++) {
            list.add(elementCodec.read(input));
          }
          return Collections.unmodifiableList(list);
        });
  }

  private static <K, V> Codec<Map<K, V>> createMapCodec(Codec<K> keyCodec, Codec<V> valueCodec) {
    return Codec.of(
        (output, map) -> {
          output.writeVarLong(map.size());
          map.forEach(
              (key, value) -> {
                keyCodec.write(output, key);
                valueCodec.write(output, value);
              });
        },
        input -> {
          Map<K, V> map = new LinkedHashMap<>();
          for (int remaining = input.readLength(); remaining > 0; remaining--) {
            map.put(keyCodec.read(input), valueCodec.read(input));
          }
          return Collections.unmodifiableMap(map);
        });
  }
}
