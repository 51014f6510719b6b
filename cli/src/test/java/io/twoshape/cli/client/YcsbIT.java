package io.twoshape.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class YcsbIT {
  @TempDir Path directory;

  @Test
  void runsWorkloadsAAndFThroughACutoverAndItsRollback() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(directory, Installation.resolvePath("ycsb/usertable.yaml"))) {
      assertThat(runYcsb("load", "a", 0)).contains("[INSERT], Return=OK, 500");
      Path plan =
          Files.copy(
              Installation.resolvePath("ycsb/move-usertable.yaml"), directory.resolve("plan.yaml"));
      cluster.runCommand(0, "migrate start " + plan);
      cluster.runCommand(0, "migrate advance --to read-flip");
      // YCSB's duration is fixed at its start, so a slow machine needs a longer run to span both
      // switches.
      int durationSeconds = 12;
      while (!runCutoversUnderLoad(cluster, durationSeconds)) {
        durationSeconds *= 3;
      }
    }
  }

  /** Asserts that no operation failed, and returns whether both workloads spanned both switches. */
  private boolean runCutoversUnderLoad(TestCluster cluster, int durationSeconds) throws Exception {
    try (var executor = Executors.newCachedThreadPool()) {
      Map<String, Future<String>> runs = new LinkedHashMap<>();
      for (String workload : List.of("a", "f")) {
        runs.put(
            formatClientName(workload, durationSeconds),
            executor.submit(() -> runYcsb("run", workload, durationSeconds)));
      }
      runs.forEach(
          (clientName, run) ->
              cluster.waitUntil(
                  status ->
                      run.isDone()
                          || status.appServers().stream()
                              .anyMatch(usage -> usage.clientName().equals(clientName))));
      cluster.runCommand(0, "migrate advance --to site-cutover");
      cluster.runCommand(0, "migrate rollback");
      boolean spannedCutovers = runs.values().stream().noneMatch(Future::isDone);
      for (Future<String> run : runs.values()) {
        assertThat(run.get())
            .contains("[UPDATE], Return=OK", "[VERIFY], Return=OK")
            .doesNotContainPattern("Return=(?!OK)");
      }
      return spannedCutovers;
    }
  }

  private static String formatClientName(String workload, int durationSeconds) {
    return "ycsb-" + workload + "-" + durationSeconds + "s";
  }

  private String runYcsb(String mode, String workload, int durationSeconds) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Installation.resolvePath("ycsb/ycsb").toString(),
            mode,
            "-P",
            Installation.resolvePath("ycsb/workloads/" + workload + ".properties").toString(),
            "-threads",
            "4",
            "-target",
            "400");
    for (String property :
        List.of(
            "recordcount=500",
            "maxexecutiontime=" + durationSeconds,
            "twoshape.dir=" + directory,
            "twoshape.name=" + formatClientName(workload, durationSeconds))) {
      builder.command().addAll(List.of("-p", property));
    }
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return CommandRun.runProcess(builder).assertExitStatus(0).output();
  }
}
