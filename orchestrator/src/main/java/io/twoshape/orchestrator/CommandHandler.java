package io.twoshape.orchestrator;

import com.google.common.hash.Hashing;
import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.IllegalTransitionException;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRefusedException;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.log.Goal;
import io.twoshape.orchestrator.log.WorkState;
import io.twoshape.orchestrator.membership.MembershipPlanner;
import io.twoshape.orchestrator.membership.NodeCommands;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns a request into changes of the control state, and reads its result back from that state. */
final class CommandHandler {
  private static final Codec<Command> COMMAND_CODEC = Codecs.derive(Command.class);

  private final LeaderContext context;
  private final ControlState state;
  private final StepPlanner planner;
  private final GoalRunner goals;
  private final WorkScheduler work;
  private final MembershipPlanner members;

  CommandHandler(
      LeaderContext context, GoalRunner goals, WorkScheduler work, MembershipPlanner members) {
    this.context = context;
    this.goals = goals;
    this.work = work;
    this.members = members;
    state = context.state();
    planner = new StepPlanner(state);
  }

  boolean isAccepted(String requestId) {
    Goal goal = state.getGoal();
    return state.findDeduplicationEntry(requestId) != null
        || (goal != null && goal.requestId().equals(requestId));
  }

  /** A refusal is logged too, so that a delayed duplicate of the request cannot succeed later. */
  List<Change> acceptRequest(CommandRequest request, PlanInspection inspection) {
    List<Change> changes = new ArrayList<>(List.of(createDigest(request)));
    changes.addAll(
        StepPlanner.catchRefusal(
            () -> planChanges(request, inspection),
            refusal -> List.<Change>of(new Change.DeduplicationEntry(request.id(), refusal, 0))));
    return changes;
  }

  boolean hasIdOfAnotherCommand(CommandRequest request) {
    Change.RequestDigest digest = state.findRequestDigest(request.id());
    return digest != null && !digest.equals(createDigest(request));
  }

  private static Change.RequestDigest createDigest(CommandRequest request) {
    return new Change.RequestDigest(
        request.id(),
        Hashing.farmHashFingerprint64().hashBytes(COMMAND_CODEC.encode(request.command())).asLong(),
        request.command() instanceof Command.Goal);
  }

  /** Returns the final result, or null while the request is running. */
  @Nullable CommandResult findResult(CommandRequest request) {
    if (hasIdOfAnotherCommand(request)) {
      return new CommandResult.Refused(
          "id " + request.id() + " belongs to a different command; give each command its own id",
          true);
    }
    Change.DeduplicationEntry deduplicationEntry = state.findDeduplicationEntry(request.id());
    if (deduplicationEntry == null) {
      return null;
    }
    if (deduplicationEntry.verificationId() != 0) {
      return work.findVerificationResult(deduplicationEntry.verificationId());
    }
    if (!(deduplicationEntry.result() instanceof CommandResult.Done)) {
      return deduplicationEntry.result();
    }
    if (request.command() instanceof Command.DrainNode(int nodeId) && isServing(nodeId)) {
      return new CommandResult.Refused("the drain of node " + nodeId + " was undone", false);
    }
    return isDraining(request.command()) ? null : deduplicationEntry.result();
  }

  CommandResult describeWait(CommandRequest request) {
    String blocker =
        switch (request.command()) {
          case Command.Verify _ -> work.describeVerification();
          case Command.DrainNode(int nodeId) -> describeDrain(nodeId);
          case Command.RemoveNode(int nodeId) -> describeDrain(nodeId);
          default -> goals.describeBlocker();
        };
    return new CommandResult.Waiting(
        state.getEpoch().summarize(),
        isAccepted(request.id()) ? blocker : "the command is not committed yet");
  }

