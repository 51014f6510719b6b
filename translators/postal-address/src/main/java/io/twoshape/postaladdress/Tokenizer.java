package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.DecodedText.SIGN_BITS;
import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.NUMERIC;
import static io.twoshape.postaladdress.TokenClass.PARENTHESIZED;
import static io.twoshape.postaladdress.TokenClass.WORD;

import io.twoshape.core.codec.ByteSlice;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Scans a text once into {@link Tokens}. */
final class Tokenizer {
  private static final ThreadLocal<Tokens> TOKENS = ThreadLocal.withInitial(Tokens::new);

  // Character kinds, as bits so that a token's kinds can be accumulated.
  private static final int LETTER = 1;
  private static final int DIGIT = 2;
  private static final int WORD_PUNCTUATION = 4;
  private static final int NUMBER_PUNCTUATION = 8;
  private static final int OTHER = 16;
  private static final int SPACE = 32;
  private static final int DELIMITER = 64;
  private static final int[] ASCII_KINDS =
      IntStream.range(0, 128).map(character -> classifyCharacter((char) character)).toArray();

  /** By unsigned byte: SPACE, DELIMITER unless it is a parenthesis, or 0. */
  private static final int[] SEPARATOR_KINDS =
      IntStream.range(0, 256).map(Tokenizer::classifySeparator).toArray();

  private static final long LOW_BITS = 0x0101010101010101L;

  /** Setting them makes a block's letters lower-case, and changes no digit. */
  private static final long CASE_BITS = ('a' - 'A') * LOW_BITS;

  private Tokenizer() {}

  /**
   * Returns tokens that this thread's next call reuses, or null if {@code utf8} is too long to be
   * one address.
   */
  static @Nullable Tokens tokenize(ByteSlice utf8, int translatorVersion) {
    Tokens tokens = TOKENS.get();
    DecodedText text = tokens.clear(translatorVersion);
    if (!text.decode(utf8) || !addTokens(text, tokens)) {
      return null;
    }
    tokens.finishTokens();
    return tokens;
  }

  private static boolean addTokens(DecodedText text, Tokens tokens) {
    long delimited = 0;
    boolean parenthesized = false;
    int offset = 0;
    while (offset < text.length() && !tokens.isOverfull()) {
      char first = text.charAt(offset);
      int kind = getKind(first);
      if (kind >= SPACE) {
        delimited |= kind == SPACE ? 0 : DELIMITED.getMask();
        parenthesized = first == '(' || (parenthesized && first != ')');
        offset++;
        continue;
      }
      int end = parenthesized ? offset : addAlphanumericTokens(text, offset, delimited, tokens);
      if (end > offset) {
        delimited = 0;
      } else if (isDelimiterWhenAlone(first) && endsToken(text.charAt(offset + 1))) {
        delimited = DELIMITED.getMask();
        end++;
      } else {
        end = addToken(text, offset, delimited, parenthesized, tokens);
        delimited = 0;
      }
      offset = end;
    }
    return !tokens.isOverfull();
  }

  /** Adds the token at {@code start}, and returns its end. */
  private static int addToken(
      DecodedText text, int start, long delimited, boolean parenthesized, Tokens tokens) {
    int kinds = 0;
    int digitCount = 0;
    int end = start;
    do {
      kinds |= getKind(text.charAt(end++));
      digitCount += kinds == DIGIT ? 1 : 0;
    } while (!endsToken(text.charAt(end)));
    long classMask = parenthesized ? PARENTHESIZED.getMask() : classifyToken(kinds);
    tokens.add(
        start,
        end,
        WordHash.hashWord(text, start, end),
        delimited | classMask,
        classMask == NUMERIC.getMask() ? digitCount : 0);
    return end;
  }

