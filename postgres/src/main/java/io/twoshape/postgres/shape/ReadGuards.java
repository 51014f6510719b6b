package io.twoshape.postgres.shape;

import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Makes reads of a disabled old shape fail. Each old name then belongs to a virtual column whose
 * expression raises an error, so no name is free. See journal/postgres-trial-reveals-readers.md.
 */
public record ReadGuards(ShapeLayout layout) {
  private static final String TRIGGER = TableTriggers.FIRST_PREFIX + "retired_read";

  /** Returns a sentence that says why disabling the old shape leaves it readable. */
  public Optional<String> findWarning(SqlSession session) {
    if (listNames().isEmpty() || isInstalled(session)) {
      return Optional.empty();
    }
    return findBlocker(session)
        .or(() -> Optional.of("it did not qualify when its old shape was disabled"))
        .map(
            reason ->
                "Reads of the old shape of table %s keep succeeding, so this trial reveals only its writers: %s."
                    .formatted(layout.table().name(), reason));
  }

  /** Returns why the table cannot have the guards. */
  Optional<String> findBlocker(SqlSession session) {
    if (!layout.usesView()) {
      return Optional.of("with 'access: table', the new version selects its old columns too");
    }
    if (!ServerVersion.readVersion(session).hasVirtualColumns()) {
      return Optional.of("only PostgreSQL 18 and later can refuse them");
    }
    return session
        .queryTexts(
            Sql.loadScript("read-guard-blockers"),
            layout.stored().quoteName(),
            layout.getViewSchema(),
            listNames().stream().map(new RetiredColumns(layout)::getStoredName).toList())
        .stream()
        .findFirst();
  }

  /** Returns the old shape's names that the new shape's statements do not use. */
  List<String> listNames() {
    return layout.listColumnNames(Direction.UP);
  }

  boolean isInstalled(SqlSession session) {
    return session.queryBoolean("SELECT EXISTS (SELECT " + formatColumnClauses() + ")");
  }

  /**
   * Follows the renames of the old columns. A virtual column accepts only built-in functions, and
   * tableoid keeps the planner from evaluating the cast. An assignment of DEFAULT would have no
   * effect, and only the statement's text shows it.
   */
  String formatCreation() {
    String table = layout.stored().quoteName();
    return listNames().stream().map(this::formatColumnCreation).collect(Collectors.joining())
        + """
        CREATE TRIGGER %1$s BEFORE UPDATE ON %2$s EXECUTE FUNCTION twoshape.refuse_old_default(%3$s, %4$s);
        ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$s;
        """
            .formatted(
                Sql.quoteName(TRIGGER),
                table,
                Sql.quoteText(layout.quoteViewName()),
                Sql.formatList(listNames(), Sql::quoteText));
  }

  /** It has the old column's type, which a statement that is prepared meanwhile keeps. */
  private String formatColumnCreation(String name) {
    return """
        SELECT twoshape.run_script(format(
          'ALTER TABLE %%s ADD %%I %%s %%s GENERATED ALWAYS AS (CASE WHEN (%%L || tableoid::text)::int = 0 THEN NULL::%%3$s END) VIRTUAL',
          attrelid::regclass, %s, format_type(atttypid, atttypmod), 'COLLATE ' || nullif(attcollation, 0)::regcollation, %s))
        FROM pg_attribute WHERE attrelid = %s AND attname = %s;
        """
        .formatted(
            Sql.quoteText(name),
            Sql.quoteText(CatalogTable.READ_GUARD_TEXT),
            layout.stored().formatId(),
            Sql.quoteText(new RetiredColumns(layout).formatRetiredName(name)));
  }

  String formatRemoval() {
    return """
        DROP TRIGGER IF EXISTS %1$s ON %2$s;
        SELECT twoshape.run_script(format('ALTER TABLE %%s DROP %%I', attrelid::regclass, attname)) %3$s;
        """
        .formatted(Sql.quoteName(TRIGGER), layout.stored().quoteName(), formatColumnClauses());
  }

  private String formatColumnClauses() {
    return "FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum WHERE attrelid = %s AND %s"
        .formatted(layout.stored().formatId(), CatalogTable.IS_READ_GUARD);
  }
}
