package io.twoshape.cli.bench;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.testkit.report.GeneratorReport;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.scenario.ScenarioFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twoshape bench}. */
@Command(
    name = "bench",
    subcommands = {BenchMergeCommand.class, ColdRestartCommand.class},
    description = {
      "Run a scenario under load, check every answer, and report.",
      "It starts a new local cluster. With --dir it uses, and migrates, the running cluster there."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final double SCALE_MAX = 1000;

  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      description = "A file such as scenarios/smoke.yaml.")
  @Nullable Path scenarioFile;

  @Option(
      names = "--scale-rate",
      paramLabel = "FACTOR",
      description = "Multiply the request rates.")
  double rateFactor = 1;

  @Option(names = "--scale-rows", paramLabel = "FACTOR", description = "Multiply the row count.")
  double rowFactor = 1;

  @Option(
      names = "--pgbouncer",
      paramLabel = "URL",
      description =
          "With --dir on PostgreSQL, a PgBouncer that 'twoshape route' steers. Repeat it to spread the shards.")
  List<String> pgbouncerUrls = new ArrayList<>();

  @Mixin DirectoryOption directory;
  @Mixin GeneratorOptions generator;
  @Mixin ReportOptions output;

  @Override
  public Integer call() throws IOException {
    Scenario scenario = loadScenario();
    generator.validateFor(scenario);
    ReportOptions.validateOutputFile(output.reportFile);
    boolean shared = generator.share.count() > 1;
    if (shared
        && (!directory.isSpecified()
            || output.reportFile == null
            || generator.historyFile == null)) {
      throw CommandException.forBadInput("--generator needs --dir, --report and --history");
    }
    if (pgbouncerUrls.isEmpty() == (scenario.postgres() != null && directory.isSpecified())) {
      throw CommandException.forBadInput(
          "a PostgreSQL scenario with --dir needs --pgbouncer, and no other run takes it");
    }
    List<DatabaseUrl> pgbouncers = pgbouncerUrls.stream().map(DatabaseUrl::parse).toList();
    try (BenchSession session = new BenchSession(scenario, generator)) {
      GeneratorReport report =
          directory.isSpecified()
              ? session.runOnRunningCluster(directory.getPath(), pgbouncers)
              : session.runOnNewCluster();
      return shared
          ? output.publishPartialReport(report)
          : output.publishReport(session.checkHistory(report));
    }
  }

  private Scenario loadScenario() {
    if (scenarioFile == null) {
      throw CommandException.forBadInput("missing SCENARIO, such as scenarios/smoke.yaml");
    }
    if (!(rateFactor > 0 && rateFactor <= SCALE_MAX && rowFactor > 0 && rowFactor <= SCALE_MAX)) {
      throw CommandException.forBadInput(
          "--scale-rate and --scale-rows must be above 0 and at most %.0f".formatted(SCALE_MAX));
    }
    return ScenarioFile.load(scenarioFile).scale(rateFactor, rowFactor);
  }
}
