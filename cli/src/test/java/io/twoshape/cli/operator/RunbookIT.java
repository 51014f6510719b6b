package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.support.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RunbookIT {
  private static final Pattern SHELL_BLOCK =
      Pattern.compile("^```sh\n(.*?)^```", Pattern.DOTALL | Pattern.MULTILINE);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path home;

  @Test
  void theRunbooksCommandsSucceedInTheUnpackedArchive() throws IOException {
    assertThat(runShellBlocks("docs/runbook.md", "# Runbook"))
        .containsSubsequence(
            "Cluster ready",
            "\"city\":\"Portland\"",
            "Salem",
            "phase site-cutover, primary site b",
            "phase read-flip, primary site a",
            "phase contract, primary site b",
            "SHAPE_RETIRED",
            "Stopped");
  }

  @Test
  void theReadmesExampleSucceedsInTheUnpackedArchive() throws IOException {
    assertThat(runShellBlocks("README.md", "## Migrate the built-in store"))
        .containsSubsequence(
            "phase contract, primary site b", "\"full_name\":\"Mary Lee\"", "Stopped");
  }

  /**
   * Runs the shell blocks that follow {@code heading} in {@code page}, and returns their output.
   */
  private String runShellBlocks(String page, String heading) throws IOException {
    CommandRun.runProcess(
            new ProcessBuilder(
                "tar",
                "-xzf",
                System.getProperty("twoshape.archive"),
                "--strip-components=1",
                "-C",
                home.toString()))
        .assertExitStatus(0);
    String text = Files.readString(home.resolve(page));
    String script =
        SHELL_BLOCK
            .matcher(text.substring(text.indexOf(heading)))
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining());
    ProcessBuilder shell =
        new ProcessBuilder("bash", "-euv", "-o", "pipefail", "-c", script).directory(home.toFile());
    shell.environment().put("PATH", home.resolve("bin") + ":" + System.getenv("PATH"));
    shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
    shell.environment().put("no_proxy", "127.0.0.1");
    try {
      return CommandRun.runProcess(shell).assertExitStatus(0).output();
    } finally {
      CommandRun.runTwoshape(home.resolve(".twoshape"), "cluster stop");
    }
  }
}
