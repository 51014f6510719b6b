package io.twoshape.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.client.ShapeRetiredException;
import io.twoshape.client.TableClient;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.core.row.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShapeRedefinitionIT {
  @TempDir Path directory;

  @Test
  void stopsTheReadersOfAShapeThatASecondPlanRedefines() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory);
        TwoshapeClient client = TwoshapeClient.builder().clusterDirectory(directory).connect()) {
      cluster.runCommand(0, "import --generate 30000");
      client.getTable("shipments", "v1").put("key", Row.of("status", "booked"));
      startRename(cluster, "state");
      TableClient reader = client.getTable("shipments", "v2");
      assertThat(reader.get("key").orElseThrow().columns()).isEqualTo(Row.of("state", "booked"));
      Process export =
          new ProcessBuilder(CommandRun.createCommandLine(directory, "export --shape v2")).start();
      try {
        // The export blocks on its full pipe, with most pages not yet requested.
        assertThat(export.inputReader().readLine()).contains("\"state\"");
        cluster.runCommand(0, "migrate rollback --to baseline --force");
        startRename(cluster, "stage");
        cluster.runCommand(0, "migrate advance --to dual-shape");

        assertThat(export.inputReader().lines().filter(line -> !line.contains("\"state\"")).count())
            .isZero();
        assertThat(export.errorReader().readAllAsString()).contains("'v2'", "was redefined");
        assertThat(export.waitFor()).isEqualTo(1);
      } finally {
        export.destroyForcibly();
      }
      assertThatThrownBy(() -> reader.get("key")).isInstanceOf(ShapeRetiredException.class);
      assertThatThrownBy(() -> reader.put("key", Row.EMPTY))
          .isInstanceOf(ShapeRetiredException.class);

      TableClient restarted = client.getTable("shipments", "v2");
      Row expected = Row.of("stage", "booked");
      assertThat(restarted.get("key").orElseThrow().columns()).isEqualTo(expected);
      cluster.runCommand(0, "migrate advance --to contract --force");
      assertThat(restarted.get("key").orElseThrow().columns()).isEqualTo(expected);
    }
  }

  private void startRename(TestCluster cluster, String columnName) throws IOException {
    Path plan =
        Files.writeString(
            directory.resolve(columnName + ".yaml"),
            """
            name: rename-status
            table: shipments
            from: v1
            to: v2
            operations:
              - rename_column: {from: status, to: %s}
            """
                .formatted(columnName));
    cluster.runCommand(0, "migrate start " + plan);
  }
}
