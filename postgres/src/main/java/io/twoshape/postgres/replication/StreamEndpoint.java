package io.twoshape.postgres.replication;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.ShardTerm;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * One database's publication, slot, subscription and triggers.
 *
 * @param fence the statement that makes a change fail once it is stale
 */
record StreamEndpoint(SqlSession session, String slotName, String fence) {
  private static final String HAS_FORCED_ROW_SECURITY =
      "EXISTS (SELECT FROM pg_class WHERE relrowsecurity AND relforcerowsecurity AND relpersistence <> 't')";

  static StreamEndpoint createStandby(SqlSession session, ShardTerm term, Epoch epoch) {
    return new StreamEndpoint(
        session,
        term.shard().formatSlotName(epoch.primarySite().getOther()),
        term.formatCommand(epoch));
  }

  boolean hasSlot() {
    return session.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ?)", slotName);
  }

  /** Returns empty if the slot is lost, to max_slot_wal_keep_size or a failover. */
  Optional<Long> findRetainedBytes() {
    return session
        .queryRows(
            "SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots WHERE slot_name = ? AND wal_status IS DISTINCT FROM 'lost'",
            row -> row.getLong(1),
            slotName)
        .stream()
        .findFirst();
  }

  /** Returns why a copied table can never catch up. Each has a slot of its own until then. */
  Optional<String> findLostTableSlot(StreamEndpoint publisher) {
    // A running worker drops its slot just before it commits the next state.
    String waitingTables =
        """
        SELECT srrelid::regclass, format('pg_%s_sync_%s_', srsubid, srrelid) FROM pg_subscription_rel
        WHERE srsubstate = 'f' AND NOT EXISTS (SELECT FROM pg_stat_subscription WHERE subid = srsubid AND relid = srrelid)
        """;
    SqlSession.RowMapper<Map.Entry<String, String>> mapper =
        row -> Map.entry(row.getString(1), row.getString(2));
    return session.queryRows(waitingTables, mapper).stream()
        .filter(
            table ->
                !publisher.session.queryBoolean(
                    "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name ^@ ? AND wal_status IS DISTINCT FROM 'lost')",
                    table.getValue()))
        .filter(table -> session.queryRows(waitingTables, mapper).contains(table))
        .map(
            table ->
                "the slot of table %s is lost, in a failover or because the WAL of its copy exceeded max_slot_wal_keep_size"
                    .formatted(table.getKey()))
        .findFirst();
  }

  Optional<String> findCopyFailure() {
    return session
        .queryTexts("SELECT copy_failure FROM twoshape.control WHERE copy_failure IS NOT NULL")
        .stream()
        .findFirst();
  }

  /** Returns the tables that a stream must carry. */
  Set<String> listTables() {
    Set<String> tables = new TreeSet<>(DriverSchema.PUBLISHED_TABLES);
    tables.addAll(
        session.queryTexts("SELECT name FROM twoshape.user_relations WHERE relkind = 'r'"));
    return tables;
  }

  Set<String> listPublishedTables() {
    return Set.copyOf(
        session.queryTexts(
            "SELECT prrelid::regclass FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid WHERE pubname = 'twoshape'"));
  }

  Set<String> listSubscribedTables() {
    return Set.copyOf(session.queryTexts("SELECT srrelid::regclass FROM pg_subscription_rel"));
  }

  /** The slot follows the publication, because it cannot decode WAL that is older. */
  void createPublicationAndSlot(Collection<String> tables) {
    if (!hasSlot()) {
      createPublication(tables);
      session.execute(
          "SELECT pg_create_logical_replication_slot(?, 'pgoutput'%s)"
              .formatted(
                  ServerVersion.readVersion(session).hasFailoverSlots()
                      ? ", failover => true"
                      : ""),
          slotName);
    }
  }

  void createPublication(Collection<String> tables) {
    changePublication(
        """
        DROP PUBLICATION IF EXISTS twoshape, twoshape_heartbeats;
        CREATE PUBLICATION twoshape_heartbeats FOR TABLE twoshape.heartbeats; CREATE PUBLICATION twoshape FOR
        """,
        tables);
  }

  void publishTables(Collection<String> tables) {
    if (!tables.isEmpty()) {
      changePublication("ALTER PUBLICATION twoshape ADD", tables);
    }
  }

  void unpublishTables(Collection<String> tables) {
    if (!tables.isEmpty()) {
      changePublication("ALTER PUBLICATION twoshape DROP", tables);
    }
  }

  /** This statement cannot share a transaction with the fence. */
  void refreshSubscription(boolean copiesRows) {
    session.execute(fence);
    session.execute(
        "ALTER SUBSCRIPTION twoshape SET PUBLICATION twoshape WITH (copy_data = "
            + copiesRows
            + ")");
  }

  /** Otherwise the other site's slot would advance past what a synchronous replica has. */
  void matchSynchronousCommit() {
    session
        .queryTexts(
            """
            SELECT mode FROM pg_subscription, LATERAL (SELECT CASE current_setting('synchronous_standby_names') WHEN '' THEN 'off' ELSE 'on' END) AS required (mode)
            WHERE subname = 'twoshape' AND oid IN (SELECT srsubid FROM pg_subscription_rel) AND subsynccommit <> mode
            """)
        .forEach(
            mode ->
                session.execute(
                    fence
                        + "ALTER SUBSCRIPTION twoshape SET (synchronous_commit = "
                        + Sql.quoteText(mode)
                        + ")"));
  }

  /** A table's owner, as whom the subscription otherwise writes, is subject to forced policies. */
  static boolean hasForcedRowSecurity(SqlSession session) {
    return session.queryBoolean("SELECT " + HAS_FORCED_ROW_SECURITY);
  }

  void matchSubscriptionRole() {
    runScripts(
        """
        SELECT format('ALTER SUBSCRIPTION twoshape SET (run_as_owner = %%s)', (NOT subrunasowner)::text) FROM pg_subscription
        WHERE subname = 'twoshape' AND oid IN (SELECT srsubid FROM pg_subscription_rel) AND subrunasowner <> %s
        """
            .formatted(HAS_FORCED_ROW_SECURITY));
  }

  void stopReplication() {
    session.execute(fence + "SELECT twoshape.stop_replication(?)", slotName);
  }

  void changeTriggers(boolean replicating) {
    runScripts(Sql.loadScript("table-triggers"), replicating);
  }

  /**
   * Runs each script that {@code query} returns in a transaction of its own. Before version 18,
   * LOCK needs a function or an explicit transaction.
   */
  void runScripts(String query, Object... parameters) {
    session
        .queryTexts(query, parameters)
        .forEach(script -> session.execute(fence + "SELECT twoshape.run_script(?)", script));
  }

  private void changePublication(String command, Collection<String> tables) {
    session.execute(
        fence + "SELECT twoshape.run_script(?)",
        "SET LOCAL lock_timeout = '2s'; "
            + command
            + " TABLE "
            + Sql.formatList(List.copyOf(tables), name -> "ONLY " + name));
  }
}
