package io.twoshape.postgres.work;

import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.sql.SqlSession;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts rows by updating them, which fires the trigger, and supplies the values that only Java
 * can compute. No lock is held between reading a row and updating it: the update skips a row that
 * has changed or is locked, and queues it.
 */
final class RowConverter {
  /** {@code lostRaceCount} of the rows were queued instead of converted. */
  record Counts(long rowCount, long lostRaceCount) {}

  /** The table, location and xmin of a row's version, and its key. */
  private static final int ID_COLUMN_COUNT = 4;

  private static final int QUEUE_BATCH_SIZE = 200;

  private final ShapeLayout layout;
  private final List<Translation> deferred;
  private final String selectList;
  private final String update;

  /** Every update runs after the statement {@code fence}, in the same transaction. */
  RowConverter(ShapeLayout layout, String fence) {
    this.layout = layout;
    deferred = layout.listTranslations().stream().filter(Translation::isDeferred).toList();
    selectList =
        "SELECT t.tableoid, t.ctid, t.xmin, "
            + layout.stored().formatJsonKey("t")
            + deferred.stream()
                .map(translation -> ", t." + translation.sources().getFirst().quoteName())
                .collect(Collectors.joining());
    update = fence + formatUpdate();
  }

  Counts convertRange(SqlSession session, KeyRange range) {
    String query =
        selectList + " " + range.formatClauses() + " AND " + layout.formatUnconvertedCondition();
    return updateRows(
        session, session.queryRows(query, this::refineRow, range.listParameters()), List.of());
  }

  /** Converts some queued rows, and returns how many entries that removed. */
  int convertQueuedRows(SqlSession session) {
    List<String> entryIds = new ArrayList<>();
    List<List<@Nullable String>> rows =
        session.queryRows(
            "%s, queue.id AS twoshape_entry FROM (SELECT * FROM twoshape.queue WHERE attempt = %s AND failure IS NULL LIMIT %s) AS queue LEFT JOIN LATERAL (SELECT tableoid, ctid, xmin, * FROM %s WHERE %s OFFSET 0) AS t ON true"
                .formatted(
                    selectList,
                    layout.migration().attempt(),
                    QUEUE_BATCH_SIZE,
                    layout.stored().formatSource(),
                    layout.stored().formatKeyMatch("queue.key")),
            row -> {
              entryIds.add(row.getString("twoshape_entry"));
              return refineRow(row);
            });
    Counts counts =
        updateRows(
            session,
            rows.stream().filter(row -> row.getFirst() != null).distinct().toList(),
            entryIds);
    return entryIds.size() - (int) counts.lostRaceCount();
  }

  private List<@Nullable String> refineRow(ResultSet row) throws SQLException {
    List<@Nullable String> values = new ArrayList<>();
    for (int column = 1; column <= ID_COLUMN_COUNT; column++) {
      values.add(row.getString(column));
    }
    for (int index = 0; index < deferred.size(); index++) {
      values.addAll(deferred.get(index).refineText(row.getString(ID_COLUMN_COUNT + 1 + index)));
    }
    return values;
  }

  private Counts updateRows(
      SqlSession session, List<List<@Nullable String>> rows, List<String> entryIds) {
    if (rows.isEmpty() && entryIds.isEmpty()) {
      return new Counts(0, 0);
    }
    int columnCount =
        ID_COLUMN_COUNT
            + deferred.stream().mapToInt(translation -> translation.targets().size()).sum();
    Object[] arrays =
        Stream.concat(
                IntStream.range(0, columnCount)
                    .mapToObj(index -> rows.stream().map(row -> row.get(index)).toList()),
                Stream.of(entryIds))
            .toArray();
    return new Counts(rows.size(), session.queryLong(update, arrays));
  }

  private String formatUpdate() {
    List<String> assignments = new ArrayList<>();
    StringBuilder valueNames = new StringBuilder();
    int valueCount = 0;
    for (Translation translation : layout.listTranslations()) {
      String origin = translation.origin().quoteName();
      String unlessWritten = "%1$s = CASE WHEN t." + origin + " < 0 THEN t.%1$s ELSE %2$s END";
      assignments.add(
          unlessWritten.formatted(origin, translation.isDeferred() ? "0" : "t." + origin));
      for (CatalogColumn target :
          translation.isDeferred() ? translation.targets() : List.<CatalogColumn>of()) {
        valueNames.append(", value_").append(valueCount);
        assignments.add(unlessWritten.formatted(target.quoteName(), "batch.value_" + valueCount++));
      }
    }
    // The replica role skips the application's triggers. A crash that loses this commit also loses
    // the later one of the progress.
    return """
        SELECT set_config('session_replication_role', 'replica', false)
        WHERE current_setting('session_replication_role') <> 'replica' AND has_parameter_privilege('session_replication_role', 'SET');
        SET LOCAL synchronous_commit = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; SET LOCAL enable_seqscan = off;
        WITH batch (table_id, location, version, key%1$s) AS (
          SELECT * FROM unnest(?::oid[], ?::tid[], ?::xid[], ?::text[]%2$s)),
        locked AS (SELECT batch.* FROM batch JOIN %3$s ON %4$s FOR NO KEY UPDATE OF t SKIP LOCKED),
        updated AS (UPDATE %3$s SET %5$s FROM locked AS batch WHERE %4$s RETURNING batch.key),
        dequeued AS (DELETE FROM twoshape.queue WHERE id = ANY (?::uuid[])),
        queued AS (INSERT INTO twoshape.queue (attempt, key) SELECT %6$s, key::jsonb FROM (SELECT key FROM batch EXCEPT TABLE updated) AS skipped RETURNING 1)
        SELECT count(*) FROM queued
        """
        .formatted(
            valueNames,
            ", ?::text[]".repeat(valueCount),
            layout.stored().formatSource(),
            "t.tableoid = batch.table_id AND t.ctid = batch.location AND t.xmin = batch.version",
            String.join(", ", assignments),
            layout.migration().attempt());
  }
}
