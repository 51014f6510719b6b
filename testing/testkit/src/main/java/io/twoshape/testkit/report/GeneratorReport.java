package io.twoshape.testkit.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.server.Json;
import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.MachineSeries;
import io.twoshape.testkit.measure.RunLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one generator process contributes to a {@link BenchReport}.
 *
 * @param generatorNumber from 1 to {@code generatorCount}
 * @param run null except for generator 1, which runs the steps
 * @param failure why this generator ended early; empty if it completed
 */
public record GeneratorReport(
    int formatVersion,
    long seed,
    int generatorNumber,
    int generatorCount,
    @Nullable RunLog run,
    LoadMeasurements measurements,
    MachineSeries machine,
    String failure) {
  public static final int FORMAT_VERSION = 4;

  /**
   * Reads one report from each generator of a run, and returns them in the generators' order.
   *
   * @param allowMissing whether any report but that of generator 1 may be missing
   */
  public static List<GeneratorReport> readAll(List<Path> files, boolean allowMissing)
      throws IOException {
    TreeMap<Integer, GeneratorReport> reports = new TreeMap<>();
    GeneratorReport first = readFile(files.getFirst());
    for (Path file : files) {
      GeneratorReport report = readFile(file);
      if (report.seed != first.seed || report.generatorCount != first.generatorCount) {
        throw new InvalidInputException(
            file.toString(), 0, "the report is from another run than " + files.getFirst());
      }
      if (reports.put(report.generatorNumber, report) != null) {
        throw new InvalidInputException(
            file.toString(), 0, "a second report of generator " + report.generatorNumber);
      }
    }
    if (reports.size() != first.generatorCount && !(allowMissing && reports.containsKey(1))) {
      throw new InvalidInputException(
          files.getFirst().toString(),
          0,
          "the run had %d generators, but %d reports were given; --allow-missing needs only that of generator 1"
              .formatted(first.generatorCount, reports.size()));
    }
    return List.copyOf(reports.values());
  }

  private static GeneratorReport readFile(Path file) throws IOException {
    try {
      GeneratorReport report =
          Json.MAPPER.readValue(Files.readAllBytes(file), GeneratorReport.class);
      if (report.formatVersion != FORMAT_VERSION) {
        throw new InvalidInputException(
            file.toString(),
            0,
            "format_version is %d; expected %d".formatted(report.formatVersion, FORMAT_VERSION));
      }
      return report;
    } catch (JsonProcessingException e) {
      throw new InvalidInputException(
          file.toString(), 0, "not a report of 'bench --generator': " + e.getOriginalMessage());
    }
  }
}
