package io.twoshape.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

final class SessionPressureTest {
  private static final NodeInfo LEADER =
      new NodeInfo(1, NodeInfo.Role.STORE, Site.A, "simulated", 0, 0);
  private static final NodeInfo STANDBY =
      new NodeInfo(2, NodeInfo.Role.STORE, Site.B, "simulated", 0, 0);
  private static final ShardMap MAP =
      new ShardMap(1, List.of(LEADER, STANDBY), List.of(List.of(1)), List.of(List.of(2)));
  private static final long BUDGET_BYTES = StoreSettings.DEFAULTS.getNodeSessionBytesMax();

  private final SimWorld world = new SimWorld(1);
  private long standbyBytes = BUDGET_BYTES;

  @Test
  void leaderFollowsTheMemoryOfAReplicaAtTheOtherSite() {
    SessionPressure leader = startNode(LEADER, () -> 0);
    startNode(STANDBY, () -> standbyBytes);
    world.runFor(Duration.ofSeconds(3));
    assertThat(leader.isHigh()).isFalse();

    standbyBytes = 2 * BUDGET_BYTES;
    world.runFor(Duration.ofSeconds(2));
    assertThat(leader.isHigh()).isTrue();

    standbyBytes = BUDGET_BYTES;
    world.runFor(Duration.ofSeconds(30));
    assertThat(leader.isHigh()).isFalse();
  }

  private SessionPressure startNode(NodeInfo node, LongSupplier sessionBytes) {
    SimProcess process = world.startNode(node.id(), node.site());
    return new SessionPressure(
        node,
        StoreSettings.DEFAULTS,
        process.getLoop(),
        process.getNetwork(),
        () -> MAP,
        sessionBytes);
  }
}