  private List<Change> planChanges(CommandRequest request, PlanInspection inspection) {
    if (request.expectedEpoch() != CommandRequest.ANY_EPOCH
        && request.expectedEpoch() != state.getEpoch().number()) {
      throw new IllegalTransitionException(
          state.getEpoch(), "the command expected epoch " + request.expectedEpoch());
    }
    if (request.command() instanceof Command.PhaseChange change && change.to() == null) {
      requireUnchangedPhase(request);
    }
    Change.Pacing pacing = state.getPacing();
    return switch (request.command()) {
      case Command.CreateTables _ when context.driver().getCapabilities().hasCatalog() ->
          throw new CommandRefusedException("create the tables in the database itself");
      case Command.Goal goal ->
          replaceGoal(request, planner.resolveTarget(goal), inspection.requireAccepted());
      case Command.Verify _ -> {
        WorkState verifying = work.planVerification();
        yield acknowledgeRequest(
            request,
            List.of(verifying, pacing.withPause(pacing.paused(), verifying.verificationId())),
            "done",
            verifying.verificationId());
      }
      case Command.Cancel cancel -> planCancellation(request, cancel.requestId());
      case Command.Pause _ -> planPause(request, true);
      case Command.Resume _ -> planPause(request, false);
      case Command.Throttle(long rate) when rate < 0 ->
          throw new CommandRefusedException("the row rate " + rate + " is negative");
      case Command.Throttle(long rate) ->
          acknowledgeRequest(request, pacing.withLimits(rate, pacing.priority()));
      case Command.Prioritize(WorkPriority priority) ->
          acknowledgeRequest(request, pacing.withLimits(pacing.rowsPerSecondMax(), priority));
      case Command.NodeCommand command ->
          acknowledgeRequest(
              request,
              new Change.MembershipChange(
                  new NodeCommands(context.driver()).applyCommand(state.getMembership(), command)));
    };
  }

  /** Otherwise two concurrent commands that each mean the adjacent phase would move by two. */
  private void requireUnchangedPhase(CommandRequest request) {
    long phaseAgeMillis = context.loop().currentTimeMillis() - state.findPhaseStartMillis();
    Goal goal = state.getGoal();
    boolean sameStepPending =
        goal != null
            && goal.command().getClass() == request.command().getClass()
            && goals.hasCommittedLastStep();
    if (sameStepPending || (phaseAgeMillis >= 0 && phaseAgeMillis < request.ageMillis())) {
      throw new IllegalTransitionException(
          state.getEpoch(),
          "a concurrent command has changed the phase, so this one changed nothing; to go further, name the phase with --to");
    }
  }

  private List<Change> replaceGoal(
      CommandRequest request, Command.Goal command, List<Table> catalogTables) {
    var _ = new StepPlanner(state, catalogTables).planSteps(command);
    List<Change> changes = new ArrayList<>();
    if (!catalogTables.isEmpty()) {
      changes.add(new Change.CatalogTable(catalogTables));
    }
    Goal previous = state.getGoal();
    if (previous != null) {
      // Until a start has taken its step, the phase is that of the previous migration.
      if (command instanceof Command.CreateTables
          || (command instanceof Command.Advance
              && previous.command() instanceof Command.Start
              && !previous.stepTaken())) {
        throw new CommandRefusedException(
            "'"
                + previous.command().formatCommandLine()
                + "' is in progress: wait for it or cancel it");
      }
      String cause = "replaced by '" + command.formatCommandLine() + "' from " + request.operator();
      // A rollback may supersede a committed epoch, which then never becomes active.
      changes.addAll(
          (command instanceof Command.Rollback || command instanceof Command.EnableOldShape)
                  && state.isEpochSupersedable()
              ? previous.finishWith(
                  new CommandResult.Refused(cause + " " + context.describePhaseAndSite(), false))
              : goals.stopGoal(previous, cause));
    }
    long deadlineMillis =
        request.timeoutMillis() == CommandRequest.NO_TIMEOUT
            ? Goal.NO_DEADLINE
            : context.loop().currentTimeMillis() + request.timeoutMillis();
    changes.add(
        new Change.GoalChange(
            new Goal(
                request.id(),
                request.operator(),
                command,
                false,
                false,
                0,
                false,
                deadlineMillis,
                null,
                0)));
    changes.add(
        context.createEvent(request.operator(), command.formatCommandLine(), state.getEpoch()));
    return changes;
  }

