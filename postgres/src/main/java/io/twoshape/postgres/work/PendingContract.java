package io.twoshape.postgres.work;

import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.term.Orders;

/**
 * A database refuses a committed contract while rows await their conversion or refinement. It is
 * then still at the previous epoch, where that work must finish with the source shape closed.
 */
public final class PendingContract {
  private PendingContract() {}

  /** Returns the orders for that work, or {@code orders} if they are not those of a contract. */
  public static Orders rewindOrders(Orders orders) {
    Epoch epoch = orders.epoch();
    Table contracted =
        Transitions.findChangingTable(epoch)
            .filter(
                table ->
                    table.migration() != null
                        && table.migration().stage() == Migration.Stage.CONTRACTED)
            .orElse(null);
    if (contracted == null) {
      return orders;
    }
    WorkOrder work = orders.work();
    return new Orders(
        new Epoch(
            epoch.number() - 1,
            Phase.SITE_CUTOVER,
            epoch.primarySite(),
            epoch.primarySince(),
            false,
            epoch.replicating(),
            Phase.SITE_CUTOVER,
            epoch.tables().stream()
                .map(
                    table ->
                        table.equals(contracted) ? table.withStage(Migration.Stage.FLIPPED) : table)
                .toList()),
        new WorkOrder(
            epoch.number() - 1,
            work.tableId(),
            0,
            0,
            false,
            0,
            work.priority(),
            ShapeScripts.SOURCE_FENCE_ID,
            work.lastId()),
        orders.refreshId());
  }
}
