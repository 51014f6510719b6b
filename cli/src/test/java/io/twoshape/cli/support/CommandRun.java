package io.twoshape.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.twoshape.cli.Installation;
import io.twoshape.cli.TwoshapeCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;

/** A finished process. Its standard input is empty, so it has no terminal. */
public record CommandRun(int exitStatus, String output, String errors) {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** Returns the command line of {@code twoshape arguments}, which are separated by spaces. */
  public static List<String> createCommandLine(Path clusterDirectory, String arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:CompileThresholdScaling=10",
                "-Dtwoshape.home=" + Installation.resolvePath(""),
                "-cp",
                System.getProperty("java.class.path"),
                TwoshapeCommand.class.getName()));
    command.addAll(List.of(arguments.split(" ")));
    command.addAll(List.of("--dir", clusterDirectory.toString()));
    return command;
  }

  public static CommandRun runTwoshape(Path clusterDirectory, String arguments) {
    return runProcess(new ProcessBuilder(createCommandLine(clusterDirectory, arguments)));
  }

  public static CommandRun runProcess(ProcessBuilder builder) {
    try (var readers = Executors.newFixedThreadPool(2)) {
      Process process = builder.start();
      process.getOutputStream().close();
      var output =
          readers.submit(() -> process.inputReader(StandardCharsets.UTF_8).readAllAsString());
      var errors =
          readers.submit(() -> process.errorReader(StandardCharsets.UTF_8).readAllAsString());
      if (!process.waitFor(TIMEOUT)) {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.toHandle().destroyForcibly();
        throw new AssertionError("timed out: " + errors.get());
      }
      return new CommandRun(process.exitValue(), output.get(), errors.get());
    } catch (IOException | InterruptedException | ExecutionException e) {
      throw new AssertionError(e);
    }
  }

  public CommandRun assertExitStatus(int expected) {
    // A test report may show only a message's first lines, and the cause is printed last.
    String lastError = Iterables.getLast(errors.lines().toList(), "");
    assertThat(exitStatus).as("%s%n%s%s", lastError, output, errors).isEqualTo(expected);
    return this;
  }
}
