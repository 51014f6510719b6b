package io.twoshape.simulator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.fault.PermanentFault;
import io.twoshape.simulator.fault.SimFaultInjector;
import io.twoshape.simulator.invariant.Invariant;
import io.twoshape.simulator.invariant.VoterInvariants;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.NodeReplacer;
import io.twoshape.simulator.workload.PlanVariants;
import io.twoshape.simulator.workload.RandomLoad;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.SimOperator;
import io.twoshape.simulator.workload.Submission;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seed: random load, commands and faults, and then a migration that must both finish and roll
 * back.
 */
public final class Simulation {
  /** A seed that is a multiple of this loses a site after its faults. */
  static final int SITE_LOSS_SEED_INTERVAL = 5;

  private final Harness harness;
  private final RandomGenerator random;
  private final RandomLoad load;
  private final int planCount;

  /** Whether the seed has one permanent fault, under which every promise must hold. */
  private final boolean singleFault;

  private final boolean losesSite;

  private int contractedPlanCount;
  private boolean migratingAfterFaults;
  private boolean faultsEnded;
  private boolean maySkipGates = true;
  private boolean cutoverGateSkipped;

  private Simulation(SimWorld world, long seed) {
    random = world.getRandom().split();
    singleFault = random.nextInt(10) == 0;
    losesSite = !singleFault && seed % SITE_LOSS_SEED_INTERVAL == 0;
    ClusterSettings settings = ClusterSettings.draw(random);
    harness =
        new Harness(
            world,
            singleFault ? settings.withDefaultCutoverTimeouts() : settings,
            Shipments.drawPlans(random));
    load =
        new RandomLoad(
            harness.cluster,
            harness.epochs,
            harness.coverage,
            harness.plans.getLast(),
            random.nextInt(3, 40));
    planCount = random.nextInt(4) == 0 ? 2 : 1;
    if (random.nextBoolean()) {
      harness.cluster.getNodes().forEach(SimNode::allowDrops);
    }
    harness.epochs.addCommitListener(this::onEpochCommitted);
  }

  /**
   * Runs {@code seed} on the calling thread. {@code tracer} gets a line for each message and fault.
   * If the faults leave a migration in progress, the seed is replayed with the other ending, so
   * that both start from the same state. If a cutover among the faults may have had {@code
   * allowSaturated}, it is also replayed without that option.
   */
  public static SimulationResult run(long seed, @Nullable Consumer<String> tracer) {
    Simulation first = createSimulation(seed, tracer);
    SimulationResult result = first.runOnce(seed, false);
    if (result.failure() == null && first.cutoverGateSkipped) {
      Simulation gated = createSimulation(seed, tracer);
      gated.maySkipGates = false;
      SimulationResult gatedResult = gated.runOnce(seed, false);
      if (gatedResult.failure() != null) {
        return gatedResult;
      }
      result.coverage().count("command: replayed with the default gates");
    }
    if (result.failure() != null || !first.migratingAfterFaults) {
      return result;
    }

    SimulationResult replayed = createSimulation(seed, tracer).runOnce(seed, true);
    result.coverage().count("command: both a rollback and a finish after the faults");
    return replayed.failure() != null ? replayed : result;
  }

  /** As {@link #run}, without the replay. */
  public static SimulationResult runOneEnding(long seed, @Nullable Consumer<String> tracer) {
    return createSimulation(seed, tracer).runOnce(seed, false);
  }

  private static Simulation createSimulation(long seed, @Nullable Consumer<String> tracer) {
    SimWorld world = new SimWorld(seed);
    world.setTracer(tracer);
    return new Simulation(world, seed);
  }

  private SimulationResult runOnce(long seed, boolean otherEnding) {
    SimWorld world = harness.world;
    Throwable failure = null;
    try {
      runStages(otherEnding);
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
      harness.cluster.traceState();
    }
    return new SimulationResult(
        seed,
        failure,
        world.getFingerprint(),
        world.getEventCount(),
        Duration.ofNanos(world.nanoTime()),
        harness.coverage);
  }

