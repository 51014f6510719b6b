package io.twoshape.postgres.ddl;

import java.util.List;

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
