package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Shape;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.orchestrator.log.WorkState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Lists the gates of each step. Dry runs, status and the goal runner all read this one list. */
final class Gates {
  private static final int LISTED_APP_SERVER_COUNT_MAX = 10;
  private static final Set<String> WORK_GATE_NAMES = Set.of("backfill", "verification", "lossless");

  private final LeaderContext context;
  private final EpochTracker epochs;
  private final WorkScheduler work;

  private final CutoverGates cutoverGates;
  private final ControlQuorums quorums;
  private final VoterMovePlanner voterMoves;

  Gates(
      LeaderContext context,
      EpochTracker epochs,
      WorkScheduler work,
      CutoverGates cutoverGates,
      ControlQuorums quorums,
      VoterMovePlanner voterMoves) {
    this.context = context;
    this.epochs = epochs;
    this.work = work;

    this.cutoverGates = cutoverGates;
    this.quorums = quorums;
    this.voterMoves = voterMoves;
  }

  GatedStep evaluateGates(Step step, Command.Goal command) {
    List<Gate> gates = new ArrayList<>();
    gates.add(createActiveGate(step));
    if (step.endsReplication()) {
      gates.add(PrimaryCheck.createGate(context, epochs));
    }
    Phase phase = step.to().phase();
    if (step.transition() instanceof Transition.Advance
        && phase == Phase.READ_FLIP
        && !step.to().sealed()) {
      gates.add(work.createBackfillGate());
    }
    if (requiresVerification(step)) {
      gates.add(work.createVerificationGate(command instanceof Command.Rollback));
    }
    if (step.to().sealed() && command instanceof Command.PhaseChange change) {
      gates.addAll(cutoverGates.evaluateGates(change));
      if (change instanceof Command.Advance) {
        gates.add(quorums.createGate());
      }
      gates.add(voterMoves.createVotersGate(command));
    }
    gates.addAll(
        switch (command) {
          case Command.Start _, Command.Cleanup _ -> List.of(createPurgeGate());
          case Command.Advance advance when phase == Phase.CONTRACT ->
              List.of(createQuietGate(step, step.getTable().shape(), advance.force()));
          case Command.DisableOldShape disable ->
              List.of(createQuietGate(step, step.getTable().shape(), disable.force()));
          case Command.Rollback rollback when phase == Phase.EXPAND ->
              List.of(createQuietGate(step, step.getMigration().target(), rollback.force()));
          case Command.Discard discard ->
              List.of(createQuietGate(step, step.getMigration().target(), discard.force()));
          case Command.Detach _ ->
              List.of(voterMoves.createVotersGate(command), createStandbyPurgeGate());
          default -> List.<Gate>of();
        });
    gates.addAll(listDriverGates(step, command));
    if (command instanceof Command.Advance advance && phase == Phase.CONTRACT) {
      gates.add(work.getLosslessGate().createGate(advance.acceptLoss(), gates));
    }
    return new GatedStep(step.getDescription(), gates);
  }

  /** Returns why the gates of {@code step} cannot open without a repair by the operator. */
  Optional<String> findFault(Step step) {
    if (step.transition() instanceof Transition.Expand
        || (step.transition() instanceof Transition.Cleanup && !createPurgeGate().open())
        || (step.transition() instanceof Transition.Detach && !createStandbyPurgeGate().open())) {
      return work.findPausedPurge();
    }
    Optional<String> driverFault =
        epochs.isActive()
            ? context.driver().pollFault(step.transition(), step.from())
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
    return evaluateGates(step, command).gates().stream()
            .anyMatch(gate -> !gate.open() && WORK_GATE_NAMES.contains(gate.name()))
        || (step.to().sealed() && cutoverGates.awaitsCopy())
        || !listDriverGates(step, command).stream().allMatch(Gate::open);
  }

  private List<Gate> listDriverGates(Step step, Command.Goal command) {
    return context
        .driver()
        .listGates(
            new DatabaseDriver.GateQuery(
                step.transition(),
                step.from(),
                step.to(),
                command instanceof Command.PhaseChange change && change.force(),
                command instanceof Command.Start start && start.allowLowDisk()));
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

  private Gate createQuietGate(Step step, Shape shape, boolean force) {
    String name = "shape-quiet";
    if (step.getTable().shape().name().equals(step.getMigration().target().name())) {
      return new Gate(name, true, "the plan retires no shape");
    }
    if (force) {
      return new Gate(
          name, true, "--force skips the wait for traffic in shape " + shape.name() + " to end");
    }
    long quietMillis =
        context.shards().getIdleTime(step.getTable().name(), shape.name()).toMillis();
    long requiredMillis = context.settings().quietPeriod().toMillis();
    return new Gate(
        name,
        quietMillis >= requiredMillis,
        String.format(
            Locale.ROOT,
            "shape %s is known to be unused for %.1f s of the required %.1f s%s%s",
            shape.name(),
            quietMillis / 1000.0,
            requiredMillis / 1000.0,
            context.shards().describeUsageEvidence().map(text -> " (" + text + ")").orElse(""),
            quietMillis >= requiredMillis
                ? ""
                : describeAppServers(step.getTable().name(), shape.name(), requiredMillis)));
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
