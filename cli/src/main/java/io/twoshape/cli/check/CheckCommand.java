package io.twoshape.cli.check;

import io.twoshape.checker.CheckOptions;
import io.twoshape.checker.HistoryChecker;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.checker.report.Counter;
import io.twoshape.cli.CommandException;
import io.twoshape.cli.ExitStatus;
import io.twoshape.server.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks a recorded history and prints a verdict per promise. */
@Command(
    name = "check",
    subcommands = CheckSplitCommand.class,
    description = "Check a recorded history against the promises P1 to P6.")
public final class CheckCommand implements Callable<Integer> {

  @Spec CommandSpec spec;

  @Parameters(
      arity = "0..*",
      paramLabel = "HISTORY",
      description = "The binary or JSON Lines files of one run, one per recorder.")
  List<Path> files = new ArrayList<>();

  @Option(
      names = "--pause-limit",
      paramLabel = "DURATION",
      description = "The longest write pause that P5 allows (default: 2s).")
  Duration pauseLimit = CheckOptions.DEFAULT.pauseLimit();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Partitions checked at once (default: as many as cores and heap allow).")
  int threadCount = CheckOptions.DEFAULT.threadCount();

  @Option(
      names = "--search-limit",
      paramLabel = "N",
      description = "Search states per row before it is undecided (default: ${DEFAULT-VALUE}).")
  int searchStateCountMax = CheckOptions.DEFAULT.searchStateCountMax();

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    if (files.isEmpty()) {
      throw CommandException.forBadInput("missing HISTORY, a file that bench --history wrote");
    }
    CheckOptions options = createOptions();
    long startNanos = System.nanoTime();
    CheckReport report = HistoryChecker.checkFiles(files, options);
    spec.commandLine()
        .getErr()
        .printf(
            Locale.ROOT,
            "Checked %,d operations on %,d keys in partitions %s (%.1f s).%n",
            report.countOperations(),
            report.getCount(Counter.KEYS),
            report.partitions(),
            (System.nanoTime() - startNanos) / 1e9);
    PrintWriter output = spec.commandLine().getOut();
    output.println(json ? Json.formatIndented(report) : report.formatText().stripTrailing());
    return report.isPassed() ? ExitStatus.DONE : ExitStatus.FAILED;
  }

  private CheckOptions createOptions() {
    try {
      return new CheckOptions(
          pauseLimit, threadCount, CheckOptions.DEFAULT.passBytesMax(), searchStateCountMax);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(String.valueOf(e.getMessage()));
    }
  }
}
