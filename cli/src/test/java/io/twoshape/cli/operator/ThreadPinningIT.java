package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.server.affinity.CoreLayout;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadPinningIT {
  private record ThreadCores(String name, String coreList) {}

  @TempDir Path directory;

  @Test
  void eventLoopHasItsCoreToItselfAfterAMigrationOrTheNodeWarnsOfTooFewCores() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(directory, TestCluster.SETTINGS.withSetting("pin_threads", true))) {
      ClusterConfig config = cluster.getDirectory().getConfig();
      NodeEntry node = config.getNode(cluster.getStoreIds(Site.A).getFirst());
      Optional<CoreLayout> layout = CoreLayout.findLayout(config, node.host());
      Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.getDirectory().getLogFile(node.id()))
                      .content()
                      .contains(
                          layout.isPresent() ? "pinned the threads" : "pin_threads is ignored"));
      if (layout.isEmpty()) {
        return;
      }

      cluster.runCommand(
          0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
      cluster.runCommand(0, "migrate advance --to read-flip");

      String loopCore = String.valueOf(layout.get().loopCores().get(node.toNodeInfo()));
      assertThat(listThreads(cluster.nodes().findProcess(node.id()).orElseThrow()))
          .filteredOn(thread -> thread.coreList.equals(loopCore))
          .extracting(ThreadCores::name)
          .singleElement()
          .asString()
          .matches("node-\\d+-1");
    }
  }

  private static List<ThreadCores> listThreads(ProcessHandle process) throws IOException {
    List<ThreadCores> threads = new ArrayList<>();
    for (Path thread : FileTrees.listChildren(Path.of("/proc/" + process.pid() + "/task"))) {
      Properties status = new Properties();
      try (var reader = Files.newBufferedReader(thread.resolve("status"))) {
        status.load(reader);
        threads.add(
            new ThreadCores(status.getProperty("Name"), status.getProperty("Cpus_allowed_list")));
      } catch (IOException e) {
        if (Files.exists(thread)) {
          throw e;
        }
      }
    }
    return threads;
  }
}
