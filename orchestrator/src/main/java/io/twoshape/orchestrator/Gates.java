package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.orchestrator.log.WorkState;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/** Lists the gates of each step. Dry runs, status and the goal runner all read this one list. */
final class Gates {
  private static final int LISTED_APP_SERVER_COUNT_MAX = 10;
  private static final String QUIET_GATE_NAME = "shape-quiet";

  private final LeaderContext context;
  private final EpochTracker epochs;
  private final WorkScheduler work;

  private final CutoverGates cutoverGates;
  private final ControlQuorums quorums;
  private final VotersGate votersGate;

  Gates(
      LeaderContext context,
      EpochTracker epochs,
      WorkScheduler work,
      CutoverGates cutoverGates,
      ControlQuorums quorums,
      VotersGate votersGate) {
    this.context = context;
    this.epochs = epochs;
    this.work = work;

    this.cutoverGates = cutoverGates;
    this.quorums = quorums;
    this.votersGate = votersGate;
  }

  GatedStep evaluateGates(Step step, Command.Goal command) {
    return new GatedStep(step.getDescription(), createGates(step, command).listGates());
  }

  private GateList createGates(Step step, Command.Goal command) {
    GateList gates = new GateList();
    gates.addGate(createActiveGate(step));
    if (step.endsReplication()) {
      gates.addGate(PrimaryCheck.createGate(context, epochs, command));
    }
    Phase phase = step.to().phase();
    if (step.transition() instanceof Transition.Advance
        && phase == Phase.READ_FLIP
        && !step.to().sealed()) {
      gates.addWorkGate(work.createBackfillGate());
    }
    if (requiresVerification(step)) {
      gates.addWorkGate(work.createVerificationGate(command instanceof Command.Rollback));
    }
    if (step.to().sealed() && command instanceof Command.PhaseChange change) {
      cutoverGates.evaluateGates(change).forEach(gates::addGate);
      if (change instanceof Command.Advance) {
        gates.addGate(quorums.createGate());
      }
      gates.addGate(votersGate.createGate(command));
    }
    List<Gate> commandGates =
        switch (command) {
          // The row store has refused the old shape's reads since contract.
          case Command.Cleanup cleanup when context.driver().getCapabilities().hasCatalog() ->
              List.of(
                  createPurgeGate(),
                  createQuietGate(
                      Transitions.selectCleanupTables(step.from(), cleanup.table()),
                      table -> table.retiredShapes().getLast(),
                      cleanup.force()));
          case Command.Start _, Command.Cleanup _ -> List.of(createPurgeGate());
          case Command.Advance advance when phase == Phase.CONTRACT ->
              List.of(createQuietGate(step, Table::shape, advance.force()));
          case Command.DisableOldShape disable ->
              List.of(createQuietGate(step, Table::shape, disable.force()));
          case Command.Rollback rollback when phase == Phase.EXPAND ->
              List.of(createQuietGate(step, Step::getTargetShape, rollback.force()));
          case Command.Discard discard ->
              List.of(createQuietGate(step, Step::getTargetShape, discard.force()));
          case Command.Detach _ ->
              List.of(votersGate.createGate(command), createStandbyPurgeGate());
          default -> List.of();
        };
    commandGates.forEach(gates::addGate);
    listDriverGates(step, command).forEach(gates::addWorkGate);
    if (command instanceof Command.Advance advance && phase == Phase.CONTRACT) {
      gates.addWorkGate(work.getLosslessGate().createGate(advance.acceptLoss(), gates.listGates()));
    }
    return gates;
  }

  /** Returns why the gates of {@code step} cannot open without a repair by the operator. */
  Optional<String> findFault(Step step, Command.Goal command) {
    if (step.transition() instanceof Transition.Expand
        || (step.transition() instanceof Transition.Cleanup && !createPurgeGate().open())
        || (step.transition() instanceof Transition.Detach && !createStandbyPurgeGate().open())) {
      return work.findPausedPurge();
    }
    Optional<String> driverFault =
        epochs.isActive()
            ? context.driver().pollFault(step.transition(), step.from(), isForced(command))
            : Optional.empty();
    if (driverFault.isPresent()) {
      return driverFault;
    }
    WorkState current = context.state().getWork();
    if (!requiresVerification(step)
        || (step.transition() instanceof Transition.Rollback && current.haveSitesMatched())) {
      return Optional.empty();
    }
    return current
        .findFault()
        .filter(_ -> current.verificationId() == 0)
        .map(fault -> fault + "; repair the cause and run 'migrate verify'")
        .or(work.getLosslessGate()::findFault);
  }

