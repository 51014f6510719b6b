package io.twoshape.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class InitialPlacementTest {
  @Property
  void shardsOfAFailedLeaderGoToBothFollowers(@ForAll @IntRange(min = 3, max = 12) int nodeCount) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(id -> new NodeInfo(id, NodeInfo.Role.STORE, Site.A, "db" + id, 1, 2))
            .toList();

    assertThat(new InitialPlacement(nodes, 3).placeShards(4 * nodeCount))
        .filteredOn(replicas -> replicas.get(0) == 1)
        .map(replicas -> replicas.get(1))
        .containsExactlyInAnyOrder(2, 2, 3, 3);
  }

  @Property(seed = "1", tries = 200)
  void replicasShareAHostOnlyIfTheSiteHasTooFewHosts(
      @ForAll @Size(min = 3, max = 12) List<@IntRange(max = 4) Integer> hosts) {
    List<NodeInfo> nodes =
        IntStream.range(0, hosts.size())
            .mapToObj(
                index ->
                    new NodeInfo(
                        index + 1, NodeInfo.Role.STORE, Site.A, "db" + hosts.get(index), 1, 2))
            .toList();

    for (List<Integer> replicas : new InitialPlacement(nodes, 3).placeShards(16)) {
      assertThat(replicas).hasSize(3).doesNotHaveDuplicates();
      if (Set.copyOf(hosts).size() >= 3) {
        assertThat(replicas.stream().map(id -> hosts.get(id - 1))).doesNotHaveDuplicates();
      }
    }
  }
}
