package io.twoshape.cli.bench;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.ExitStatus;
import io.twoshape.server.Json;
import io.twoshape.testkit.measure.LatencySummary;
import io.twoshape.testkit.report.BenchReport;
import io.twoshape.testkit.report.GeneratorReport;
import io.twoshape.testkit.report.HtmlReport;
import io.twoshape.testkit.report.ReportSummary;
import io.twoshape.testkit.report.TimelinePlot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the results of a run go. */
final class ReportOptions {
  @Option(
      names = "--report",
      paramLabel = "FILE",
      description =
          "Write the JSON report to FILE, and beside it an HTML report (.html) and a plot (.svg).")
  @Nullable Path reportFile;

  /** Refuses, before a long run starts, a file that could not be written after it. */
  static void validateOutputFile(@Nullable Path file) {
    if (file != null
        && (Files.isDirectory(file)
            || !Files.isWritable(
                Files.exists(file) ? file : file.toAbsolutePath().resolveSibling(".")))) {
      throw CommandException.forBadInput(
          file + ": expected a file in an existing, writable directory");
    }
  }

  /** Writes the report files, prints the summary, and returns the exit status. */
  int publishReport(BenchReport report) throws IOException {
    System.out.print(new ReportSummary(report).formatText());
    if (reportFile != null) {
      Files.writeString(reportFile, Json.formatIndented(report) + "\n");
      if (Files.isRegularFile(reportFile, LinkOption.NOFOLLOW_LINKS)) {
        String baseName = reportFile.toString().replaceFirst("(?i)\\.json$", "");
        Files.writeString(Path.of(baseName + ".html"), HtmlReport.formatPage(report));
        Files.writeString(Path.of(baseName + ".svg"), new TimelinePlot(report).formatOverview());
      }
    }
    return report.passed() ? ExitStatus.DONE : ExitStatus.FAILED;
  }

  /** As {@link #publishReport}, for one of several generators. */
  int publishPartialReport(GeneratorReport report) throws IOException {
    Files.write(Objects.requireNonNull(reportFile), Json.MAPPER.writeValueAsBytes(report));
    LatencySummary writes = report.measurements().writes().summarizeAll();
    LatencySummary reads = report.measurements().reads().summarizeAll();
    System.out.printf(
        "Generator %d/%d: %,d writes (p99 %.1f ms), %,d reads (p99 %.1f ms). Not checked yet: run 'twoshape bench merge'.%n",
        report.generatorNumber(),
        report.generatorCount(),
        writes.count(),
        writes.p99Ms(),
        reads.count(),
        reads.p99Ms());
    return report.failure().isEmpty() ? ExitStatus.DONE : ExitStatus.FAILED;
  }
}
