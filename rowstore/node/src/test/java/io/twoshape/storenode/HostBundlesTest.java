package io.twoshape.storenode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TokenDigests;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ClusterInitializer;
import io.twoshape.server.config.CredentialFiles;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HostBundlesTest {
  @TempDir Path root;
  private ClusterDirectory cluster;

  @BeforeEach
  void initializeCluster() throws IOException {
    Path topology =
        Files.writeString(
            root.resolve("topology.yaml"),
            """
            sites:
              a: {control: [a1.test], store: ["a{1..3}.test"]}
              b: {control: [b1.test], store: ["b{1..3}.test"]}
            """);
    cluster =
        ClusterInitializer.createDirectory(
            root.resolve("cluster"),
            TopologyFile.load(topology, Path.of("../../examples/shipments.yaml")),
            false);
  }

  @Test
  void bundleHoldsOnlyTheKeyOfItsHost() throws IOException {
    for (NodeEntry node : cluster.getConfig().nodes()) {
      assertThat(listKeyFiles(node.host())).containsExactly(node.host() + ".key");
    }
  }

  @Test
  void addedNodeGetsABundleAndAppearsInTheOthers() throws IOException {
    cluster.getCredentials().issueCertificates(List.of("a4.test"));
    cluster.addNode(new NodeInfo(9, NodeInfo.Role.STORE, Site.A, "a4.test", 7400, 7401));

    assertThat(listKeyFiles("a4.test")).containsExactly("a4.test.key");
    assertThat(cluster.getBundleDirectory("a4.test").resolve("data")).doesNotExist();
    assertThat(ClusterDirectory.open(cluster.getBundleDirectory("b1.test")).getConfig())
        .isEqualTo(cluster.getConfig());
  }

  @Test
  void bundleIsDeletedWithTheLastNodeOfItsHost() {
    cluster.removeNode(2);
    assertThat(cluster.getBundleDirectory("a1.test")).exists();

    cluster.removeNode(1);
    assertThat(cluster.getBundleDirectory("a1.test")).doesNotExist();
    assertThat(cluster.getBundleDirectory("a2.test")).exists();
  }

  @Test
  void documentedUnitCanBeEnabled() {
    assertThat(Path.of("../../examples/systemd/twoshape@.service"))
        .content()
        .contains("[Install]\nWantedBy=multi-user.target");
  }

  @Test
  void bundleOfAStoreHostVerifiesTheOperatorTokenWithoutHoldingIt() throws IOException {
    String operatorToken = cluster.getCredentials().readToken(Peer.Role.OPERATOR);
    NodeCredentials credentials = loadCredentials("a2.test");

    assertThat(credentials.findRole(operatorToken)).isEqualTo(Peer.Role.OPERATOR);
    try (Stream<Path> files = Files.walk(cluster.getBundleDirectory("a2.test"))) {
      assertThat(
              files
                  .filter(Files::isRegularFile)
                  .map(file -> credentials.findRole(contentOf(file.toFile()).strip()))
                  .filter(Objects::nonNull))
          .containsExactlyInAnyOrder(Peer.Role.APP, Peer.Role.NODE);
    }
    assertThatThrownBy(() -> openBundle("a2.test").deriveControlKey())
        .hasMessageContaining("control host's bundle");
    assertThat(openBundle("a1.test").deriveControlKey())
        .isEqualTo(openBundle("b1.test").deriveControlKey());
  }

  @Test
  void operatorTokenFollowsTheControlNodes() {
    cluster.addNode(new NodeInfo(9, NodeInfo.Role.CONTROL, Site.A, "a2.test", 7402, 7403));
    cluster.removeNode(1);

    assertThat(cluster.getBundleDirectory("a1.test").toFile().list())
        .contains("operator.sha256")
        .doesNotContain("operator.token");
    assertThat(cluster.getBundleDirectory("a2.test").toFile().list())
        .contains("operator.token")
        .doesNotContain("operator.sha256");
  }

  @Test
  void fileOfAnOlderBundleIsIgnored() throws IOException {
    Files.writeString(cluster.getBundleDirectory("a2.test").resolve("operator.token"), "outdated");
    Files.writeString(
        cluster.getBundleDirectory("a1.test").resolve("operator.sha256"),
        TokenDigests.computeDigest("outdated"));

    String operatorToken = cluster.getCredentials().readToken(Peer.Role.OPERATOR);
    for (String host : List.of("a1.test", "a2.test")) {
      assertThat(loadCredentials(host).findRole(operatorToken)).isEqualTo(Peer.Role.OPERATOR);
      assertThat(loadCredentials(host).findRole("outdated")).isNull();
    }
  }

  private CredentialFiles openBundle(String host) {
    return ClusterDirectory.open(cluster.getBundleDirectory(host)).getCredentials();
  }

  private NodeCredentials loadCredentials(String host) {
    return openBundle(host).loadNodeCredentials(cluster.getConfig(), host);
  }

  private List<String> listKeyFiles(String host) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getBundleDirectory(host))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".key"))
          .toList();
    }
  }
}
