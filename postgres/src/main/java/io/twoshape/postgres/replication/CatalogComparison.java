package io.twoshape.postgres.replication;

import com.google.common.collect.Sets;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the definitions, owners and grants of two databases' objects. */
final class CatalogComparison {
  private static final String OBJECTS = Sql.loadScript("objects");

  /** A row of objects.sql. */
  record Definition(String text, String script) {}

  private CatalogComparison() {}

  /** Returns each object's definition by its name. */
  static Map<String, Definition> readObjects(SqlSession session) {
    return session
        .queryRows(
            Sql.withUserRelations(OBJECTS),
            row -> Map.entry(row.getString(1), new Definition(row.getString(2), row.getString(3))))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Returns the sorted names of the objects in which {@code target} differs. */
  static List<String> listDifferences(Map<String, Definition> expected, SqlSession target) {
    Map<String, Definition> actual = readObjects(target);
    return Sets.union(expected.keySet(), actual.keySet()).stream()
        .filter(name -> !isEquivalent(expected.get(name), actual.get(name), target))
        .sorted()
        .toList();
  }

  static boolean isEquivalent(
      @Nullable Definition left, @Nullable Definition right, SqlSession target) {
    return left != null
        && right != null
        && left.text().equals(right.text())
        && (left.script().equals(right.script())
            || target.queryBoolean(
                "SELECT twoshape.evaluate_script(?) = twoshape.evaluate_script(?)",
                left.script(),
                right.script()));
  }
}
