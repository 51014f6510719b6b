package io.twoshape.postgres.usage;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names in a client's statement, and a text that is safe to show. The statement may be cut off
 * anywhere.
 *
 * @param names the identifiers and keywords, as the catalog would store them, except aliases
 * @param redacted the text with a question mark for each literal, and without comments
 */
record StatementText(Set<String> names, String redacted) {
  /** A literal or comment ends with the text at the latest. */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<comment> --[^\\n\\r]*+ | /\\*.*?(?:\\*/|\\z) )
          | (?<escaped> [eE]'(?:[^'\\\\]++|\\\\.?|''|'\\s*+')*+'? )
          | (?<string> '[^']*+'? )
          | (?<literal> (?<tag>\\$(?:[\\p{Alpha}_\\P{ASCII}][\\w\\P{ASCII}]*+)?\\$).*?(?:\\k<tag>|\\z)
              | \\$?\\d[\\w.]*+ | (?i:true|false)(?![\\w$\\P{ASCII}]) )
          | "(?<quoted> (?:[^"]++|"")*+ )"?
          | (?<word> [\\p{Alpha}_\\P{ASCII}][\\w$\\P{ASCII}]*+ )
          | .
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private static final Pattern LITERAL_LIST = Pattern.compile("\\?(?:[ ,]*+\\?)++");
  private static final Pattern WRITE = Pattern.compile("(?i)(insert|update|delete|merge)\\b");
  private static final CharMatcher SPACE =
      CharMatcher.whitespace().or(CharMatcher.javaIsoControl());

  static StatementText parse(String text) {
    Set<String> names = new HashSet<>();
    StringBuilder redacted = new StringBuilder();
    boolean followsAs = false;
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      if (hasUncertainEnd(token)) {
        redacted.append('?');
        break;
      }
      String word = token.group("word");
      String quoted = token.group("quoted");
      if (!followsAs && (word != null || quoted != null)) {
        names.add(word != null ? Ascii.toLowerCase(word) : quoted.replace("\"\"", "\""));
      }
      String shown = redactToken(token);
      followsAs = shown.isBlank() ? followsAs : "as".equalsIgnoreCase(word);
      redacted.append(shown);
    }
    return new StatementText(
        names, LITERAL_LIST.matcher(SPACE.trimAndCollapseFrom(redacted, ' ')).replaceAll("?"));
  }

  boolean isWrite() {
    return WRITE.matcher(redacted).lookingAt();
  }

  /** Comments nest, and a setting of the client decides whether a backslash escapes a quote. */
  private static boolean hasUncertainEnd(Matcher token) {
    return token.group("string") != null
        ? token.group().endsWith("\\'")
        : token.group().startsWith("/*") && token.group().indexOf("/*", 2) > 0;
  }

  private static String redactToken(Matcher token) {
    if (token.group("comment") != null) {
      return " ";
    }
    boolean literal =
        token.group("escaped") != null
            || token.group("string") != null
            || token.group("literal") != null;
    return literal ? "?" : token.group();
  }
}
