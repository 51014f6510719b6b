package io.twoshape.postgres.work;

import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.term.Orders;
import java.util.List;

/**
 * A database refuses a committed dual-shape or contract while rows await their conversion, and a
 * contract also until their refinement. It is then still at the previous epoch, where that work
 * must finish.
 */
public final class PendingEpoch {
  private PendingEpoch() {}

  /** Returns the orders for that work, or {@code orders} if their epoch awaits none. */
  public static Orders rewindOrders(Orders orders, boolean isInstalled) {
    Table table = Transitions.findChangingTable(orders.epoch()).orElse(null);
    if (table == null || table.migration() == null) {
      return orders;
    }
    if (table.migration().stage() == Migration.Stage.CONTRACTED) {
      // The source shape is closed meanwhile, so no throttle applies.
      return createOrders(
          orders, Phase.SITE_CUTOVER, Migration.Stage.FLIPPED, 0, ShapeScripts.SOURCE_FENCE_ID);
    }
    return orders.epoch().phase() == Phase.DUAL_SHAPE && !isInstalled
        ? createOrders(
            orders, Phase.EXPAND, Migration.Stage.EXPANDED, orders.work().rowsPerSecondMax(), 0)
        : orders;
  }

  private static Orders createOrders(
      Orders orders,
      Phase phase,
      Migration.Stage stage,
      double rowsPerSecondMax,
      long lossFenceId) {
    Epoch epoch = orders.epoch();
    WorkOrder work = orders.work();
    List<Table> changing = Transitions.listChangingTables(epoch);
    return new Orders(
        new Epoch(
            epoch.number() - 1,
            phase,
            epoch.primarySite(),
            epoch.primarySince(),
            false,
            epoch.replicating(),
            phase,
            epoch.tables().stream()
                .map(table -> changing.contains(table) ? table.withStage(stage) : table)
                .toList()),
        new WorkOrder(
            epoch.number() - 1,
            work.tableId(),
            0,
            0,
            false,
            rowsPerSecondMax,
            work.priority(),
            lossFenceId,
            work.lastId()),
        orders.refreshId());
  }
}
