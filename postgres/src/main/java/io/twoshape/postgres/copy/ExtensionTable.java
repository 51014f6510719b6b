package io.twoshape.postgres.copy;

import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;

/** A table or sequence in which an extension keeps users' data, such as PostGIS's own SRIDs. */
public record ExtensionTable(String name, String rowsQuery, String digestQuery, boolean writable) {
  /** Returns those of {@code target} that both sites can read, and that differ between them. */
  public static List<ExtensionTable> listDifferences(SqlSession source, SqlSession target) {
    List<String> names = listTables(source).stream().map(ExtensionTable::name).toList();
    return names.isEmpty()
        ? List.of()
        : listTables(target).stream()
            .filter(table -> names.contains(table.name))
            .filter(table -> !table.readDigest(source).equals(table.readDigest(target)))
            .toList();
  }

  static List<ExtensionTable> listTables(SqlSession session) {
    return session.queryRows(
        "SELECT name, rows_query, digest_query, is_writable FROM (%s) AS tables WHERE is_readable"
            .formatted(Sql.loadScript("extension-tables")),
        row ->
            new ExtensionTable(
                row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4)));
  }

  /** Returns the text of each row. */
  List<String> readRows(SqlSession session) {
    return session.queryTexts(escapeOperators("SELECT t::text FROM (" + rowsQuery + ") AS t"));
  }

  private List<String> readDigest(SqlSession session) {
    return session.queryTexts(escapeOperators(digestQuery));
  }

  /** pgJDBC takes a question mark outside quotes for a parameter, unless it is doubled. */
  private static String escapeOperators(String query) {
    return query.replaceAll("('[^']*'|\"[^\"]*\")|(\\?)", "$1$2$2");
  }
}
