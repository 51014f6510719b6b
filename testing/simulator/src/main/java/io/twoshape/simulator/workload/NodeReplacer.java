package io.twoshape.simulator.workload;

import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Replaces random machines, one at a time: adds a node, and then removes or drains one like it. */
public final class NodeReplacer {
  private final SimCluster cluster;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final List<SimNode> candidates;
  private @Nullable Submission current;
  private int remainingCount;

  public NodeReplacer(SimCluster cluster, Coverage coverage) {
    this.cluster = cluster;
    this.coverage = coverage;
    random = cluster.getWorld().getRandom().split();
    candidates = new ArrayList<>(cluster.getNodes());
  }

  public void start(int replacementCount) {
    remainingCount = replacementCount;
    scheduleReplacement();
  }

  /** Starts no further replacement. A running one continues. */
  public void stop() {
    remainingCount = 0;
  }

  /** Describes the running command, if there is one. */
  public Optional<String> findRunningCommand() {
    return Optional.ofNullable(current).map(Submission::toString);
  }

  private void scheduleReplacement() {
    current = null;
    cluster
        .getWorld()
        .schedule(
            Duration.ofMillis(random.nextInt(5000)),
            () -> {
              if (remainingCount-- > 0) {
                SimNode replaced = candidates.remove(random.nextInt(candidates.size()));
                SimNode added =
                    cluster.startNewNode(replaced.getInfo().role(), replaced.getInfo().site());
                submitCommand(new Command.AddNode(added.getInfo()), () -> evacuateNode(replaced));
              }
            });
  }

  private void evacuateNode(SimNode node) {
    if (random.nextInt(3) == 0) {
      submitCommand(new Command.DrainNode(node.getId()), this::scheduleReplacement);
    } else {
      submitCommand(
          new Command.RemoveNode(node.getId()),
          () -> {
            cluster.retireNode(node);
            scheduleReplacement();
          });
    }
  }

  private void submitCommand(Command command, Runnable onDone) {
    current =
        Submission.submit(
            cluster,
            command,
            result -> {
              Invariant.PROGRESS.require(
                  result instanceof CommandResult.Done, () -> command + ": " + result);
              coverage.count("command: " + command.getClass().getSimpleName());
              onDone.run();
            });
  }
}
