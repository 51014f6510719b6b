package io.twoshape.orchestrator;

import com.google.common.base.CharMatcher;
import io.twoshape.core.driver.ClusterManager;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.api.StatusSummary;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlLog;
import io.twoshape.orchestrator.membership.ControlVoters;
import io.twoshape.orchestrator.membership.MembershipPlanner;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs for one term of the control leader. It decides from committed state only, so apart from a
 * seal's two decisions it has one proposal outstanding at a time, and a successor needs no
 * handover.
 */
final class Orchestrator {
  private static final Logger LOG = LoggerFactory.getLogger(Orchestrator.class);

  // Statuses and commits trigger steps. The tick serves gates that time opens, such as a quiet
  // period.
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  // Raft does not announce the end of a membership change, for which the next cutover may be
  // waiting.
  private static final Duration VOTER_MOVE_TICK_INTERVAL = Duration.ofMillis(10);
  private static final Duration MEMBERSHIP_INTERVAL = Duration.ofMillis(500);

  private final LeaderContext context;
  private final List<Table> initialTables;
  private final EpochTracker epochs;
  private final WorkScheduler work;
  private final ControlVoters voters;
  private final MembershipPlanner members;
  private final MirrorGate mirrorGate;
  private final CutoverGates cutoverGates;
  private final ControlQuorums quorums;
  private final CutoverTracer tracer;
  private final Gates gates;
  private final GoalRunner goals;
  private final SealDecider seals;
  private final DelegationPlanner delegations;
  private final CommandQueue commands;
  private final StatusBuilder statusBuilder;
  private final UsageRecorder usage;

  private EventLoop.Timer tickTimer = () -> {};
  private int outstandingProposalCount;
  private long nextMembershipNanos;
  private boolean delegated;

  Orchestrator(LeaderContext context, List<Table> initialTables) {
    this.context = context;
    this.initialTables = initialTables;
    epochs = new EpochTracker(context);
    work = new WorkScheduler(context);
    voters = new ControlVoters(context.state(), context.group());
    members =
        new MembershipPlanner(
            context.state(), context.group(), context.directory(), context.driver());
    mirrorGate = new MirrorGate(context);
    cutoverGates = new CutoverGates(context, mirrorGate);
    quorums = new ControlQuorums(context);
    tracer = new CutoverTracer(context);
    VotersGate votersGate = new VotersGate(context, voters, quorums);
    delegations = new DelegationPlanner(context, voters, quorums, mirrorGate);
    gates = new Gates(context, epochs, work, cutoverGates, quorums, votersGate);
    goals =
        new GoalRunner(
            context,
            epochs,
            gates,
            cutoverGates,
            votersGate,
            delegations,
            quorums,
            tracer,
            this::proposeNextChanges,
            this::requestPoll);
    seals =
        new SealDecider(
            context,
            epochs,
            tracer,
            new DrainTimeouts(context, epochs, mirrorGate),
            this::proposeChanges);
    commands = new CommandQueue(context.loop(), new CommandHandler(context, goals, work, members));
    statusBuilder = new StatusBuilder(context, epochs, goals, gates, work);
    usage = new UsageRecorder(context);
    nextMembershipNanos = context.loop().nanoTime() + MEMBERSHIP_INTERVAL.toNanos();
  }

  void startTerm(long term) {
    context.goalDeadline().startTerm();
    context.shards().startTerm(term, this::onStatus);
    context.driver().getClusterManager().ifPresent(ClusterManager::startTerm);
    seals.abortInheritedSeal();
    usage.restoreUsage();
    onStateChanged();
    tickTimer = context.loop().schedule(VOTER_MOVE_TICK_INTERVAL, this::onTick);
  }

  void endTerm() {
    tickTimer.cancel();
    seals.close();
    goals.close();
    context.shards().endTerm();
    commands.answerAll(new CommandResult.NotLeader(context.group().getLeaderId()));
  }

  void onApplied() {
    outstandingProposalCount--;
    onStateChanged();
  }

  /** Returns whether {@code requestId} needs no inspection, because this is a repeated poll. */
  boolean hasRequest(String requestId) {
    return commands.hasRequest(requestId);
  }

  void submitCommand(
      CommandRequest request,
      PlanInspection inspection,
      Duration timeout,
      Consumer<CommandResult> onResult) {
    commands.addRequest(request, inspection, timeout, onResult);
    if (!commands.hasIdOfAnotherCommand(request)) {
      goals.recordPoll(request.id());
      context.goalDeadline().recordPoll(request);
    }
    proposeNextChanges();
  }

  CommandResult previewCommand(Command.Goal command, PlanInspection inspection) {
    return StepPlanner.<CommandResult>catchRefusal(
        () ->
            new CommandResult.DryRun(
                new StepPlanner(context.state(), inspection.requireAccepted())
                    .planSteps(command).stream()
                        .map(step -> gates.evaluateGates(step, command))
                        .toList()),
        refusal -> refusal);
  }

