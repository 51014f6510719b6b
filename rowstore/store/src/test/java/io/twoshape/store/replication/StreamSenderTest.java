package io.twoshape.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.raft.CatchUpLimiter;
import io.twoshape.store.pacing.CopyRateLimiter;
import io.twoshape.store.pacing.LatencyGovernor;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.shard.TestShard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** Acts as the standby of a primary that has committed positions 1 to 3. */
final class StreamSenderTest {
  private record Delivery(int nodeId, StreamMessage message) {}

  private final TestShard shard = new TestShard();
  private final RetainedChanges retained =
      new RetainedChanges(shard.context.group().getCommittedLog(), shard.loop::nanoTime);
  private final List<Delivery> deliveries = new ArrayList<>();
  private final StreamSender sender;
  private int reportCount;

  StreamSenderTest() {
    for (int nodeId : TestShard.STANDBY_IDS) {
      shard
          .world
          .startNode(nodeId, Site.B)
          .getNetwork()
          .register(
              StreamChannel.PROTOCOL,
              (_, frame) ->
                  frame
                      .messages()
                      .forEach(message -> deliveries.add(new Delivery(nodeId, message))));
    }
    LatencyGovernor governor = new LatencyGovernor(1, 1);
    ReplicationServices services =
        new ReplicationServices(
            new StreamChannel(shard.loop, shard.process.getNetwork(), (_, _) -> {}),
            new SendWindow.Budget(64 << 20),
            new Semaphore(0),
            new CopyRateLimiter(shard.loop::nanoTime, governor),
            governor,
            null,
            () -> WorkOrder.NONE,
            null);
    retained.reset(0);
    sender =
        new StreamSender(
            shard.context,
            shard.loop,
            StoreSettings.DEFAULTS,
            new CatchUpLimiter(shard.loop::nanoTime),
            () -> reportCount++,
            shard.log,
            retained,
            services,
            NodeInfo.NO_NODE);
    for (int index = 0; index < 3; index++) {
      shard.proposeEpoch(false);
      LeaderLog.Entry entry = shard.commitChanges().getFirst();
      retained.addChange(entry.position());
      sender.onChangeCommitted(entry.position(), entry.encoded().toSharedArray());
    }
  }

  @Test
  void sendsOnlyHeartbeatsToEveryReplicaUntilOneAcknowledges() {
    assertThat(sendPendingPositions()).isEmpty();
    assertThat(deliveries).extracting(Delivery::nodeId).hasSameElementsAs(TestShard.STANDBY_IDS);
    assertThat(sender.getStatus().state()).isEqualTo(ShardStatus.Replication.State.CONNECTING);
  }

  @Test
  void sendsEachUnacknowledgedChangeOnce() {
    acknowledgePosition(4, 1, 1);

    assertThat(reportCount).isEqualTo(1);
    assertThat(sendPendingPositions()).containsExactly(2L, 3L);
    assertThat(sendPendingPositions()).isEmpty();
  }

  @Test
  void resendsUnacknowledgedChangesToANewStandbyLeader() {
    acknowledgePosition(4, 1, 1);
    sendPendingPositions();
    acknowledgePosition(5, 2, 2);

    assertThat(sendPendingPositions()).containsExactly(3L);
    assertThat(deliveries).extracting(Delivery::nodeId).containsOnly(5);
  }

  @Test
  void lagIsUnknownOnceTheStandbyIsUnreachable() {
    acknowledgePosition(4, 1, 3);
    assertThat(sender.getStatus().lagMillis()).isZero();

    shard.world.runFor(StreamEnd.REACHABLE_TIMEOUT.multipliedBy(2));
    assertThat(sender.getStatus().lagMillis()).isEqualTo(ShardStatus.Replication.LAG_UNKNOWN);
  }

  @Test
  void acceptsALowerPositionOnlyFromTheReplyToItsProbe() {
    acknowledgePosition(4, 1, 3);
    acknowledgePosition(4, 1, 1);
    shard.world.runUntil(() -> !deliveries.isEmpty(), Duration.ofSeconds(1));
    long probeId = ((StreamMessage.Probe) deliveries.getFirst().message()).probeId();

    sender.onMessage(4, new StreamMessage.ProbeReply(0, probeId + 1, 1, 1));
    assertThat(sender.getStatus().state()).isEqualTo(ShardStatus.Replication.State.STREAMING);

    sender.onMessage(4, new StreamMessage.ProbeReply(0, probeId, 1, 1));
    assertThat(sender.getStatus().state()).isEqualTo(ShardStatus.Replication.State.CONNECTING);
  }

  private void acknowledgePosition(int nodeId, long term, long position) {
    sender.onMessage(
        nodeId, new StreamMessage.Ack(0, term, 0, 0, position, 0, null, 0, CopyStatus.NONE));
  }

  /** Runs one tick, and returns the positions of the changes that reach the standby. */
  private List<Long> sendPendingPositions() {
    deliveries.clear();
    sender.sendPendingChanges();
    shard.world.runFor(Duration.ofMillis(150));
    List<Long> positions = new ArrayList<>();
    for (Delivery delivery : deliveries) {
      if (delivery.message() instanceof StreamMessage.Batch batch) {
        for (int index = 0; index < batch.changes().size(); index++) {
          positions.add(batch.firstPosition() + index);
        }
      }
    }
    return positions;
  }
}
