package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.CutoverTrace;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.log.Goal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the goal's next step whenever its gates are open. */
final class GoalRunner {
  // Each attempt pauses writes, so attempts that fail are spaced by 1, 2, 4 and then 8 s.
  private static final Duration RETRY_DELAY_MIN = Duration.ofSeconds(1);
  private static final int RETRY_DOUBLINGS_MAX = 3;

  private final LeaderContext context;
  private final ControlState state;
  private final EpochTracker epochs;
  private final Gates gates;
  private final CutoverGates cutoverGates;
  private final VotersGate votersGate;
  private final DelegationPlanner delegations;
  private final ControlQuorums quorums;
  private final CutoverTracer tracer;
  private final Preflight preflight;
  private final PrimaryCheck primaryCheck;
  private final Consumer<String> requestPoll;
  private final CallerLease callerLease;

  private @Nullable Step nextStep;
  private CommandResult.@Nullable Refused planningRefusal;

  private int abortCount;
  private long retryNanos;

  GoalRunner(
      LeaderContext context,
      EpochTracker epochs,
      Gates gates,
      CutoverGates cutoverGates,
      VotersGate votersGate,
      DelegationPlanner delegations,
      ControlQuorums quorums,
      CutoverTracer tracer,
      Runnable onProgress,
      Consumer<String> requestPoll) {
    this.context = context;
    this.epochs = epochs;
    this.gates = gates;
    this.cutoverGates = cutoverGates;
    this.votersGate = votersGate;
    this.delegations = delegations;
    this.quorums = quorums;
    this.tracer = tracer;
    preflight = new Preflight(context.shards(), this::confirmQuorums, tracer, onProgress);
    primaryCheck = new PrimaryCheck(context, epochs, onProgress);
    this.requestPoll = requestPoll;
    state = context.state();
    callerLease = new CallerLease(context.loop());
  }

  void onStateChanged() {
    Goal goal = state.getGoal();
    preflight.cancelRequest();
    nextStep = null;
    planningRefusal = null;
    if (goal != null && !state.getEpoch().sealed()) {
      callerLease.trackRequest(goal.requestId());
      primaryCheck.trackRequest(goal.requestId());
      planNextStep(goal);
    }
    int previousAbortCount = abortCount;
    abortCount = goal == null ? 0 : goal.abortCount();
    if (abortCount > previousAbortCount) {
      retryNanos =
          context.loop().nanoTime()
              + (RETRY_DELAY_MIN.toNanos() << Math.min(abortCount - 1, RETRY_DOUBLINGS_MAX));
    }
  }

  /** A probe can complete after the term has ended. */
  void close() {
    preflight.cancelRequest();
    primaryCheck.cancelProbe();
  }

  void recordPoll(String requestId) {
    callerLease.recordPoll(requestId);
  }

  /** Returns whether the goal only waits for its last epoch to become active. */
  boolean hasCommittedLastStep() {
    return nextStep == null && planningRefusal == null;
  }

  /** Ends {@code goal} early. It has succeeded only if its last epoch is active. */
  List<Change> stopGoal(Goal goal, String cause) {
    if (hasCommittedLastStep()) {
      return goal.finishWith(
          epochs.isActive() ? createDoneResult(goal) : createPendingResult(cause));
    }
    String blocker =
        Optional.ofNullable(evaluateNextStep())
            .flatMap(GatedStep::findBlocker)
            .map(reason -> "; it was waiting for " + reason)
            .orElse("");
    return goal.finishWith(
        new CommandResult.Refused(
            "%s %s, and no further step will run%s"
                .formatted(cause, context.describePhaseAndSite(), blocker + describeAborts()),
            false));
  }

  /** Returns whether a goal that was given after a pause waits for background work. */
  boolean isAwaitingPausedWork() {
    Goal goal = state.getGoal();
    return state.getPacing().paused()
        && goal != null
        && !goal.paused()
        && nextStep != null
        && goal.command() instanceof Command.PhaseChange change
        && gates.awaitsWork(nextStep, change);
  }

  boolean isAwaitingPreflight() {
    return preflight.isRequested();
  }

