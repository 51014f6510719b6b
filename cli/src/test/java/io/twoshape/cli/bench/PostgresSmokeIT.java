package io.twoshape.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.server.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped address plan on servers that the benchmark starts, under writers of both shapes. */
final class PostgresSmokeIT {
  @Test
  void everyPromiseHoldsThroughAMoveARollbackAndFaults(@TempDir Path directory) throws IOException {
    Path reportFile = directory.resolve("report.json");
    List<String> command =
        CommandRun.createCommandLine(
            directory,
            "bench %s --report %s"
                .formatted(Installation.resolvePath("scenarios/postgres-smoke.yaml"), reportFile));

    CommandRun.runProcess(new ProcessBuilder(command.subList(0, command.indexOf("--dir"))))
        .assertExitStatus(0);

    JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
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
}
