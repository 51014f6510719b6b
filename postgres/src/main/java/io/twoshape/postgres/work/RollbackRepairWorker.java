package io.twoshape.postgres.work;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.BypassRecord;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.upgrade.StampUpgrade;
import java.time.Duration;
import java.util.List;

/**
 * Scans a rolled-back table that has a {@link BypassRecord}, so that the old shape gets each
 * new-shape write before a discard drops it.
 */
final class RollbackRepairWorker extends Reconciler {
  private static final int RANGE_ROW_COUNT = 1000;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private List<Object> cursorScope = List.of();
  private List<String> cursor = List.of();

  RollbackRepairWorker(ShardTerm term) {
    super(term, Duration.ofMinutes(1));
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    if (!epoch.sealed()
        && !orders.work().paused()
        && epoch.tables().stream().anyMatch(Table::isRolledBack)) {
      SqlSession session = getSharedSession(epoch.primarySite());
      for (ShapeLayout layout : ShapeLayout.listInstalled(session, epoch)) {
        long bypassCount = new BypassRecord(layout).queryBypassCount(session);
        if (layout.table().isRolledBack() && bypassCount > 0 && !StampUpgrade.isPending(layout)) {
          return repairRange(getSession(epoch.primarySite()), layout, epoch, bypassCount);
        }
      }
    }
    closeSessions();
    return IDLE_DELAY;
  }

  private Duration repairRange(
      SqlSession session, ShapeLayout layout, Epoch epoch, long bypassCount) {
    List<Object> scope =
        List.of(layout.table(), layout.stored().key(), epoch.primarySite(), bypassCount);
    if (!scope.equals(cursorScope)) {
      cursorScope = scope;
      cursor = List.of();
    }
    String fence = term.formatFence(epoch);
    String triggerCheck =
        "SELECT twoshape.raise_if_present(twoshape.find_disabled_trigger(?::regclass))";
    session.execute(triggerCheck, layout.stored().quoteName());
    KeyRange range = KeyRange.findNext(session, layout.stored(), cursor, RANGE_ROW_COUNT);
    // Nothing reads the queue after a rollback, so a range with a locked row is repeated.
    if (new RowConverter(layout, fence)
            .convertRange(session, range, new BypassRecord(layout).formatRepairCondition())
            .lostRaceCount()
        > 0) {
      return RETRY_INTERVAL;
    }
    cursor = range.end();
    if (cursor.isEmpty()) {
      session.execute(fence + new BypassRecord(layout).formatDeletion(bypassCount));
    }
    return Duration.ZERO;
  }
}
