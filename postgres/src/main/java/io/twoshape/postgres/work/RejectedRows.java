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

  /** Queues the rejected rows again, if the table's constraints may have changed. */
  void retryRows(SqlSession session, ShapeLayout layout, String fence) {
    long version = databaseVersion.getAsLong();
    if (version == checkedVersion) {
      return;
    }
    List<String> constraints =
        session.queryTexts(
            """
            SELECT DISTINCT objid FROM twoshape.list_partition_tree(?::regclass) AS relation
            JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = relation ORDER BY 1
            """,
            layout.stored().quoteName());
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
