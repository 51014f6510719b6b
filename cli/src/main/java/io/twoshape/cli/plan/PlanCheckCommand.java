package io.twoshape.cli.plan;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.cli.rows.ClusterConnection;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.SchemaFile;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.operator.OperatorClient;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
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
  @Mixin MigrationEstimator estimator;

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
    estimator.validateOptions();
    Plan plan = Plan.load(planFile);
    PrintWriter output = command.commandLine().getOut();
    if (schemaFile != null) {
      printShapes(output, plan, plan.attach(plan.selectTable(SchemaFile.load(schemaFile)), 1));
      return ExitStatus.DONE;
    }
    try (ClusterConnection cluster = ClusterConnection.open(directory.getPath())) {
      checkLiveRows(output, plan, cluster);
    }
    return ExitStatus.DONE;
  }

  private void checkLiveRows(PrintWriter output, Plan plan, ClusterConnection cluster) {
    Epoch epoch = cluster.epoch();
    Table table =
        plan.attach(assumeRolledBack(plan.selectTable(epoch.tables())), epoch.number() + 1);
    printShapes(output, plan, table);
    RowSampler.Sample sample =
        new RowSampler(
                cluster.map().getShardCount(),
                cluster.client().getTable(plan.table(), plan.from())::scanPage)
            .sampleRows(sampleSize);
    if (sample.rows().isEmpty()) {
      output.println("The table has no rows to try it on.");
      return;
    }
    long rowCount = estimateRowCount(sample);
    output.printf(
        Locale.ROOT,
        "%nTried it on %s %,d rows.%n",
        sample.complete() ? "all" : "a sample of",
        sample.rows().size());
    DryRun dryRun = new DryRun(plan, table, sample.rows());
    dryRun.printSummary(output);
    // The cluster reports one row count for all of its tables.
    String scope =
        sample.complete() || epoch.tables().size() == 1
            ? ""
            : " (an upper bound: the rows of all tables)";
    output.printf(
        Locale.ROOT, "%nEstimates for about %,d rows%s, before compression:%n", rowCount, scope);
    estimator.printEstimates(output, plan, cluster.map(), epoch.primarySite(), rowCount, dryRun);
    if (dryRun.hasLossyRows()) {
      output.printf("%nThe plan is lossy: contract would need corrected rows, or --accept-loss.%n");
    }
    if (dryRun.hasFailures()) {
      throw CommandException.forFailure(
          "the plan cannot translate some rows, which would block the read flip");
    }
  }

  private long estimateRowCount(RowSampler.Sample sample) {
    if (sample.complete()) {
      return sample.rows().size();
    }
    OperatorClient operator = new OperatorClient(ClusterDirectory.open(directory.getPath()));
    return Math.max(sample.rows().size(), operator.getStatus().work().rowCount());
  }

  /** Lets an operator check a corrected plan before rolling back the running one. */
  private static Table assumeRolledBack(Table table) {
    return table.getReadableShapes().size() > 1 ? table.withStage(Migration.Stage.RETAINED) : table;
  }

  private static void printShapes(PrintWriter output, Plan plan, Table table) {
    output.printf(
        "Plan %s is valid for table %s%s.%n",
        plan.name(),
        table.name(),
        plan.targetSite() == null ? "" : ", with target site " + plan.targetSite());
    table.getReadableShapes().stream()
        .distinct()
        .forEach(
            shape ->
                output.printf(
                    "  %s: %s%n", shape.name(), String.join(", ", shape.getColumnNames())));
  }
}
