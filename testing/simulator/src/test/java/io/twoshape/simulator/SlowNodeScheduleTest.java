package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.RandomLoad;
import io.twoshape.store.mirror.MirrorMessage;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Where shards go when nodes are behind on their requests. Simulated tasks take no time, so each
 * test says which nodes have a backlog. The first node is the preferred leader of shards 0, 3 and
 * 6.
 */
class SlowNodeScheduleTest {
  private static final int SHARD_COUNT = 9;
  private static final long STEP_MILLIS = 20;
  private static final ClusterSettings SETTINGS = ScriptedCluster.createSettings(SHARD_COUNT);

  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, SETTINGS);
  private final SimCluster cluster = harness.cluster;
  private final List<SimNode> nodes = cluster.getNodes(NodeInfo.Role.STORE, Site.A);
  private final SimNode first = nodes.getFirst();
  private final AppClient client = harness.startClient(Site.A);
  private final List<String> keys =
      IntStream.range(0, SHARD_COUNT).mapToObj(SlowNodeScheduleTest::findKey).toList();
  private Predicate<SimNode> hasBacklog = _ -> false;
  private Runnable sendRequests = () -> {};

  @BeforeEach
  void balanceLeaders() {
    harness.loadRows(
        new RandomLoad(cluster, harness.epochs, harness.coverage, harness.plans.getLast(), 30)
            .drawInitialRows());
    runSeconds(3);
    assertThat(listLedShards(first)).containsExactly(0, 3, 6);
  }

  @Test
  void nodeThatIsBehindGivesUpItsShardsAndGetsThemBackOneAtATime() {
    hasBacklog = first::equals;
    assertThat(runUntil(() -> listLedShards(first).isEmpty())).isLessThan(Duration.ofSeconds(5));
    hasBacklog = _ -> false;
    runSeconds(5);
    assertThat(listProblems())
        .singleElement()
        .asString()
        .startsWith("node " + first.getId() + " has fallen behind on its requests");

    assertThat(runUntil(() -> !listLedShards(first).isEmpty()).toSeconds()).isBetween(24L, 30L);
    for (int count = 2; count <= 3; count++) {
      int expectedCount = count;
      assertThat(runUntil(() -> listLedShards(first).size() >= expectedCount))
          .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(3));
    }
    runSeconds(1);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void holdDoublesWhileTheReturnOfOneShardPutsTheNodeBehind() {
    hasBacklog = node -> node.equals(first) && !listLedShards(first).isEmpty();
    runUntil(() -> listLedShards(first).isEmpty());

    for (long holdSeconds : List.of(30, 60)) {
      assertThat(runUntil(() -> !listLedShards(first).isEmpty()).toSeconds())
          .isBetween(holdSeconds - 1, holdSeconds + 3);
      Duration leadership = runUntil(() -> listLedShards(first).size() != 1);
      assertThat(listLedShards(first)).isEmpty();
      assertThat(leadership).isLessThan(Duration.ofSeconds(5));
    }
  }

  @Test
  void shardsStayAwayWhileTheirMirroredRequestsAreNotServed() {
    MessageFilter copies = giveUpShardsAndDropMirroredRequests();

    runSeconds(55);
    assertThat(listLedShards(first)).isEmpty();

    copies.remove();
    assertThat(runUntil(() -> listLedShards(first).size() == 3)).isLessThan(Duration.ofSeconds(25));
  }

  @Test
  void shardsWhoseMirroredRequestsAreNeverServedReturnOneAtATime() {
    var _ = giveUpShardsAndDropMirroredRequests();
    runSeconds(55);

    for (int count = 1; count <= 3; count++) {
      int expectedCount = count;
      Duration delay = runUntil(() -> listLedShards(first).size() >= expectedCount);
      assertThat(delay).isBetween(Duration.ofSeconds(4), Duration.ofSeconds(25));
    }
    runSeconds(1);
    assertThat(listProblems()).isEmpty();
  }

  private MessageFilter giveUpShardsAndDropMirroredRequests() {
    sendRequests = () -> List.of(0, 3, 6).forEach(this::readShard);
    MessageFilter copies =
        world
            .getNetwork()
            .drop(
                message ->
                    message.to() == first.getId()
                        && message.protocol().equals(MirrorMessage.PROTOCOL)
                        && MirrorMessage.PROTOCOL.codec().decode(message.bytes())
                            instanceof MirrorMessage.Request);
    hasBacklog = first::equals;
    runUntil(() -> listLedShards(first).isEmpty());
    hasBacklog = _ -> false;
    return copies;
  }

  @Test
  void overloadOfAllNodesAndBriefBacklogsMoveNoShard() {
    List<Long> terms = listTerms();
    for (int index = 0; index < 5; index++) {
      hasBacklog = first::equals;
      runSeconds(1);
      hasBacklog = _ -> false;
      runSeconds(2);
    }
    assertThat(listProblems()).isEmpty();

    hasBacklog = _ -> true;
    runSeconds(10);
    assertThat(listProblems()).hasSize(nodes.size());
    hasBacklog = _ -> false;
    runSeconds(2);

    assertThat(listProblems()).isEmpty();
    assertThat(listTerms()).isEqualTo(terms);
  }

  @Test
  void hotShardStaysWhileItsNeighborsLeave() {
    long term = listTerms().getFirst();
    int readCount = (int) STEP_MILLIS * SETTINGS.store().shardRowsPerMilli();
    sendRequests = () -> IntStream.range(0, readCount).forEach(_ -> readShard(0));
    hasBacklog = node -> listLedShards(node).contains(0);

    runSeconds(4);

    assertThat(listLedShards(first)).containsExactly(0);
    assertThat(listTerms().getFirst()).isEqualTo(term);
  }

  @Test
  void shardThatPutsItsNextLeaderBehindTooDoesNotMoveOn() {
    long term = listTerms().get(1);
    SimNode third = nodes.getLast();
    // Below the rate of a hot shard, as with large rows.
    hasBacklog = node -> listLedShards(node).contains(1);

    runSeconds(25);

    assertThat(listLedShards(third)).doesNotContain(1);
    assertThat(listTerms().get(1) - term).isBetween(1L, 2L);
  }

  @Test
  void leaderThatFallsBehindReturnsAShardBeforeTheHoldEnds() {
    hasBacklog = first::equals;
    runUntil(() -> listLedShards(first).isEmpty());

    hasBacklog = node -> listLedShards(node).size() > 3;

    assertThat(runUntil(() -> listLedShards(first).size() == 3)).isLessThan(Duration.ofSeconds(15));
  }

  private void readShard(int shard) {
    client.read("v1", keys.get(shard), _ -> {});
  }

  private static String findKey(int shard) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "a" + number)
        .filter(key -> ShardMap.computeShard(key, SHARD_COUNT) == shard)
        .findFirst()
        .orElseThrow();
  }

  private List<Integer> listLedShards(SimNode node) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> node.findReplica(shard).group().getLeaderId() == node.getId())
        .boxed()
        .toList();
  }

  private List<Long> listTerms() {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> first.findReplica(shard).group().getTerm())
        .toList();
  }

  private List<String> listProblems() {
    return cluster.findLeader(Group.CONTROL).findControl().getStatus().problems();
  }

  private void runSeconds(int seconds) {
    long endNanos = world.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    runUntil(() -> world.nanoTime() >= endNanos);
  }

  /** Returns the simulated time until {@code condition} was true. */
  private Duration runUntil(BooleanSupplier condition) {
    Duration elapsed = Duration.ZERO;
    for (; !condition.getAsBoolean(); elapsed = elapsed.plusMillis(STEP_MILLIS)) {
      assertThat(elapsed)
          .as("simulated time without the condition")
          .isLessThan(Duration.ofMinutes(2));
      nodes.forEach(
          node ->
              node.getProcess()
                  .setClientBacklog(Duration.ofSeconds(hasBacklog.test(node) ? 1 : 0)));
      sendRequests.run();
      world.runFor(Duration.ofMillis(STEP_MILLIS));
    }
    return elapsed;
  }
}
