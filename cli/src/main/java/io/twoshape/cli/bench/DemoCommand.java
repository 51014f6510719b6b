package io.twoshape.cli.bench;

import io.twoshape.cli.Installation;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.scenario.ScenarioFile;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twoshape demo}: a narrated scenario on a temporary cluster. */
@Command(
    name = "demo",
    description = "Run a whole narrated migration under load on this machine, and check it.")
public final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--postgres",
      description =
          "Migrate temporary PostgreSQL servers behind PgBouncer, instead of the row store.")
  boolean postgres;

  @Mixin ReportOptions output;

  @Override
  public Integer call() throws IOException {
    ReportOptions.validateOutputFile(output.reportFile);
    Scenario scenario =
        ScenarioFile.load(
            Installation.resolvePath(
                postgres ? "scenarios/postgres-demo.yaml" : "scenarios/demo.yaml"));
    try (BenchSession session = new BenchSession(scenario, new GeneratorOptions())) {
      return output.publishReport(session.checkHistory(session.runOnNewCluster()));
    }
  }
}
