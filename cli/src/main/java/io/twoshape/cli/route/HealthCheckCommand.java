package io.twoshape.cli.route;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.health.HealthCheckServer;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.config.ClusterDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twoshape health-check}. */
@Command(
    name = "health-check",
    description = "Tell HAProxy or DNS which site has a shard's primary. Runs until it is stopped.")
public final class HealthCheckCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      defaultValue = "127.0.0.1",
      description = "The address to listen on (default: ${DEFAULT-VALUE}).")
  InetAddress host;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "8008",
      description = "The HTTP port (default: ${DEFAULT-VALUE}).")
  int port;

  @Override
  public Integer call() throws InterruptedException {
    List<Shard> shards =
        PostgresProvider.listShards(ClusterDirectory.open(directory.getPath()).getConfig());
    try (HealthCheckServer _ = new HealthCheckServer(shards, new InetSocketAddress(host, port))) {
      Thread.currentThread().join();
    } catch (IOException | IllegalArgumentException e) {
      throw CommandException.forFailure(
          "cannot listen on %s:%d: %s".formatted(host.getHostAddress(), port, e.getMessage()));
    }
    return ExitStatus.DONE;
  }
}
