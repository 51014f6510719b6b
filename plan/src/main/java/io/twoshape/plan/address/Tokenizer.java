package io.twoshape.plan.address;

import static io.twoshape.plan.address.TokenClass.DELIMITED;
import static io.twoshape.plan.address.TokenClass.NUMERIC;
import static io.twoshape.plan.address.TokenClass.PARENTHESIZED;
import static io.twoshape.plan.address.TokenClass.WORD;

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

  private Tokenizer() {}

  /**
   * Returns tokens that this thread's next call reuses, or null if {@code utf8} is too long to be
   * one address.
   */
  static @Nullable Tokens tokenize(ByteSlice utf8, int translatorVersion) {
    Tokens tokens = TOKENS.get();
    DecodedText text = tokens.clear(translatorVersion);
    if (!text.decode(utf8) || !addTokens(text.getCharacters(), text.getLength(), tokens)) {
      return null;
    }
    tokens.lookUpWords();
    return tokens;
  }

  private static boolean addTokens(char[] text, int length, Tokens tokens) {
    long delimited = 0;
    boolean parenthesized = false;
    int offset = 0;
    while (offset < length) {
      if (text[offset] == ' ') {
        offset++;
        continue;
      }
      int start = offset;
      int kinds = 0;
      long hash = 0;
      for (; ; offset++) {
        char character = text[offset];
        int kind = getKind(character);
        if (kind >= SPACE || (character == '#' && offset > start)) {
          break;
        }
        kinds |= kind;
        hash = Lexicon.appendCharacter(hash, character);
      }
      char first = text[start];
      if (offset == start || (offset == start + 1 && isDelimiterWhenAlone(first))) {
        delimited |= getKind(first) == SPACE ? 0 : DELIMITED.getMask();
        parenthesized = first == '(' || (parenthesized && first != ')');
        offset = start + 1;
      } else if (tokens.add(
          start,
          offset,
          hash,
          delimited | (parenthesized ? PARENTHESIZED.getMask() : classifyToken(kinds)))) {
        delimited = 0;
      } else {
        return false;
      }
    }
    return true;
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
