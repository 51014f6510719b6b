package io.twoshape.storedriver;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DelegationDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.ShardMap;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.control.EpochUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the epochs of a decider's leader to the store nodes. They send no acknowledgement, which
 * would delay the drain proofs, so it repeats each epoch. A repetition delays them too, so that of
 * a seal waits until no more proofs arrive, and at first skips the shards that have drained. The
 * decider's followers share the first delivery (journal/thousand-machines-fixes.md).
 */
final class DeciderPublisher implements DelegationDriver.Publisher {
  private static final long RESEND_MILLIS_MIN = 60;
  private static final long SEAL_RESEND_MILLIS_MAX = 120;

  /** A decision is repeated until the control log has it, which a cut link delays. */
  private static final long DECISION_RESEND_MILLIS_MAX = 1000;

  /** Later ones reach every node, since the map may not name the leader of a shard that moves. */
  private static final int SELECTIVE_RESEND_COUNT = 2;

  /** Any further leader waits until Raft has told the followers of the commit. */
  private static final int IMMEDIATE_RECIPIENT_COUNT = 32;

  private static final Duration FOLLOWER_NOTICE_DELAY = Duration.ofMillis(1);

  /** A repetition may reach every node, and each answers, so a large cluster gets fewer. */
  private static final Duration RESEND_DELAY_PER_NODE = Duration.ofNanos(400_000);

  private final EventLoop loop;
  private final Network network;
  private final ShardMap map;
  private final Epoch previous;
  private final Set<Integer> leaderIds;
  private final IntConsumer onDrained;
  private final BitSet drainedShards = new BitSet();
  private @Nullable EpochUpdate published;
  private int resendCount;
  private long resendMillis;
  private EventLoop.Timer resendTimer = () -> {};

  DeciderPublisher(
      EventLoop loop,
      Network network,
      ShardMap map,
      Epoch previous,
      List<Integer> leaderIds,
      IntConsumer onDrained) {
    this.loop = loop;
    this.network = network;
    this.map = map;
    this.previous = previous;
    this.leaderIds = Set.copyOf(leaderIds);
    this.onDrained = onDrained;
  }

  @Override
  public void publishEpoch(Epoch epoch) {
    resendTimer.cancel();
    // Neither a seal nor its decision changes a table.
    EpochUpdate update = EpochUpdate.omitTables(epoch, previous.number());
    published = update;
    resendCount = 0;
    resendMillis = RESEND_MILLIS_MIN;
    // The leaders that seal or open go first: the write pause waits for them alone.
    List<Integer> nodeIds = listRecipients(epoch, leaderIds::contains);
    if (nodeIds.size() <= IMMEDIATE_RECIPIENT_COUNT) {
      pushEpoch(update, nodeIds);
      return;
    }
    sendEpoch(update, nodeIds.subList(0, IMMEDIATE_RECIPIENT_COUNT));
    List<Integer> remainingIds =
        new ArrayList<>(nodeIds.subList(IMMEDIATE_RECIPIENT_COUNT, nodeIds.size()));
    if (epoch.sealed()) {
      // The followers relay it to the source, which keeps this thread free for the proofs.
      remainingIds.removeAll(Set.copyOf(map.getNodeIds(NodeInfo.Role.STORE, epoch.primarySite())));
    }
    loop.schedule(
        FOLLOWER_NOTICE_DELAY,
        () -> {
          if (update.equals(published)) {
            pushEpoch(update, remainingIds);
          }
        });
  }

  @Override
  public void stop() {
    resendTimer.cancel();
    published = null;
  }

  void onMessage(int senderId, ControlMessage message) {
    if (published == null) {
      return;
    }
    if (message instanceof ControlMessage.DrainProof proof
        && proof.sealNumber() == previous.number() + 1) {
      int previousCount = drainedShards.cardinality();
      proof.shards().forEach(drainedShards::set);
      if (published.epoch().sealed() && drainedShards.cardinality() > previousCount) {
        scheduleResend(published, RESEND_MILLIS_MIN);
      }
      proof.shards().forEach(onDrained::accept);
    } else if (message instanceof ControlMessage.Fetch fetch
        && fetch.epoch() == previous.number() + 1
        && !published.epoch().sealed()) {
      network.send(
          senderId, ControlMessage.PROTOCOL, new ControlMessage.Committed(published, null));
    }
  }

  /** Lists the primary site's nodes first, since they seal or open. */
  private List<Integer> listRecipients(Epoch epoch, IntPredicate isRecipient) {
    return Stream.of(epoch.primarySite(), epoch.primarySite().getOther())
        .flatMap(site -> map.getNodeIds(NodeInfo.Role.STORE, site).stream())
        .filter(isRecipient::test)
        .toList();
  }

  private void pushEpoch(EpochUpdate update, List<Integer> nodeIds) {
    sendEpoch(update, nodeIds);
    scheduleResend(update, resendMillis);
  }

  private void sendEpoch(EpochUpdate update, List<Integer> nodeIds) {
    ControlMessage message =
        update.epoch().sealed()
            ? new ControlMessage.DrainQuery(update)
            : new ControlMessage.Committed(update, null);
    nodeIds.forEach(nodeId -> network.send(nodeId, ControlMessage.PROTOCOL, message));
  }

  private void scheduleResend(EpochUpdate update, long delayMillis) {
    resendTimer.cancel();
    long delayMillisMin = RESEND_DELAY_PER_NODE.multipliedBy(map.nodes().size()).toMillis();
    resendTimer =
        loop.schedule(
            Duration.ofMillis(Math.max(delayMillis, delayMillisMin)), () -> resendEpoch(update));
  }

  private void resendEpoch(EpochUpdate update) {
    boolean sealed = update.epoch().sealed();
    if (sealed && drainedShards.cardinality() == map.getShardCount()) {
      return;
    }
    resendMillis =
        Math.min(2 * resendMillis, sealed ? SEAL_RESEND_MILLIS_MAX : DECISION_RESEND_MILLIS_MAX);
    boolean selective = sealed && ++resendCount <= SELECTIVE_RESEND_COUNT;
    pushEpoch(
        update,
        listRecipients(
            update.epoch(), selective ? findUndrainedReplicaIds()::contains : _ -> true));
  }

  private Set<Integer> findUndrainedReplicaIds() {
    Set<Integer> nodeIds = new HashSet<>();
    for (int shard = drainedShards.nextClearBit(0);
        shard < map.getShardCount();
        shard = drainedShards.nextClearBit(shard + 1)) {
      for (Site site : Site.values()) {
        nodeIds.addAll(map.getReplicas(site, shard));
      }
    }
    return nodeIds;
  }
}
