package io.twoshape.postgres.copy;

import com.google.common.util.concurrent.AtomicLongMap;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Freezes the copied pages of a large table while they are new. After a checkpoint, verification
 * and then autovacuum would each log and write every page again. VACUUM skips the pages that it has
 * frozen before. It is thread-safe.
 */
final class StandbyVacuum {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyVacuum.class);

  /** A table is vacuumed again once this much more of it has been copied. */
  private static final long INTERVAL_BYTES = 64 << 20;

  private final AtomicLongMap<String> newBytesByTable = AtomicLongMap.create();
  private final Semaphore permit = new Semaphore(1);

  /**
   * Counts {@code range}, and vacuums its table if that is due and no other worker is vacuuming.
   */
  void addRange(SqlSession standby, PageRange range) {
    String tableName = range.table().name();
    long byteCount = (range.end() - range.start()) * range.table().pageBytes();
    if (newBytesByTable.addAndGet(tableName, byteCount) < INTERVAL_BYTES || !permit.tryAcquire()) {
      return;
    }
    try {
      newBytesByTable.remove(tableName);
      standby.execute("VACUUM (FREEZE, SKIP_LOCKED, INDEX_CLEANUP off, TRUNCATE off) " + tableName);
    } catch (DatabaseException e) {
      // The next range reports a dropped table or a lost connection.
      LOG.debug("the vacuum of table {} failed", tableName, e);
    } finally {
      permit.release();
    }
  }
}
