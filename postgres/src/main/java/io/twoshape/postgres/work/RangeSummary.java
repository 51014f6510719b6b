package io.twoshape.postgres.work;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.spi.TextFields;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.Translation;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one aggregate query finds out about a range of the migrating table. It can only confirm that
 * every row is valid. Otherwise {@link ShapeVerifier} inspects each one, and names the first.
 *
 * @param findings empty unless every row is confirmed
 */
record RangeSummary(RowDigest digest, Optional<Findings> findings) {
  /** The binary form of an array starts with three integers, and two for each dimension. */
  private static final int ARRAY_HEADER_BYTES = 7 * Integer.BYTES;

  /** Returns empty if an expression fails on a row. Only {@code hashesRows} gives a hash sum. */
  static Optional<RangeSummary> querySummary(
      SqlSession session, ShapeLayout layout, KeyRange range, boolean hashesRows) {
    StringBuilder states = new StringBuilder();
    StringBuilder isLossy = new StringBuilder("false");
    StringBuilder isSuspect = new StringBuilder(layout.formatUnconvertedCondition());
    StringBuilder splitAggregates = new StringBuilder();
    List<Translation> deferred = new ArrayList<>();
    for (Translation translation : layout.listTranslations()) {
      String state = ShapeLayout.COLUMN_PREFIX + "state_" + translation.index();
      states.append(
          ", %s AS %s"
              .formatted(layout.createFunctions(translation).formatQuickInspection("t"), state));
      isLossy.append(" OR ").append(state).append(" = 'lossy'");
      isSuspect.append(" OR ").append(state).append(" = 'invalid'");
      if (translation.isDeferred()) {
        deferred.add(translation);
        splitAggregates.append(formatSplitAggregates(translation));
      }
    }
    String query =
        """
        SELECT %s, count(*) FILTER (WHERE %s), count(*) FILTER (WHERE %s)%s
        FROM (SELECT t.*%s %s OFFSET 0) AS t
        """
            .formatted(
                hashesRows ? RowDigest.formatAggregates(range.table()) : "count(*), NULL::text",
                isLossy,
                isSuspect,
                splitAggregates,
                states,
                range.formatClauses(index -> "$1[" + (index + 1) + "]"));
    StringBuilder columns = new StringBuilder();
    deferred.forEach(
        each ->
            columns.append(
                ", unparsed_%1$s bigint, derived_%1$s bigint, texts_%1$s bytea"
                    .formatted(each.index())));
    return session
        .queryRows(
            """
            SELECT * FROM twoshape.try_statement(?, ?)
            AS result (row_count bigint, hash_sum text, lossy_count bigint, suspect_count bigint%s)
            WHERE row_count IS NOT NULL
            """
                .formatted(columns),
            row -> readSummary(row, deferred),
            query,
            List.of(range.listParameters()))
        .stream()
        .findFirst();
  }

  /** Only Java can check a split. One array of all rows costs much less than a result row each. */
  private static String formatSplitAggregates(Translation translation) {
    List<CatalogColumn> columns = translation.listColumns();
    return """
        , count(t.%1$s), count(*) FILTER (WHERE t.%2$s > 0),
        array_send(array_agg(ARRAY[%3$s]) FILTER (WHERE t.%2$s > 0 AND %4$s))
        """
        .formatted(
            columns.getLast().quoteName(),
            translation.origin().quoteName(),
            Sql.formatList(columns, each -> "t." + each.quoteName() + "::text COLLATE \"C\""),
            KeyRange.formatSize(columns) + " <= " + 2 * DirectConverter.TEXT_BYTES_MAX);
  }

  private static RangeSummary readSummary(ResultSet row, List<Translation> deferred)
      throws SQLException {
    boolean isConfirmed = row.getLong(4) == 0;
    long unparsedCount = 0;
    int column = 5;
    for (Translation translation : deferred) {
      unparsedCount += row.getLong(column++);
      long derivedCount = row.getLong(column++);
      isConfirmed &= countValidSplits(translation, row.getBytes(column++)) == derivedCount;
    }
    return new RangeSummary(
        new RowDigest(row.getLong(1), row.getString(2)),
        isConfirmed
            ? Optional.of(new Findings(row.getLong(1), unparsedCount, row.getLong(3), ""))
            : Optional.empty());
  }

  private static long countValidSplits(Translation translation, byte @Nullable [] array) {
    if (array == null) {
      return 0;
    }
    ByteBuffer input = ByteBuffer.wrap(array).position(ARRAY_HEADER_BYTES);
    TextFields stored = new TextFields();
    TextFields expected = new TextFields();
    long validCount = 0;
    while (input.hasRemaining()) {
      ByteSlice text = readElement(array, input);
      stored.reset(ByteSlice.of(array));
      for (int index = 0; index < translation.targets().size(); index++) {
        ByteSlice field = readElement(array, input);
        if (field == null) {
          stored.add(null);
        } else {
          stored.add(array, field.getOffset(), field.getLength());
        }
      }
      validCount += isValidSplit(translation, text, stored, expected) ? 1 : 0;
    }
    return validCount;
  }

  private static boolean isValidSplit(
      Translation translation, @Nullable ByteSlice text, TextFields stored, TextFields expected) {
    if (text == null) {
      return !stored.hasText();
    }
    if (stored.get(stored.getCount() - 1) == null) {
      translation.refineText(text, expected);
    } else {
      translation.keepUnparsed(text, expected);
    }
    for (int index = 0; index < stored.getCount(); index++) {
      ByteSlice left = stored.get(index);
      ByteSlice right = expected.get(index);
      if (left == null ? right != null : right == null || !left.contentEquals(right)) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable ByteSlice readElement(byte[] array, ByteBuffer input) {
    int length = input.getInt();
    if (length < 0) {
      return null;
    }
    ByteSlice element = ByteSlice.of(array, input.position(), length);
    input.position(input.position() + length);
    return element;
  }
}
