package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.NetworkFaults;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailoverTest extends RouterFixture {
  private static final Result WRITTEN = new Result.Written(1, 5, Site.A);
  private static final List<String> KEYS =
      IntStream.range(0, 40).mapToObj(index -> "key" + index).toList();

  @Test
  void followsAndRemembersALeaderHint() {
    leaderIds.put(Site.A, 3);
    runWrite(CallOptions.DEFAULT);
    runWrite(CallOptions.DEFAULT);
    assertThat(deliveries).extracting(Delivery::nodeId).containsExactly(1, 3, 3);
  }

  @Test
  void reachesTheSuccessorOfAFrozenLeader() {
    assertPromptFailover(() -> nodes.get(1).pause());
  }

  @Test
  void reachesTheSuccessorOfACrashedLeader() {
    assertPromptFailover(() -> nodes.get(1).crash());
  }

  @Test
  void reachesTheSuccessorOfALeaderThatSteppedDown() {
    assertPromptFailover(() -> leaderIds.put(Site.A, NodeInfo.NO_NODE));
  }

  private void assertPromptFailover(Runnable fault) {
    fault.run();
    IntStream.range(0, 100).forEach(i -> submitWrite(CallOptions.DEFAULT));
    runForMillis(355);
    leaderIds.put(Site.A, 2);
    runForMillis(35);
    assertThat(outcomes).hasSize(100).extracting(CallOutcome::result).containsOnly(WRITTEN);
    assertThat(outcomes).extracting(CallOutcome::attemptCount).containsOnly(2);
    assertThat(deliveries.size() - getWriteDeliveries().size()).as("probe count").isLessThan(25);
  }

  @Test
  void returnsToALeaderThatResumes() {
    nodes.get(1).pause();
    submitWrite(CallOptions.DEFAULT);
    runForMillis(300);
    submitWrite(CallOptions.DEFAULT);
    nodes.get(1).resume();
    runForMillis(10);
    assertThat(outcomes).extracting(CallOutcome::attemptCount).containsExactly(1, 1);
  }

  @Test
  void probesForEveryShardAsSoonAsItsLeaderIsSuspected() {
    freezeLeaderOfFourShards();
    KEYS.forEach(this::submitDelete);

    runForMillis(230);

    assertThat(deliveries)
        .extracting(delivery -> delivery.request().shard())
        .containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void sendsTheBacklogOfAllShardsOldestFirst() {
    freezeLeaderOfFourShards();
    for (String key : KEYS) {
      submitDelete(key);
      runForMillis(25);
    }

    nodes.get(1).resume();
    runForMillis(10);

    assertThat(getWriteDeliveries())
        .extracting(delivery -> delivery.getWrite().mutations().get(0).key())
        .isEqualTo(KEYS);
  }

  private void freezeLeaderOfFourShards() {
    map =
        new ShardMap(
            2,
            NODES,
            Collections.nCopies(4, List.of(1, 2, 3)),
            Collections.nCopies(4, List.of(4, 5, 6)));
    fetchDescription();
    nodes.get(1).pause();
  }

  private void submitDelete(String key) {
    Mutation delete = new Mutation(Mutation.Kind.DELETE, key, Row.EMPTY, Mutation.ANY_VERSION);
    router.write("orders", "v1", List.of(delete), CallOptions.DEFAULT, outcomes::add);
  }

  @Test
  void reconnectsToThePreferredLeaderBeforeItLeadsAgain() {
    assertPromptFailover(() -> nodes.get(1).crash());
    startNode(1);
    deliveries.clear();

    for (int i = 0; i < 20; i++) {
      submitWrite(CallOptions.DEFAULT);
      runForMillis(50);
    }

    assertThat(deliveries).filteredOn(delivery -> delivery.nodeId() == 1).hasSize(1);
    assertThat(getWriteDeliveries()).extracting(Delivery::nodeId).containsOnly(2);
  }

  @Test
  void refreshesTheMapToReachANewNode() {
    startNode(7);
    NodeInfo added = new NodeInfo(7, NodeInfo.Role.STORE, Site.A, "node7", 1, 0);
    map =
        new ShardMap(
            2,
            Stream.concat(NODES.stream(), Stream.of(added)).toList(),
            List.of(List.of(7, 2, 3)),
            map.replicasB());
    leaderIds.put(Site.A, 7);
    assertThat(runWrite(CallOptions.DEFAULT).result()).isEqualTo(WRITTEN);
  }

  @Test
  void backsOffUnderOverloadWithoutProbing() {
    scriptedResult = new Result.Retry(ErrorCode.OVERLOADED, 1);
    submitWrite(CallOptions.DEFAULT);
    runForMillis(2000);
    assertThat(deliveries).hasSizeLessThan(25).extracting(Delivery::nodeId).containsOnly(1);
    scriptedResult = null;
    assertThat(awaitOutcome().result()).isEqualTo(WRITTEN);
  }

  @Test
  void completesEachCallOnceOnAFaultyNetwork() {
    world.getNetwork().setFaults(new NetworkFaults(0.02, 0.2, 0.2, Duration.ofMillis(50)));
    for (int i = 0; i < 1000; i++) {
      if (i % 50 == 0) {
        leaderIds.put(Site.A, world.getRandom().nextInt(1, 4));
        installEpoch(6 + i, world.getRandom().nextBoolean() ? Site.A : Site.B, false);
      }
      submitWrite(CallOptions.DEFAULT);
      runForMillis(5);
    }
    runForMillis(11_000);
    assertThat(outcomes)
        .hasSize(1000)
        .extracting(CallOutcome::result)
        .hasOnlyElementsOfType(Result.Written.class);
  }
}
