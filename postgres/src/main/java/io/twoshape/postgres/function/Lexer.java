package io.twoshape.postgres.function;

import static io.twoshape.postgres.function.Token.getToken;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.twoshape.postgres.function.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits text into tokens, without comments. It accepts any text, such as a part of a query. */
final class Lexer {
  /** Deeper parentheses stay symbols, which bounds every recursion over the tokens. */
  private static final int DEPTH_MAX = 100;

  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<space>\\s++|--[^\\n\\r]*+)
          |[eE]'(?<escaped>(?:[^'\\\\]++|\\\\.|'')*+)'
          |'(?<literal>(?:[^']++|'')*+)'
          |(?<tag>\\$(?:[\\p{L}_][\\p{L}\\w]*+)?\\$)(?<dollar>.*?)\\k<tag>
          |"(?<name>(?:[^"]++|"")*+)"
          |(?<word>[\\w$\\P{ASCII}]++)
          |::|:=|=>|<>|!=|<<|>>|/\\*|.
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");

  private final String text;
  private final Matcher matcher;
  private int offset;
  private int line = 1;

  private Lexer(String text) {
    this.text = text;
    matcher = TOKEN.matcher(text);
  }

  static List<Token> splitText(String text) {
    return new Lexer(text).readTokens(0);
  }

  private List<Token> readTokens(int depth) {
    List<Token> tokens = new ArrayList<>();
    while (matcher.find(offset)) {
      int start = offset;
      offset = matcher.end();
      String match = matcher.group();
      if (depth > 0 && (match.equals(")") || match.equals("]"))) {
        break;
      }
      if (depth < DEPTH_MAX && (match.equals("(") || match.equals("["))) {
        int firstLine = line;
        tokens.add(new Token(Kind.GROUP, "", "", readTokens(depth + 1), firstLine));
        continue;
      }
      if (match.equals("/*")) {
        skipComment();
      } else if (matcher.group("space") == null) {
        appendToken(tokens, createToken());
      }
      line += CharMatcher.is('\n').countIn(text.substring(start, offset));
    }
    return tokens;
  }

  /** Block comments nest. */
  private void skipComment() {
    Matcher delimiter = COMMENT_DELIMITER.matcher(text);
    for (int depth = 1; depth > 0 && delimiter.find(offset); offset = delimiter.end()) {
      depth += delimiter.group().equals("/*") ? 1 : -1;
    }
  }

  private Token createToken() {
    if (matcher.group("escaped") != null) {
      return createToken(
          Kind.LITERAL,
          matcher.group("escaped").replaceAll("\\\\[nrt]", "\n").replaceAll("['\\\\](.)", "$1"));
    }
    if (matcher.group("literal") != null) {
      return createToken(Kind.LITERAL, matcher.group("literal").replace("''", "'"));
    }
    if (matcher.group("dollar") != null) {
      return createToken(Kind.LITERAL, matcher.group("dollar"));
    }
    if (matcher.group("name") != null) {
      return createToken(Kind.NAME, matcher.group("name").replace("\"\"", "\""));
    }
    return createToken(
        matcher.group("word") == null ? Kind.SYMBOL : Kind.WORD,
        Ascii.toLowerCase(matcher.group()));
  }

  private Token createToken(Kind kind, String value) {
    return new Token(kind, value, "", List.of(), line);
  }

  /** Joins the parts of a qualified name. */
  private static void appendToken(List<Token> tokens, Token token) {
    if ((token.isName() || token.isAnyOf("*"))
        && getToken(tokens, tokens.size() - 1).isAnyOf(".")
        && getToken(tokens, tokens.size() - 2).isName()) {
      tokens.removeLast();
      Token qualifier = tokens.removeLast();
      Kind kind = token.isName() ? Kind.NAME : Kind.EXPANSION;
      tokens.add(new Token(kind, token.text(), qualifier.text(), List.of(), qualifier.line()));
    } else {
      tokens.add(token);
    }
  }
}
