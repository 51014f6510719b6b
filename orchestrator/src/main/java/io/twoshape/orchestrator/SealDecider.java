package io.twoshape.orchestrator;

import com.google.common.collect.Comparators;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.CutoverTrace;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.Goal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides each seal. The handover and the abort are proposed independently, and the log's
 * compare-and-set lets the first one win. For a delegated seal, it only records the decision.
 */
final class SealDecider implements PendingDelegation.Recorder {
  private static final Duration EXTENSION_INTERVAL = Duration.ofMillis(25);

  private final LeaderContext context;
  private final EpochTracker epochs;
  private final CutoverTracer tracer;
  private final DrainTimeouts drainTimeouts;
  private final Consumer<List<Change>> proposer;
  private EventLoop.Timer deadline = () -> {};
  private @Nullable PendingDelegation delegation;
  private long observedEpoch;
  private boolean handoverProposed;
  private boolean refusalHandled;

  SealDecider(
      LeaderContext context,
      EpochTracker epochs,
      CutoverTracer tracer,
      DrainTimeouts drainTimeouts,
      Consumer<List<Change>> proposer) {
    this.context = context;
    this.epochs = epochs;
    this.tracer = tracer;
    this.drainTimeouts = drainTimeouts;
    this.proposer = proposer;
    observedEpoch = context.getEpoch().number();
  }

  /**
   * A new leader cannot know for how long writes have been paused, so it does not wait for a drain.
   */
  void abortInheritedSeal() {
    if (context.state().findDelegation() != null) {
      delegation = new PendingDelegation(context, epochs, this);
    }
    if (context.getEpoch().sealed()) {
      abortSeal("the control leader changed");
    }
  }

  void onStateChanged() {
    Epoch epoch = context.getEpoch();
    if (epoch.number() == observedEpoch) {
      return;
    }
    observedEpoch = epoch.number();
    handoverProposed = false;
    refusalHandled = false;
    close();
    if (context.state().findDelegation() != null) {
      delegation = new PendingDelegation(context, epochs, this);
      delegation.startQueries();
      // The seal reaches the source by way of the decider.
      deadline =
          context
              .loop()
              .schedule(context.shards().getLinkRoundTrip().multipliedBy(2), this::startTimeout);
    } else if (epoch.sealed()) {
      startTimeout();
    }
  }

  private void startTimeout() {
    Duration timeout = drainTimeouts.startSeal();
    long sealNanos = context.loop().nanoTime();
    deadline = context.loop().schedule(timeout, () -> extendOrAbort(timeout, sealNanos));
  }

  /** Only its decider or a refusal can abort a delegated seal. */
  private void abortSeal(String reason) {
    if (delegation == null) {
      recordAbort(reason);
    } else {
      delegation.withdrawDelegation(reason);
    }
  }

  private void extendOrAbort(Duration age, long sealNanos) {
    boolean extended =
        (delegation == null || delegation.isDeciderPublishingSeal())
            && drainTimeouts.tryExtendSeal(age);
    if (extended || (delegation != null && drainTimeouts.isDrainEnding(age))) {
      Duration nextAge = age.plus(EXTENSION_INTERVAL);
      deadline =
          context
              .loop()
              .schedule(
                  Comparators.max(
                      Duration.ZERO,
                      nextAge.minusNanos(context.loop().computeElapsedNanos(sealNanos))),
                  () -> extendOrAbort(nextAge, sealNanos));
    } else {
      abortSeal(
          "after "
              + age.toMillis()
              + " ms, "
              + epochs.describeDrain()
              + drainTimeouts.describeRemedy(age));
    }
  }

  void handOverIfDrained() {
    if (delegation == null && !handoverProposed && epochs.isDrained()) {
      handoverProposed = true;
      recordHandover();
    }
  }

  void onDeciderReply(DeciderMessage.Reply reply) {
    if (delegation != null) {
      delegation.onReply(reply);
    }
  }

  void abortIfRefused() {
    Optional<String> refusal = context.shards().findSealRefusal();
    if (delegation == null && !refusalHandled && refusal.isPresent()) {
      refusalHandled = true;
      recordAbort(refusal.get());
    }
  }

  void close() {
    deadline.cancel();
    if (delegation != null) {
      delegation.close();
      delegation = null;
    }
  }

  @Override
  public void recordHandover() {
    proposer.accept(
        createDecision(new Transition.HandOver(), "", context.state().getCutovers().add(1, 0, 0)));
  }

  @Override
  public void recordAbort(String reason) {
    List<Change> changes =
        createDecision(
            new Transition.Abort(), ": " + reason, context.state().getCutovers().add(0, 1, 0));
    Goal goal = context.state().getGoal();
    if (goal != null) {
      changes.add(new Change.GoalChange(goal.countAbort()));
    }
    proposer.accept(changes);
  }

  private List<Change> createDecision(
      Transition transition, String detail, Status.Cutovers switches) {
    Step step = new Step(transition, context.getEpoch());
    tracer.recordEvent(CutoverTrace.Event.DECISION_PROPOSED);
    HistoryEntry entry =
        context
            .createEvent(
                LeaderContext.AUTOMATIC_OPERATOR, step.getDescription() + detail, step.to())
            .entry();
    return new ArrayList<>(
        List.of(
            new Change.EpochChange(step.to(), false),
            new Change.CutoverCounts(switches),
            new Change.Event(entry.withCutover(tracer.createTimeline()))));
  }
}
