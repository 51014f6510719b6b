package io.twoshape.postgres.shape;

import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.Optional;

/**
 * The exclusive lock on a migrating table. Clients queue behind the request, so it waits only for
 * twoshape.control.lock_timeout_ms.
 */
public final class TableLock {
  /** A start retries, so one successful probe in this time suffices. */
  private static final Duration START_PROBE_DURATION = Duration.ofSeconds(3);

  private TableLock() {}

  /** Returns a holder that would make a request time out now. No client waits for this probe. */
  public static Optional<String> findHolder(SqlSession session, CatalogTable table) {
    return Optional.ofNullable(
        session
            .queryTexts("SELECT twoshape.probe_table_lock(to_regclass(?))", table.quoteName())
            .getFirst());
  }

  /** Returns the message for a result of {@link #findHolder}, with the remedy. */
  public static String describeContention(CatalogTable table, String holder) {
    return Check.TABLE_LOCK.createFinding(table.quoteName(), holder, "").formatLine();
  }

  /** Returns why a start would stay pending. */
  public static Optional<Finding> findStartBlocker(SqlSession session, CatalogTable table) {
    if (!session.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_locks WHERE coalesce(pg_partition_root(relation), relation) = ?::regclass)",
        table.quoteName())) {
      return Optional.empty();
    }
    boolean created = DriverSchema.isCreated(session);
    return session.callAndRollBack(
        () -> {
          if (!created) {
            session.execute(DriverSchema.formatCreation("", 0, 0, true));
          }
          long startNanos = System.nanoTime();
          Optional<String> holder;
          do {
            holder = findHolder(session, table);
          } while (holder.isPresent()
              && System.nanoTime() - startNanos < START_PROBE_DURATION.toNanos());
          return holder.map(
              name ->
                  Check.TABLE_LOCK.createFinding(
                      table.quoteName(),
                      name,
                      created
                          ? ""
                          : ", whose first value you set with "
                              + DriverSchema.LOCK_TIMEOUT_EXAMPLE));
        });
  }

  static String formatLock(ShapeLayout layout) {
    return formatLock(layout.stored().quoteName(), layout.quoteViewName());
  }

  public static String formatLock(String table, String view) {
    return "SELECT twoshape.lock_table(%s, %s);\n"
        .formatted(Sql.quoteText(table), Sql.quoteText(view));
  }
}
