package io.twoshape.core.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes one type. Implementations are stateless and thread-safe. */
public interface Codec<T extends @Nullable Object> {
  void write(ByteWriter output, T value);

  T read(ByteReader input);

  default byte[] encode(T value) {
    ByteWriter output = new ByteWriter();
    write(output, value);
    return output.toByteArray();
  }

  /** Decodes one value that must fill {@code bytes} exactly. */
  default T decode(byte[] bytes) {
    return decode(ByteSlice.of(bytes));
  }

  default T decode(ByteSlice bytes) {
    ByteReader input = bytes.createReader();
    T value = read(input);
    if (input.hasRemaining()) {
      throw new MalformedDataException("trailing bytes after offset " + input.getOffset());
    }
    return value;
  }

  /**
   * Prefixes each value with the byte {@code version}. Reading a later version, or one before
   * {@code oldestVersion}, throws the result of {@code onMismatch}.
   */
  static <T> Codec<T> addVersion(
      Codec<T> codec, int oldestVersion, int version, IntFunction<RuntimeException> onMismatch) {
    return of(
        (output, value) -> {
          output.writeByte(version);
          codec.write(output, value);
        },
        input -> {
          int foundVersion = input.readByte();
          if (foundVersion < oldestVersion || foundVersion > version) {
            throw onMismatch.apply(foundVersion);
          }
          return codec.read(input.setFormatVersion(foundVersion));
        });
  }

  /**
   * Versions a format whose version 1 has no version field and never starts with a zero byte. Later
   * versions start with a zero byte and the byte {@code version}.
   */
  static <T> Codec<T> addEscapedVersion(Codec<T> codec, int version) {
    Codec<T> versioned =
        addVersion(
            codec,
            2,
            version,
            foundVersion ->
                new MalformedDataException(
                    "format version is "
                        + foundVersion
                        + "; this release reads versions 1 to "
                        + version));
    return of(
        (output, value) -> {
          output.writeByte(0);
          versioned.write(output, value);
        },
        input ->
            input.skipZeroByte() ? versioned.read(input) : codec.read(input.setFormatVersion(1)));
  }

  static <T> Codec<T> of(BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    // The JIT treats a record's fields as constants, and so inlines both functions.
    record FunctionCodec<V>(BiConsumer<ByteWriter, V> writer, Function<ByteReader, V> reader)
        implements Codec<V> {
      @Override
      public void write(ByteWriter output, V value) {
        writer.accept(output, value);
      }

      @Override
      public V read(ByteReader input) {
        return reader.apply(input);
      }
    }
    return new FunctionCodec<>(writer, reader);
  }
}
