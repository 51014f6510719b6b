package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.NUMERIC;
import static io.twoshape.postaladdress.TokenClass.PHRASE_END;
import static io.twoshape.postaladdress.TokenClass.PHRASE_START;
import static io.twoshape.postaladdress.TokenClass.REMARK;
import static io.twoshape.postaladdress.TokenClass.WORD;

import io.twoshape.plan.spi.TextFields;
import java.util.Arrays;

/**
 * The classified tokens of one text. Ranges are half-open. An index outside the text belongs to no
 * class and matches no pattern, so grammars need no bounds checks.
 */
final class Tokens {
  private static final int COUNT_MAX = 24;

  /**
   * Grammars look at most a few tokens past either end, and those indexes wrap to unused entries.
   */
  private static final int INDEX_MASK = 31;

  private final DecodedText text = new DecodedText();
  private final int[] starts = new int[INDEX_MASK + 1];
  private final int[] ends = new int[INDEX_MASK + 1];
  private final int[] digitCounts = new int[INDEX_MASK + 1];
  private final long[] hashes = new long[INDEX_MASK + 1];
  private final int[] lengths = new int[INDEX_MASK + 1];
  private final long[] masks = new long[INDEX_MASK + 1];

  /** Bit i is set if one space, and nothing else, is between the tokens i and i + 1. */
  private int singleSpaceBits;

  private int count;
  private boolean version2;
  private int version;

  /** Removes the tokens, and returns the text for the next ones. */
  DecodedText clear(int translatorVersion) {
    version2 = translatorVersion == 2;
    version = translatorVersion;
    Arrays.fill(masks, 0);
    Arrays.fill(lengths, 0);
    count = 0;
    return text;
  }

  /** Appends a token. {@code leadingDigitCount} is 0 unless it is NUMERIC. */
  void add(int start, int end, long hash, long classMask, int leadingDigitCount) {
    int index = count++;
    starts[index] = start;
    ends[index] = end;
    lengths[index] = end - start - (text.getAscii(end - 1) == '.' ? 1 : 0);
    digitCounts[index] = leadingDigitCount;
    hashes[index] = hash;
    masks[index] = classMask;
  }

  /** Adds the classes that the lexicon lists. In a pass of their own, the cache misses overlap. */
  void finishTokens() {
    int bits = 0;
    for (int i = 0; i < count; i++) {
      masks[i] |= Lexicon.getClassMask(hashes[i], version2);
      int difference = (starts[i + 1] ^ (ends[i] + 1)) | ((text.getAscii(ends[i]) & 0xff) ^ ' ');
      bits |= (1 - Integer.signum(difference)) << i;
    }
    singleSpaceBits = bits;
  }

  /** Returns whether the text has too many tokens to be one address. */
  boolean isOverfull() {
    return count > COUNT_MAX;
  }

  /** Returns whether the grammars must reproduce {@link PostalAddressTranslator.Version2}. */
  boolean isVersion2() {
    return version2;
  }

  /** Returns whether the translator's version applies {@link Ambiguities}. */
  boolean declinesAmbiguities() {
    return version >= 4;
  }

  /** Returns whether the translator's version declines a text with {@code locality}. */
  boolean declinesLocality(Locality locality) {
    return version >= 5 && locality.isDoubtful(this);
  }

  int getCount() {
    return count;
  }

  boolean hasClass(int index, TokenClass tokenClass) {
    return (masks[index & INDEX_MASK] & tokenClass.getMask()) != 0;
  }

  /** {@code classMask} is a result of {@link TokenClass#combineMasks}. */
  boolean hasAnyClass(int index, long classMask) {
    return (masks[index & INDEX_MASK] & classMask) != 0;
  }