  /**
   * As {@link #addToken}, for consecutive tokens of ASCII letters and digits. It classifies eight
   * characters at once, so no branch depends on a short token's length. Returns the end of the last
   * token added, or {@code offset} if there is none.
   */
  private static int addAlphanumericTokens(
      DecodedText text, int offset, long firstDelimited, Tokens tokens) {
    long delimited = firstDelimited;
    int lastEnd = offset;
    int start = offset;
    while (start < text.length() && !tokens.isOverfull()) {
      long block = text.getBlock(start);
      long digits = findInRange(block, '0', '9');
      int digitCount = countLeadingMatches(digits);
      int blockLength = countLeadingMatches(digits | findInRange(block | CASE_BITS, 'a', 'z'));
      int end = start + blockLength;
      long hash = 0;
      while (blockLength == Long.BYTES) {
        hash = WordHash.extendHash(hash, block | CASE_BITS);
        block = text.getBlock(end);
        long blockDigits = findInRange(block, '0', '9');
        digitCount += start + digitCount == end ? countLeadingMatches(blockDigits) : 0;
        blockLength = countLeadingMatches(blockDigits | findInRange(block | CASE_BITS, 'a', 'z'));
        // Bit 0 stands for the digits of the earlier blocks.
        digits = blockDigits | (digits == 0 ? 0 : 1);
        end += blockLength;
      }
      int separators = SEPARATOR_KINDS[text.getAscii(end) & 0xff];
      if (end == start || separators == 0) {
        break;
      }
      long tokenBits = (1L << (blockLength * Byte.SIZE)) - 1;
      tokens.add(
          start,
          end,
          WordHash.extendHash(hash, (block | CASE_BITS) & tokenBits),
          delimited | ((digits & (tokenBits | 1)) == 0 ? WORD.getMask() : NUMERIC.getMask()),
          digitCount);
      int secondSeparator = SEPARATOR_KINDS[text.getAscii(end + 1) & 0xff];
      delimited = ((separators | secondSeparator) & DELIMITER) == 0 ? 0 : DELIMITED.getMask();
      start = end + 1 + Integer.signum(secondSeparator);
      lastEnd = end;
    }
    return lastEnd;
  }

  /** Returns the sign bit of each byte of {@code block} from {@code first} to {@code last}. */
  private static long findInRange(long block, char first, char last) {
    // A byte is at most 0xa0, and at most 0x80 for digits, so no sum carries.
    return (block + (0x80 - first) * LOW_BITS) & ~(block + (0x7f - last) * LOW_BITS) & SIGN_BITS;
  }

  private static int countLeadingMatches(long signBits) {
    return Long.numberOfTrailingZeros(signBits ^ SIGN_BITS) >>> 3;
  }

  private static boolean endsToken(char character) {
    return getKind(character) >= SPACE || character == '#';
  }

  private static int classifySeparator(int character) {
    return character >= ASCII_KINDS.length || character == '(' || character == ')'
        ? 0
        : ASCII_KINDS[character] & (SPACE | DELIMITER);
  }

  private static boolean isWhitespace(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }

  private static boolean isDelimiterWhenAlone(char character) {
    return switch (character) {
      case '-', '–', '—', '/', '.' -> true;
      default -> false;
    };
  }

  private static long classifyToken(int kinds) {
    if ((kinds & ~WORD_PUNCTUATION) == LETTER) {
      return WORD.getMask();
    }
    return (kinds & (DIGIT | OTHER)) == DIGIT ? NUMERIC.getMask() : 0;
  }

  private static int getKind(char character) {
    return character < ASCII_KINDS.length ? ASCII_KINDS[character] : classifyCharacter(character);
  }

  private static int classifyCharacter(char character) {
    if (character >= '0' && character <= '9') {
      return DIGIT;
    }
    if (Character.isLetter(character)
        || Character.getType(character) == Character.NON_SPACING_MARK) {
      return LETTER;
    }
    return switch (character) {
      case ',', ';', '|', '(', ')', '\n', '\r', '\t', '•', '·' -> DELIMITER;
      case '.', '\'', '’', '-', '–' -> WORD_PUNCTUATION;
      case '#', '/' -> NUMBER_PUNCTUATION;
      default -> isWhitespace(character) ? SPACE : OTHER;
    };
  }
}
