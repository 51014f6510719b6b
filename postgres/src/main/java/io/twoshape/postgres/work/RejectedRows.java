package io.twoshape.postgres.work;

import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.function.LongSupplier;

/** The owner may drop the constraint that has rejected a row, instead of correcting the row. */
final class RejectedRows {
  private final LongSupplier databaseVersion;
  private long checkedVersion = -1;
  private List<String> constraintIds = List.of();

  /** See {@link WorkAssignment#databaseVersion}. */
  RejectedRows(LongSupplier databaseVersion) {
    this.databaseVersion = databaseVersion;
  }

  /** Queues the rejected rows again, if the tables' constraints may have changed. */
  void retryRows(SqlSession session, List<ShapeLayout> layouts, String fence) {
    long version = databaseVersion.getAsLong();
    if (version == checkedVersion) {
      return;
    }
    List<String> constraints =
        session.queryTexts(
            """
            SELECT DISTINCT objid FROM unnest(?::regclass[]) AS table_id, twoshape.list_partition_tree(table_id) AS relation
            JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = relation ORDER BY 1
            """,
            layouts.stream().map(layout -> layout.stored().quoteName()).toList());
    if (!constraints.equals(constraintIds)
        && session.queryBoolean(
            "SELECT EXISTS (SELECT FROM twoshape.queue WHERE starts_with(failure, ?))",
            RowConverter.UPDATE_FAILURE)) {
      // The queue's cursor has passed the old ids.
      session.execute(
          fence
              + "UPDATE twoshape.queue SET id = DEFAULT, failure = NULL WHERE starts_with(failure, ?)",
          RowConverter.UPDATE_FAILURE);
    }
    constraintIds = constraints;
    checkedVersion = version;
  }
}
