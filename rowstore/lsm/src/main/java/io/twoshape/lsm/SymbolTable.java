package io.twoshape.lsm;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The dictionary of a section's compressed values. Each value decodes by itself, so a point read
 * touches no other row. A value is a sequence of:
 *
 * <pre>
 * | 0 to 246 |                           that symbol, of 1 to 8 bytes
 * | 247 | group count | 6 bytes each |   per group, eight 6-bit indexes into the alphabet
 * | 247 + n | n bytes |                  1 to 8 literal bytes
 * </pre>
 *
 * Symbols suit text that repeats across rows. Groups suit identifiers and tokens, which do not.
 */
final class SymbolTable {
  /** The first byte is the lowest of {@code word}, whose unused bytes are 0. */
  record Symbol(long word, int length) {
    /** Returns the first eight bytes of this symbol followed by {@code next}. */
    Symbol concatenate(Symbol next) {
      return length == Long.BYTES
          ? this
          : new Symbol(
              word | (next.word << (length * Byte.SIZE)),
              Math.min(Long.BYTES, length + next.length));
    }
  }

  static final int GROUPS_CODE = 247;
  static final int INDEX_BITS = 6;
  static final int ALPHABET_SIZE = 1 << INDEX_BITS;
  static final int ENCODED_GROUP_BYTES = INDEX_BITS;
  static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Lets an audit of a purge find the tables in a file that no run list describes. */
  private static final byte[] MAGIC = {'2', 'S', 'Y', 'M'};

  private final long[] words = new long[GROUPS_CODE];
  private final byte[] lengths = new byte[GROUPS_CODE];
  private final byte[] alphabet = new byte[ALPHABET_SIZE];

  /** Parses a result of {@link #serialize}. */
  SymbolTable(ByteSlice serialized) {
    ByteReader input = serialized.createReader();
    input.skip(MAGIC.length);
    ByteSlice slice = input.readSlice();
    System.arraycopy(slice.getArray(), slice.getOffset(), alphabet, 0, slice.getLength());
    int symbolCount = input.readVarInt();
    for (int code = 0; code < symbolCount; code++) {
      input.readSlice(slice);
      lengths[code] = (byte) slice.getLength();
      words[code] = readWord(slice.getArray(), slice.getOffset());
    }
  }

  static byte[] serialize(List<Symbol> symbols, byte[] alphabet) {
    ByteWriter output = new ByteWriter();
    output.writeRaw(MAGIC, 0, MAGIC.length);
    output.writeBytes(alphabet);
    output.writeVarInt(symbols.size());
    byte[] word = new byte[Long.BYTES];
    for (Symbol symbol : symbols) {
      WORD.set(word, 0, symbol.word);
      output.writeSlice(ByteSlice.of(word, 0, symbol.length));
    }
    return output.toByteArray();
  }

  /** Returns the eight bytes at {@code offset}, with zeros for those past the array's end. */
  static long readWord(byte[] source, int offset) {
    if (offset <= source.length - Long.BYTES) {
      return (long) WORD.get(source, offset);
    }
    long word = 0;
    for (int index = source.length - 1; index >= offset; index--) {
      word = (word << Byte.SIZE) | (source[index] & 0xff);
    }
    return word;
  }

  /**
   * Decodes {@code source} from {@code start} to {@code end} into the start of {@code target}. It
   * may overwrite up to seven bytes after the value, if {@code target} has them.
   */
  void decodeValue(byte[] source, int start, int end, byte[] target) {
    int offset = start;
    int size = 0;
    while (offset < end) {
      int code = source[offset++] & 0xff;
      if (code < GROUPS_CODE) {
        writeWord(target, size, words[code]);
        size += lengths[code];
      } else if (code > GROUPS_CODE) {
        writeWord(target, size, readWord(source, offset));
        offset += code - GROUPS_CODE;
        size += code - GROUPS_CODE;
      } else {
        int groupCount = source[offset++] & 0xff;
        unpackGroups(source, offset, groupCount, target, size);
        offset += groupCount * ENCODED_GROUP_BYTES;
        size += groupCount * Long.BYTES;
      }
    }
  }

  private void unpackGroups(
      byte[] source, int sourceOffset, int groupCount, byte[] target, int targetOffset) {
    for (int group = 0; group < groupCount; group++) {
      // The two bytes before a group always exist, unlike the two after it.
      long indexes =
          (long) WORD.get(source, sourceOffset + group * ENCODED_GROUP_BYTES - 2) >>> Short.SIZE;
      long word = 0;
      for (int index = 0; index < Long.BYTES; index++) {
        // Masking with the array's length removes the bounds check.
        int letter = (int) (indexes >>> (index * INDEX_BITS)) & (alphabet.length - 1);
        word |= (alphabet[letter] & 0xffL) << (index * Byte.SIZE);
      }
      WORD.set(target, targetOffset + group * Long.BYTES, word);
    }
  }

  private static void writeWord(byte[] target, int offset, long word) {
    if (offset <= target.length - Long.BYTES) {
      WORD.set(target, offset, word);
      return;
    }
    for (int index = offset; index < target.length; index++) {
      target[index] = (byte) (word >>> ((index - offset) * Byte.SIZE));
    }
  }
}
