package io.twoshape.postgres.term;

import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import java.util.List;

/**
 * What the orchestrator has last asked for.
 *
 * @param refreshId rises with each request for fresh statuses
 * @param installersOnly see {@link InstallerPriority}
 */
public record Orders(
    Epoch epoch, WorkOrder work, long refreshId, GateRequest gateRequest, boolean installersOnly) {
  public Orders(Epoch epoch, WorkOrder work, long refreshId) {
    this(epoch, work, refreshId, GateRequest.NONE, false);
  }

  public Orders withEpoch(Epoch epoch) {
    return new Orders(epoch, work, refreshId, gateRequest, installersOnly);
  }

  public Orders withWork(WorkOrder work) {
    return new Orders(epoch, work, refreshId, gateRequest, installersOnly);
  }

  public Orders withRefreshId(long refreshId) {
    return new Orders(epoch, work, refreshId, gateRequest, installersOnly);
  }

  public Orders withGateRequest(GateRequest gateRequest) {
    return new Orders(epoch, work, refreshId, gateRequest, installersOnly);
  }

  public Orders withInstallersOnly(boolean installersOnly) {
    return new Orders(epoch, work, refreshId, gateRequest, installersOnly);
  }

  /** Returns the tables that have two shapes in a running migration, by id. */
  public List<Table> listMigratingTables() {
    return Transitions.listChangingTables(epoch).stream()
        .filter(Table::hasTwoReadableShapes)
        .toList();
  }
}
