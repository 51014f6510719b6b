package io.twoshape.cli.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.twoshape.checker.HistoryChecker;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.cli.CommandException;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.server.Json;
import io.twoshape.testkit.report.GeneratorReport;
import io.twoshape.testkit.report.ReportBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twoshape bench merge}. */
@Command(
    name = "merge",
    description = "Check the histories of a run's generators together, and merge their reports.")
final class BenchMergeCommand implements Callable<Integer> {
  @Option(
      names = "--parts",
      required = true,
      arity = "1..*",
      paramLabel = "FILE",
      description = "Each generator's --report file.")
  List<Path> partFiles;

  @Option(
      names = "--histories",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Each generator's --history file.")
  List<Path> historyFiles = new ArrayList<>();

  @Option(
      names = "--checks",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "Instead of --histories, the output of 'check --json' for each slice of the history.")
  List<Path> checkFiles = new ArrayList<>();

  @Option(
      names = "--allow-missing",
      description = "Merge although generators were lost. The report then fails, and names them.")
  boolean allowMissing;

  @Mixin ReportOptions output;

  @Override
  public Integer call() throws IOException {
    ReportOptions.validateOutputFile(output.reportFile);
    List<GeneratorReport> parts = GeneratorReport.readAll(partFiles, allowMissing);
    if (historyFiles.isEmpty() == checkFiles.isEmpty()) {
      throw CommandException.forBadInput("give either --histories or --checks");
    }
    if (historyFiles.isEmpty()) {
      return output.publishReport(new ReportBuilder(parts).buildReport(readChecks(), 0));
    }
    if (historyFiles.size() != parts.size()) {
      throw CommandException.forBadInput(
          "--histories names %d files, but the run had %d generators"
              .formatted(historyFiles.size(), parts.size()));
    }
    return output.publishReport(new ReportBuilder(parts).checkAndBuild(historyFiles));
  }

  private CheckReport readChecks() throws IOException {
    List<CheckReport> reports = new ArrayList<>();
    for (Path file : checkFiles) {
      try {
        reports.add(
            Json.MAPPER
                .readerFor(CheckReport.class)
                .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                .readValue(Files.readAllBytes(file)));
      } catch (JsonProcessingException e) {
        throw new InvalidInputException(
            file.toString(), 0, "not the output of 'check --json': " + e.getOriginalMessage());
      }
    }
    try {
      return HistoryChecker.mergeReports(reports);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput("--checks: " + e.getMessage());
    }
  }
}
