package io.twoshape.postaladdress;

import java.text.Normalizer;

/**
 * Hashes words and phrases to 64 bits, ignoring case, accents and punctuation. ASCII characters are
 * mixed in as little-endian <em>blocks</em> of eight, so the tokenizer needs no loop for most
 * words. A word ends with a shorter block, which may be empty.
 */
final class WordHash {
  private static final char IGNORED = '’';
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final char[] FOLDED_LATIN = foldLatinCharacters();

  private WordHash() {}

  /** Extends a word's hash by a lower-case block, or a phrase's hash by the hash of a word. */
  static long extendHash(long hash, long value) {
    return (Long.rotateLeft(hash, 23) ^ value) * MULTIPLIER;
  }

  static long hashWord(CharSequence text, int start, int end) {
    long hash = 0;
    long block = 0;
    int shift = 0;
    for (int i = start; i < end; i++) {
      char character = text.charAt(i);
      long folded = character < FOLDED_LATIN.length ? FOLDED_LATIN[character] : character;
      if (folded == IGNORED) {
        continue;
      }
      if (folded > 0 && folded <= Byte.MAX_VALUE) {
        block |= folded << shift;
        shift += Byte.SIZE;
        if (shift < Long.SIZE) {
          continue;
        }
        hash = extendHash(hash, block);
      } else {
        // No block is negative.
        hash = extendHash(extendHash(hash, block), -folded);
      }
      block = 0;
      shift = 0;
    }
    return extendHash(hash, block);
  }

  /** Hashes a phrase whose words are joined by '_'. */
  static long hashPhrase(String phrase) {
    int separator = phrase.lastIndexOf('_');
    long wordHash = hashWord(phrase, separator + 1, phrase.length());
    return separator < 0
        ? wordHash
        : extendHash(hashPhrase(phrase.substring(0, separator)), wordHash);
  }

  private static char[] foldLatinCharacters() {
    char[] folded = new char[0x180];
    for (char character = 0; character < folded.length; character++) {
      folded[character] =
          Character.toLowerCase(
              Normalizer.normalize(String.valueOf(character), Normalizer.Form.NFD).charAt(0));
    }
    ".':".chars().forEach(punctuation -> folded[punctuation] = IGNORED);
    return folded;
  }
}
