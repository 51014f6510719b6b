package io.twoshape.cli.plan;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DatabaseOptions;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.plan.Plan;
import io.twoshape.plan.SchemaFile;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.driver.PlanCheck;
import io.twoshape.server.driver.RowSource;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code twoshape plan check}. */
@Command(
    name = "check",
    description = "Validate a plan, and try it on a sample of live rows. Changes nothing.")
final class PlanCheckCommand implements Callable<Integer> {
  private static final int SAMPLE_SIZE_MAX = 100_000;

  @Spec CommandSpec command;
  @Mixin DirectoryOption directory;
  @Mixin DatabaseOptions databaseOptions;

  @Option(
      names = "--node-rate",
      paramLabel = "ROWS",
      description =
          "Assumed rows per second that one store node rewrites or verifies (default: ${DEFAULT-VALUE}).")
  long nodeRowsPerSecond = 200_000;

  @Option(
      names = "--link-mbit",
      paramLabel = "N",
      description = "Assumed Mbit/s between the sites (default: ${DEFAULT-VALUE}).")
  long linkMegabitsPerSecond = 1000;

  @Parameters(paramLabel = "PLAN", description = "The plan file.")
  Path planFile;

  @Option(
      names = "--sample",
      paramLabel = "ROWS",
      description = "The sample size (default: ${DEFAULT-VALUE}).")
  int sampleSize = 10_000;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "Only validate, against this schema file instead of a cluster.")
  @Nullable Path schemaFile;

  @Override
  public Integer call() {
    if (sampleSize < 1 || sampleSize > SAMPLE_SIZE_MAX) {
      throw CommandException.forBadInput(
          "--sample must be between 1 and " + SAMPLE_SIZE_MAX + ", not " + sampleSize);
    }
    if (nodeRowsPerSecond < 1 || linkMegabitsPerSecond < 1) {
      throw CommandException.forBadInput("--node-rate and --link-mbit must be at least 1");
    }
    if (schemaFile != null && databaseOptions.isSpecified()) {
      throw CommandException.forBadInput("--schema cannot be combined with --database");
    }
    List<Plan> plans = Plan.loadTables(planFile);
    PrintWriter output = command.commandLine().getOut();
    if (schemaFile != null) {
      Plan plan = Plan.requireOneTable(plans);
      new PlanCheckReporter(output, plan)
          .printShapes(plan.attach(plan.selectTable(SchemaFile.load(schemaFile)), 1));
      return ExitStatus.DONE;
    }
    try (RowSource source = openRowSource()) {
      PlanCheckReporter.reportChecks(
          output,
          plans,
          source.checkPlan(
              plans, new PlanCheck.Options(sampleSize, nodeRowsPerSecond, linkMegabitsPerSecond)));
    }
    return ExitStatus.DONE;
  }

  private RowSource openRowSource() {
    if (!databaseOptions.isSpecified()) {
      return directory.openRowSource();
    }
    DatabaseConfig database = databaseOptions.createConfig();
    return DriverProvider.loadProvider(database.name()).openRowSource(database);
  }
}
