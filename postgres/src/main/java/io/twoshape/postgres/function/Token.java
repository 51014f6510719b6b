package io.twoshape.postgres.function;

import java.util.List;
import java.util.stream.Stream;

/**
 * A unit of SQL or PL/pgSQL text.
 *
 * @param text a literal's value, a symbol, or the last part of a name, which may be *
 * @param qualifier the part of a name before its last one; otherwise empty
 * @param children the tokens inside a group
 */
record Token(Kind kind, String text, String qualifier, List<Token> children, int line) {
  enum Kind {
    /** Unquoted and unqualified, so it may be a keyword. */
    WORD,
    NAME,
    /** A qualified *. */
    EXPANSION,
    LITERAL,
    SYMBOL,
    /** A pair of parentheses or brackets. */
    GROUP
  }

  static final Token ABSENT = new Token(Kind.SYMBOL, "", "", List.of(), 0);

  static Token createWord(String text) {
    return new Token(Kind.WORD, text, "", List.of(), 0);
  }

  /** Returns {@link #ABSENT} if {@code index} is out of bounds. */
  static Token getToken(List<Token> tokens, int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : ABSENT;
  }

  /** Returns the index of the first of {@code texts} from {@code start} on, or the list's size. */
  static int findIndex(List<Token> tokens, int start, String... texts) {
    int index = Math.min(start, tokens.size());
    while (index < tokens.size() && !tokens.get(index).isAnyOf(texts)) {
      index++;
    }
    return index;
  }

  /** Returns {@code tokens} with each group replaced by its contents. */
  static Stream<Token> flattenGroups(List<Token> tokens) {
    return tokens.stream()
        .flatMap(token -> token.isGroup() ? flattenGroups(token.children) : Stream.of(token));
  }

  /** Returns whether this is one of the keywords or symbols {@code texts}. */
  boolean isAnyOf(String... texts) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && List.of(texts).contains(text);
  }

  boolean isName() {
    return kind == Kind.WORD || kind == Kind.NAME;
  }

  boolean isUnqualifiedName() {
    return isName() && qualifier.isEmpty();
  }

  boolean isGroup() {
    return kind == Kind.GROUP;
  }
}
