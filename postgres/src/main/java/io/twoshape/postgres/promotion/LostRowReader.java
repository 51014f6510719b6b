package io.twoshape.postgres.promotion;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.DriverSchema.ControlRow;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.ClusterException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the databases of a site that has returned after the other's promotion, as JSON lines.
 *
 * @param tableName limits the rows to one table, with or without its schema
 * @param includesShared whether to read every row, and not only those that were written by a
 *     transaction that had not ended before the last heartbeat that the promoted site has, or whose
 *     table that site has not received
 */
public record LostRowReader(
    List<Shard> shards, Site lostSite, @Nullable String tableName, boolean includesShared) {
  private static final String APPLICATION_NAME = "twoshape export";
  private static final int PAGE_ROW_COUNT = 1000;

  /** A partition's rows are also those of each of its ancestors. */
  private static final String TABLES =
      """
      SELECT name FROM twoshape.user_relations AS leaf WHERE relkind = 'r' AND (?::text IS NULL OR EXISTS (
        SELECT FROM twoshape.user_relations AS named WHERE ?::text IN (named.name, named.relname::text)
          AND (named.oid = leaf.oid OR named.oid IN (SELECT pg_partition_ancestors(leaf.oid)))))
      ORDER BY name
      """;

  private static final String TIMELINE_WARNING =
      "the server was restarted, restored or replaced after the last heartbeat that the other site has, and may have reused transaction ids; so every row is exported, also those that the other site has";

  /**
   * What the promoted site has received.
   *
   * @param oldestXid the lost site's oldest running transaction at its last heartbeat; empty if
   *     unknown
   * @param timeline the lost site's confirmed timeline at that heartbeat
   */
  private record Survivor(String oldestXid, String timeline, Set<String> tables) {}

  /** Calls {@code onPage} with the lines, and returns their number. */
  public long readRows(Consumer<List<String>> onPage, Consumer<String> onWarning) {
    return shards.stream().mapToLong(shard -> readShard(shard, onPage, onWarning)).sum();
  }

  private long readShard(Shard shard, Consumer<List<String>> onPage, Consumer<String> onWarning) {
    SiteFence fence = new SiteFence(shard);
    Survivor survivor = readSurvivor(shard, fence);
    try (SqlSession session = connect(shard, lostSite)) {
      if (!readControlRow(shard, lostSite, session, fence).promotion().fenced()) {
        throw new DatabaseException("the database is not fenced by a promotion");
      }

      List<String> tables = session.queryTexts(TABLES, tableName, tableName);
      if (tables.isEmpty() && tableName != null) {
        throw new DatabaseException("--table " + tableName + " names no table");
      }

      boolean hasSameTimeline =
          session.queryBoolean(
              "SELECT twoshape.read_confirmed_timeline() = ?", survivor.timeline());
      if (!hasSameTimeline && !includesShared) {
        onWarning.accept(shard.locateMessage(lostSite, TIMELINE_WARNING));
      }
      Survivor comparable = hasSameTimeline ? survivor : new Survivor("", "", Set.of());
      return tables.stream()
          .mapToLong(
              table ->
                  readTable(session, table, formatQuery(session, shard, table, comparable), onPage))
          .sum();
    } catch (DatabaseException e) {
      throw new ClusterException(shard.locateMessage(lostSite, e.getMessage()), e);
    }
  }

  private Survivor readSurvivor(Shard shard, SiteFence fence) {
    Site site = lostSite.getOther();
    try (SqlSession session = connect(shard, site)) {
      var _ = readControlRow(shard, site, session, fence);
      return new Survivor(
          readHeartbeatValue(session, "oldest_xid"),
          readHeartbeatValue(session, "confirmed_timeline"),
          Set.copyOf(session.queryTexts("SELECT name FROM twoshape.surviving_tables")));
    } catch (DatabaseException e) {
      throw new ClusterException(shard.locateMessage(site, e.getMessage()), e);
    }
  }

  private String readHeartbeatValue(SqlSession session, String columnName) {
    return session
        .queryTexts(
            "SELECT coalesce(max(%s::text), '') FROM twoshape.heartbeats WHERE site = ?"
                .formatted(columnName),
            lostSite.toString())
        .getFirst();
  }

  private static ControlRow readControlRow(
      Shard shard, Site site, SqlSession session, SiteFence fence) {
    return DriverSchema.readControlRow(session, shard.formatIdentity(site))
        .map(row -> fence.exchangePromotions(site, session, row))
        .orElseThrow(() -> new DatabaseException("the database has no schema twoshape"));
  }

  private String formatQuery(SqlSession session, Shard shard, String table, Survivor survivor) {
    // The age of a very old row can wrap around, which only adds that row.
    String filter =
        includesShared || survivor.oldestXid().isEmpty() || !survivor.tables().contains(table)
            ? "true"
            : "age(stored.xmin) BETWEEN 0 AND age(%s::xid8::xid)"
                .formatted(Sql.quoteText(survivor.oldestXid()));
    return "SELECT json_build_object('shard', %s, 'table', %s, 'row', %s) FROM ONLY %s AS stored WHERE %s"
        .formatted(
            shard.index(),
            Sql.quoteText(table),
            RowJson.formatExpression(session, table, "stored"),
            table,
            filter);
  }

  private static long readTable(
      SqlSession session, String table, String query, Consumer<List<String>> onPage) {
    try {
      return readPages(session, query, onPage);
    } catch (DatabaseException e) {
      throw new DatabaseException("table " + table + ": " + e.getMessage());
    }
  }

  private static long readPages(SqlSession session, String query, Consumer<List<String>> onPage) {
    return session.callAndRollBack(
        () -> {
          // The reader of the output sets the pace.
          session.executeVerbatim(
              "SET LOCAL idle_in_transaction_session_timeout = 0; DECLARE lost_rows CURSOR FOR "
                  + query);
          long rowCount = 0;
          List<String> page;
          do {
            page = session.queryTexts("FETCH " + PAGE_ROW_COUNT + " FROM lost_rows");
            onPage.accept(page);
            rowCount += page.size();
          } while (page.size() == PAGE_ROW_COUNT);
          return rowCount;
        });
  }

  private static SqlSession connect(Shard shard, Site site) {
    return new SqlSession(shard.getUrl(site), APPLICATION_NAME, Duration.ZERO);
  }
}
