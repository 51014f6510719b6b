package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.server.Deadline;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.operator.OperatorClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends a command to the control leader, and turns its result into output and an exit status. */
final class ControlSession {
  private static final Duration NO_TIMEOUT = Duration.ofDays(36_500);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);

  private final OperatorClient client;

  ControlSession(Path path) {
    LocalCluster cluster = LocalCluster.attach(path);
    cluster.requireRunningNode(NodeInfo.Role.CONTROL);
    client = new OperatorClient(cluster.getDirectory(), LEADER_TIMEOUT);
  }

  OperatorClient getClient() {
    return client;
  }

  void runCommand(Command command) {
    runCommand(command, CommandRequest.ANY_EPOCH, null);
  }

  /**
   * Runs {@code command}. At {@code timeout} it is cancelled, so that no step follows a reported
   * failure.
   */
  void runCommand(Command command, long expectedEpoch, @Nullable Duration timeout) {
    CommandRequest request = OperatorClient.createRequest(command, expectedEpoch);
    CommandResult result =
        client.submitCommand(
            request,
            Objects.requireNonNullElse(timeout, NO_TIMEOUT),
            new WaitReporter()::reportWait);
    if (result instanceof CommandResult.Waiting waiting) {
      result = cancelRequest(request, waiting.blocker());
    }
    System.out.println(requireAccepted(result, CommandResult.Done.class).message());
  }

  /** Returns the final result of {@code request}, which may finish before the cancellation. */
  private CommandResult cancelRequest(CommandRequest request, String blocker) {
    CommandRequest cancel =
        OperatorClient.createRequest(new Command.Cancel(), CommandRequest.ANY_EPOCH);
    // A cancellation waits for a running site switch, so only its own result has the final phase.
    if (client.submitCommand(cancel, NO_TIMEOUT, _ -> {}) instanceof CommandResult.Done done) {
      return new CommandResult.Refused(
          "timed out in phase %s with primary site %s, and cancelled the remaining steps: %s"
              .formatted(done.epoch().phase(), done.epoch().primarySite(), blocker),
          false);
    }
    return client.submitCommand(request, NO_TIMEOUT, _ -> {});
  }

  List<GatedStep> planSteps(Command.Goal goal) {
    return requireAccepted(client.previewCommand(goal), CommandResult.DryRun.class).steps();
  }

  void previewCommand(Command.Goal goal) {
    planSteps(goal).forEach(step -> System.out.print(StatusText.formatStep(step)));
    System.err.println("Dry run: nothing was changed.");
  }

  private static <T extends CommandResult> T requireAccepted(CommandResult result, Class<T> type) {
    if (result instanceof CommandResult.Refused refused) {
      throw refused.badInput()
          ? CommandException.forBadInput(refused.reason())
          : CommandException.forFailure(refused.reason());
    }
    return type.cast(result);
  }

  /** Prints a new blocker at once, and the same blocker with new figures every few seconds. */
  private static final class WaitReporter {
    private String lastBlocker = "";
    private Deadline nextUpdate = Deadline.after(Duration.ZERO);

    void reportWait(CommandResult.Waiting waiting) {
      String blocker = waiting.blocker();
      if (blocker.isEmpty() || blocker.equals(lastBlocker)) {
        return;
      }
      if (nextUpdate.hasExpired() || !removeFigures(blocker).equals(removeFigures(lastBlocker))) {
        System.err.println(
            "[" + waiting.epoch().phase() + "] waiting: " + TextTable.escapeControls(blocker));
        lastBlocker = blocker;
        nextUpdate = Deadline.after(Duration.ofSeconds(3));
      }
    }

    private static String removeFigures(String text) {
      return text.replaceAll("[\\d.,]", "");
    }
  }
}
