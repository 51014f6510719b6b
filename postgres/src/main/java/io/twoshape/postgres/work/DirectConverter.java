package io.twoshape.postgres.work;

import io.twoshape.plan.operation.Direction;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.shape.RowStamp;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.shape.UpdateGuards;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts the rows that no trigger has seen, by storing their final values. That skips the row
 * trigger and the lookups by key. It leaves every other row, and every batch that fails, to a
 * {@link RowConverter}. See journal/postgres-direct-conversion.md.
 */
final class DirectConverter {
  /** Bounds a batch's memory. Longer text is read in batches of a limited size. */
  static final int TEXT_BYTES_MAX = 512;

  /**
   * One partition's rows of a range. A table rewrite keeps a row's xmin and changes its ctid, so
   * only together with {@code filenode} do they identify a version.
   *
   * @param pendingCount the rows that need a conversion, of which the batch has {@code rowCount}
   * @param parameters an array of ctids, one of xmins, and then the values of each deferred target
   */
  private record Batch(
      long leafId,
      String tableName,
      long filenode,
      long pendingCount,
      int rowCount,
      List<@Nullable String> parameters) {}

  /** A batch holds its row locks for about half of this time. */
  private static final Duration BATCH_TIME = Duration.ofMillis(40);

  private static final int BATCH_ROW_COUNT_MIN = 1000;
  private static final int BATCH_ROW_COUNT_MAX = 4000;
  private static final int RANGE_ROW_COUNT_MAX = 16_000;

  private final ShapeLayout layout;
  private final RowConverter rowConverter;
  private final List<Translation> deferred;
  private final String selectList;
  private final String assignments;
  private final AtomicInteger batchCountMax = new AtomicInteger(1);

  DirectConverter(ShapeLayout layout, RowConverter rowConverter) {
    this.layout = layout;
    this.rowConverter = rowConverter;
    deferred = layout.listTranslations().stream().filter(Translation::isDeferred).toList();
    selectList = formatSelectList();
    assignments = formatAssignments();
  }

  /** Returns a size for ranges like those so far, which have one batch for each partition. */
  RangeWorkers.RangeSize getRangeSize() {
    int batchCount = batchCountMax.get();
    return new RangeWorkers.RangeSize(
        BATCH_TIME.multipliedBy(batchCount),
        Math.min(RANGE_ROW_COUNT_MAX, batchCount * BATCH_ROW_COUNT_MIN),
        Math.min(RANGE_ROW_COUNT_MAX, batchCount * BATCH_ROW_COUNT_MAX),
        false);
  }

  RowConverter.Counts convertRange(SqlSession session, KeyRange range) {
    if (layout.listTranslations().isEmpty()) {
      return rowConverter.convertRange(session, range);
    }
    List<Batch> batches =
        session.queryRows(
            """
            SELECT t.tableoid, twoshape.get_accessible_table(t.tableoid), pg_relation_filenode(t.tableoid), count(*), %s
            %s AND %s GROUP BY t.tableoid
            """
                .formatted(
                    selectList, range.formatClauses(), rowConverter.formatPendingCondition()),
            this::readBatch,
            range.listParameters());
    batchCountMax.accumulateAndGet(batches.size(), Math::max);
    long convertedCount = batches.stream().mapToLong(batch -> writeBatch(session, batch)).sum();
    RowConverter.Counts others =
        convertedCount == batches.stream().mapToLong(Batch::pendingCount).sum()
            ? new RowConverter.Counts(0, 0)
            : rowConverter.convertRange(session, range);
    return new RowConverter.Counts(convertedCount + others.rowCount(), others.lostRaceCount());
  }

  private String formatSelectList() {
    List<String> texts =
        deferred.stream().map(each -> "t." + each.sources().getFirst().quoteName()).toList();
    String filter =
        " FILTER (WHERE t.%s = '' AND num_nonnulls(%s) = 0 AND %s)"
            .formatted(
                RowStamp.COLUMN.quoteName(),
                Sql.formatList(
                    layout.listTranslations(),
                    each ->
                        "t."
                            + each.origin().quoteName()
                            + ", "
                            + CatalogColumn.formatReferences("t", each.targets())),
                FetchedText.formatCondition(rowConverter.listDeferredSources(), TEXT_BYTES_MAX));
    return "count(*)%1$s, array_agg(t.ctid)%1$s::text, array_agg(t.xmin)%1$s::text"
            .formatted(filter)
        + texts.stream()
            .map(text -> ", coalesce(array_agg(%s::text)%s, '{}')".formatted(text, filter))
            .collect(Collectors.joining());
  }

  private Batch readBatch(ResultSet row) throws SQLException {
    List<@Nullable String> parameters = new ArrayList<>();
    parameters.add(row.getString(6));
    parameters.add(row.getString(7));
    int column = 8;
    for (Translation translation : deferred) {
      List<List<@Nullable String>> values =
          Arrays.stream((String[]) row.getArray(column++).getArray())
              .map(translation::refineText)
              .toList();
      for (int index = 0; index < translation.targets().size(); index++) {
        for (List<@Nullable String> targets : values) {
          parameters.add(targets.get(index));
        }
      }
    }
    return new Batch(
        row.getLong(1),
        row.getString(2),
        row.getLong(3),
        row.getLong(4),
        row.getInt(5),
        parameters);
  }

