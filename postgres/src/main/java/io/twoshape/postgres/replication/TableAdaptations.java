package io.twoshape.postgres.replication;

import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Gives a table without a usable key a replica identity, and makes an unlogged table logged, for
 * the duration of a move. Each site records its own changes. Each change is one transaction.
 */
record TableAdaptations(StreamEndpoint endpoint) {
  /** Takes the result of {@link #readRecords} at the site whose schema has been restored here. */
  static final String INSERT_RECORDS =
      """
      INSERT INTO twoshape.altered_tables SELECT name::regclass, property, restoration
      FROM jsonb_to_recordset(?::jsonb) AS (name text, property text, restoration text);
      """;

  /** Returns the tables that cannot be published as they are. */
  Set<String> listPendingTables() {
    return Set.copyOf(
        endpoint
            .session()
            .queryTexts("SELECT table_name FROM twoshape.list_pending_adaptations()"));
  }

  void adaptTables(Collection<String> tables) {
    endpoint.runScripts(
        "SELECT format('SELECT twoshape.adapt_table(%s)', name::regclass::oid) FROM unnest(?::text[]) AS name",
        List.copyOf(tables));
  }

  String readRecords() {
    return endpoint
        .session()
        .queryTexts(
            """
            SELECT coalesce(jsonb_agg(jsonb_build_object('name', name) || to_jsonb(altered_tables)), '[]')
            FROM twoshape.altered_tables JOIN twoshape.user_relations ON oid = table_id
            """)
        .getFirst();
  }

  boolean hasRecords() {
    return endpoint.session().queryBoolean("SELECT EXISTS (TABLE twoshape.altered_tables)");
  }

  /** The tables must have left the publication. A sequence follows its table. */
  void restoreTables() {
    endpoint.runScripts(
        """
        SELECT format('SELECT twoshape.restore_table(%s, %L)', table_id, property) FROM twoshape.altered_tables
        ORDER BY property = 'sequence'
        """);
  }
}