  /** Returns whether {@code step} has a closed gate that background work may have to open. */
  boolean awaitsWork(Step step, Command.PhaseChange command) {
    return createGates(step, command).containsState(GateList.State.WAITING_FOR_WORK)
        || (step.to().sealed() && cutoverGates.awaitsCopy());
  }

  private List<Gate> listDriverGates(Step step, Command.Goal command) {
    return context
        .driver()
        .listGates(
            new DatabaseDriver.GateQuery(
                step.transition(),
                step.from(),
                step.to(),
                isForced(command),
                command instanceof Command.Start start && start.allowLowDisk()));
  }

  private static boolean isForced(Command.Goal command) {
    return command instanceof Command.PhaseChange change && change.force();
  }

  private static boolean requiresVerification(Step step) {
    return step.to().sealed()
        || (step.transition() instanceof Transition.Advance
            && step.to().phase().compareTo(Phase.READ_FLIP) >= 0);
  }

  private Gate createActiveGate(Step step) {
    Gate active = epochs.createActiveGate();
    if (!active.open() && step.isUndo() && context.state().isEpochSupersedable()) {
      return new Gate(
          active.name(),
          true,
          (step.transition() instanceof Transition.Rollback ? "the rollback" : "this step")
              + " supersedes the pending epoch "
              + context.getEpoch().number());
    }
    return active;
  }

  private Gate createPurgeGate() {
    boolean purging = Transitions.isPurging(context.getEpoch());
    return new Gate("purge", !purging, purging ? work.describePurge() : "no purge is running");
  }

  /** A standby is purged before it is detached. One that is gone would stop the purge for ever. */
  private Gate createStandbyPurgeGate() {
    Gate purge = createPurgeGate();
    Site standbySite = context.getEpoch().primarySite().getOther();
    boolean unreachable =
        context.listStatuses(standbySite.getOther()).stream()
            .anyMatch(
                status ->
                    !status.replication().peerReachable()
                        && context.driver().getHealth(standbySite, status.shard()).lost());
    return !purge.open() && unreachable
        ? new Gate(
            purge.name(),
            true,
            "site " + standbySite + " receives no changes, and keeps its unpurged copy")
        : purge;
  }

  private Gate createQuietGate(Step step, Function<Table, Shape> selectShape, boolean force) {
    return step.getTable().shape().name().equals(step.getMigration().target().name())
        ? new Gate(QUIET_GATE_NAME, true, "the plan retires no shape")
        : createQuietGate(step.listTables(), selectShape.andThen(Shape::name), force);
  }

  /** The table whose shape was used last decides. */
  private Gate createQuietGate(
      List<Table> tables, Function<Table, String> selectShape, boolean force) {
    Function<Table, Duration> getIdleTime =
        each -> context.shards().getIdleTime(each.name(), selectShape.apply(each));
    Table table = Collections.min(tables, Comparator.comparing(getIdleTime));
    String shape = selectShape.apply(table);
    if (force) {
      return new Gate(
          QUIET_GATE_NAME,
          true,
          "--force skips the wait for traffic in shape " + shape + " to end");
    }
    long quietMillis = getIdleTime.apply(table).toMillis();
    long requiredMillis = context.settings().quietPeriod().toMillis();
    return new Gate(
        QUIET_GATE_NAME,
        quietMillis >= requiredMillis,
        String.format(
            Locale.ROOT,
            "shape %s is known to be unused for %.1f s of the required %.1f s%s%s",
            shape + (tables.size() == 1 ? "" : " of table " + table.name()),
            quietMillis / 1000.0,
            requiredMillis / 1000.0,
            context.shards().describeUsageEvidence().map(text -> " (" + text + ")").orElse(""),
            quietMillis >= requiredMillis
                ? ""
                : describeAppServers(table.name(), shape, requiredMillis)));
  }

  private String describeAppServers(String table, String shape, long idleMillisMax) {
    List<String> names =
        context.shards().getShapeUsage().stream()
            .filter(
                usage ->
                    usage.table().equals(table)
                        && usage.shape().equals(shape)
                        && usage.idleMillis() < idleMillisMax)
            .map(ShapeUsage::clientName)
            .sorted()
            .toList();
    if (names.isEmpty()) {
      return "; no app server is known to use it, but time without usage data does not count";
    }
    int listedCount = Math.min(names.size(), LISTED_APP_SERVER_COUNT_MAX);
    return "; it was used by "
        + String.join(", ", names.subList(0, listedCount))
        + (listedCount == names.size() ? "" : " and " + (names.size() - listedCount) + " more")
        + " (see 'migrate clients --shape "
        + shape
        + "')";
  }
}
