package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.RandomLoad;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.maintenance.PatchExchange;
import io.twoshape.store.storage.TableStorage;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewriteSpaceTest {
  private static final int SHARD_COUNT = 8;

  @ParameterizedTest
  @ValueSource(longs = {0, 40})
  void slowNodeHasAtMostThreeReplicasOnDiskTwice(long rowsPerSecondMax) {
    SimWorld world = new SimWorld(1);
    Harness harness = new Harness(world, ScriptedCluster.createSettings(SHARD_COUNT));
    harness.loadRows(
        new RandomLoad(
                harness.cluster, harness.epochs, harness.coverage, harness.plans.getLast(), 200)
            .drawInitialRows());
    SimNode node = harness.cluster.getNodes(NodeInfo.Role.STORE, Site.A).getFirst();
    // Without the later patches, each shard loses its priority after a few steps.
    Multiset<Integer> patchedShards = HashMultiset.create();
    world
        .getNetwork()
        .drop(
            message ->
                message.to() == node.getId()
                    && message.protocol().equals(PatchExchange.PROTOCOL)
                    && patchedShards.add(
                            ((PatchExchange.Message) message.decodeMessage()).shard(), 1)
                        > 5);
    node.getProcess().getLoop().setOffloadLatency(EventLoop.Pool.BACKGROUND, Duration.ofMillis(50));
    harness.runCommand(new Command.Throttle(rowsPerSecondMax));
    harness.runCommand(Shipments.createStart(0));
    Submission readFlip = harness.submitCommand(new Command.Advance(Phase.READ_FLIP, true));

    long countMax = 0;
    for (int sampleCount = 0; sampleCount < 600 && !readFlip.isFinished(); sampleCount++) {
      world.runFor(Duration.ofMillis(100));
      countMax = Math.max(countMax, countRewriteCursors(node));
    }

    harness.awaitSuccess(readFlip);
    assertThat(countMax).isBetween(1L, 3L);
  }

  private static long countRewriteCursors(SimNode node) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(node::findReplica)
        .flatMap(replica -> replica.state().getStorage().getTables().stream())
        .filter(TableStorage::hasRewriteCursor)
        .count();
  }
}
