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
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts rows by updating them, which fires the trigger, and supplies the values that only Java
 * can compute. No lock is held between reading a row and updating it: the update skips a row that
 * has another text or is locked, and queues it.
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

  /** A row's key, version and written fields. */
  private static final int ID_COLUMN_COUNT = 3;

  /** A batch holds its row locks for about 20 ms. */
  private static final int BATCH_ROW_COUNT = 400;

  /** Each row is looked up by itself, so one plan serves every batch. */
  private static final String PLANNER_SETTINGS =
      """
      SELECT set_config('plan_cache_mode', 'force_generic_plan', true), set_config('enable_seqscan', 'off', true),
        set_config('enable_hashjoin', 'off', true), set_config('enable_mergejoin', 'off', true);
      """;

  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String CHECK_VIOLATION = "23514";
  private static final String INVALID_VERSION = "";

  /** A wait for a row's lock is followed by this many times its time without another wait. */
  private static final int WAIT_BREAK_FACTOR = 4;

  /**
   * @param alternatives the row's values in a batch, the preferred ones first
   */
  private record RowUpdate(List<List<@Nullable String>> alternatives, List<String> entryIds) {
    @Nullable String getKey() {
      return alternatives.getFirst().getFirst();
    }
  }

  private final ShapeLayout layout;
  private final String fence;
  private final List<Translation> deferred;
  private final AtomicBoolean metLockedParent = new AtomicBoolean();
  private final UpdateIsolation isolation = new UpdateIsolation();
  private volatile @Nullable ForeignKeyChecks keptKeyChecks;
  private long waitDueNanos = System.nanoTime();

  /** Every update runs after the statement {@code fence}, in the same transaction. */
  RowConverter(ShapeLayout layout, String fence) {
    this.layout = layout;
    this.fence = fence;
    deferred = layout.listTranslations().stream().filter(Translation::isDeferred).toList();
  }

  Counts convertRange(SqlSession session, KeyRange range) {
    return convertRange(session, range, formatPendingCondition());
  }

  /** Converts each row t of {@code range} that meets {@code condition}. */
  Counts convertRange(SqlSession session, KeyRange range, String condition) {
    long rowCount = 0;
    long lostRaceCount = 0;
    for (KeyRange part : range.splitBySize(session, listDeferredSources())) {
      List<RowUpdate> rows =
          session.queryRows(
              "%s %s AND %s"
                  .formatted(
                      formatSelectList("NULL::jsonb", "'{}'"), part.formatClauses(), condition),
              this::refineRow,
              part.listParameters());
      rowCount += rows.size();
      for (List<RowUpdate> batch : Lists.partition(rows, BATCH_ROW_COUNT)) {
        lostRaceCount += updateRows(session, batch, /* waitsForLock= */ false).size();
      }
    }
    return new Counts(rowCount, lostRaceCount);
  }

  /** Returns the condition that a scan must convert row t. */
  String formatPendingCondition() {
    return "(%s OR %s)"
        .formatted(
            layout.formatUnconvertedCondition(),
            new RowStamp(layout).formatUntranslatedCondition());
  }

  /** An update fails if the table has got a key, so only checks of no key can be kept. */
  ForeignKeyChecks getKeyChecks(SqlSession session) {
    ForeignKeyChecks checks = keptKeyChecks;
    if (checks == null) {
      checks = new ForeignKeyChecks(session, layout);
      keptKeyChecks = checks.isEmpty() ? checks : null;
    }
    return checks;
  }

  /**
   * Returns the statements that precede an update. The replica role skips the application's
   * triggers. A crash that loses this commit also loses the later one of the progress.
   */
  String formatPreamble(ForeignKeyChecks keyChecks) {
    return fence
        + UpdateGuards.EXEMPTION
        + """
        SELECT twoshape.try_setting('session_replication_role', 'replica');
        SET LOCAL synchronous_commit = off; SET LOCAL lock_timeout = 0;
        SELECT set_config('twoshape.target_names', ARRAY[%s]::name[]::text, true);
        """
            .formatted(
                Sql.formatList(
                    layout.listTranslations().stream()
                        .flatMap(each -> each.targets().stream())
                        .toList(),
                    column -> Sql.quoteText(column.name())))
        + PLANNER_SETTINGS
        + keyChecks.formatSettings();
  }

  UpdateIsolation getIsolation() {
    return isolation;
  }

  /** Returns whether another transaction has made an update fail, whichever rows it has. */
  static boolean isLostRace(DatabaseException error) {
    return error.getSqlState().equals(LOCK_NOT_AVAILABLE)
        || error.getSqlState().equals(SERIALIZATION_FAILURE);
  }

  static boolean isRowError(DatabaseException error) {
    return error.getSqlState().matches(ROW_ERROR_STATES);
  }

  List<CatalogColumn> listDeferredSources() {
    return deferred.stream().map(translation -> translation.sources().getFirst()).toList();
  }

  /** Converts the rows of {@code entryIds}, and returns how many entries that removed. */
  int convertQueuedRows(SqlSession session, List<String> entryIds) {
    if (entryIds.isEmpty()) {
      return 0;
    }
    List<RowUpdate> rows =
        session.queryRows(
            PLANNER_SETTINGS
                + """
            SELECT * FROM (%s, sum(%s) OVER (ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS twoshape_offset FROM (
              SELECT key, array_agg(DISTINCT id) AS ids, jsonb_object_agg(name, value ORDER BY value -> 0) FILTER (WHERE name IS NOT NULL) AS written_fields
              FROM (SELECT * FROM twoshape.queue WHERE id = ANY (?::uuid[])) AS entries
              LEFT JOIN jsonb_each(written_fields) AS translation (name, value) ON true GROUP BY key) AS queue
            LEFT JOIN LATERAL (SELECT xmin, * FROM %s WHERE %s OFFSET 0) AS t ON true) AS queued_rows
            WHERE coalesce(twoshape_offset, 0) <= %s
            """
                    .formatted(
                        formatSelectList("queue.written_fields", "queue.ids"),
                        KeyRange.formatSize(listDeferredSources()),
                        layout.stored().formatSource(),
                        layout.stored().formatKeyMatch("queue.key"),
                        KeyRange.FETCHED_BYTES_MAX),
            this::refineRow,
            entryIds);
    List<RowUpdate> queued = updateRows(session, rows, /* waitsForLock= */ false);
    return rows.stream().mapToInt(row -> row.entryIds().size()).sum()
        - queued.size()
        + (updateLockedRow(session, queued) ? 1 : 0);
  }

  /**
   * Clients can keep a row locked without a break, so one of {@code rows} gets a transaction of its
   * own that waits. Returns whether that has converted it.
   */
  private boolean updateLockedRow(SqlSession session, List<RowUpdate> rows) {
    long startNanos = System.nanoTime();
    if (rows.isEmpty() || startNanos - waitDueNanos < 0) {
      return false;
    }
    RowUpdate row = rows.get(ThreadLocalRandom.current().nextInt(rows.size()));
    boolean isConverted = updateRows(session, List.of(row), /* waitsForLock= */ true).isEmpty();
    long endNanos = System.nanoTime();
    waitDueNanos = endNanos + WAIT_BREAK_FACTOR * (endNanos - startNanos);
    return isConverted;
  }

  /** Returns whether a locked parent has made it queue a row again, since the last call. */
  boolean pollLockedParent() {
    return metLockedParent.getAndSet(false);
  }

  boolean isFor(ShapeLayout otherLayout, String otherFence) {
    return layout.equals(otherLayout) && fence.equals(otherFence);
  }

  private String formatSelectList(String writtenFields, String entryIds) {
    String fetchedFields = FetchedText.formatValue(writtenFields);
    return "SELECT twoshape.escape_key(%s), CASE WHEN t.xmin IS NOT NULL THEN %s END, %s, %s::text[]"
            .formatted(
                layout.stored().formatQueueKey("t"), formatVersion(), fetchedFields, entryIds)
        + deferred.stream()
            .map(
                translation ->
                    ", %s, ARRAY(SELECT jsonb_array_elements_text(%s -> '%s'))"
                        .formatted(
                            FetchedText.formatValue(
                                "t." + translation.sources().getFirst().quoteName()),
                            fetchedFields,
                            translation.origin().name()))
            .collect(Collectors.joining());
  }

  /** Java's values depend only on the texts, so an update of other columns keeps the version. */
  private String formatVersion() {
    return deferred.isEmpty()
        ? "'0'::text"
        : "to_hex(hash_array_extended(%s, 0))"
            .formatted(CatalogColumn.formatTextArray("t", listDeferredSources()));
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

  /**
   * Returns the rows that were queued again, with their new entries. Bisects a batch in which a row
   * fails. With {@code waitsForLock}, {@code rows} must have one element.
   */
  private List<RowUpdate> updateRows(
      SqlSession session, List<RowUpdate> rows, boolean waitsForLock) {
    if (rows.isEmpty()) {
      return List.of();
    }
    RowUpdate first = rows.getFirst();
    Stream<?> arrays =
        Stream.concat(
            IntStream.range(0, first.alternatives().getFirst().size())
                .mapToObj(
                    index ->
                        rows.stream()
                            .map(row -> row.alternatives().getFirst().get(index))
                            .toList()),
            Stream.of(rows.stream().flatMap(row -> row.entryIds().stream()).toList()));
    try {
      ForeignKeyChecks keyChecks = getKeyChecks(session);
      // Queueing a row again updates none, so that runs at the session's level and cannot lose a
      // race.
      boolean onlyQueues = INVALID_VERSION.equals(first.alternatives().getFirst().get(1));
      String sql =
          formatPreamble(keyChecks)
              + (waitsForLock ? formatLockWait() : "")
              + formatUpdate(keyChecks);
      SqlSession.RowMapper<List<RowUpdate>> mapper = result -> readQueuedRows(result, rows);
      Object[] parameters =
          Stream.concat(waitsForLock ? Stream.of(first.getKey()) : Stream.empty(), arrays)
              .toArray();
      return (onlyQueues
              ? session.queryRows(sql, mapper, parameters)
              : isolation.runUpdate(session, layout.stored().quoteName(), sql, mapper, parameters))
          .getFirst();
    } catch (DatabaseException e) {
      keptKeyChecks = null;
      boolean isLocked = isLostRace(e);
      if (!isLocked && !isRowError(e)) {
        throw e;
      }
      if (rows.size() > 1) {
        return Lists.partition(rows, Math.ceilDiv(rows.size(), 2)).stream()
            .flatMap(half -> updateRows(session, half, waitsForLock).stream())
            .toList();
      }
      if (isLocked) {
        // No row has this version, so the statement queues it again, as it does a changed row.
        List<@Nullable String> values = new ArrayList<>(first.alternatives().getFirst());
        if (INVALID_VERSION.equals(values.set(1, INVALID_VERSION))) {
          throw e;
        }
        metLockedParent.set(true);
        return updateRows(
            session,
            List.of(new RowUpdate(List.of(values), first.entryIds())),
            /* waitsForLock= */ false);
      }
      if (first.alternatives().size() > 1) {
        return updateRows(
            session,
            List.of(
                new RowUpdate(
                    first.alternatives().subList(1, first.alternatives().size()),
                    first.entryIds())),
            waitsForLock);
      }
      session.execute(
          fence
              + "DELETE FROM twoshape.queue WHERE id = ANY (?::uuid[]); SELECT twoshape.enqueue_row(?, twoshape.unescape_key(?::jsonb), ?, NULL, ?)",
          first.entryIds(),
          layout.migration().attempt(),
          first.getKey(),
          UPDATE_FAILURE
              + e.getSqlState()
              + (e.getSqlState().equals(CHECK_VIOLATION)
                  ? "; correct the row, or drop the CHECK and add it as NOT VALID from dual-shape on"
                  : ""),
          layout.table().id());
      return List.of();
    }
  }

  private static List<RowUpdate> readQueuedRows(ResultSet result, List<RowUpdate> rows)
      throws SQLException {
    List<String> keys = SqlSession.readTexts(result, 1);
    List<String> entryIds = SqlSession.readTexts(result, 2);
    return rows.stream()
        .filter(row -> keys.contains(row.getKey()))
        .map(
            row ->
                new RowUpdate(
                    row.alternatives(), List.of(entryIds.get(keys.indexOf(row.getKey())))))
        .toList();
  }

  private String formatLockWait() {
    return "SELECT twoshape.wait_for_row(t.tableoid, t.ctid) FROM (SELECT twoshape.unescape_key(?::jsonb)) AS batch (key), %s WHERE %s;\n"
        .formatted(layout.stored().formatSource(), layout.stored().formatKeyMatch("batch.key"));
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
      String unlessWritten = "%s = CASE WHEN %s THEN %s ELSE %s END";
      valueNames.append(", value_").append(valueCount);
      assignments.add(
          unlessWritten.formatted(
              origin, isWritten, recheck, "batch.value_" + valueCount++ + "::bigint"));
      List<String> values = new ArrayList<>();
      for (CatalogColumn target : translation.targets()) {
        valueNames.append(", value_").append(valueCount);
        values.add("batch.value_" + valueCount++);
        // Java has got null for a text that it cannot read.
        String value =
            values.size() < translation.targets().size()
                ? values.getLast()
                : "CASE WHEN num_nonnulls(%s) = 0 THEN t.%s ELSE %s END"
                    .formatted(
                        String.join(", ", values),
                        translation.sources().getFirst().quoteName(),
                        values.getLast());
        assignments.add(
            unlessWritten.formatted(
                target.quoteName(), isWritten, "t." + target.quoteName(), value));
      }
    }
    List<CatalogColumn> key = layout.stored().key();
    return """
        WITH batch (key, version, written_fields%1$s) AS (
          SELECT twoshape.unescape_key(key), version, written_fields%1$s
          FROM unnest(?::jsonb[], ?::text[], ?::jsonb[]%2$s) AS item (key, version, written_fields%1$s) WHERE version IS NOT NULL),
        unchanged AS (SELECT batch.*, t.* FROM batch, LATERAL (
          SELECT t.tableoid, t.ctid, %8$s FROM %3$s WHERE %4$s AND %12$s = batch.version OFFSET 0) AS t (leaf_id, row_id, %9$s)),
        locked AS MATERIALIZED (SELECT * FROM unchanged
          WHERE ((leaf_id, row_id) IN (SELECT leaf_id, twoshape.lock_rows(leaf_id, array_agg(row_id)) FROM unchanged GROUP BY leaf_id)) IS TRUE),
        updated AS (UPDATE %3$s SET %5$s FROM locked AS batch WHERE (%8$s) = (%9$s) RETURNING batch.key%10$s),
        dequeued AS (DELETE FROM twoshape.queue WHERE id = ANY (?::uuid[])),
        queued AS (INSERT INTO twoshape.queue (attempt, key, written_fields, table_number) SELECT %6$s, key, written_fields, %11$s FROM batch WHERE key NOT IN (SELECT key FROM updated) RETURNING id, key)
        SELECT coalesce(array_agg(twoshape.escape_key(key)::text), '{}'), coalesce(array_agg(id::text), '{}'), twoshape.raise_if_present(coalesce(twoshape.find_disabled_trigger(%7$s), twoshape.find_fired_trigger(%7$s))) FROM queued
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
            layout.table().id(),
            formatVersion());
  }
}
