package io.twoshape.postgres.sql;

import com.google.common.io.Resources;
import io.twoshape.core.row.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds SQL text. */
public final class Sql {
  private static final Pattern INCLUDE = Pattern.compile("\\$\\{([a-z-]+)}");

  private Sql() {}

  public static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns a literal that has the same value for any setting of standard_conforming_strings. */
  public static String quoteText(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Returns a literal of no particular type for a column value of a plan. */
  public static String quoteValue(@Nullable Object value) {
    return switch (value) {
      case null -> "NULL";
      case Bytes bytes -> quoteText("\\x" + HexFormat.of().formatHex(bytes.toByteArray()));
      default -> quoteText(value.toString());
    };
  }

  /** Returns the comma-separated list of the formatted {@code items}. */
  public static <T> String formatList(List<T> items, Function<T, String> formatter) {
    return items.stream().map(formatter).collect(Collectors.joining(", "));
  }

  /** Returns the resource {@code name}.sql, with each ${other} replaced by other.sql. */
  public static String loadScript(String name) {
    return INCLUDE
        .matcher(readResource(name))
        .replaceAll(include -> Matcher.quoteReplacement(loadScript(include.group(1))));
  }

  private static String readResource(String name) {
    try {
      return Resources.toString(
          Resources.getResource(Sql.class, name + ".sql"), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets {@code query} read user_relations, also in a database that has no twoshape schema. */
  public static String withUserRelations(String query) {
    return "WITH user_relations AS (" + loadScript("user-relations") + ") " + query;
  }
}
