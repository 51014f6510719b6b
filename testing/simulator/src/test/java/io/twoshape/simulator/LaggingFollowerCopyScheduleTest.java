package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.consensus.RaftMessage;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.replication.StreamMessage;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A restarted follower's files may be ahead of its position, which a copy's header would hide. */
class LaggingFollowerCopyScheduleTest extends LargeShardCluster {
  private final Set<Integer> linkSenderIds = new TreeSet<>();
  private StreamMessage.UploadOrder order;

  /** Only then does a copy wait for its sender's backfill. */
  @Override
  boolean sitesShareHosts() {
    return true;
  }

  @Test
  void followerSendsNothingUntilItReachesTheOrderedPosition() {
    runMillis(3000);
    SimNode leader = waitForLeader(Site.A, 0);
    List<SimNode> leaders = List.of(leader, waitForLeader(Site.A, 1));
    SimNode follower =
        getStoreNodes(Site.A).stream()
            .filter(node -> !leaders.contains(node))
            .findFirst()
            .orElseThrow();
    MessageFilter allOffers =
        network.drop(message -> !listMessages(message, StreamMessage.UploadOffer.class).isEmpty());
    MessageFilter otherOffers =
        network.drop(
            message ->
                listMessages(message, StreamMessage.UploadOffer.class).stream()
                    .anyMatch(offer -> offer.shard() != 0 || message.from() != follower.getId()));
    MessageFilter chunks = network.drop(this::isLinkTransfer);
    advanceTo(Phase.BACKFILL);
    leader.getProcess().getLoop().holdPool(EventLoop.Pool.BACKGROUND);
    chunks.remove();
    waitUntil(() -> getTable(follower).hasPendingRewrite());
    waitUntil(() -> !getTable(follower).hasPendingRewrite());
    MessageFilter observer = network.observe(this::observeMessage);
    MessageFilter appends = holdMessagesTo(follower, RaftMessage.Frame.PROTOCOL);
    writeRow(createPut(findKey(0), "status", "new"));

    allOffers.remove();
    waitUntil(() -> order != null);
    runMillis(300);

    assertThat(follower.findReplica(0).state().getPosition()).isLessThan(order.positionMin());
    assertThat(linkSenderIds).doesNotContain(follower.getId());

    appends.release();
    waitUntil(() -> getShardEpoch(Site.B, 0).number() > 0);

    assertThat(linkSenderIds).contains(follower.getId());
    assertThat(getTable(leader).hasPendingRewrite()).isTrue();
    List.of(observer, otherOffers).forEach(MessageFilter::remove);
    leader.getProcess().getLoop().releasePool(EventLoop.Pool.BACKGROUND);
  }

  private void observeMessage(Envelope message) {
    if (isLinkTransfer(message)) {
      linkSenderIds.add(message.from());
    }
    listMessages(message, StreamMessage.UploadOrder.class).forEach(sent -> order = sent);
  }

  private static <T> List<T> listMessages(Envelope message, Class<T> type) {
    return message.protocol().equals(StreamChannel.PROTOCOL)
        ? ((StreamChannel.Frame) message.decodeMessage())
            .messages().stream().filter(type::isInstance).map(type::cast).toList()
        : List.of();
  }
}
