package io.twoshape.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped address plan on servers that the benchmark starts, under writers of both shapes. */
final class PostgresSmokeIT {
  @Test
  void everyPromiseHoldsThroughAMoveARollbackAndFaults(@TempDir Path directory) throws IOException {
    JsonNode report =
        runScenario(Installation.resolvePath("scenarios/postgres-smoke.yaml"), directory);

    assertThat(report.required("failed_request_count").asLong()).isZero();
    assertThat(report.required("switch_count").asLong()).isEqualTo(3);
    assertThat(report.at("/check/results").findValuesAsText("verdict"))
        .hasSize(6)
        .containsOnly("pass");
    assertThat(report.at("/check/counts/audited_rows").asLong()).isGreaterThan(2 * 3000);
    assertThat(report.at("/scale_failures/refused_straggler_count").asLong()).isEqualTo(1);
    assertThat(report.required("faults").findValuesAsText("target"))
        .contains(
            "source-leader", "target-leader", "control-leader", "pgbouncer", "router", "link");
  }

  @Test
  void handwrittenReferenceMovesEveryRow(@TempDir Path directory) throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            name: test
            cluster: {shards: 2, control_nodes_per_site: 1, settings: {memory_mib: 512}}
            postgres: {handwritten: true, connections_per_shard: 1}
            rows: {count: 5000}
            clients: {count: 4, timeout: 2m}
            load: {writes_per_second: 50, reads_per_second: 50}
            pause_limit: 2m
            steps: [advance: dual-shape, roll_out: 0.5, advance: site-cutover, roll_out: 1, wait: 3s]
            """);

    JsonNode report = runScenario(scenario, directory);

    assertThat(report.required("switch_count").asLong()).isEqualTo(1);
    assertThat(report.at("/check/counts/audited_rows").asLong()).isGreaterThan(2 * 4990);
  }

  private static JsonNode runScenario(Path scenario, Path directory) throws IOException {
    Path reportFile = directory.resolve("report.json");
    List<String> command =
        CommandRun.createCommandLine(
            directory, "bench %s --report %s".formatted(scenario, reportFile));
    CommandRun.runProcess(new ProcessBuilder(command.subList(0, command.indexOf("--dir"))))
        .assertExitStatus(0);
    return Json.MAPPER.readTree(reportFile.toFile());
  }
}