  Status getStatus() {
    return statusBuilder.buildStatus();
  }

  StatusSummary getStatusSummary() {
    return statusBuilder.buildSummary();
  }

  void onDeciderReply(int senderId, DeciderMessage.Reply reply) {
    delegations.onReply(senderId, reply);
    seals.onDeciderReply(reply);
    proposeNextChanges();
  }

  private void onStateChanged() {
    tracer.onStateChanged();
    epochs.onStateChanged();
    work.onStateChanged();
    seals.onStateChanged();

    goals.onStateChanged();
    boolean wasDelegated = delegated;
    delegated = context.state().findDelegation() != null;
    if (wasDelegated && !delegated) {
      // The shards may have reported the decision before this log had it.
      for (ShardStatus status : context.listStatuses(context.getEpoch().primarySite())) {
        tracer.observeStatus(status);
        epochs.observeStatus(status);
      }
    }
    proposeNextChanges();
  }

  private void onStatus(ShardStatus status) {
    tracer.observeStatus(status);
    boolean due = epochs.observeStatus(status);
    due |= work.observeStatus(status);
    if (context.getEpoch().sealed()) {
      seals.abortIfRefused();
    }
    if (due || goals.isBlockedBy(status)) {
      proposeNextChanges();
    }
  }

  private void requestPoll(String requestId) {
    commands.endLongPolls(requestId);
  }

  private void onTick() {
    proposeNextChanges();
    boolean votersMoving = voters.isMoving();
    tickTimer =
        context
            .loop()
            .schedule(votersMoving ? VOTER_MOVE_TICK_INTERVAL : TICK_INTERVAL, this::onTick);
  }

  private void proposeNextChanges() {
    cutoverGates.observeEpoch(epochs.isActive());
    mirrorGate.updateMirroring(goals::evaluateNextStep);
    work.setAwaited(goals.isAwaitingPausedWork());
    if (context.getEpoch().sealed()) {
      // Commands wait for the decision, so nothing can delay or reinterpret it.
      seals.handOverIfDrained();
    } else if (outstandingProposalCount == 0) {
      Stream.<Supplier<List<Change>>>of(
              this::planFirstEpoch,
              tracer::planChanges,
              commands::acceptNextRequest,
              () -> work.planChanges(epochs.isActive()),
              goals::planChanges,
              () -> work.getLosslessGate().planChanges(goals::evaluateNextStep),
              this::planMembership,
              this::planUsage)
          .map(Supplier::get)
          .filter(changes -> !changes.isEmpty())
          .findFirst()
          .ifPresentOrElse(this::proposeChanges, this::moveVotersOutsidePause);
    }
    commands.answerFinishedRequests();
  }

  private List<Change> planFirstEpoch() {
    if (context.getEpoch().number() > 0) {
      return List.of();
    }
    Step step = new Step(new Transition.CreateTables(initialTables), context.getEpoch());
    return List.of(
        new Change.EpochChange(step.to(), false),
        new Change.MembershipChange(context.state().getMembership()),
        context.createEvent(LeaderContext.AUTOMATIC_OPERATOR, step.getDescription(), step.to()));
  }

  private List<Change> planMembership() {
    if (context.loop().nanoTime() - nextMembershipNanos < 0 || isOpeningSite()) {
      return List.of();
    }
    nextMembershipNanos = context.loop().nanoTime() + MEMBERSHIP_INTERVAL.toNanos();
    statusBuilder.sampleProgress();
    MembershipPlanner.Update update = members.planUpdate().orElse(null);
    if (update == null) {
      return List.of();
    }
    // A long drain publishes many maps, which must not displace the operators' entries in the
    // history.
    String action = update.description();
    Change change = new Change.MembershipChange(update.membership());
    boolean repeated = context.state().getHistory().getLast().action().equals(action);
    return repeated ? List.of(change) : List.of(change, context.createAutomaticEvent(action));
  }

  /** Every entry restarts a preflight, which may take longer than the interval between these. */
  private List<Change> planUsage() {
    return (isOpeningSite() || goals.isAwaitingPreflight()) ? List.of() : usage.planChanges();
  }

  private void moveVotersOutsidePause() {
    if (!isOpeningSite()) {
      if (!context.shards().areClientsRecovering()) {
        voters.moveVoters();
      }
      quorums.probeNodesIfDue();
    }
  }

  private boolean isOpeningSite() {
    return context.getEpoch().number() == context.getEpoch().primarySince() && !epochs.isActive();
  }

  private void proposeChanges(List<Change> changes) {
    outstandingProposalCount++;
    context.group().propose(ControlLog.encodeEntry(context.getEpoch().number(), changes));
    for (Change change : changes) {
      if (change instanceof Change.Event(HistoryEntry entry)) {
        LOG.info(
            "proposed for epoch {} by {}: {}",
            entry.epoch().number(),
            entry.operator(),
            CharMatcher.javaIsoControl().replaceFrom(entry.action(), '?'));
      }
    }
  }
}
