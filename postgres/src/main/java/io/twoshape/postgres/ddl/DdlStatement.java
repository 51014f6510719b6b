package io.twoshape.postgres.ddl;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One statement of a file, without its semicolon.
 *
 * @param line the number of its first line
 * @param words its unquoted words outside parentheses, in upper case
 */
record DdlStatement(String text, int line, List<String> words) {
  /** The statements that a client must recognize before it sends them. */
  enum Kind {
    BEGIN,
    COMMIT,
    ROLLBACK,
    SAVEPOINT,
    OTHER
  }

  private static final Pattern CONCURRENT_DROP =
      Pattern.compile(
          "DROP%1$s+INDEX%1$s+CONCURRENTLY%1$s*(?:IF%1$s+EXISTS%1$s*)?(%2$s(?:\\s*\\.\\s*%2$s)*)%1$s*(?:RESTRICT%1$s*)?"
              .formatted(
                  "(?>\\s+|--[^\\r\\n]*|/\\*.*?\\*/)", "(?:(?:\"[^\"]*\")++|[\\w$\\P{ASCII}]++)"),
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  /** Returns the name in DROP INDEX CONCURRENTLY, as it is written. */
  Optional<String> findConcurrentlyDroppedIndex() {
    Matcher matcher = CONCURRENT_DROP.matcher(text);
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }

  Kind getKind() {
    return switch (words.isEmpty() ? "" : words.getFirst()) {
      case "BEGIN", "START" -> Kind.BEGIN;
      case "COMMIT", "END" -> Kind.COMMIT;
      case "ROLLBACK", "ABORT" -> words.contains("TO") ? Kind.SAVEPOINT : Kind.ROLLBACK;
      case "SAVEPOINT", "RELEASE" -> Kind.SAVEPOINT;
      default -> Kind.OTHER;
    };
  }

  boolean startsWith(String... prefix) {
    return words.size() >= prefix.length && words.subList(0, prefix.length).equals(List.of(prefix));
  }
}