  /** Returns the number of rows converted. It skips a row that has changed or is locked. */
  private long writeBatch(SqlSession session, Batch batch) {
    if (batch.rowCount() == 0) {
      return 0;
    }
    ForeignKeyChecks keyChecks = rowConverter.getKeyChecks(session);
    try {
      return rowConverter
          .getIsolation()
          .runUpdate(
              session,
              batch.tableName(),
              rowConverter.formatPreamble(keyChecks)
                  + UpdateGuards.FINAL_VALUES
                  + "SELECT row_count FROM twoshape.try_statement(%s, ?) AS result (row_count bigint)"
                      .formatted(Sql.quoteText(formatUpdate(batch, keyChecks))),
              row -> row.getLong(1),
              batch.parameters())
          .getFirst();
    } catch (DatabaseException e) {
      // A deferred constraint fails at the commit.
      if (RowConverter.isRowError(e) || RowConverter.isLostRace(e)) {
        return 0;
      }
      throw e;
    }
  }

  /**
   * Without LOCK, the statement would take a weaker lock first, and could deadlock with DDL. A
   * trigger of another release would not skip a row, and would change its origin.
   */
  private String formatUpdate(Batch batch, ForeignKeyChecks keyChecks) {
    StringBuilder arrays = new StringBuilder("$1[1]::tid[], $1[2]::xid[]");
    StringBuilder names = new StringBuilder("row_id, version");
    int valueCount = deferred.stream().mapToInt(each -> each.targets().size()).sum();
    for (int index = 0; index < valueCount; index++) {
      int offset = 2 + index * batch.rowCount();
      arrays.append(", $1[%s:%s]".formatted(offset + 1, offset + batch.rowCount()));
      names.append(", value_").append(index);
    }
    return """
        LOCK %3$s IN ROW EXCLUSIVE MODE;
        WITH batch AS MATERIALIZED (
          SELECT item.* FROM unnest(%1$s) AS item (%2$s)
          JOIN %3$s AS t ON t.ctid = item.row_id AND t.xmin = item.version AND t.tableoid = %4$s
          WHERE pg_relation_filenode(%4$s) = %5$s AND twoshape.accepts_final_values(%6$s)
            AND NOT twoshape.writes_unique_column(%4$s)
          FOR NO KEY UPDATE OF t SKIP LOCKED),
        updated AS (
          UPDATE %3$s AS t SET %7$s FROM batch WHERE t.ctid = batch.row_id AND t.tableoid = %4$s
          RETURNING CASE WHEN t.%8$s IS DISTINCT FROM %9$s THEN twoshape.require_value(nullif(t.%8$s, t.%8$s)) END%10$s)
        SELECT count(*) FROM updated
        """
        .formatted(
            arrays,
            names,
            (layout.stored().partitioned() ? "" : "ONLY ") + batch.tableName(),
            batch.leafId() + "::oid",
            batch.filenode(),
            Sql.quoteText(batch.tableName()),
            assignments,
            layout.listTranslations().getFirst().origin().quoteName(),
            layout.migration().attempt(),
            keyChecks.formatChecks());
  }

  /**
   * The stamp hashes the stored values, so it needs the targets' casts. The assignments must not
   * use those, since a cast truncates a value that an assignment refuses.
   */
  private String formatAssignments() {
    List<CatalogColumn> targets = new ArrayList<>();
    List<String> values = new ArrayList<>();
    int valueCount = 0;
    for (Translation translation : layout.listTranslations()) {
      for (CatalogColumn target : translation.targets()) {
        targets.add(target);
        values.add(
            (translation.isDeferred()
                    ? "batch.value_" + valueCount++
                    : layout.createFunctions(translation).formatOutput(Direction.UP, target, "t"))
                + " AS "
                + target.quoteName());
      }
    }
    List<String> targetNames = targets.stream().map(CatalogColumn::name).toList();
    return "(%s, %s) = (SELECT computed.*, %s FROM (SELECT %s OFFSET 0) AS computed, LATERAL (SELECT %s) AS stored), %s"
        .formatted(
            Sql.formatList(targets, CatalogColumn::quoteName),
            RowStamp.COLUMN.quoteName(),
            new RowStamp(layout).formatValue("stored"),
            String.join(", ", values),
            Sql.formatList(
                layout.stored().columns(),
                column ->
                    targetNames.contains(column.name())
                        ? "CAST(computed.%1$s AS %2$s) AS %1$s"
                            .formatted(column.quoteName(), column.type())
                        : "t." + column.quoteName()),
            Sql.formatList(
                layout.listTranslations(),
                each -> each.origin().quoteName() + " = " + layout.migration().attempt()));
  }
}
