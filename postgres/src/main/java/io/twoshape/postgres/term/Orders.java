package io.twoshape.postgres.term;

import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import java.util.Optional;

/**
 * What the orchestrator has last asked for.
 *
 * @param refreshId rises with each request for fresh statuses
 */
public record Orders(Epoch epoch, WorkOrder work, long refreshId, GateRequest gateRequest) {
  public Orders(Epoch epoch, WorkOrder work, long refreshId) {
    this(epoch, work, refreshId, GateRequest.NONE);
  }

  /** Returns the table that has two shapes in a running migration. */
  public Optional<Table> findMigratingTable() {
    return Transitions.findChangingTable(epoch).filter(Table::hasTwoReadableShapes);
  }
}