  boolean isBlockedBy(ShardStatus status) {
    return nextStep != null && nextStep.to().sealed() && cutoverGates.isBlockedBy(status.shard());
  }

  /** Returns the goal's next step, or null if there is no goal or it has no step left. */
  @Nullable GatedStep evaluateNextStep() {
    Goal goal = state.getGoal();
    if (goal == null || nextStep == null) {
      return null;
    }
    GatedStep step = gates.evaluateGates(nextStep, goal.command());
    List<Gate> allGates = new ArrayList<>(step.gates());
    if (goal.paused()) {
      allGates.addFirst(new Gate("pause", false, "'migrate resume' continues this command"));
    }
    if (abortCount > 0 && context.loop().nanoTime() - retryNanos < 0) {
      allGates.add(
          new Gate(
              "retry-delay",
              false,
              "cutover attempt " + abortCount + " was aborted, and the next is delayed"));
    }
    return new GatedStep(step.description(), allGates);
  }

  /** Returns what the goal is waiting for. */
  String describeBlocker() {
    if (state.getEpoch().sealed()) {
      return "drain: " + epochs.describeDrain() + describeDelegation();
    }
    GatedStep step = evaluateNextStep();
    if (step == null || nextStep == null) {
      return epochs.isActive() ? "" : epochs.createActiveGate().formatReason();
    }
    Step planned = nextStep;
    return step.findBlocker().orElseGet(() -> describeLastCheck(planned));
  }

  private String describeDelegation() {
    Change.Decider decider = state.findDecider();
    return decider == null || state.findDelegation() == null
        ? ""
        : "; control nodes %s of site %s decide, and have not reported a decision"
            .formatted(decider.voterIds(), state.getEpoch().primarySite().getOther());
  }

  private String describeLastCheck(Step step) {
    if (step.endsReplication() && !primaryCheck.isAnswered()) {
      return "preflight: the shards of the primary site have not all answered";
    }
    return step.isIrreversible()
        ? "preflight: checking that the command is still running, because this step is irreversible"
        : "preflight: the shards have not all answered";
  }

  List<Change> planChanges() {
    Goal goal = state.getGoal();
    Step step = nextStep;
    if (goal == null) {
      return List.of();
    }
    if (planningRefusal != null) {
      return goal.finishWith(planningRefusal);
    }
    GoalDeadline.State deadline = context.goalDeadline().getState(goal);
    if (deadline != GoalDeadline.State.RUNNING) {
      return deadline == GoalDeadline.State.EXPIRED ? abandonGoal(goal, "timed out") : List.of();
    }
    if (step == null) {
      return epochs.isActive() && !votersGate.areVotersFollowing()
          ? goal.finishWith(createDoneResult(goal))
          : List.of();
    }
    if (step.isIrreversible() && callerLease.isDetached()) {
      return abandonGoal(goal, "stopped polling before an irreversible step");
    }
    Optional<String> fault = gates.findFault(step, goal.command());
    if (step.transition() instanceof Transition.Detach) {
      fault = fault.or(() -> primaryCheck.findFault(goal.command()));
    }
    if (fault.isPresent()) {
      return goal.finishWith(new CommandResult.Refused(fault.get(), false));
    }
    List<Change> decider = delegations.planDecider(goal, step);
    if (!decider.isEmpty()) {
      return decider;
    }
    if (Objects.requireNonNull(evaluateNextStep()).findBlocker().isPresent()) {
      boolean newlyHeld = step.to().sealed() && !goal.heldByLag() && cutoverGates.isLagging();
      return newlyHeld ? recordHeldByLag(goal) : List.of();
    }
    if (step.endsReplication() && !primaryCheck.tryPass()) {
      return List.of();
    }
    if (step.isIrreversible() && !callerLease.isConfirming()) {
      requestPoll.accept(goal.requestId());
      return List.of();
    }
    if (delegations.isAwaitingDecider() || !preflight.tryPass(step)) {
      return List.of();
    }
    if (step.to().sealed()) {

      tracer.recordEvent(CutoverTrace.Event.SEAL_PROPOSED);
    }
    return takeStep(goal, step);
  }

