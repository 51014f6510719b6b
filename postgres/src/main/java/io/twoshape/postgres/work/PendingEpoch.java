package io.twoshape.postgres.work;

import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.term.Orders;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The epoch that a primary installs next. The database refuses it until the work that it needs is
 * done there: a conversion, a refinement, a count of lossy rows, a repair or a purge. That work
 * runs in the epoch that the database still has.
 *
 * @param installedNumber the number of that epoch
 * @param recorded empty if the release that installed it has left no record
 * @param isReplay whether the database is repeating steps that it has lost
 */
public record PendingEpoch(
    Epoch epoch, long installedNumber, Optional<Epoch> recorded, boolean isReplay) {
  public boolean awaitsWork() {
    return findWorkEpoch().isPresent();
  }

  /**
   * Returns whether {@link #epoch} is the first in which this database accepts the target shape.
   */
  public boolean opensTargetShape() {
    return recorded.isPresent()
        ? recorded.flatMap(PendingEpoch::findStage).equals(Optional.of(Stage.EXPANDED))
            && epoch.phase().compareTo(Phase.DUAL_SHAPE) >= 0
            && Transitions.isMigrating(epoch)
        : epoch.phase() == Phase.DUAL_SHAPE;
  }

  /** Returns a table whose purge {@link #epoch} ends. */
  public Optional<Table> findPurgedTable() {
    return recorded
        .filter(Transitions::isPurging)
        .flatMap(Transitions::findChangingTable)
        .filter(table -> Transitions.listChangingTables(epoch).isEmpty());
  }

  /** Returns the orders for that work, or {@code orders} if there is none. */
  public Orders rewindOrders(Orders orders) {
    Epoch workEpoch = findWorkEpoch().orElse(null);
    if (workEpoch == null) {
      return orders;
    }
    WorkOrder work = orders.work();
    boolean contracts = workEpoch.phase() == Phase.SITE_CUTOVER;
    return new Orders(
        workEpoch,
        new WorkOrder(
            installedNumber,
            work.tableId(),
            // The orchestrator's ids are positive.
            Transitions.isPurging(workEpoch) ? -installedNumber : 0,
            0,
            false,
            // The source shape is closed meanwhile, so no throttle applies.
            contracts ? 0 : work.rowsPerSecondMax(),
            work.priority(),
            contracts ? ShapeScripts.SOURCE_FENCE_ID : 0,
            work.lastId()),
        orders.refreshId());
  }

  private Optional<Epoch> findWorkEpoch() {
    if (installedNumber >= epoch.number() || epoch.sealed()) {
      return Optional.empty();
    }
    if (findPurgedTable().isPresent()) {
      return recorded.map(purging -> createEpoch(purging.phase(), purging.tables()));
    }
    Stage stage = findStage(epoch).orElse(Stage.RETAINED);
    return switch (stage) {
      case CONTRACTED -> Optional.of(rewindStage(Phase.SITE_CUTOVER, Stage.FLIPPED));
      case DISCARDED -> Optional.of(rewindStage(Phase.BASELINE, Stage.RETAINED));
      case DUAL, FLIPPED ->
          opensTargetShape()
              ? Optional.of(rewindStage(Phase.EXPAND, Stage.EXPANDED))
              : Optional.empty();
      case EXPANDED, RETAINED, SOURCE_DISABLED -> Optional.empty();
    };
  }

  private static Optional<Stage> findStage(Epoch epoch) {
    return Transitions.findChangingTable(epoch)
        .map(table -> Objects.requireNonNull(table.migration()).stage());
  }

  private Epoch rewindStage(Phase phase, Stage stage) {
    List<Table> changing = Transitions.listChangingTables(epoch);
    return createEpoch(
        phase,
        epoch.tables().stream()
            .map(table -> changing.contains(table) ? table.withStage(stage) : table)
            .toList());
  }

  private Epoch createEpoch(Phase phase, List<Table> tables) {
    return new Epoch(
        installedNumber,
        phase,
        epoch.primarySite(),
        epoch.primarySince(),
        false,
        epoch.replicating(),
        phase,
        tables);
  }
}
