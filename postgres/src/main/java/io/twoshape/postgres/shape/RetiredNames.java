package io.twoshape.postgres.shape;

import io.twoshape.core.schema.Table;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.upgrade.ContractUpgrade;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What cleanup does to the names of a contracted table.
 *
 * @param table without the migration that has contracted it
 * @param tableName qualified and quoted
 * @param freedNames the old columns' names that no column has afterwards
 * @param viewName null with 'access: table'
 * @param withholdsName whether the view has a column under another name than the table does
 */
public record RetiredNames(
    Table table,
    String tableName,
    List<String> freedNames,
    @Nullable String viewName,
    boolean withholdsName) {
  private static final String NAMES =
      """
      SELECT ARRAY(
        SELECT regexp_replace(recorded_name, '^twoshape_retired_', '') FROM twoshape.list_recorded_columns(table_id)
        WHERE (is_dropped OR final_name IS NOT NULL) AND recorded_name !~ '^twoshape_(?!retired_)'
        EXCEPT SELECT view_name FROM twoshape.list_view_columns(table_id) ORDER BY 1),
        twoshape.find_view_name(table_id), twoshape.read_contract_record(table_id) -> 'stored_names' <> '{}'
      FROM CAST(? AS regclass) AS table_id
      """;

  /** Returns empty unless the database has contracted {@code table}, and not cleaned it up. */
  public static Optional<RetiredNames> findRetired(SqlSession session, Table table) {
    if (!ContractUpgrade.hasRetiredShape(table)) {
      return Optional.empty();
    }
    Table contracted = table.finishMigration();
    return new CleanupScript(session, contracted)
        .findTableName()
        .map(
            name ->
                session
                    .queryRows(
                        NAMES,
                        row ->
                            new RetiredNames(
                                contracted,
                                name,
                                SqlSession.readTexts(row, 1),
                                row.getString(2),
                                row.getBoolean(3)),
                        name)
                    .getFirst());
  }

  /** Returns a warning for each freed name that another table or view has as a column. */
  public List<String> listWarnings(SqlSession session) {
    return session.queryTexts(
        Sql.withUserRelations(
            """
            SELECT format('After cleanup, an unqualified %I in a subquery of table %s can mean the column of %s.',
                          attname, table_id, string_agg(name, ', ' ORDER BY name))
            FROM CAST(? AS regclass) AS table_id, user_relations JOIN pg_attribute ON attrelid = user_relations.oid
            WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND attname = ANY (?::name[])
              AND attrelid <> table_id AND coalesce(pg_partition_root(attrelid), attrelid) = attrelid
            GROUP BY attname, table_id ORDER BY attname
            """),
        tableName,
        freedNames);
  }
}