  /** A rollback needs no second quorum. */
  private void confirmQuorums(Runnable onConfirmed) {
    if (Objects.requireNonNull(state.getGoal()).command() instanceof Command.Advance) {
      quorums.confirmQuorums(onConfirmed);
    } else {
      onConfirmed.run();
    }
  }

  private void planNextStep(Goal goal) {
    if (goal.stepTaken() && !(goal.command() instanceof Command.PhaseChange)) {
      return;
    }
    // A goal that an earlier leader accepted may be invalid here, for example if a translator is
    // missing.
    List<Step> steps =
        StepPlanner.catchRefusal(
            () -> new StepPlanner(state).planSteps(goal.command()),
            refusal -> {
              planningRefusal = refusal;
              return List.of();
            });
    nextStep = steps.isEmpty() ? null : steps.getFirst();
  }

  private List<Change> takeStep(Goal goal, Step step) {
    List<Change> changes =
        new ArrayList<>(
            List.of(
                new Change.EpochChange(step.to(), step.isSupersedable()),
                new Change.GoalChange(goal.markStepTaken()),
                WorkScheduler.planWork(state.getWork(), step),
                context.createEvent(goal.operator(), step.getDescription(), step.to())));
    if (step.to().sealed()) {
      changes.addAll(delegations.planDelegation());
    } else if (step.transition() instanceof Transition.Expand expand) {
      Site targetSite = expand.movesSite() ? step.from().primarySite().getOther() : null;
      changes.add(new Change.Scope(expand.tables(), targetSite, step.from().replicating()));
    } else if (step.transition() instanceof Transition.Amend amend) {
      Change.Scope scope = Objects.requireNonNull(state.getScope());
      changes.add(new Change.Scope(amend.tables(), scope.targetSite(), scope.replicatedBefore()));
    } else if (step.transition() instanceof Transition.Detach
        && Transitions.isMigrating(step.to())) {
      // No later step may seal, or start the stream again.
      changes.add(
          new Change.Scope(Objects.requireNonNull(state.getScope()).listTables(), null, false));
    }
    return changes;
  }

  private List<Change> abandonGoal(Goal goal, String cause) {
    List<Change> changes = new ArrayList<>(stopGoal(goal, cause));
    if (!hasCommittedLastStep()) {
      changes.add(
          context.createAutomaticEvent(
              "cancel '" + goal.command().formatCommandLine() + "', which " + cause));
    }
    return changes;
  }

  private CommandResult createPendingResult(String cause) {
    return new CommandResult.Refused(
        "%s %s, with epoch %d committed but still pending: %s. It takes effect on each shard as soon as it can; see 'migrate status'"
            .formatted(
                cause,
                context.describePhaseAndSite(),
                state.getEpoch().number(),
                epochs.createActiveGate().reason()),
        false);
  }

  private String describeAborts() {
    return abortCount == 0
        ? ""
        : state.getHistory().reversed().stream()
            .filter(entry -> entry.cutover() != null)
            .findFirst()
            .map(
                entry ->
                    "; aborted cutover attempts: "
                        + abortCount
                        + "; the last decision was to "
                        + entry.action())
            .orElse("");
  }

  private CommandResult createDoneResult(Goal goal) {
    Epoch epoch = state.getEpoch();
    String message =
        "epoch %s is active: phase %s, primary site %s"
            .formatted(epoch.number(), epoch.phase(), epoch.primarySite());
    if (goal.command() instanceof Command.Detach && Transitions.isPurging(epoch)) {
      message += "; site " + epoch.primarySite().getOther() + " keeps its unpurged copy";
    }
    return new CommandResult.Done(epoch.summarize(), message);
  }

  private List<Change> recordHeldByLag(Goal goal) {
    return List.of(
        new Change.GoalChange(goal.markHeldByLag()),
        new Change.CutoverCounts(state.getCutovers().add(0, 0, 1)),
        context.createAutomaticEvent("replication lag holds the cutover back"));
  }
}
