package io.twoshape.simulator.workload;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.invariant.EpochInvariants;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Submits random migration commands, often before the previous one has finished. Some are illegal.
 */
public final class SimOperator {
  private static final List<Phase> PHASES = List.of(Phase.values());

  private final SimCluster cluster;
  private final EpochInvariants epochs;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final List<String> plans;
  private final int planCount;
  private final boolean maySkipGates;
  private final double rollbackRate;
  private final double correctionRate;
  private @Nullable Submission current;
  private int commandCount;
  private boolean paused;
  private boolean gateSkipped;

  /** Creates an operator that starts only {@code plans}. */
  public SimOperator(
      SimCluster cluster,
      EpochInvariants epochs,
      Coverage coverage,
      List<String> plans,
      boolean maySkipGates) {
    this.maySkipGates = maySkipGates;
    this.cluster = cluster;
    this.epochs = epochs;
    this.coverage = coverage;
    this.plans = plans;
    planCount = plans.size();
    random = cluster.getWorld().getRandom().split();
    rollbackRate = RandomChoices.pickOne(random, List.of(0.03, 0.1, 0.3));
    correctionRate = RandomChoices.pickOne(random, List.of(0.0, 0.05, 0.5));
  }

  /** Returns whether any command has had {@code allowSaturated}. */
  public boolean hasSkippedGate() {
    return gateSkipped;
  }

  public void start() {
    scheduleCommand(Duration.ZERO);
  }

  public void stop() {
    commandCount++;
    if (current != null) {
      current.abandon();
    }
  }

  /** Submits the next command after {@code delay}, unless another has been submitted by then. */
  private void scheduleCommand(Duration delay) {
    int expectedCount = commandCount;
    cluster
        .getWorld()
        .schedule(
            delay,
            () -> {
              if (commandCount == expectedCount) {
                stop();
                submitCommand(drawDecisionSite(drawCommand()));
              }
            });
  }

  private void submitCommand(Command command) {
    paused = command instanceof Command.Pause || (paused && !(command instanceof Command.Resume));
    current =
        Submission.submit(
            cluster,
            command,
            result -> {
              coverage.count(
                  "command: "
                      + (result instanceof CommandResult.Done
                          ? command.getClass().getSimpleName()
                          : "refused"));
              scheduleCommand(RandomChoices.drawDuration(random, 1, 400));
            });
    scheduleCommand(
        random.nextInt(4) == 0
            ? RandomChoices.drawDuration(random, 1, 500)
            : Duration.ofSeconds(3));
  }

  private Command drawDecisionSite(Command command) {
    return command instanceof Command.PhaseChange change && random.nextInt(3) > 0
        ? change.withDecisionSite(RandomChoices.pickOne(random, List.of(DecisionSite.values())))
        : command;
  }

  private Command drawCommand() {
    if (paused && random.nextBoolean()) {
      return new Command.Resume();
    }
    if (random.nextInt(6) > 0) {
      return drawStep(epochs.getLatest());
    }
    return RandomChoices.pickOne(
        random,
        List.of(
            new Command.Pause(),
            new Command.Cancel(),
            new Command.Verify(),
            new Command.Detach(random.nextBoolean()),
            new Command.Discard(true),
            new Command.DisableOldShape(true),
            new Command.EnableOldShape(),
            new Command.Cleanup(null),
            new Command.Throttle(random.nextBoolean() ? 0 : 20),
            new Command.Advance(RandomChoices.pickOne(random, PHASES), random.nextBoolean()),
            new Command.Rollback(null, false),
            new Command.Amend(
                "plan", PlanVariants.drawAttempt(random, plans, random.nextInt(planCount))),
            drawStart(random.nextInt(planCount))));
  }

  private Command drawStart(int planIndex) {
    return new Command.Start("plan", PlanVariants.drawAttempt(random, plans, planIndex));
  }

  /** Returns what an operator does who has found the plan of {@code migration} defective. */
  private Command drawCorrection(Migration migration) {
    String planText = PlanVariants.drawCorrection(random, migration.planText());
    if (migration.stage() == Migration.Stage.RETAINED) {
      return random.nextBoolean() ? new Command.Start("plan", planText) : new Command.Discard(true);
    }
    return random.nextInt(3) > 0
        ? new Command.Amend("plan", planText)
        : new Command.Rollback(Phase.BASELINE, true);
  }

  private Command drawStep(Epoch epoch) {
    Table table = epoch.tables().getFirst();
    // In expand, no client has written the new shape yet.
    double rate = epoch.phase() == Phase.EXPAND ? correctionRate / 4 : correctionRate;
    if (table.hasTwoReadableShapes() && random.nextDouble() < rate) {
      return drawCorrection(Objects.requireNonNull(table.migration()));
    }
    if (table.needsCleanup() && random.nextInt(3) == 0) {
      return new Command.Cleanup(null);
    }
    if (epoch.phase() == Phase.SITE_CUTOVER && random.nextInt(4) == 0) {
      return table.isOldShapeDisabled()
          ? new Command.EnableOldShape()
          : new Command.DisableOldShape(true);
    }
    if (!Transitions.isMigrating(epoch)) {
      int planIndex = Shipments.countContractedPlans(epoch);
      if (planIndex < planCount && random.nextInt(3) > 0) {
        return Shipments.createStart(plans, planIndex);
      }
      return epoch.phase() == Phase.CONTRACT
          ? random.nextInt(4) == 0 ? new Command.Detach() : new Command.Verify()
          : new Command.Discard(true);
    }
    // Contract ends the cutovers, so the primary usually moves back and forth a few times first.
    if (epoch.phase() == Phase.SITE_CUTOVER
        && random.nextInt(3) >= planCount - Shipments.countContractedPlans(epoch)) {
      return new Command.Rollback(null, true, drawAllowSaturated(), null);
    }
    if (random.nextDouble() < rollbackRate) {
      return new Command.Rollback(
          RandomChoices.pickOne(random, PHASES.subList(0, PHASES.indexOf(epoch.phase()))), true);
    }
    return new Command.Advance(null, true, drawAllowSaturated(), false);
  }

  /** Most faults close the mirror gate, and cutovers must also overlap them. */
  private boolean drawAllowSaturated() {
    boolean allowSaturated = random.nextInt(3) > 0 && maySkipGates;
    gateSkipped |= allowSaturated;
    return allowSaturated;
  }
}
