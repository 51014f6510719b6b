package io.twoshape.core.codec;

import java.nio.charset.StandardCharsets;

/** Checks text before it is encoded. */
public final class Utf8 {
  private Utf8() {}

  /** Returns whether encoding {@code text} would replace a character with a question mark. */
  public static boolean hasUnpairedSurrogate(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return !StandardCharsets.UTF_8.newEncoder().canEncode(text);
      }
    }
    return false;
  }
}
