package io.twoshape.postgres.upgrade;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.shape.RowStamp;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Gives the row stamp to a table that release 0.2.0 or 0.3.0 has expanded. The earlier triggers
 * work until one transaction adds the column and replaces them.
 */
public final class StampUpgrade {
  private StampUpgrade() {}

  /**
   * Returns the column that 0.3.0 added for a plan that adds a column and translates none. It stays
   * as long as the origins do, because a running application may name it.
   */
  public static Optional<CatalogColumn> findMarker(CatalogTable table) {
    return table.findColumn("twoshape_origin");
  }

  /** Returns whether the table needs a stamp and lacks that column. */
  public static boolean isPending(ShapeLayout layout) {
    return layout
        .findStamp()
        .filter(stamp -> layout.stored().findColumn(stamp.name()).isEmpty())
        .isPresent();
  }

  /** Returns whether the column has the default by which 0.3.0 marked an insert into the table. */
  public static boolean isInsertFlag(CatalogColumn column) {
    return column.defaultValue().contains("twoshape.table_insert_");
  }

  /**
   * Adds only the column. A standby may have a column that the primary lacks, and cannot catch up
   * without one that the primary has, so this does not wait for the current epoch.
   */
  public static void addStandbyColumn(SqlSession standby, ShapeLayout layout, long term) {
    if (isPending(layout)) {
      standby.execute(
          """
          SELECT twoshape.raise_if_present(CASE WHEN term <> %s THEN 'the database has another term' END)
          FROM twoshape.control FOR SHARE;
          SET LOCAL lock_timeout = '500ms';
          ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s %s DEFAULT %s
          """
              .formatted(
                  term,
                  layout.stored().quoteName(),
                  RowStamp.COLUMN.quoteName(),
                  RowStamp.COLUMN.type(),
                  RowStamp.COLUMN.defaultValue()));
    }
  }

  /**
   * Throws if adding the column at the primary would interrupt the stream. An unreachable standby
   * does not hold the upgrade, and gets the column when it returns.
   */
  public static void requireStandbyColumn(Supplier<SqlSession> standby, ShapeLayout layout) {
    if (isPending(layout) && lacksColumn(standby, layout)) {
      throw new DatabaseException(
          "the upgrade of table %s waits until the standby has the column %s"
              .formatted(layout.stored().quoteName(), RowStamp.COLUMN.name()));
    }
  }

  private static boolean lacksColumn(Supplier<SqlSession> standby, ShapeLayout layout) {
    try (SqlSession session = standby.get()) {
      return session.queryBoolean(
          """
          SELECT table_id IS NOT NULL AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_id AND attname = ?)
          FROM to_regclass(?) AS table_id
          """,
          RowStamp.COLUMN.name(),
          layout.stored().quoteName());
    } catch (DatabaseException e) {
      return false;
    }
  }

  /**
   * Returns the statements that follow the replacement of a table's triggers. They read the catalog
   * when they run, because the two sites of a move are upgraded separately.
   */
  public static String formatRemoval(CatalogTable table) {
    return """
        SELECT twoshape.drop_insert_flags(%s);
        SELECT twoshape.drop_statement_scanner();
        """
        .formatted(table.formatId());
  }
}
