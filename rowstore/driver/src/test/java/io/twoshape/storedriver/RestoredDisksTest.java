package io.twoshape.storedriver;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transition;
import io.twoshape.protocol.ShardMap;
import io.twoshape.storedriver.placement.Placement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Either the control log or the shards come from a backup. */
class RestoredDisksTest {
  private final LinkedCluster cluster = new LinkedCluster(6, 6);
  private final StoreShardDriver shards = cluster.leader.driver();
  private final StoreDriver driver =
      new StoreDriver(
          shards,
          shards,
          cluster.leader.process().getLoop(),
          new StoreDriver.Settings(Duration.ofSeconds(1), Duration.ofSeconds(60)));
  private final Epoch first = LinkedCluster.createEpoch(1, false);

  @BeforeEach
  void installMembership() {
    cluster.leader.execute(
        _ ->
            driver
                .getClusterManager()
                .orElseThrow()
                .installMembership(Placement.createMembership(cluster.map)));
    setShardEpoch(first);
  }

  @Test
  void shardAheadOfTheControlLogClosesEveryStepUntilItIsRestoredToo() {
    setShardEpoch(LinkedCluster.createEpoch(2, false));

    assertThat(listGates()).singleElement().matches(gate -> !gate.open());
    assertThat(driver.listProblems(first))
        .singleElement()
        .asString()
        .contains("epoch 2 that the control log lacks");

    setShardEpoch(first);

    assertThat(listGates()).isEmpty();
    assertThat(driver.listProblems(first)).isEmpty();
  }

  @Test
  void anotherEpochOfTheSameNumberIsNoAcknowledgement() {
    Epoch abort = LinkedCluster.createEpoch(3, false);
    cluster.leader.execute(leader -> leader.installEpoch(abort));

    setShardEpoch(LinkedCluster.createEpoch(2, true).handOver());

    assertThat(shards.getStatus(Site.A, 0).epoch()).isEqualTo(1);
    assertThat(driver.listProblems(abort).getFirst())
        .contains("epoch 3 that the control log lacks");
  }

  @Test
  void statusNamesPrimaryShardsFromBeforeTheCutover() {
    assertThat(driver.listProblems(LinkedCluster.createEpoch(2, true).handOver()))
        .hasSize(6)
        .allMatch(problem -> problem.contains("has epoch 1, from before the cutover of epoch 3"));
  }

  @Test
  void statusNamesAControlLogFromBeforeAMembershipChange() {
    ShardMap map = cluster.map;
    cluster.leader.execute(
        leader ->
            leader.publishShardMap(new ShardMap(5, map.nodes(), map.replicasA(), map.replicasB())));
    cluster.runForMillis(1000);
    assertThat(cluster.nodes.get(10).knownMap.version()).isEqualTo(5);

    cluster.leader.execute(leader -> leader.publishShardMap(map));
    cluster.runForMillis(500);

    assertThat(driver.listProblems(first)).as("problems with an outdated map").isNotEmpty();
  }

  private void setShardEpoch(Epoch epoch) {
    cluster.nodes.values().forEach(node -> node.shardEpoch = epoch);
    cluster.runForMillis(500);
  }

  private List<Gate> listGates() {
    return driver.listGates(
        new DatabaseDriver.GateQuery(
            new Transition.Detach(), first, LinkedCluster.createEpoch(2, false), true, true));
  }
}
