package io.twoshape.store;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.NodeCondition;
import io.twoshape.store.mirror.MirrorMessage;
import io.twoshape.store.shard.ShardContext;
import java.time.Duration;
import java.util.List;

/**
 * Decides which of the shards that prefer this node may move to it, and asks the leaders of the
 * others to keep them. A node that has been slow accepts one shard at a time, so that each is
 * judged under the load of the earlier ones (journal/node-behind-on-requests.md).
 */
final class LeadershipPacer {
  private static final Duration DEFERRAL_INTERVAL = Duration.ofMillis(100);

  /** How long the node must have served well before it accepts another shard. */
  private static final Duration SETTLE_PERIOD = Duration.ofSeconds(1);

  /** Ends before the leader's warm-up does, so a shard that is not served in time stays away. */
  private static final Duration ACCEPTANCE_TIMEOUT = Duration.ofSeconds(12);

  /**
   * No replica answers some loads in time, such as bursts of large rows. So this long after its
   * hold, the node accepts each shard for {@link #LATE_ACCEPTANCE_TIMEOUT}, which outlasts the
   * warm-up.
   */
  private static final Duration LATE_ACCEPTANCE_DELAY = Duration.ofSeconds(30);

  private static final Duration LATE_ACCEPTANCE_TIMEOUT = Duration.ofSeconds(25);

  private final StoreContext node;
  private final EventLoop loop;
  private final LocalReplicas replicas;
  private boolean allDeferred;
  private boolean pacing;
  private boolean backlogObserved;
  private boolean behind;
  private boolean accepting;

  /** The shard that may move here while {@link #accepting}; otherwise the last such shard. */
  private int acceptedShard = -1;

  private long stateStartNanos;
  private long updateNanos;
  private long lastDegradedNanos;

  LeadershipPacer(StoreContext node, LocalReplicas replicas) {
    this.node = node;
    this.replicas = replicas;
    loop = node.loop();
    updateNanos = loop.nanoTime();
    lastDegradedNanos = updateNanos;
  }

  void setAllDeferred(boolean deferred) {
    allDeferred = deferred;
    updateDeferrals();
  }

  /** Returns whether the node is behind on its requests, or still lacks shards for that reason. */
  boolean isBehind() {
    return behind;
  }

  void onTick() {
    if (loop.hasElapsed(DEFERRAL_INTERVAL, updateNanos)) {
      updateDeferrals();
    }
  }

  private void updateDeferrals() {
    updateNanos = loop.nanoTime();
    NodeCondition condition = node.raft().getCondition();
    if (!allDeferred && !pacing && !condition.degraded()) {
      return;
    }
    if (condition.degraded()) {
      lastDegradedNanos = updateNanos;
    }
    List<ShardContext> missingShards = listMissingShards();
    pacing = condition.degraded() || (pacing && !missingShards.isEmpty());
    boolean behindNow = condition.slow() && condition.backlogged();
    backlogObserved = pacing && (backlogObserved || behindNow);
    behind = behindNow || (backlogObserved && !missingShards.isEmpty());
    selectAcceptedShard(
        missingShards.stream().map(ShardContext::index).sorted().toList(),
        !allDeferred && !condition.slow() && !condition.backlogged());
    for (ShardContext shard : missingShards) {
      int leaderId = shard.group().getLeaderId();
      if (leaderId != NodeInfo.NO_NODE && !(accepting && shard.index() == acceptedShard)) {
        node.network()
            .send(leaderId, MirrorMessage.PROTOCOL, new MirrorMessage.DeferTransfer(shard.index()));
      }
    }
  }

  /** Takes the shards in rotation, since one may have to stay with its leader for a long time. */
  private void selectAcceptedShard(List<Integer> missingShards, boolean servingWell) {
    Duration timeout =
        loop.hasElapsed(LATE_ACCEPTANCE_DELAY, lastDegradedNanos)
            ? LATE_ACCEPTANCE_TIMEOUT
            : ACCEPTANCE_TIMEOUT;
    boolean acceptanceEnded =
        accepting
            && (!missingShards.contains(acceptedShard)
                || loop.hasElapsed(timeout, stateStartNanos));
    if (!servingWell || missingShards.isEmpty() || acceptanceEnded) {
      accepting = false;
      stateStartNanos = loop.nanoTime();
    } else if (!accepting && loop.hasElapsed(SETTLE_PERIOD, stateStartNanos)) {
      accepting = true;
      stateStartNanos = loop.nanoTime();
      acceptedShard =
          missingShards.stream()
              .filter(shard -> shard > acceptedShard)
              .findFirst()
              .orElse(missingShards.getFirst());
    }
  }

  private List<ShardContext> listMissingShards() {
    int selfId = node.self().id();
    return replicas.getAll().stream()
        .map(ShardReplica::getContext)
        .filter(shard -> shard.getReplicas(shard.getSite()).getFirst() == selfId)
        .filter(shard -> shard.group().getLeaderId() != selfId)
        .toList();
  }
}