  private void runStages(boolean otherEnding) {
    harness.loadRows(load.drawInitialRows());
    Duration meanInterval = RandomChoices.drawDuration(random, 25, 120);
    List.of(Site.A, Site.A, Site.B)
        .forEach(site -> load.addClient(harness.startClient(site), meanInterval));
    if (random.nextInt(3) == 0) {
      // Under frequent faults, few seeds would otherwise reach the later phases.
      harness.runCommand(
          new Command.Start("plan", PlanVariants.drawAttempt(random, harness.plans, 0)));
      harness.runCommand(new Command.Advance(Phase.READ_FLIP, true));
    }
    runWithFaults();
    if (!singleFault && random.nextInt(10) == 0) {
      new StandbyLoss(harness, random).replaceMachines();
    } else if (losesSite) {
      new SiteLoss(harness, random).loseAndPromote(harness.plans.subList(0, planCount));
      settleCommands();
    }
    migratingAfterFaults = Transitions.isMigrating(harness.epochs.getLatest());
    if (migratingAfterFaults && (random.nextInt(4) == 0) != otherEnding) {
      if (random.nextBoolean()) {
        harness.runCommand(new Command.Pause());
      }
      harness.runCommand(new Command.Rollback(Phase.BASELINE, true));
      harness.runCommand(new Command.Resume());
      harness.coverage.count("command: rollback to baseline after the faults");
    }
    Table table = harness.epochs.getLatest().tables().getFirst();
    if (table.isRolledBack()) {
      // Another plan could lack the retained columns.
      harness.runCommand(
          new Command.Start("plan", Objects.requireNonNull(table.migration()).planText()));
    }
    harness.finishMigrations(planCount);
    load.stop();
    if (singleFault) {
      // The final checks inspect every replica, so a hung disk must first do its queued work.
      harness.cluster.getNodes().forEach(SimNode::resumeDisk);
      harness.world.runFor(Duration.ofSeconds(1));
    }
    harness.checkFinalState();
  }

  private void runWithFaults() {
    SimCluster cluster = harness.cluster;
    SimFaultInjector faults =
        new SimFaultInjector(
            cluster,
            load.getClients().stream().map(AppClient::getProcess).toList(),
            harness.raft,
            harness.epochs,
            harness.coverage);
    SimOperator operator =
        new SimOperator(
            cluster,
            harness.epochs,
            harness.coverage,
            harness.plans.subList(0, planCount),
            maySkipGates);
    harness.epochs.addCommitListener(
        epoch -> cutoverGateSkipped |= epoch.sealed() && !faultsEnded && operator.hasSkippedGate());
    NodeReplacer replacer = new NodeReplacer(cluster, harness.coverage);
    int replacementCount = RandomChoices.pickOne(random, List.of(0, 0, 1, 2));
    if (singleFault) {
      harness.history.enablePauseLimit();
      PermanentFault fault = new PermanentFault(cluster, harness.coverage);
      fault.start(harness.epochs);
      if (fault.isDiskFault()) {
        // A drain waits while another replica is down.
        replacementCount = 0;
      }
    } else {
      faults.start();
    }
    operator.start();
    replacer.start(replacementCount);
    harness.world.tryRunUntil(
        () -> contractedPlanCount == planCount, RandomChoices.drawDuration(random, 3000, 20_000));
    harness.world.runFor(RandomChoices.drawDuration(random, 300, 3000));
    faults.heal();
    faultsEnded = true;
    operator.stop();
    replacer.stop();
    settleCommands();
    harness.pollUntilEmpty(Invariant.PROGRESS, replacer::findRunningCommand);
  }

  private void settleCommands() {
    // Cancel is refused if no goal is left. Resume then commits after every abandoned command.
    Submission cancellation = harness.submitCommand(new Command.Cancel());
    harness.waitUntil(cancellation::isFinished, cancellation::toString);
    harness.runCommand(new Command.Resume());
    harness.runCommand(new Command.Throttle(0));
    harness.pollUntilEmpty(
        Invariant.SETTLED_VOTERS, () -> VoterInvariants.findMisplacedVoters(harness.cluster));
  }

  private void onEpochCommitted(Epoch epoch) {
    contractedPlanCount = Shipments.countContractedPlans(epoch);
    Epoch previous = harness.epochs.getPrevious(epoch);
    if (previous.sealed() && previous.promotions().equals(epoch.promotions())) {
      harness.coverage.count(
          epoch.primarySite() == previous.primarySite()
              ? "switch: aborted"
              : "switch: to site " + epoch.primarySite());
    }
    if (epoch.phase() != previous.phase()) {
      harness.coverage.count("phase: " + previous.phase() + " to " + epoch.phase());
    }
  }
}
