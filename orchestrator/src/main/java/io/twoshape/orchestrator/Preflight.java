package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.orchestrator.api.CutoverTrace;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The round trip that precedes a step. Before a seal, it finds a node or a link that has failed
 * since its last report. Before an attempt, the database prepares the plan.
 *
 * <p>It moves from idle to requested, to complete, and at once back to idle: its result counts only
 * at that moment, so a gate that opens later needs a new one.
 */
final class Preflight {
  private sealed interface State {}

  private record Idle() implements State {}

  private record Requested(Step step) implements State {}

  private record Complete() implements State {}

  private final ShardDriver shards;
  private final Consumer<Runnable> quorumCheck;
  private final CutoverTracer tracer;
  private final Runnable onComplete;
  private State state = new Idle();

  /** {@code quorumCheck} runs its argument once a seal has the control quorums that it needs. */
  Preflight(
      ShardDriver shards,
      Consumer<Runnable> quorumCheck,
      CutoverTracer tracer,
      Runnable onComplete) {
    this.shards = shards;
    this.quorumCheck = quorumCheck;
    this.tracer = tracer;
    this.onComplete = onComplete;
  }

  /** Returns whether {@code step} may be taken now, and otherwise requests its preflight. */
  boolean tryPass(Step step) {
    if (state instanceof Complete || !(step.to().sealed() || step.startsAttempt())) {
      return true;
    }
    if (state instanceof Idle) {
      state = new Requested(step);
      if (step.to().sealed()) {
        tracer.startTimeline(CutoverTrace.Event.PREFLIGHT_STARTED);
        quorumCheck.accept(() -> refreshStatuses(step));
      } else {
        shards.prepareTable(step.getTable(), () -> completeRequest(step));
      }
    }
    return false;
  }

  boolean isRequested() {
    return state instanceof Requested;
  }

  void cancelRequest() {
    state = new Idle();
  }

  private void refreshStatuses(Step step) {
    if (state.equals(new Requested(step))) {
      shards.refreshStatuses(Set.of(Site.values()), () -> completeRequest(step));
    }
  }

  private void completeRequest(Step step) {
    if (state.equals(new Requested(step))) {
      state = new Complete();
      onComplete.run();
      state = new Idle();
    }
  }
}
