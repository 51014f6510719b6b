package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.config.AddressChange;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.ClusterInitializer;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.config.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReaddressTest {
  private ClusterDirectory directory;

  @BeforeEach
  void createCluster(@TempDir Path path) {
    directory =
        ClusterInitializer.createDirectory(
            path,
            new Topology(
                new PostgresProvider()
                    .configureUrls(List.of("postgresql://shop@127.0.0.1/shop"), List.of())
                    .orElseThrow(),
                createNodes(7400),
                NodeSettings.DEFAULT,
                false),
            true);
  }

  @Test
  void movedClusterKeepsItsSlotAndExtendsItsIdentity() {
    ClusterConfig original = directory.getConfig();
    Shard expected = PostgresProvider.listShards(original).getFirst();

    AddressChange.applyAddresses(directory, createNodes(7500), true);
    AddressChange.applyAddresses(directory, createNodes(7600), true);

    Shard moved = PostgresProvider.listShards(directory.getConfig()).getFirst();
    assertThat(directory.getConfig().clusterId()).isNotEqualTo(original.clusterId());
    assertThat(moved.formatIdentity(Site.A)).startsWith(expected.formatIdentity(Site.A) + "-m");
    assertThat(moved.formatSlotName(Site.A)).isEqualTo(expected.formatSlotName(Site.A));
  }

  @Test
  void copyIsRefusedAndChangesNothing() {
    ClusterConfig original = directory.getConfig();

    assertThatThrownBy(() -> AddressChange.applyAddresses(directory, createNodes(7500), false))
        .hasMessageContaining("--keep-tokens");

    assertThat(directory.getConfig()).isEqualTo(original);
  }

  @Test
  void idThatAnEarlierReleaseExtendedGivesAValidSlotName() {
    Shard shard = new Shard("0123456789abcdef" + "-3996e2".repeat(8), 4095, Map.of());

    assertThat(shard.formatSlotName(Site.A)).matches("[a-z0-9_]{1,63}");
  }

  private static List<NodeInfo> createNodes(int port) {
    return List.of(new NodeInfo(1, NodeInfo.Role.CONTROL, Site.A, "127.0.0.1", port, port + 1));
  }
}
