package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Command;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site a has nodes 30 to 35, two on each of three hosts. */
class HostPlacementTest {
  private final ControlCluster cluster = new ControlCluster(4);

  @BeforeEach
  void replaceNodes() {
    List.of(30, 31, 32, 33, 34, 35).forEach(this::addNode);
    List.of(11, 12, 13, 14).forEach(id -> cluster.runCommand(new Command.RemoveNode(id)));
    cluster.runForSeconds(5);
    assertThat(countHostsByShard()).containsOnly(3L);
  }

  @Test
  void replicasOfAHostThatIsDownWaitForAnotherHost() {
    List.of(34, 35).forEach(id -> cluster.store.deathNanosByNode.put(id, cluster.world.nanoTime()));
    cluster.runForSeconds(15);

    assertThat(countHostsByShard()).containsOnly(3L);
    assertThat(cluster.getStatus().problems())
        .anyMatch(problem -> problem.startsWith("replicas of node 34 cannot move"));

    addNode(36);
    cluster.runForSeconds(10);

    assertThat(cluster.store.map.replicasA()).allMatch(replicaIds -> replicaIds.contains(36));
    assertThat(countHostsByShard()).containsOnly(3L);
    assertThat(cluster.getStatus().problems()).isEmpty();
  }

  @Test
  void replicasSeparateWhenASiteGrowsFromTwoHostsToThree() {
    List.of(34, 35).forEach(id -> cluster.runCommand(new Command.RemoveNode(id)));
    assertThat(countHostsByShard()).containsOnly(2L);
    cluster.store.movesHeld = true;
    addNode(36);
    cluster.runForSeconds(2);
    List<String> problemsDuringMove = cluster.getStatus().problems();

    cluster.store.movesHeld = false;
    cluster.runForSeconds(10);

    assertThat(countHostsByShard()).containsOnly(3L);
    assertThat(problemsDuringMove)
        .isNotEmpty()
        .allMatch(problem -> problem.contains("share a host"));
    assertThat(cluster.getStatus().problems()).isEmpty();
  }

  private void addNode(int id) {
    cluster.runCommand(
        new Command.AddNode(
            new NodeInfo(id, NodeInfo.Role.STORE, Site.A, "host" + id / 2, 7000 + id, 8000 + id)));
  }

  private List<Long> countHostsByShard() {
    return cluster.store.map.replicasA().stream()
        .map(replicaIds -> replicaIds.stream().map(id -> id / 2).distinct().count())
        .toList();
  }
}