  /** The verification that follows backfill stays: no gate could open without it. */
  private List<Change> planCancellation(CommandRequest request, @Nullable String cancelledId) {
    String cause = "cancelled by " + request.operator();
    if (cancelledId != null && !isAccepted(cancelledId)) {
      // The request may still be in a socket buffer, or queued at an earlier leader.
      Change refusal =
          new Change.DeduplicationEntry(
              cancelledId, new CommandResult.Refused(cause + " before it started", false), 0);
      return acknowledgeRequest(
          request, List.of(refusal), "that request is unknown, and will not run", 0);
    }
    List<Change> changes = new ArrayList<>();
    List<String> commandLines = new ArrayList<>();
    Goal goal = state.getGoal();
    if (goal != null && (cancelledId == null || cancelledId.equals(goal.requestId()))) {
      if (goals.hasCommittedLastStep()) {
        throw new CommandRefusedException(
            "'%s' cannot be cancelled: its last step is committed, %s"
                .formatted(goal.command().formatCommandLine(), context.describePhaseAndSite()));
      }
      changes.addAll(goals.stopGoal(goal, cause));
      commandLines.add(goal.command().formatCommandLine());
    }
    if (cancelledId == null
        && state.getWork().verificationId() != 0
        && state.getWork().rewriteId() == 0) {
      changes.add(state.getWork().stopWork());
      commandLines.add(new Command.Verify().formatCommandLine());
    }
    if (changes.isEmpty()) {
      throw new CommandRefusedException(
          (cancelledId == null
                  ? "no migration command is in progress"
                  : "request " + cancelledId + " has already ended")
              + "; the cluster is "
              + context.describePhaseAndSite());
    }
    return acknowledgeRequest(
        request,
        changes,
        "cancelled '%s' %s"
            .formatted(String.join("' and '", commandLines), context.describePhaseAndSite()),
        0);
  }

  /** A later goal is not paused, so that an operator can pause and then roll back. */
  private List<Change> planPause(CommandRequest request, boolean paused) {
    Change pacing = state.getPacing().withPause(paused, 0);
    Goal goal = state.getGoal();
    String outcome = paused ? "paused background work " : "resumed background work ";
    List<Change> changes = new ArrayList<>(List.of(pacing));
    if (goal != null && !goals.hasCommittedLastStep()) {
      changes.add(new Change.GoalChange(goal.withPaused(paused)));
      outcome += "and '" + goal.command().formatCommandLine() + "' ";
    }
    return acknowledgeRequest(request, changes, outcome + context.describePhaseAndSite(), 0);
  }

  private List<Change> acknowledgeRequest(CommandRequest request, Change effect) {
    return acknowledgeRequest(request, List.of(effect), "done", 0);
  }

  private List<Change> acknowledgeRequest(
      CommandRequest request, List<Change> effects, String outcome, long verificationId) {
    String commandLine = request.command().formatCommandLine();
    List<Change> changes = new ArrayList<>(effects);
    changes.add(
        new Change.DeduplicationEntry(
            request.id(),
            new CommandResult.Done(state.getEpoch().summarize(), commandLine + ": " + outcome),
            verificationId));
    changes.add(context.createEvent(request.operator(), commandLine, state.getEpoch()));
    return changes;
  }

  private boolean isServing(int nodeId) {
    ClusterMembership membership = state.getMembership();
    return membership.findNode(nodeId).isPresent()
        && !membership.drainingNodeIds().contains(nodeId);
  }

  private boolean isDraining(Command command) {
    List<Integer> drainingIds = state.getMembership().drainingNodeIds();
    return switch (command) {
      case Command.DrainNode(int nodeId) ->
          drainingIds.contains(nodeId) && members.countRemainingReplicas(nodeId) > 0;
      case Command.RemoveNode(int nodeId) -> drainingIds.contains(nodeId);
      default -> false;
    };
  }

  private String describeDrain(int nodeId) {
    return "node "
        + nodeId
        + " still holds "
        + members.countRemainingReplicas(nodeId)
        + " replicas; if this lasts, check 'cluster status' for stopped shards and a live spare node";
  }
}
