package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.ABBREVIATED_CITY;
import static io.twoshape.postaladdress.TokenClass.CITY;
import static io.twoshape.postaladdress.TokenClass.PHRASE_END;
import static io.twoshape.postaladdress.TokenClass.PHRASE_START;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Maps words and phrases to their classes. Lookup is by {@link WordHash}, so no token is copied.
 */
final class Lexicon {
  static final int PHRASE_LENGTH_MAX = 4;

  private static final HashIndex INDEX;

  // By entry of INDEX.
  private static final long[] MASKS;
  private static final long[] VERSION_2_MASKS;

  static {
    Map<Long, Long> masksByHash = new LinkedHashMap<>();
    loadResource("words.txt", masksByHash);
    loadResource("places.txt", masksByHash);
    long[] earlierMasks = listMasks(masksByHash);
    loadResource("words-3.txt", masksByHash);
    MASKS = listMasks(masksByHash);
    VERSION_2_MASKS = Arrays.copyOf(earlierMasks, MASKS.length);
    INDEX = HashIndex.create(Longs.toArray(masksByHash.keySet()));
  }

  private Lexicon() {}

  static long getClassMask(long hash, boolean version2) {
    return (version2 ? VERSION_2_MASKS : MASKS)[INDEX.findEntry(hash)];
  }

  private static long[] listMasks(Map<Long, Long> masksByHash) {
    return Longs.concat(new long[1], Longs.toArray(masksByHash.values()));
  }

  private static void loadResource(String name, Map<Long, Long> masksByHash) {
    readSections(name)
        .forEach(
            (section, phrases) ->
                phrases.forEach(
                    phrase -> addPhrase(phrase, TokenClass.valueOf(section), masksByHash)));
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

  private static void addPhrase(String phrase, TokenClass tokenClass, Map<Long, Long> masksByHash) {
    List<String> words = Splitter.on('_').splitToList(phrase);
    masksByHash.merge(
        WordHash.hashPhrase(phrase), tokenClass.getMask(), (first, second) -> first | second);
    if (words.size() > 1) {
      addPhrase(words.getFirst(), PHRASE_START, masksByHash);
      addPhrase(words.getLast(), PHRASE_END, masksByHash);
    }
    if (tokenClass == CITY
        && List.of("north", "south", "east", "west").contains(words.getFirst())) {
      String remainder = phrase.substring(phrase.indexOf('_'));
      addPhrase(phrase.substring(0, 1) + remainder, ABBREVIATED_CITY, masksByHash);
      addPhrase(phrase.substring(0, 2) + remainder, ABBREVIATED_CITY, masksByHash);
    }
  }
}
