package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;

/**
 * Detects that the owner has renamed the table and given its name to another. The old version then
 * uses that one, and the view the renamed one.
 */
record TableReplacement(ShapeLayout layout) {
  Optional<String> findProblem(SqlSession session) {
    return isRenamed() ? session.queryTexts(formatQuery()).stream().findFirst() : Optional.empty();
  }

  /** Returns a PL/pgSQL statement that refuses the new version, or nothing unless it can apply. */
  String formatCheck() {
    return isRenamed()
        ? "IF %s THEN PERFORM twoshape.raise_if_present((%s)); END IF;\n"
            .formatted(ReadHook.formatSearchPathCheck(layout.getViewSchema()), formatQuery())
        : "";
  }

  private boolean isRenamed() {
    return !layout.stored().name().equals(ShapeLayout.getUnqualifiedName(layout.table()));
  }

  private String formatQuery() {
    String name = ShapeLayout.getUnqualifiedName(layout.table());
    return """
        SELECT %s FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
        WHERE nspname = %s AND relname = %s AND relkind IN ('r', 'p')
          AND NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = pg_class.oid AND tgname = '~twoshape_translate')
        """
        .formatted(
            Sql.quoteText(
                "another table has replaced %s, and the new shape still has the rows of %s; give that its name back, or roll back to baseline and run 'migrate discard'"
                    .formatted(name, layout.stored().name())),
            Sql.quoteText(layout.stored().schema()),
            Sql.quoteText(name));
  }
}
