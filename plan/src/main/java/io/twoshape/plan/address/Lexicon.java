package io.twoshape.plan.address;

import static io.twoshape.plan.address.TokenClass.ABBREVIATED_CITY;
import static io.twoshape.plan.address.TokenClass.CITY;
import static io.twoshape.plan.address.TokenClass.PHRASE_END;
import static io.twoshape.plan.address.TokenClass.PHRASE_START;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Maps words and phrases to their classes. Lookup is by a 64-bit hash that the tokenizer computes
 * as it scans, so that no token is copied.
 */
final class Lexicon {
  static final int PHRASE_LENGTH_MAX = 4;

  private static final char IGNORED = '’';
  private static final int SLOT_BITS = 15;
  private static final int ENTRY_COUNT_MAX = 4096;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final char[] FOLDED_LATIN = foldLatinCharacters();

  /**
   * An open-addressing table of entry indexes, so sparse that a second probe is rare. Entry 0 is
   * empty.
   */
  private static final short[] SLOTS = new short[1 << SLOT_BITS];

  private static final long[] HASHES = new long[ENTRY_COUNT_MAX];
  private static final long[] MASKS = new long[ENTRY_COUNT_MAX];
  private static final long[] VERSION_2_MASKS;
  private static short entryCount = 1;

  static {
    loadResource("words.txt");
    loadResource("places.txt");
    VERSION_2_MASKS = MASKS.clone();
    loadResource("words-3.txt");
  }

  private Lexicon() {}

  /** Extends a word's hash, which starts at 0. Ignores case, accents and punctuation. */
  static long appendCharacter(long hash, char character) {
    char folded = character < FOLDED_LATIN.length ? FOLDED_LATIN[character] : character;
    return folded == IGNORED ? hash : mixHash(hash, folded);
  }

  /** Extends a phrase's hash, which starts as the hash of its first word. */
  static long appendWord(long phraseHash, long wordHash) {
    return mixHash(phraseHash, wordHash);
  }

  static long getClassMask(long hash, boolean version2) {
    return (version2 ? VERSION_2_MASKS : MASKS)[SLOTS[findSlot(hash)]];
  }

  private static long mixHash(long hash, long value) {
    return (Long.rotateLeft(hash, 23) ^ value) * MULTIPLIER;
  }

  private static int findSlot(long hash) {
    int slot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
    while (isCollision(SLOTS[slot], hash)) {
      slot = (slot + 1) % SLOTS.length;
    }
    return slot;
  }

  /** Has no branch on whether the entry is empty, which a CPU cannot predict. */
  private static boolean isCollision(int entry, long hash) {
    return (HASHES[entry] ^ hash) * Integer.signum(entry) != 0;
  }

  private static void loadResource(String name) {
    readSections(name)
        .forEach(
            (section, phrases) ->
                phrases.forEach(phrase -> addPhrase(phrase, TokenClass.valueOf(section))));
  }

  /** Returns the phrases under each [SECTION] line of a resource. */
  static Map<String, List<String>> readSections(String name) {
    List<String> lines;
    try {
      lines =
          Resources.readLines(Resources.getResource(Lexicon.class, name), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<String, List<String>> sections = new LinkedHashMap<>();
    List<String> phrases = new ArrayList<>();
    for (String line : lines) {
      if (line.startsWith("[")) {
        phrases = new ArrayList<>();
        sections.put(line.substring(1, line.length() - 1), phrases);
      } else if (!line.startsWith(";")) {
        Splitter.on(' ').omitEmptyStrings().split(line).forEach(phrases::add);
      }
    }
    return sections;
  }

  /** Hashes a phrase whose words are joined by '_'. */
  static long hashPhrase(String phrase) {
    int separator = phrase.lastIndexOf('_');
    long wordHash = hashWord(phrase.toCharArray(), separator + 1, phrase.length());
    return separator < 0
        ? wordHash
        : appendWord(hashPhrase(phrase.substring(0, separator)), wordHash);
  }

  private static void addPhrase(String phrase, TokenClass tokenClass) {
    List<String> words = Splitter.on('_').splitToList(phrase);
    long hash = hashPhrase(phrase);
    int slot = findSlot(hash);
    if (SLOTS[slot] == 0) {
      SLOTS[slot] = entryCount++;
      HASHES[SLOTS[slot]] = hash;
    }
    MASKS[SLOTS[slot]] |= tokenClass.getMask();
    if (words.size() > 1) {
      addPhrase(words.getFirst(), PHRASE_START);
      addPhrase(words.getLast(), PHRASE_END);
    }
    if (tokenClass == CITY
        && List.of("north", "south", "east", "west").contains(words.getFirst())) {
      String remainder = phrase.substring(phrase.indexOf('_'));
      addPhrase(phrase.substring(0, 1) + remainder, ABBREVIATED_CITY);
      addPhrase(phrase.substring(0, 2) + remainder, ABBREVIATED_CITY);
    }
  }

  static long hashWord(char[] text, int start, int end) {
    long hash = 0;
    for (int i = start; i < end; i++) {
      hash = appendCharacter(hash, text[i]);
    }
    return hash;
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
