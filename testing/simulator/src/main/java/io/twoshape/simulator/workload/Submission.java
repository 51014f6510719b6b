package io.twoshape.simulator.workload;

import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One operator command, repeated like the CLI's until a control leader gives a final answer. */
public final class Submission {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(400);
  private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final SimCluster cluster;
  private final CommandRequest request;
  private final Consumer<CommandResult> onFinalResult;
  private @Nullable CommandResult lastResult;
  private int attemptCount;
  private boolean finished;

  private Submission(SimCluster cluster, Command command, Consumer<CommandResult> onFinalResult) {
    this.cluster = cluster;
    this.onFinalResult = onFinalResult;
    request =
        new CommandRequest(
            Long.toHexString(cluster.getWorld().getRandom().nextLong()),
            "operator",
            CommandRequest.ANY_EPOCH,
            command);
  }

  public static Submission submit(
      SimCluster cluster, Command command, Consumer<CommandResult> onFinalResult) {
    Submission submission = new Submission(cluster, command, onFinalResult);
    cluster.getWorld().trace(() -> "operator submits " + submission);
    submission.sendAttempt();
    return submission;
  }

  /** Stops polling, as closing the CLI does. The command may still take effect. */
  public void abandon() {
    finished = true;
  }

  public boolean isFinished() {
    return finished;
  }

  /** Returns the newest answer, final or not, or null before the first. */
  public @Nullable CommandResult getLastResult() {
    return lastResult;
  }

  private void sendAttempt() {
    int attempt = ++attemptCount;
    SimNode leader = cluster.findLeader(Group.CONTROL);
    if (leader != null) {
      ControlNode control = Objects.requireNonNull(leader.findControl());
      leader
          .getProcess()
          .getLoop()
          .execute(
              () ->
                  control.submitCommand(
                      request,
                      POLL_TIMEOUT,
                      result ->
                          cluster
                              .getWorld()
                              .schedule(Duration.ZERO, () -> onResult(attempt, result))));
    }
    scheduleRetry(attempt, leader == null ? RETRY_DELAY : ANSWER_TIMEOUT);
  }

  private void onResult(int attempt, CommandResult result) {
    if (finished) {
      return;
    }
    lastResult = result;
    cluster.getWorld().trace(() -> "operator polls " + this);
    if (result instanceof CommandResult.Done || result instanceof CommandResult.Refused) {
      finished = true;
      onFinalResult.accept(result);
    } else {
      scheduleRetry(attempt, RETRY_DELAY);
    }
  }

  private void scheduleRetry(int attempt, Duration delay) {
    cluster
        .getWorld()
        .schedule(
            delay,
            () -> {
              if (!finished && attempt == attemptCount) {
                sendAttempt();
              }
            });
  }

  @Override
  public String toString() {
    String command =
        request.command() instanceof Command.PlanChange change
            ? change.getClass().getSimpleName()
            : request.command().toString();
    return lastResult == null ? command : command + ": " + lastResult;
  }
}
