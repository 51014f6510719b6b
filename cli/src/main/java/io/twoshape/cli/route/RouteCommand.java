package io.twoshape.cli.route;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.routing.PoolRouter;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twoshape route}. */
@Command(
    name = "route",
    description = "Keep a PgBouncer pointed at each shard's primary. Runs until it is stopped.")
public final class RouteCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Option(
      names = "--pgbouncer",
      paramLabel = "URL",
      required = true,
      description = "The admin console, such as postgresql://USER@localhost:6432/pgbouncer.")
  String consoleUrl;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      required = true,
      description = "The file that PgBouncer's [databases] section includes.")
  Path poolFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Shard> shards =
        PostgresProvider.listShards(ClusterDirectory.open(directory.getPath()).getConfig());
    try (PoolRouter _ = new PoolRouter(shards, DatabaseUrl.parse(consoleUrl), poolFile)) {
      Thread.currentThread().join();
    } catch (DatabaseException e) {
      throw CommandException.forFailure("PgBouncer: " + e.getMessage());
    }
    return ExitStatus.DONE;
  }
}
