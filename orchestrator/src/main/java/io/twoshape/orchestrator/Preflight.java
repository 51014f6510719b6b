package io.twoshape.orchestrator;

import io.twoshape.core.driver.ShardDriver;
import io.twoshape.orchestrator.api.CutoverTimeline;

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
  private final CutoverTracer tracer;
  private final Runnable onComplete;
  private State state = new Idle();

  Preflight(ShardDriver shards, CutoverTracer tracer, Runnable onComplete) {
    this.shards = shards;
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
        tracer.startTimeline(CutoverTimeline.Event.PREFLIGHT_STARTED);
        shards.refreshStatuses(() -> completeRequest(step));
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

  private void completeRequest(Step step) {
    if (state.equals(new Requested(step))) {
      state = new Complete();
      onComplete.run();
      state = new Idle();
    }
  }
}
