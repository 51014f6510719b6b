package io.twoshape.plan.address;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.spi.TextFields;

/** The characters of one UTF-8 text, in a reusable buffer. */
final class DecodedText {
  private static final int LENGTH_MAX = 400;
  private static final int BYTES_PER_CHARACTER_MAX = 3;

  private final char[] characters = new char[LENGTH_MAX * BYTES_PER_CHARACTER_MAX + 1];
  private ByteSlice utf8 = new ByteSlice();
  private boolean ascii;
  private int length;

  /** Replaces the text, or returns false if it is too long to be one address. */
  boolean decode(ByteSlice text) {
    utf8 = text;
    length = text.getLength();
    if (length >= characters.length) {
      return false;
    }
    ascii = copyAscii(text.getArray(), text.getOffset(), length, characters);
    if (!ascii) {
      String decoded = text.decodeUtf8();
      length = decoded.length();
      decoded.getChars(0, length, characters, 0);
    }
    characters[length] = ' ';
    return length <= LENGTH_MAX;
  }

  int getLength() {
    return length;
  }

  /** Returns the characters. A space follows the last, so a token's scan needs no bounds check. */
  char[] getCharacters() {
    return characters;
  }

  String getSubstring(int start, int end) {
    return new String(characters, start, end - start);
  }

  /** Adds the characters from {@code start} to {@code end} as the next field. */
  void addField(int start, int end, TextFields fields) {
    if (ascii) {
      fields.add(utf8.getArray(), utf8.getOffset() + start, end - start);
    } else {
      fields.add(getSubstring(start, end));
    }
  }

  /** Returns whether every byte was an ASCII character. */
  private static boolean copyAscii(byte[] source, int offset, int length, char[] target) {
    int signs = 0;
    for (int i = 0; i < length; i++) {
      target[i] = (char) source[offset + i];
      signs |= source[offset + i];
    }
    return signs >= 0;
  }
}
