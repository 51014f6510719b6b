package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimEventLoop;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.RandomLoad;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.replication.StreamMessage;
import io.twoshape.store.storage.ShardStorage;
import io.twoshape.store.storage.TableStorage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each node leads three times as many shards as it has copy permits. */
class CopySchedulingTest {
  private static final int SHARD_COUNT = 18;
  private static final int PERMIT_COUNT = 2;

  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, ScriptedCluster.createSettings(SHARD_COUNT));
  private final List<SimNode> primaryNodes = harness.cluster.getNodes(NodeInfo.Role.STORE, Site.A);
  private final SimNode slowNode = primaryNodes.getFirst();
  private int declinedOrderCount;

  @BeforeEach
  void loadRows() {
    harness.loadRows(
        new RandomLoad(
                harness.cluster, harness.epochs, harness.coverage, harness.plans.getLast(), 300)
            .drawInitialRows());
    world.runFor(Duration.ofSeconds(3));
  }

  @AfterEach
  void finishMigrationAndCheck() {
    harness.finishMigrations(1);
    harness.checkFinalState();
  }

  @Test
  void followersSendTheShardsWhoseOrdersTheyOnceDeclined() {
    world.getNetwork().observe(this::countDeclinedOrders);
    getLoop(slowNode).holdPool(EventLoop.Pool.SITE_COPY);

    harness.runCommand(Shipments.createStart(0));
    waitForCopies(SHARD_COUNT - PERMIT_COUNT);

    assertThat(declinedOrderCount).isPositive();
    getLoop(slowNode).releasePool(EventLoop.Pool.SITE_COPY);
  }

  @Test
  void standbyTranslatesTheRowsOfASenderWhoseBackfillHasNotEnded() {
    MessageFilter stream = startBackfillBeforeAnyCopy();

    stream.remove();
    waitForCopies(SHARD_COUNT);

    assertThat(primaryNodes.stream().flatMap(CopySchedulingTest::streamStorages))
        .allMatch(ShardStorage::hasPendingRewrite);
    primaryNodes.forEach(node -> getLoop(node).releasePool(EventLoop.Pool.BACKGROUND));
  }

  @Test
  void replicasWhoseOldFilesACopyKeepsCountAsOnDiskTwice() {
    MessageFilter stream = startBackfillBeforeAnyCopy();
    getLoop(slowNode).holdPool(EventLoop.Pool.SITE_COPY);
    stream.remove();
    waitForCopies(SHARD_COUNT - PERMIT_COUNT);

    primaryNodes.forEach(node -> getLoop(node).releasePool(EventLoop.Pool.BACKGROUND));
    harness.waitUntil(
        () -> {
          assertThat(streamStorages(slowNode).filter(CopySchedulingTest::isOnDiskTwice).count())
              .isLessThanOrEqualTo(3);
          return streamStorages(slowNode).noneMatch(ShardStorage::hasPendingRewrite);
        },
        () -> "the backfill has not ended beside the stalled copies");

    assertThat(streamStorages(slowNode).filter(CopySchedulingTest::isOnDiskTwice).count())
        .isEqualTo(PERMIT_COUNT);
    getLoop(slowNode).releasePool(EventLoop.Pool.SITE_COPY);
  }

  /** Holds the primary's backfill, and returns the filter that keeps its copies from starting. */
  private MessageFilter startBackfillBeforeAnyCopy() {
    MessageFilter stream =
        world.getNetwork().drop(message -> message.protocol().equals(StreamChannel.PROTOCOL));
    harness.runCommand(Shipments.createStart(0));
    harness.runCommand(new Command.Advance(Phase.BACKFILL, true));
    primaryNodes.forEach(node -> getLoop(node).holdPool(EventLoop.Pool.BACKGROUND));
    world.runFor(Duration.ofSeconds(1));
    return stream;
  }

  private void waitForCopies(int expectedCount) {
    harness.waitUntil(
        () -> countCopiedShards() >= expectedCount,
        () ->
            "the standby has %d shards; expected %d".formatted(countCopiedShards(), expectedCount));
  }

  private long countCopiedShards() {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> harness.epochs.getShardEpoch(new Group(Site.B, shard)).number() > 0)
        .count();
  }

  private void countDeclinedOrders(Envelope message) {
    if (message.to() == slowNode.getId() && message.protocol().equals(StreamChannel.PROTOCOL)) {
      for (StreamMessage part : ((StreamChannel.Frame) message.decodeMessage()).messages()) {
        declinedOrderCount += part instanceof StreamMessage.UploadCancellation ? 1 : 0;
      }
    }
  }

  private static boolean isOnDiskTwice(ShardStorage storage) {
    return storage.getCopies().isExportingReplacedGeneration()
        || storage.getTables().stream().anyMatch(TableStorage::hasRewriteCursor);
  }

  private static Stream<ShardStorage> streamStorages(SimNode node) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> node.findReplica(shard).state().getStorage());
  }

  private static SimEventLoop getLoop(SimNode node) {
    return node.getProcess().getLoop();
  }
}
