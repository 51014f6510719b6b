package io.twoshape.postgres.upgrade;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.sql.Sql;
import java.util.Optional;

/** Removes what releases 0.2.0 and 0.3.0 used in place of the row stamp. */
public final class StampUpgrade {
  private StampUpgrade() {}

  /**
   * Returns the column that 0.3.0 added for a plan that adds a column and translates none. It stays
   * as long as the origins do, because a running application may name it.
   */
  public static Optional<CatalogColumn> findMarker(CatalogTable table) {
    return table.findColumn("twoshape_origin");
  }

  /**
   * Returns the statements that follow the replacement of a table's triggers. They read the catalog
   * when they run, because the two sites of a move are upgraded separately.
   */
  public static String formatRemoval(CatalogTable table, String viewName) {
    return """
        SELECT twoshape.drop_insert_flags(%s, to_regclass(%s));
        SELECT twoshape.drop_statement_scanner();
        """
        .formatted(table.formatId(), Sql.quoteText(viewName));
  }
}
