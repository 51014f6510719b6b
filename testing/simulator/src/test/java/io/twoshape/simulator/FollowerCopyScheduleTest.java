package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.replication.StreamMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Delays the backfill on the leader of shard 0, so that a follower sends the site copy. */
class FollowerCopyScheduleTest extends LargeShardCluster {
  private final Map<Integer, Long> linkBytesBySenderId = new TreeMap<>();
  private SimNode leader;
  private SimNode sender;

  /** Only then does a copy wait for its sender's backfill. */
  @Override
  boolean sitesShareHosts() {
    return true;
  }

  @BeforeEach
  void sendHalfOfTheCopyFromAFollower() {
    runMillis(3000);
    leader = waitForLeader(Site.A, 0);
    network.observe(this::observeMessage);
    MessageFilter chunks = network.drop(this::isLinkTransfer);
    advanceTo(Phase.BACKFILL);
    leader.getProcess().getLoop().holdPool(EventLoop.Pool.BACKGROUND);
    chunks.remove();
    waitUntil(() -> sender != null && getLinkBytes(sender) > SHARD_BYTES / 2);
  }

  @Test
  void copyEndsBeforeTheLeadersBackfill() {
    changeRowsAndRun(0);
    waitForCopy();

    assertThat(getTable(leader).hasPendingRewrite()).isTrue();
    assertThat(getLinkBytes(leader)).isZero();
    releaseLeader();
  }

  @Test
  void leaderResumesTheCopyOfAFollowerThatLostPower() {
    releaseLeader();
    sender.losePower();
    changeRowsAndRun(0);
    waitForCopy();

    assertThat(getLinkBytes(leader)).isBetween(1L, SHARD_BYTES);
  }

  @Test
  void leaderResumesTheCopyOfAFollowerWhoseDiskHangs() {
    releaseLeader();
    sender.hangDisk();
    waitForCopy();

    assertThat(getLinkBytes(leader)).isBetween(1L, SHARD_BYTES);
    sender.resumeDisk();
  }

  @Test
  void copyOfAFollowerThatCannotReachTheStandbyIsRelayed() {
    network.partition(
        List.of(sender.getId()), getStoreNodes(Site.B).stream().map(SimNode::getId).toList());
    waitForCopy();

    assertThat(getTable(leader).hasPendingRewrite()).isTrue();
    releaseLeader();
  }

  @Test
  void followerStopsWithoutItsLeadersOrders() {
    releaseLeader();
    sender.getProcess().getLoop().holdPool(EventLoop.Pool.SITE_COPY);
    MessageFilter orders =
        network.drop(
            message ->
                message.from() == leader.getId()
                    && message.to() == sender.getId()
                    && message.protocol().equals(StreamChannel.PROTOCOL));
    changeRowsAndRun(2000);
    long sentBytes = getLinkBytes(sender);
    sender.getProcess().getLoop().releasePool(EventLoop.Pool.SITE_COPY);
    waitForCopy();

    assertThat(getLinkBytes(sender)).isEqualTo(sentBytes);
    orders.remove();
  }

  private void waitForCopy() {
    waitUntil(() -> getShardEpoch(Site.B, 0).number() > 0);
  }

  private void releaseLeader() {
    leader.getProcess().getLoop().releasePool(EventLoop.Pool.BACKGROUND);
  }

  private long getLinkBytes(SimNode node) {
    return linkBytesBySenderId.getOrDefault(node.getId(), 0L);
  }

  private void observeMessage(Envelope message) {
    if (isLinkTransfer(message) && message.bytes().length > POLL_BYTES_MAX) {
      linkBytesBySenderId.merge(message.from(), (long) message.bytes().length, Long::sum);
    } else if (message.from() == leader.getId()
        && message.protocol().equals(StreamChannel.PROTOCOL)
        && ((StreamChannel.Frame) message.decodeMessage())
            .messages().stream().anyMatch(StreamMessage.UploadOrder.class::isInstance)) {
      sender =
          getStoreNodes(Site.A).stream()
              .filter(node -> node.getId() == message.to())
              .findFirst()
              .orElseThrow();
    }
  }
}
