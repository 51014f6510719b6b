package io.twoshape.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path path;

  @Test
  void onlyTheFirstStartAfterTheMarkerBootstraps() {
    assertThat(consumeBootstrapMarker()).isFalse();
    DataDirectory.Marker.BOOTSTRAP.create(path);
    assertThat(consumeBootstrapMarker()).isTrue();
    assertThat(consumeBootstrapMarker()).isFalse();
  }

  @Test
  void refusesAnotherNodeClusterOrFormat() throws IOException {
    DataDirectory.open(path, "first", 1, List.of()).close();
    assertThatThrownBy(() -> DataDirectory.open(path, "first", 2, List.of()))
        .hasMessageContaining("expected node 2 of cluster first");
    assertThatThrownBy(() -> DataDirectory.open(path, "second", 1, List.of()))
        .hasMessageContaining("holds node 1 of cluster first");
    Files.writeString(
        path.resolve("identity.json"),
        "{\"format_version\":3,\"cluster_id\":\"first\",\"node_id\":1}");
    assertThatThrownBy(() -> DataDirectory.open(path, "first", 1, List.of()))
        .hasMessageContaining("in format 3");
  }

  private boolean consumeBootstrapMarker() {
    try (DataDirectory data = DataDirectory.open(path, "first", 1, List.of())) {
      return data.consumeMarker(DataDirectory.Marker.BOOTSTRAP);
    }
  }

  @Test
  void addressesChangeOnlyWithANewClusterId() throws IOException {
    Files.writeString(
        path.resolve("identity.json"),
        "{\"format_version\":1,\"cluster_id\":\"first\",\"node_id\":1}");
    openWithPeerPort("first", 7400);
    assertThatThrownBy(() -> openWithPeerPort("first", 7500))
        .hasMessageContainingAll("node 2", "7400", "7500", "cluster readdress");

    openWithPeerPort("first-copy", 7500);
    for (String otherId : List.of("first", "first-other", "first-copy2")) {
      assertThatThrownBy(() -> openWithPeerPort(otherId, 7500))
          .hasMessageContaining("holds node 1 of cluster first-copy");
    }
  }

  private void openWithPeerPort(String clusterId, int port) {
    NodeInfo peer = new NodeInfo(2, NodeInfo.Role.STORE, Site.A, "127.0.0.1", port, port + 1);
    DataDirectory.open(path, clusterId, 1, List.of(peer)).close();
  }

  @Test
  void damagedIdentityIsRepairedFromItsCopyOnlyForItsOwner() throws IOException {
    DataDirectory.open(path, "first", 1, List.of()).close();
    String intact = Files.readString(path.resolve("identity.json"));
    List<Path> files = List.of(path.resolve("identity.json"), path.resolve("identity-copy.json"));

    for (Path file : files) {
      Files.write(file, new byte[64]);
      assertThatThrownBy(() -> DataDirectory.open(path, "first", 2, List.of()))
          .hasMessageContaining("holds node 1");
      DataDirectory.open(path, "first", 1, List.of()).close();
      assertThat(file).hasContent(intact);
    }

    for (Path file : files) {
      Files.write(file, new byte[0]);
    }
    assertThatThrownBy(() -> DataDirectory.open(path, "first", 1, List.of()))
        .hasMessageContaining("start the node on an empty disk");
  }
}
