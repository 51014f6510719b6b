package io.twoshape.postgres.routing;

import io.twoshape.postgres.sql.Sql;
import java.util.List;

/**
 * The settings of databases and roles that a server reports at a login. PgBouncer caches them per
 * pool, and applies them to each later client.
 *
 * @param primingEncoding empty if the server has no priming database
 */
record SessionDefaults(String encoding, String primingEncoding, String settings) {
  /** Matches the names of the settings that PgBouncer tracks, except application_name. */
  private static final String NAME_PATTERN = "'(style|zone|h_path|coding|strings|n_read_only)$'";

  /** Returns one row, for {@link #parseRow}. */
  static final String QUERY =
      """
      SELECT pg_encoding_to_char(encoding),
        (SELECT pg_encoding_to_char(encoding) FROM pg_database WHERE datname = %s),
        ARRAY(SELECT ROW(setrole, setdatabase, setting)::text FROM pg_db_role_setting, unnest(setconfig) AS setting
              WHERE setdatabase IN (0, own.oid) AND split_part(setting, '=', 1) ~* %s ORDER BY 1)
      FROM pg_database AS own WHERE datname = current_database()
      """
          .formatted(Sql.quoteText(DatabaseTier.PRIMING_DATABASE), NAME_PATTERN);

  static SessionDefaults parseRow(List<String> row) {
    return new SessionDefaults(row.get(0), row.get(1), row.get(2));
  }

  /**
   * Returns a statement that gives a session in another database the values of {@code database}. It
   * is terse, because PgBouncer cannot send a connect_query of over 506 bytes.
   */
  static String formatCopy(String database) {
    String statement =
        """
        SELECT set_config(k, substr(s, length(k)+2), false) FROM pg_database,
          unnest('client_encoding='||pg_encoding_to_char(encoding)||ARRAY(
            SELECT unnest(setconfig) FROM pg_db_role_setting
            WHERE setdatabase IN(0, oid) AND(setrole=0 OR pg_get_userbyid(setrole)=user) ORDER BY setrole, setdatabase
          )) s, split_part(s, '=', 1) k
        WHERE k~*%s AND datname=%s;\
        """;
    return statement
        .replaceAll("\\s+", " ")
        .replaceAll(" ?([(),]) ?", "$1")
        .formatted(NAME_PATTERN, Sql.quoteText(database));
  }
}
