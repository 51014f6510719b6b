package io.twoshape.postgres.replication;

import io.twoshape.postgres.sql.SqlSession;

/** Keeps the driver from changing which tables the standby has while a file runs. */
public final class DdlLock {
  /** A step of the driver. */
  public interface Action {
    void run() throws InterruptedException;
  }

  private DdlLock() {}

  /** Runs {@code action} and returns true, unless a file is running in {@code primary}. */
  public static boolean tryExcludingFiles(SqlSession primary, Action action)
      throws InterruptedException {
    if (!primary.queryBoolean("SELECT pg_try_advisory_lock_shared(twoshape.get_ddl_lock_id())")) {
      return false;
    }
    boolean isReleased = false;
    try {
      action.run();
      primary.execute("SELECT pg_advisory_unlock_shared(twoshape.get_ddl_lock_id())");
      isReleased = true;
      return true;
    } finally {
      if (!isReleased) {
        primary.close();
      }
    }
  }
}
