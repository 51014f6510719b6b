package io.twoshape.postgres;

import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Inserts, updates and deletes rows of tables with the columns id and amount, until it is closed.
 */
final class TableWriter implements AutoCloseable {
  private final FutureTask<Boolean> task;
  private volatile boolean closed;

  TableWriter(SqlSession session, List<String> tables, String extraWrite) {
    task =
        new FutureTask<>(
            () -> {
              try (session) {
                while (!closed) {
                  writeTables(session, tables, extraWrite);
                  Thread.sleep(10);
                }
              }
              return true;
            });
    Thread.startVirtualThread(task);
  }

  static void writeTables(SqlSession session, List<String> tables, String extraWrite) {
    for (String table : tables) {
      session.execute(
          """
          INSERT INTO %1$s (id, amount) SELECT greatest(max(id), 0) + generate_series(1, 2), 0 FROM %1$s;
          UPDATE %1$s SET amount = amount + 1 WHERE id = 0 OR id = (SELECT max(id) FROM %1$s);
          DELETE FROM %1$s WHERE id = (SELECT min(id) FROM %1$s WHERE id > 0)
          """
              .formatted(table));
    }
    session.execute(extraWrite);
  }

  /** Throws if a write has failed. */
  @Override
  public void close() throws ExecutionException {
    closed = true;
    try {
      var _ = task.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
