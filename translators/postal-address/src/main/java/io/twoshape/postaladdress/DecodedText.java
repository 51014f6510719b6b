package io.twoshape.postaladdress;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.spi.TextFields;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** The characters of one UTF-8 text, in a reusable buffer. A space follows the last. */
final class DecodedText implements CharSequence {
  /** The highest bit of each byte of a block. */
  static final long SIGN_BITS = 0x8080808080808080L;

  private static final int LENGTH_MAX = 400;
  private static final int BYTE_COUNT_MAX = 3 * LENGTH_MAX;
  private static final byte NON_ASCII = (byte) 0x80;
  private static final char REPLACEMENT_CHARACTER = 0xfffd;
  private static final VarHandle BLOCKS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** One byte per character: the character itself, or NON_ASCII. */
  private final byte[] characters = new byte[BYTE_COUNT_MAX + Long.BYTES];

  private final ByteSlice utf8 = new ByteSlice();
  private boolean ascii;

  // Valid unless the text is ASCII.
  private final int[] byteOffsets = new int[BYTE_COUNT_MAX + 1];
  private String decoded = "";

  private int length;

  /** Replaces the text, or returns false if it is too long to be one address. */
  boolean decode(ByteSlice text) {
    length = text.getLength();
    if (length > BYTE_COUNT_MAX) {
      return false;
    }
    utf8.wrap(text.getArray(), text.getOffset(), length);
    System.arraycopy(text.getArray(), text.getOffset(), characters, 0, length);
    BLOCKS.set(characters, length, (long) ' ');
    long allBits = 0;
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      allBits |= getBlock(offset);
    }
    ascii = (allBits & SIGN_BITS) == 0;
    if (!ascii) {
      decodeNonAscii();
    }
    return length <= LENGTH_MAX;
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public char charAt(int offset) {
    byte character = characters[offset];
    return character >= 0 ? (char) character : decoded.charAt(offset);
  }

  @Override
  public String subSequence(int start, int end) {
    return ascii
        ? new String(characters, start, end - start, StandardCharsets.ISO_8859_1)
        : decoded.substring(start, end);
  }

  @Override
  public String toString() {
    return subSequence(0, length);
  }

  /** Returns the character at {@code offset} if it is ASCII, or else a negative value. */
  byte getAscii(int offset) {
    return characters[offset];
  }

  /** Returns {@link #getAscii} of eight characters, with the one at {@code offset} lowest. */
  long getBlock(int offset) {
    return (long) BLOCKS.get(characters, offset);
  }

  boolean isDigit(int offset) {
    byte character = characters[offset];
    return character < 0 ? Character.isDigit(charAt(offset)) : character >= '0' && character <= '9';
  }

  boolean isLetter(int offset) {
    int lowerCase = characters[offset] | ('a' - 'A');
    return lowerCase < 0
        ? Character.isLetter(charAt(offset))
        : lowerCase >= 'a' && lowerCase <= 'z';
  }

  /** Adds the characters from {@code start} to {@code end} as the next field. */
  void addField(int start, int end, TextFields fields) {
    int byteStart = ascii ? start : byteOffsets[start];
    int byteEnd = ascii ? end : byteOffsets[end];
    fields.add(utf8.getArray(), utf8.getOffset() + byteStart, byteEnd - byteStart);
  }

  private void decodeNonAscii() {
    decoded = utf8.decodeUtf8();
    length = decoded.length();
    if (decoded.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      byte[] valid = decoded.getBytes(StandardCharsets.UTF_8);
      utf8.wrap(valid, 0, valid.length);
    }
    int byteOffset = 0;
    for (int offset = 0; offset < length; offset++) {
      char character = decoded.charAt(offset);
      characters[offset] = character < 0x80 ? (byte) character : NON_ASCII;
      byteOffset += character < 0x80 ? 1 : countUtf8Bytes(character);
      byteOffsets[offset + 1] = byteOffset;
    }
    characters[length] = ' ';
  }

  private static int countUtf8Bytes(char nonAscii) {
    return nonAscii < 0x800 || Character.isSurrogate(nonAscii) ? 2 : 3;
  }
}
