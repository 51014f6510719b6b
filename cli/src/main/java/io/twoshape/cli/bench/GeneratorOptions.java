package io.twoshape.cli.bench;

import io.twoshape.cli.CommandException;
import io.twoshape.testkit.scenario.Scenario;
import io.twoshape.testkit.workload.GeneratorShare;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of one generator process. */
final class GeneratorOptions {
  static final class ShareConverter implements ITypeConverter<GeneratorShare> {
    @Override
    public GeneratorShare convert(String text) {
      try {
        return GeneratorShare.parse(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  private static final int THREAD_COUNT_MAX = 256;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seeds the rows, requests and faults, and prefixes the keys (default: 1).")
  long seed = 1;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Keep the recorded history in FILE.")
  @Nullable Path historyFile;

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description =
          "Create the cluster in DIR, and keep its data and logs (default: a temporary directory).")
  @Nullable Path workDirectory;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Event loops for the load (default: one per 24,000 requests/s).")
  int threadCount;

  @Option(
      names = "--generator",
      paramLabel = "I/N",
      converter = ShareConverter.class,
      description = "Run share I of N of the load. Needs --dir, --report and --history.")
  GeneratorShare share = GeneratorShare.WHOLE;

  @Option(
      names = "--clock-error",
      paramLabel = "DURATION",
      description =
          "With --generator, the bound on the error of this machine's clock (default: 100ms).")
  Duration clockError = Duration.ofMillis(100);

  @Option(
      names = "--deadline",
      paramLabel = "DURATION",
      description =
          "End the steps this long after the start. The run is still audited and reported.")
  @Nullable Duration deadline;

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      description = "End the steps as --deadline does, once FILE exists.")
  @Nullable Path stopFile;

  Duration getClockError() {
    return share.count() == 1 ? Duration.ZERO : clockError;
  }

  void validateFor(Scenario scenario) {
    if (threadCount < 0 || threadCount > THREAD_COUNT_MAX) {
      throw CommandException.forBadInput("--threads must be between 1 and " + THREAD_COUNT_MAX);
    }
    if (share.count() > scenario.clients().count()) {
      throw CommandException.forBadInput(
          "--generator names %d generators, but the scenario has only %d clients"
              .formatted(share.count(), scenario.clients().count()));
    }
    ReportOptions.validateOutputFile(historyFile);
  }
}
