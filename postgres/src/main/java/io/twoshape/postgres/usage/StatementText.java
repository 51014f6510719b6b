package io.twoshape.postgres.usage;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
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
 * @param qualifiersByName the names before each name's dots; an empty one for a use without any
 * @param predecessorsByName the tokens directly before each name, as a relation is before its alias
 */
record StatementText(
    Set<String> names,
    String redacted,
    SetMultimap<String, String> qualifiersByName,
    SetMultimap<String, String> predecessorsByName) {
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
    SetMultimap<String, String> qualifiers = HashMultimap.create();
    SetMultimap<String, String> predecessors = HashMultimap.create();
    boolean followsAs = false;
    boolean followsDot = false;
    String lastName = "";
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      if (hasUncertainEnd(token)) {
        redacted.append('?');
        break;
      }
      String word = token.group("word");
      String quoted = token.group("quoted");
      String shown = redactToken(token);
      if (word != null || quoted != null) {
        String name = word != null ? Ascii.toLowerCase(word) : quoted.replace("\"\"", "\"");
        if (!followsAs) {
          names.add(name);
          qualifiers.put(name, followsDot ? lastName : "");
        }
        if (!followsDot) {
          predecessors.put(name, lastName);
        }
        lastName = "as".equalsIgnoreCase(word) ? lastName : name;
      } else if (!shown.isBlank() && !shown.equals(".")) {
        lastName = shown;
      }
      followsDot = shown.isBlank() ? followsDot : shown.equals(".");
      followsAs = shown.isBlank() ? followsAs : "as".equalsIgnoreCase(word);
      redacted.append(shown);
    }
    return new StatementText(
        names,
        LITERAL_LIST.matcher(SPACE.trimAndCollapseFrom(redacted, ' ')).replaceAll("?"),
        qualifiers,
        predecessors);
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
