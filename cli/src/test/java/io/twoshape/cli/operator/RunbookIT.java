package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.support.InstalledArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RunbookIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path home;

  @Test
  void theRunbooksCommandsSucceedInTheUnpackedArchive() throws IOException {
    assertThat(runShellBlocks("docs/row-store/runbook.md", "# Runbook"))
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

  private String runShellBlocks(String page, String heading) throws IOException {
    return InstalledArchive.unpack(Path.of(System.getProperty("twoshape.archive")), home)
        .runShellBlocks(page, heading, Map.of("JAVA_HOME", System.getProperty("java.home")));
  }
}
