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
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a command to the control leader, and turns its result into output and an exit status. */
final class ControlSession {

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
    Duration age = Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
    CommandResult result =
        client.submitCommand(
            OperatorClient.createRequest(command, expectedEpoch, age, timeout),
            new WaitReporter()::reportWait);
    System.out.println(requireAccepted(result, CommandResult.Done.class).message());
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