  boolean containsClass(int start, int end, TokenClass tokenClass) {
    for (int i = start; i < end; i++) {
      if (hasClass(i, tokenClass)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the range is a non-empty run of words with no delimiter or remark. */
  boolean isName(int start, int end) {
    for (int i = start; i < end; i++) {
      if (!hasClass(i, WORD) || hasClass(i, REMARK) || (i > start && hasClass(i, DELIMITED))) {
        return false;
      }
    }
    return start < end;
  }

  /**
   * Returns the end of the longest phrase of the class that starts at {@code start}, or {@code
   * start}.
   */
  int skipPhrase(int start, TokenClass tokenClass) {
    if (!hasClass(start, PHRASE_START)) {
      return hasClass(start, tokenClass) ? start + 1 : start;
    }
    int end = Math.min(count, start + Lexicon.PHRASE_LENGTH_MAX);
    while (end > start && !isPhrase(start, end, tokenClass)) {
      end--;
    }
    return end;
  }

  /**
   * Returns the start of the longest phrase of the class that ends at {@code end}, or {@code end}.
   */
  int skipPhraseBackward(int end, TokenClass tokenClass) {
    if (!hasClass(end - 1, PHRASE_END)) {
      return hasClass(end - 1, tokenClass) ? end - 1 : end;
    }
    int longest = end;
    for (int start = end - 1;
        start >= Math.max(0, end - Lexicon.PHRASE_LENGTH_MAX) && !hasClass(start, NUMERIC);
        start--) {
      if (isPhrase(start, end, tokenClass)) {
        longest = start;
      }
      if (hasClass(start, DELIMITED)) {
        break;
      }
    }
    return longest;
  }

  boolean isPhrase(int start, int end, TokenClass tokenClass) {
    if (end - start <= 1 || !hasClass(start, PHRASE_START)) {
      return end - start == 1 && hasClass(start, tokenClass);
    }
    return !containsClass(start + 1, end, DELIMITED)
        && (Lexicon.getClassMask(hashPhrase(start, end), version2) & tokenClass.getMask()) != 0;
  }

  long hashPhrase(int start, int end) {
    long hash = hashes[start];
    for (int i = start + 1; i < end; i++) {
      hash = WordHash.extendHash(hash, hashes[i]);
    }
    return hash;
  }

  /**
   * Returns whether the token's characters from {@code from} to {@code to} are a word of the class.
   */
  boolean hasPart(int index, int from, int to, TokenClass tokenClass) {
    long hash = WordHash.hashWord(text, starts[index] + from, starts[index] + to);
    return (Lexicon.getClassMask(hash, version2) & tokenClass.getMask()) != 0;
  }

  /** Returns whether the token is a word of the class joined to a number, such as "Apt.4". */
  boolean isJoinedToNumber(int index, TokenClass tokenClass) {
    return hasClass(index, NUMERIC) && digitCounts[index] == 0 && hasPrefix(index, tokenClass);
  }

  private boolean hasPrefix(int index, TokenClass tokenClass) {
    int length = 0;
    while (text.isLetter(starts[index] + length) || getCharacter(index, length) == '.') {
      length++;
    }
    return length > 0 && hasPart(index, 0, length, tokenClass);
  }

  /** Matches the token against a pattern in which '9' is a digit and 'A' is a letter. */
  boolean matchesPattern(int index, String pattern) {
    return getLength(index) == pattern.length() && matchesCharacters(starts[index], pattern);
  }

  private boolean matchesCharacters(int offset, String pattern) {
    for (int i = 0; i < pattern.length(); i++) {
      char expected = pattern.charAt(i);
      boolean matches =
          switch (expected) {
            case '9' -> text.isDigit(offset + i);
            case 'A' -> text.isLetter(offset + i);
            default -> text.getAscii(offset + i) == expected;
          };
      if (!matches) {
        return false;
      }
    }
    return true;
  }

  /** Returns the token's length without a final period, or 0 if there is no such token. */
  int getLength(int index) {
    return lengths[index & INDEX_MASK];
  }

  char getCharacter(int index, int offset) {
    return text.charAt(starts[index] + offset);
  }

  int countLeadingDigits(int index) {
    return hasClass(index, NUMERIC) ? digitCounts[index] : 0;
  }

  boolean isInteger(int index) {
    return hasClass(index, NUMERIC) && countLeadingDigits(index) == getLength(index);
  }

  /** Returns the value of the token's first {@code digitCount} characters, which are digits. */
  int parseDigits(int index, int digitCount) {
    int value = 0;
    for (int i = 0; i < digitCount; i++) {
      value = value * 10 + getCharacter(index, i) - '0';
    }
    return value;
  }

  /** Adds the range's {@link #getText} as the next field; null if the range is empty. */
  void addField(int start, int end, TextFields fields) {
    addShortenedField(start, end, 0, fields);
  }

  /** As {@link #addField}, for a range whose last token has a letter or a digit. */
  void addFieldWithoutFinalPeriod(int start, int end, TextFields fields) {
    int periodCount = 0;
    while (start < end && text.getAscii(ends[end - 1] - 1 - periodCount) == '.') {
      periodCount++;
    }
    addShortenedField(start, end, version2 ? Math.min(1, periodCount) : periodCount, fields);
  }

  private void addShortenedField(int start, int end, int removedLength, TextFields fields) {
    if (start >= end) {
      fields.add(null);
    } else if (findVerbatimEnd(start, end) == end) {
      text.addField(starts[start], ends[end - 1] - removedLength, fields);
    } else {
      String field = getText(start, end);
      fields.add(field.substring(0, field.length() - removedLength));
    }
  }

  /** Returns the end of the range's first tokens that single spaces separate. */
  private int findVerbatimEnd(int start, int end) {
    return Math.min(end, start + 1 + Integer.numberOfTrailingZeros(~singleSpaceBits >>> start));
  }

  /** Returns a non-empty range as typed, with single spaces and ", " for a delimiter. */
  String getText(int start, int end) {
    int verbatimEnd = findVerbatimEnd(start, end);
    String head = text.subSequence(starts[start], ends[verbatimEnd - 1]);
    return verbatimEnd == end
        ? head
        : head + getSeparatorBefore(verbatimEnd) + getText(verbatimEnd, end);
  }

  /** Returns the offset in the token of its last hyphen before a digit, or 0. */
  int findNumberHyphen(int index) {
    int offset = hasClass(index, NUMERIC) ? getLength(index) - 2 : 0;
    while (offset > 0
        && !("-–".indexOf(getCharacter(index, offset)) >= 0
            && Character.isDigit(getCharacter(index, offset + 1)))) {
      offset--;
    }
    return Math.max(0, offset);
  }

  boolean followsHyphen(int index) {
    return index > 0
        && hasClass(index, DELIMITED)
        && text.subSequence(ends[index - 1], starts[index]).contains("-");
  }

  private String getSeparatorBefore(int index) {
    if (followsHyphen(index)) {
      return " - ";
    }
    if (starts[index] == ends[index - 1]) {
      return "";
    }
    return hasClass(index, DELIMITED) ? ", " : " ";
  }
}
