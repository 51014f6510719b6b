package io.twoshape.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
  // The pause limit is generous because tests assert no speed.
  private static final String SCENARIO_HEADER =
      """
      name: test
      cluster: {shards: 2, control_nodes_per_site: 1, settings: {memory_mib: 768}}
      rows: {count: 2000}
      clients: {count: 10, timeout: 1m}
      load: {writes_per_second: 50, reads_per_second: 100}
      pause_limit: 1m
      steps:
      """;

  @TempDir Path directory;

  @Test
  void twoGeneratorsMigrateARunningClusterThroughAFault() throws Exception {
    Path scenario =
        writeScenario(
            """
        - baseline: 1s
        - advance: dual-shape
        - roll_out: 0.5
        - {advance: backfill, faults: [{kind: restart, target: source-leader}]}
        - advance: site-cutover
        - control_windows: 1
        - freeze_stragglers: 0.1
        - roll_out: 1
        - advance: contract
        - await: purge
        - wake_stragglers: 1s
        """);
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"));
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<CommandRun>> generators =
          Stream.of(1, 2)
              .<Callable<CommandRun>>map(
                  number ->
                      () ->
                          cluster.runCommand(
                              0,
                              "bench %s --generator %d/2 --clock-error 1ms --report %3$s/%2$d.json --history %3$s/%2$d.bin"
                                  .formatted(scenario, number, directory)))
              .toList();
      for (Future<CommandRun> generator : executor.invokeAll(generators)) {
        assertThat(generator.get().output()).contains("Not checked yet");
      }
      cluster.runCommand(
          0,
          "bench merge --parts %1$s/1.json %1$s/2.json --histories %1$s/1.bin %1$s/2.bin --report %1$s/merged.json"
              .formatted(directory));

      assertThat(cluster.runCommand(1, "bench " + scenario).errors())
          .contains("a scenario needs table shipments in shape v1");

      int nodeId = cluster.getStoreIds(Site.A).getFirst();
      long previousPid = cluster.nodes().findProcess(nodeId).orElseThrow().pid();
      boolean evictable =
          OS.LINUX.isCurrentOs() && !Files.getFileStore(directory).type().equals("tmpfs");
      cluster.runCommand(evictable ? 0 : 1, "bench cold-restart --id " + nodeId);
      assertThat(cluster.nodes().findProcess(nodeId).orElseThrow().pid()).isNotEqualTo(previousPid);
    }

    JsonNode report = Json.MAPPER.readTree(directory.resolve("merged.json").toFile());
    assertThat(report.required("violation_count").asLong()).isZero();
    assertThat(report.required("switch_count").asLong()).isEqualTo(1);
    JsonNode cutover = report.at("/switches/0");
    assertThat(cutover.required("end_seconds").asDouble())
        .isGreaterThan(cutover.required("start_seconds").asDouble() + 0.5);
    assertThat(cutover.required("history").findValuesAsText("event")).contains("decision-proposed");
    assertThat(report.required("worst_read_pause_ms").asDouble()).isPositive();
    assertThat(report.required("control_worst_ms").asDouble()).isPositive();
    assertThat(report.required("faults")).hasSize(1);
    assertThat(report.at("/scale_failures/refused_straggler_count").asLong()).isEqualTo(1);
    assertThat(report.at("/check/counts/audited_rows").asLong()).isGreaterThan(2000);
    assertThat(directory.resolve("merged.html")).content().contains("PASSED");
  }

  @Test
  void faultsThatDidNotHappenAreInTheReport() throws IOException {
    Path scenario =
        writeScenario(
            """
        - {wait: 10ms, faults: [{kind: kill, target: source-leader, at: seal}]}
        - {wait: 10ms, faults: [{kind: add-node, target: source-leader, duration: 10ms}]}
        """);
    Path reportFile = directory.resolve("report.json");
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      // Only a node that starts from now on reads this setting.
      cluster
          .getDirectory()
          .writeSettings(TestCluster.SETTINGS.withSetting("jvm_options", "-XX:NoSuchOption"));

      assertThat(cluster.runCommand(1, "bench " + scenario + " --report " + reportFile).output())
          .contains("Fault warnings");
      assertThat(cluster.getStatus().nodes()).hasSize(12);
    }

    JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
    assertThat(report.required("faults")).isEmpty();
    assertThat(report.at("/fault_warnings/0").asText()).contains("fault kill was not injected");
    assertThat(report.required("failure").asText()).contains("node 13 has exited");
  }

  @Test
  void timeoutsFailTheRunAndTheirWritesAreResolved() throws IOException {
    // No client at site B can get an answer in time.
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            name: test
            rows: {count: 200}
            clients: {count: 4, site_b_share: 1, timeout: 500ms}
            load: {writes_per_second: 100, reads_per_second: 10}
            steps:
            - wait: 3s
            - {wait: 3s, faults: [{kind: slow-link, round_trip: 700ms, duration: 3s}]}
            """);
    Path reportFile = directory.resolve("report.json");
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      assertThat(cluster.runCommand(1, "bench " + scenario + " --report " + reportFile).output())
          .contains("FAILED: 0 violations", "requests failed unexpectedly");
    }

    assertThat(
            Json.MAPPER
                .readTree(reportFile.toFile())
                .required("unanswered_write_outcomes")
                .fieldNames())
        .toIterable()
        .contains("APPLIED")
        .doesNotContain("OUTCOME_UNKNOWN");
  }

  @Test
  void stopFileCancelsAWaitingCommandAndDeadlineEndsAWait() throws Exception {
    Path reportFile = directory.resolve("report.json");
    Path stopFile = directory.resolve("stop");
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"));
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(
              cluster
                  .runCommand(1, "bench " + writeScenario("- wait: 1h") + " --seed 2 --deadline 1s")
                  .output())
          .contains("FAILED: 0 violations", "ended early: the --deadline has passed");

      // The clients keep the old shape, so contract waits for ever.
      Path scenario = writeScenario("- advance: contract");
      Future<CommandRun> run =
          executor.submit(
              () ->
                  cluster.runCommand(
                      1,
                      "bench %s --stop-file %s --report %s"
                          .formatted(scenario, stopFile, reportFile)));
      try {
        Awaitility.await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> cluster.getStatus().goal().contains("contract"));
      } finally {
        Files.createFile(stopFile);
      }

      assertThat(run.get().output()).contains("FAILED: 0 violations", "the --stop-file");
      assertThat(cluster.getStatus().goal()).isEmpty();
    }
    JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
    assertThat(report.at("/check/counts/audited_rows").asLong()).isGreaterThan(2000);
    assertThat(report.at("/switches/0/app_servers/pauses/p50_ms").asDouble()).isPositive();
    assertThat(report.at("/latency/overall/machine/fsync/count").asLong()).isPositive();
  }

  @Test
  void terminatedRunLeavesNoProcessAndNoWorkDirectory() throws Exception {
    Path scenario =
        writeScenario(
            "- {wait: 1h, faults: [{kind: freeze, target: source-follower, duration: 1h}]}");
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    Path log = directory.resolve("bench.log");
    List<String> command =
        new ArrayList<>(
            CommandRun.createCommandLine(directory, "bench " + scenario).stream()
                .takeWhile(argument -> !argument.equals("--dir"))
                .toList());
    command.add(1, "-Djava.io.tmpdir=" + temporaryDirectory);
    Process bench =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    List<ProcessHandle> nodes;
    try {
      // The step's first progress line appears seconds after the node has been frozen.
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(log).content().containsSubsequence("wait 1h", "0%"));
      nodes = bench.descendants().toList();
    } finally {
      bench.destroy();
    }

    assertThat(bench.waitFor(TestCluster.TIMEOUT)).isTrue();
    assertThat(nodes).hasSize(8).noneMatch(ProcessHandle::isAlive);
    assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**/twoshape-bench-*");
  }

  @Test
  void invalidScenarioIsRefusedWithItsLine() throws IOException {
    CommandRun run =
        CommandRun.runTwoshape(directory, "bench " + writeScenario("- advance: backfil"));

    assertThat(run.assertExitStatus(2).errors()).contains("scenario.yaml:8: ", "backfill");
  }

  private Path writeScenario(String steps) throws IOException {
    return Files.writeString(directory.resolve("scenario.yaml"), SCENARIO_HEADER + steps);
  }
}
