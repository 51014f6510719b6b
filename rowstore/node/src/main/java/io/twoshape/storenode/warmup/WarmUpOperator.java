package io.twoshape.storenode.warmup;

import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Gives the commands of a whole migration, each under a share of the requests. Use it on the
 * warm-up's loop.
 */
final class WarmUpOperator {
  /** Each is a cutover back and a cutover forward, after the first cutover. */
  static final int ROLLBACK_COUNT = 3;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A command, and the number of requests that start with it. */
  private record Step(Command command, int requestCount) {}

  private final EventLoop loop;
  private final List<ControlNode> controlNodes;
  private final WarmUpWorkload workload;
  private final Consumer<Status> onFinished;
  private final Queue<Step> steps = new ArrayDeque<>();
  private int controlIndex;

  WarmUpOperator(
      EventLoop loop,
      List<ControlNode> controlNodes,
      WarmUpWorkload workload,
      Consumer<Status> onFinished) {
    this.loop = loop;
    this.controlNodes = controlNodes;
    this.workload = workload;
    this.onFinished = onFinished;
  }

  /** Passes the status after the purge to {@code onFinished}. */
  void startMigration(String planText, int requestCount) {
    int tenth = requestCount / 10;
    steps.add(new Step(new Command.Start("rehearsal", planText), tenth));
    steps.add(new Step(new Command.Advance(Phase.DUAL_SHAPE, false), 2 * tenth));
    steps.add(new Step(new Command.Advance(Phase.SITE_CUTOVER, false), tenth));
    for (int index = 0; index < ROLLBACK_COUNT; index++) {
      // A real cutover may be decided at either site.
      DecisionSite site = index == 0 ? DecisionSite.SOURCE : DecisionSite.TARGET;
      steps.add(
          new Step(new Command.Rollback(Phase.READ_FLIP, false).withDecisionSite(site), tenth / 2));
      steps.add(
          new Step(
              new Command.Advance(Phase.SITE_CUTOVER, false).withDecisionSite(site), tenth / 2));
    }
    // A user's translator may lose part of its sample texts.
    steps.add(new Step(new Command.Advance(Phase.CONTRACT, false, false, true), tenth));
    steps.add(new Step(new Command.Detach(), 1));
    workload.startRequests(2 * tenth);
    startNextStep();
  }

  private void startNextStep() {
    if (workload.isIdle()) {
      workload.startRequests(steps.element().requestCount);
      submitCommand();
    } else {
      loop.schedule(POLL_INTERVAL, this::startNextStep);
    }
  }

  private void submitCommand() {
    CommandRequest request =
        new CommandRequest(
            "step-" + steps.size(), "rehearsal", CommandRequest.ANY_EPOCH, steps.element().command);
    controlNodes.get(controlIndex).submitCommand(request, Duration.ofSeconds(1), this::onResult);
  }

  private void onResult(CommandResult result) {
    if (result instanceof CommandResult.Refused refused) {
      throw new IllegalStateException(
          "'" + steps.element().command.formatCommandLine() + "' was refused: " + refused.reason());
    }
    Status status = controlNodes.get(controlIndex).getStatus();
    if (status == null) {
      controlIndex = (controlIndex + 1) % controlNodes.size();
    }
    if (status == null || !(result instanceof CommandResult.Done)) {
      loop.schedule(POLL_INTERVAL, this::submitCommand);
    } else if (steps.size() == 1) {
      onFinished.accept(status);
    } else {
      steps.remove();
      startNextStep();
    }
  }
}
