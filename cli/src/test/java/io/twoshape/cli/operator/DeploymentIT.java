package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.server.launcher.PortAllocator;
import io.twoshape.server.operator.NodeHttpClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.net.ssl.SSLHandshakeException;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class DeploymentIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @Test
  void anInitializedClusterMigratesOverTls() throws IOException {
    // Like a noexec directory, /proc cannot hold a native library.
    // The nodes stay within the block of 16 ports that the allocator leases.
    Path topology =
        Files.writeString(
            root.resolve("topology.yaml"),
            """
        shards: 2
        first_port: %d
        tls_on_loopback: true
        settings: {memory_mib: 1024, jvm_options: "-Djava.io.tmpdir=/proc"}
        sites:
          a: {control: [localhost], store: [localhost, localhost, localhost]}
          b: {control: [localhost], store: [127.0.0.2, 127.0.0.2, 127.0.0.2]}
        """
                .formatted(
                    new PortAllocator(root).allocateNode(1, NodeInfo.Role.CONTROL, Site.A).port()));
    Path master = root.resolve("cluster");
    CommandRun.runTwoshape(master, "cluster init " + topology).assertExitStatus(0);
    CommandRun.runTwoshape(master, "cluster init " + topology).assertExitStatus(1);
    Path path = master.resolve("hosts/localhost");

    try (TestCluster cluster = new TestCluster(LocalCluster.attach(path));
        TestCluster storeHost =
            new TestCluster(LocalCluster.attach(master.resolve("hosts/127.0.0.2")))) {
      Process foreground =
          new ProcessBuilder(CommandRun.createCommandLine(path, "node run --id 1"))
              .redirectError(root.resolve("node-1.log").toFile())
              .start();
      Awaitility.await().atMost(TestCluster.TIMEOUT).until(() -> cluster.nodes().isRunning(1));
      cluster.runCommand(0, "node start --host localhost");
      storeHost.runCommand(0, "node start --host 127.0.0.2");
      cluster.nodes().awaitReady(TestCluster.TIMEOUT);
      assertThat(cluster.nodes().findProcess(1)).contains(foreground.toHandle());

      NodeHttpClient https = new NodeHttpClient(cluster.getDirectory());
      NodeEntry store = cluster.getDirectory().getConfig().getNode(6);
      storeHost.runCommand(1, "migrate pause");
      assertThatThrownBy(
              () ->
                  new NodeHttpClient(storeHost.getDirectory(), Peer.Role.NODE)
                      .sendRequest(
                          cluster.getDirectory().getConfig().getNode(1),
                          "GET",
                          "/v1/status",
                          null,
                          JsonNode.class))
          .hasMessageContaining("needs the operator token");
      https.sendRequest(
          store,
          "PUT",
          HttpCaller.formatWritePath("one", "v1", 1),
          Map.of("address", "9 Alder St, Portland, OR 97205"),
          JsonNode.class);
      cluster.runCommand(
          0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
      cluster.runCommand(0, "migrate advance --to contract --force");
      assertThat(
              https
                  .sendRequest(
                      store,
                      "GET",
                      HttpCaller.ROWS_PATH + "/one?shape=default",
                      null,
                      JsonNode.class)
                  .at("/row/city")
                  .asText())
          .isEqualTo("Portland");

      // This caller does not trust the cluster's certificate authority.
      assertThatThrownBy(() -> cluster.createAppCaller(Site.A).sendGet("/healthz"))
          .hasCauseInstanceOf(SSLHandshakeException.class);
      assertThatThrownBy(
              () ->
                  https.sendRequest(
                      store, "PUT", "/v1/link-conditions", LinkConditions.NONE, JsonNode.class))
          .hasMessageContaining("link_emulation");
    }
  }
}
