package io.twoshape.storedriver;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.store.control.ControlMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The repeated messages of a delegated seal must not delay the proofs that decide it. */
class LargeClusterSealTest {
  private static final int NODE_COUNT = 594;
  private static final int SHARD_COUNT = 198;
  private static final Epoch SEAL = LinkedCluster.createEpoch(2, true);

  private final LinkedCluster cluster = new LinkedCluster(NODE_COUNT, SHARD_COUNT);
  private final List<Integer> queriedIds = new ArrayList<>();
  private final BitSet drainedShards = new BitSet();

  @Test
  void sealIsRepeatedOnlyToTheReplicasOfAnUndrainedShardAtFirst() {
    int leaderId = cluster.map.getReplicas(Site.B, 0).getFirst();
    var lostProofs = cluster.world.getNetwork().drop(envelope -> envelope.from() == leaderId);
    publishSeal();
    cluster.runForMillis(50);
    assertThat(drainedShards.cardinality()).isLessThan(SHARD_COUNT);
    queriedIds.clear();
    lostProofs.remove();
    cluster.runForMillis(150);
    assertThat(queriedIds).isEmpty();

    cluster.runForMillis(100);

    assertThat(queriedIds)
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(Site.values())
                .flatMap(site -> cluster.map.getReplicas(site, 0).stream())
                .toList());
    assertThat(drainedShards.cardinality()).isEqualTo(SHARD_COUNT);
  }

  @Test
  void sealIsNotRepeatedWhileProofsArrive() {
    var delayedProofs =
        IntStream.range(0, 4)
            .map(shard -> cluster.map.getReplicas(Site.B, 10 * shard).getFirst())
            .mapToObj(id -> cluster.world.getNetwork().hold(envelope -> envelope.from() == id))
            .toList();
    publishSeal();
    cluster.runForMillis(10);
    queriedIds.clear();

    for (var proofs : delayedProofs) {
      cluster.runForMillis(100);
      proofs.release();
    }
    cluster.runForMillis(20);

    assertThat(queriedIds).isEmpty();
    assertThat(drainedShards.cardinality()).isEqualTo(SHARD_COUNT);
  }

  @Test
  void sealThatDoesNotDrainReachesEveryNode() {
    cluster.world.getNetwork().isolate(cluster.map.getReplicas(Site.B, 0).getFirst());
    publishSeal();

    cluster.runForMillis(800);

    assertThat(queriedIds).containsAll(cluster.nodes.keySet());
  }

  @Test
  void leadersAskForTheDecisionOnlyAfterTheUsualDrainTime() {
    List<Integer> fetchingIds = new ArrayList<>();
    cluster
        .world
        .getNetwork()
        .observe(
            envelope -> {
              if (envelope.to() == cluster.follower.process().getId()
                  && envelope.decodeMessage() instanceof ControlMessage.Fetch) {
                fetchingIds.add(envelope.from());
              }
            });
    publishSeal();

    cluster.follower.execute(
        driver ->
            driver
                .getDelegation()
                .orElseThrow()
                .relayEpoch(LinkedCluster.createEpoch(1, false), SEAL, listLeaderIds(), 0.5));

    cluster.runForMillis(550);
    assertThat(fetchingIds).isEmpty();
    cluster.runForMillis(70);
    assertThat(fetchingIds).containsAll(listLeaderIds());
  }

  @Test
  void sealIsNotRepeatedOnceEveryShardHasDrained() {
    publishSeal();
    cluster.runForMillis(50);
    assertThat(drainedShards.cardinality()).isEqualTo(SHARD_COUNT);
    queriedIds.clear();

    cluster.runForMillis(500);

    assertThat(queriedIds).isEmpty();
  }

  @Test
  void unchangedProofIsNotRepeatedWithEachHeartbeat() {
    List<Integer> provingIds = new ArrayList<>();
    cluster
        .world
        .getNetwork()
        .observe(
            envelope -> {
              if (envelope.decodeMessage() instanceof ControlMessage.DrainProof) {
                provingIds.add(envelope.from());
              }
            });
    publishSeal();

    cluster.runForMillis(550);

    assertThat(provingIds).hasSize(SHARD_COUNT);
  }

  private void publishSeal() {
    cluster
        .world
        .getNetwork()
        .observe(
            envelope -> {
              if (envelope.decodeMessage() instanceof ControlMessage.DrainQuery) {
                queriedIds.add(envelope.to());
              }
            });
    cluster.follower.execute(
        driver ->
            driver
                .getDelegation()
                .orElseThrow()
                .startPublisher(
                    LinkedCluster.createEpoch(1, false), listLeaderIds(), drainedShards::set)
                .publishEpoch(SEAL));
  }

  private List<Integer> listLeaderIds() {
    return cluster.nodes.values().stream()
        .filter(node -> !node.termsByShard.isEmpty())
        .map(node -> node.info.id())
        .toList();
  }
}
