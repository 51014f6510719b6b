package io.twoshape.cli.bench;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.fault.ColdRestart;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twoshape bench cold-restart}. */
@Command(
    name = "cold-restart",
    description = "Kill a node of this machine, evict its files from the page cache, and start it.")
final class ColdRestartCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Option(names = "--id", required = true, paramLabel = "ID", description = "The node to restart.")
  int nodeId;

  @Override
  public Integer call() {
    Optional<String> warning =
        new ColdRestart(LocalCluster.attach(directory.getPath())).restartNode(nodeId);
    System.out.println("Restarted node " + nodeId + ".");
    if (warning.isPresent()) {
      throw CommandException.forFailure(warning.get());
    }
    return ExitStatus.DONE;
  }
}
