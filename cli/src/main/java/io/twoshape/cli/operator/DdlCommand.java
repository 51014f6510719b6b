package io.twoshape.cli.operator;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.ddl.DdlFile;
import io.twoshape.postgres.ddl.DdlFileException;
import io.twoshape.postgres.ddl.DdlOptions;
import io.twoshape.postgres.ddl.DdlRunner;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twoshape ddl}. */
@Command(
    name = "ddl",
    description =
        "Run a file of SQL once on every PostgreSQL shard and, during a move, at both sites. A repeat continues after the last commit.")
public final class DdlCommand implements Callable<Integer> {
  private interface ShardAction {
    void run(DdlRunner runner) throws InterruptedException;
  }

  @Mixin DirectoryOption directory;

  @Parameters(paramLabel = "FILE", description = "The SQL file.")
  Path path;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name under which the databases record the file (default: its file name).")
  @Nullable String name;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "The role that runs the statements (default: the database's owner).")
  @Nullable String role;

  @Option(
      names = {"-1", "--single-transaction"},
      description = "Run the whole file as one transaction on each shard.")
  boolean isSingleTransaction;

  @Option(
      names = "--lock-timeout",
      paramLabel = "DURATION",
      description =
          "How long one attempt waits for a lock, and clients behind it (default: 200ms).")
  Duration lockTimeout = Duration.ofMillis(200);

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to retry a lock, or to wait for the standby (default: 10m).")
  Duration timeout = Duration.ofMinutes(10);

  @Override
  public Integer call() throws InterruptedException {
    if (lockTimeout.toMillis() < 1) {
      throw CommandException.forBadInput("--lock-timeout is zero; expected at least 1ms");
    }
    try {
      runFile(
          new DdlFile(
              Objects.requireNonNullElse(name, String.valueOf(path.getFileName())),
              readContent(),
              isSingleTransaction));
    } catch (DdlFileException e) {
      throw CommandException.forBadInput(path + ": " + e.getMessage());
    }
    return ExitStatus.DONE;
  }

  private void runFile(DdlFile file) throws InterruptedException {
    List<Shard> shards =
        PostgresProvider.listShards(ClusterDirectory.open(directory.getPath()).getConfig());
    ControlSession session = new ControlSession(directory.getPath());
    Supplier<Epoch> epochs = session.getClient()::getEpochRecord;
    for (Shard shard : shards) {
      runOnShard(
          shard,
          epochs,
          file,
          "Repeat the command to continue after the last commit.",
          runner -> {
            int count = runner.runFile();
            System.out.printf(
                "shard %d: %s%n",
                shard.index(),
                count == 0
                    ? file.getName() + " has already run"
                    : "ran %d of the %d statements of %s"
                        .formatted(count, file.getStatementCount(), file.getName()));
          });
    }
    for (Shard shard : shards) {
      runOnShard(
          shard,
          epochs,
          file,
          "The file has run at every primary. Repeat the command to wait for the standby again.",
          DdlRunner::awaitStandby);
    }
  }

  private void runOnShard(
      Shard shard, Supplier<Epoch> epochs, DdlFile file, String remedy, ShardAction action)
      throws InterruptedException {
    DdlOptions options =
        new DdlOptions(
            role,
            lockTimeout,
            timeout,
            reason -> System.err.printf("shard %d: waiting: %s%n", shard.index(), reason));
    try (DdlRunner runner = new DdlRunner(shard, epochs, file, options)) {
      action.run(runner);
    } catch (DatabaseException e) {
      throw CommandException.forFailure(
          "shard %d: %s: %s%n%s".formatted(shard.index(), path, e.getMessage(), remedy));
    }
  }

  private byte[] readContent() {
    try {
      return Files.readAllBytes(path);
    } catch (IOException e) {
      throw CommandException.forBadInput(
          path + (Files.exists(path) ? " is not a readable file" : " does not exist"));
    }
  }
}
