package io.twoshape.postgres.work;

import com.google.common.collect.Lists;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.shape.RowStamp;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.shape.UpdateGuards;
import io.twoshape.postgres.shape.WrittenFields;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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

  /**
   * The start of the failure of a row that a constraint or the trigger keeps from being updated.
   */
  static final String UPDATE_FAILURE = "the table rejects an update of the row: SQLSTATE ";

  /**
   * The classes of data exceptions, constraint violations, exceeded limits and errors in functions.
   */
  private static final String ROW_ERROR_STATES = "(22|23|54|2F|38|39|P0).*";

  /**
   * A row's key, xmin and written fields. A table rewrite keeps the first two, but not the ctid.
   */
  private static final int ID_COLUMN_COUNT = 3;

  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String CHECK_VIOLATION = "23514";
  private static final String INVALID_XMIN = "0";

  /**
   * @param alternatives the row's values in a batch, the preferred ones first
   */
  private record RowUpdate(List<List<@Nullable String>> alternatives, List<String> entryIds) {}

  private final ShapeLayout layout;
  private final String fence;
  private final List<Translation> deferred;
  private volatile boolean metLockedParent;

  /** Every update runs after the statement {@code fence}, in the same transaction. */
  RowConverter(ShapeLayout layout, String fence) {
    this.layout = layout;
    this.fence = fence;
    deferred = layout.listTranslations().stream().filter(Translation::isDeferred).toList();
  }

  Counts convertRange(SqlSession session, KeyRange range) {
    List<RowUpdate> rows =
        session.queryRows(
            formatSelectList("NULL::jsonb", "'{}'")
                + " "
                + range.formatClauses()
                + " AND (%s OR %s)"
                    .formatted(
                        layout.formatUnconvertedCondition(),
                        new RowStamp(layout).formatUntranslatedCondition()),
            this::refineRow,
            range.listParameters());
    return new Counts(rows.size(), updateRows(session, rows));
  }

  /** Converts the rows of {@code entryIds}, and returns how many entries that removed. */
  int convertQueuedRows(SqlSession session, List<String> entryIds) {
    if (entryIds.isEmpty()) {
      return 0;
    }
    List<RowUpdate> rows =
        session.queryRows(
            """
            %s FROM (
              SELECT key, array_agg(DISTINCT id) AS ids, jsonb_object_agg(name, value ORDER BY value -> 0) FILTER (WHERE name IS NOT NULL) AS written_fields
              FROM (SELECT * FROM twoshape.queue WHERE id = ANY (?::uuid[])) AS entries
              LEFT JOIN jsonb_each(written_fields) AS translation (name, value) ON true GROUP BY key) AS queue
            LEFT JOIN LATERAL (SELECT xmin, * FROM %s WHERE %s OFFSET 0) AS t ON true
            """
                .formatted(
                    formatSelectList("queue.written_fields", "queue.ids"),
                    layout.stored().formatSource(),
                    layout.stored().formatKeyMatch("queue.key")),
            this::refineRow,
            entryIds);
    return rows.stream().mapToInt(row -> row.entryIds().size()).sum()
        - (int) updateRows(session, rows);
  }

  /** Returns whether a row was queued again because the parent of its foreign key was locked. */
  boolean hasMetLockedParent() {
    return metLockedParent;
  }

  private String formatSelectList(String writtenFields, String entryIds) {
    return "SELECT %s, t.xmin, %s, %s::text[]"
            .formatted(layout.stored().formatQueueKey("t"), writtenFields, entryIds)
        + deferred.stream()
            .map(
                translation ->
                    ", t.%s, ARRAY(SELECT jsonb_array_elements_text(%s -> '%s'))"
                        .formatted(
                            translation.sources().getFirst().quoteName(),
                            writtenFields,
                            translation.origin().name()))
            .collect(Collectors.joining());
  }

  /**
   * If the table rejects a carried edit, the text is split anew; if it rejects that, the text stays
   * unparsed.
   */
  private RowUpdate refineRow(ResultSet row) throws SQLException {
    List<@Nullable String> carried = new ArrayList<>();
    int column = 1;
    while (column <= ID_COLUMN_COUNT) {
      carried.add(row.getString(column++));
    }
    List<String> entryIds = SqlSession.readTexts(row, column++);
    List<@Nullable String> refined = new ArrayList<>(carried);
    List<@Nullable String> unparsed = new ArrayList<>(carried);
    for (Translation translation : deferred) {
      String text = row.getString(column++);
      // The time of the edit, the text before it, and the targets before it.
      String[] written = (String[]) row.getArray(column++).getArray();
      List<@Nullable String> split = translation.refineText(text);
      Optional<List<@Nullable String>> edited =
          text == null || written.length == 0
              ? Optional.empty()
              : new WrittenFields(
                      translation.operation(),
                      written[1],
                      Arrays.<@Nullable String>asList(written).subList(2, written.length))
                  .carryEdit(text);
      addValues(
          carried,
          edited.isPresent() ? Translation.CARRIED_ORIGIN : Translation.REFINED_ORIGIN,
          edited.orElse(split));
      addValues(refined, Translation.REFINED_ORIGIN, split);
      addValues(unparsed, Translation.REFINED_ORIGIN, translation.keepUnparsed(text));
    }
    return new RowUpdate(Stream.of(carried, refined, unparsed).distinct().toList(), entryIds);
  }

  private static void addValues(
      List<@Nullable String> values, int origin, List<@Nullable String> targets) {
    values.add(Integer.toString(origin));
    values.addAll(targets);
  }

  /** Returns the number of rows that were queued again. Bisects a batch in which a row fails. */
  private long updateRows(SqlSession session, List<RowUpdate> rows) {
    if (rows.isEmpty()) {
      return 0;
    }
    RowUpdate first = rows.getFirst();
    Object[] arrays =
        Stream.concat(
                IntStream.range(0, first.alternatives().getFirst().size())
                    .mapToObj(
                        index ->
                            rows.stream()
                                .map(row -> row.alternatives().getFirst().get(index))
                                .toList()),
                Stream.of(rows.stream().flatMap(row -> row.entryIds().stream()).toList()))
            .toArray();
    try {
      return session.queryLong(
          fence + UpdateGuards.EXEMPTION + formatUpdate(new ForeignKeyChecks(session, layout)),
          arrays);
    } catch (DatabaseException e) {
      boolean isLocked = e.getSqlState().equals(LOCK_NOT_AVAILABLE);
      if (!isLocked && !e.getSqlState().matches(ROW_ERROR_STATES)) {
        throw e;
      }
      if (rows.size() > 1) {
        return Lists.partition(rows, Math.ceilDiv(rows.size(), 2)).stream()
            .mapToLong(half -> updateRows(session, half))
            .sum();
      }
      if (isLocked) {
        // No row has this xmin, so the statement queues it again, as it does a changed row.
        List<@Nullable String> values = new ArrayList<>(first.alternatives().getFirst());
        if (INVALID_XMIN.equals(values.set(1, INVALID_XMIN))) {
          throw e;
        }
        metLockedParent = true;
        return updateRows(session, List.of(new RowUpdate(List.of(values), first.entryIds())));
      }
      if (first.alternatives().size() > 1) {
        return updateRows(
            session,
            List.of(
                new RowUpdate(
                    first.alternatives().subList(1, first.alternatives().size()),
                    first.entryIds())));
      }
      session.execute(
          fence
              + "DELETE FROM twoshape.queue WHERE id = ANY (?::uuid[]); SELECT twoshape.enqueue_row(?, ?::jsonb, ?, NULL)",
          first.entryIds(),
          layout.migration().attempt(),
          first.alternatives().getFirst().getFirst(),
          UPDATE_FAILURE
              + e.getSqlState()
              + (e.getSqlState().equals(CHECK_VIOLATION)
                  ? "; correct the row, or drop the CHECK and add it as NOT VALID from dual-shape on"
                  : ""));
      return 0;
    }
  }

  private String formatUpdate(ForeignKeyChecks keyChecks) {
    // The trigger writes the stamp.
    List<String> assignments =
        new ArrayList<>(List.of("%1$s = t.%1$s".formatted(RowStamp.COLUMN.quoteName())));
    StringBuilder valueNames = new StringBuilder();
    int valueCount = 0;
    for (Translation translation : layout.listTranslations()) {
      String origin = translation.origin().quoteName();
      // A null origin makes the trigger derive the targets again, unless they agree with the
      // source.
      String recheck =
          "CASE WHEN abs(t.%1$s) <> %2$s THEN t.%1$s END"
              .formatted(origin, layout.migration().attempt());
      if (!translation.isDeferred()) {
        assignments.add(origin + " = " + recheck);
        continue;
      }
      String isWritten =
          "t.%s < 0 OR %s"
              .formatted(origin, new RowStamp(layout).formatUntranslatedTargets(translation, "t"));
      String unlessWritten = "%s = CASE WHEN %s THEN %s ELSE batch.value_%s END";
      valueNames.append(", value_").append(valueCount);
      assignments.add(
          unlessWritten.formatted(origin, isWritten, recheck, valueCount++ + "::bigint"));
      for (CatalogColumn target : translation.targets()) {
        valueNames.append(", value_").append(valueCount);
        assignments.add(
            unlessWritten.formatted(
                target.quoteName(), isWritten, "t." + target.quoteName(), valueCount++));
      }
    }
    List<CatalogColumn> key = layout.stored().key();
    // The replica role skips the application's triggers. A crash that loses this commit also loses
    // the later one of the progress.
    return """
        SELECT set_config('session_replication_role', 'replica', false)
        WHERE current_setting('session_replication_role') <> 'replica' AND has_parameter_privilege('session_replication_role', 'SET');
        %11$s SET LOCAL synchronous_commit = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off; SET LOCAL enable_seqscan = off;
        WITH batch (key, version, written_fields%1$s) AS (
          SELECT * FROM unnest(?::jsonb[], ?::xid[], ?::jsonb[]%2$s) AS item (key, version) WHERE version IS NOT NULL),
        unchanged AS (SELECT batch.*, t.* FROM batch, LATERAL (
          SELECT t.tableoid, t.ctid, %8$s FROM %3$s WHERE %4$s AND t.xmin = batch.version OFFSET 0) AS t (leaf_id, row_id, %9$s)),
        locked AS MATERIALIZED (SELECT * FROM unchanged
          WHERE ((leaf_id, row_id) IN (SELECT leaf_id, twoshape.lock_rows(leaf_id, array_agg(row_id)) FROM unchanged GROUP BY leaf_id)) IS TRUE),
        updated AS (UPDATE %3$s SET %5$s FROM locked AS batch WHERE (%8$s) = (%9$s) RETURNING batch.key%10$s),
        dequeued AS (DELETE FROM twoshape.queue WHERE id = ANY (?::uuid[])),
        queued AS (INSERT INTO twoshape.queue (attempt, key, written_fields) SELECT %6$s, key, written_fields FROM batch WHERE key NOT IN (SELECT key FROM updated) RETURNING 1)
        SELECT count(*), twoshape.raise_if_present(coalesce(twoshape.find_disabled_trigger(%7$s), twoshape.find_fired_trigger(%7$s))) FROM queued
        """
        .formatted(
            valueNames,
            ", ?::text[]".repeat(valueCount),
            layout.stored().formatSource(),
            layout.stored().formatKeyMatch("batch.key"),
            String.join(", ", assignments),
            layout.migration().attempt(),
            layout.stored().formatId(),
            CatalogColumn.formatReferences("t", key),
            Sql.formatList(key, column -> ShapeLayout.COLUMN_PREFIX + "key_" + key.indexOf(column)),
            keyChecks.formatChecks(),
            keyChecks.formatSettings());
  }
}
