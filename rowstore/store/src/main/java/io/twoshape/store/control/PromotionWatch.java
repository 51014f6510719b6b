package io.twoshape.store.control;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.RaftHost;
import io.twoshape.store.shard.ShardContext;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Collects the promotions that a store node hears of, and confirms after each start that its site
 * has not been deposed meanwhile.
 *
 * <p>The operator stops the lost site only after every surviving shard is prepared. So an answer
 * from a shard of the other site that is not prepared proves that any later promotion must first
 * stop this process. A confirmed node of the same site passes that proof on.
 *
 * <p>An answer counts only once this node has the sender's epoch. A site that is restored from
 * before a cutover gets its first epoch from its own control nodes. That epoch has no standby if
 * the backup precedes the move, so it needs an answer too, unless the boot record has one.
 */
public final class PromotionWatch {
  private static final long NO_NONCE = 0;

  /** The epoch of an answer that rules out a restore of the site, but no promotion. */
  private static final long NO_EPOCH = Long.MAX_VALUE;

  private final NodeInfo self;
  private final Network network;
  private final RaftHost raft;
  private final Supplier<ShardMap> shardMaps;
  private final Supplier<List<ShardContext>> replicas;
  private final Runnable onChanged;
  private final RandomGenerator random;
  private Promotions known = Promotions.NONE;
  private long nonce = NO_NONCE;
  private boolean confirmed;
  private Epoch announced = Epoch.INITIAL;

  /**
   * The last epoch without a standby, or the last of those that a control leader has sent one by
   * one since. A move that began by then has had this process as its witness, so it needs no
   * answer.
   */
  private long witnessedEpoch;

  /** The lowest epoch of any answer. */
  private long answeredEpoch = NO_EPOCH;

  public PromotionWatch(
      NodeInfo self,
      EventLoop loop,
      Network network,
      RaftHost raft,
      Supplier<ShardMap> shardMaps,
      Supplier<List<ShardContext>> replicas,
      Runnable onChanged) {
    this.self = self;
    this.network = network;
    this.raft = raft;
    this.shardMaps = shardMaps;
    this.replicas = replicas;
    this.onChanged = onChanged;
    random = loop.getRandom();
    loop.scheduleRepeating(ControlLink.HEARTBEAT_INTERVAL, this::queryPeers);
  }

  public Promotions getKnownPromotions() {
    return known;
  }

  public boolean isConfirmed() {
    return isConfirmedFor(announced);
  }

  /** A shard can have a later epoch than control nodes that were restored from a backup. */
  public boolean isConfirmedFor(Epoch epoch) {
    if (confirmed || witnessedEpoch == 0 || !raft.isRestoreRuledOut()) {
      return confirmed;
    }
    return !epoch.replicating()
        || (epoch.copyId() == 0 ? epoch.number() : epoch.copyId()) <= witnessedEpoch;
  }

  /** Takes the epoch of the control leader's order, before {@link #onEpoch} does. */
  public void onControlEpoch(long number) {
    if (witnessedEpoch > 0 && number == witnessedEpoch + 1) {
      witnessedEpoch = number;
      if (!confirmed && number <= announced.number()) {
        onChanged.run();
      }
    }
  }

  /** Without a standby, no other site can be promoted. */
  public void onEpoch(Epoch announced) {
    known = known.addAll(announced.promotions());
    if (this.announced.replicating() && !announced.replicating()) {
      // A detach or a promotion carries the operator's word.
      ruleOutRestore();
    }
    this.announced = announced;
    if (!announced.replicating()) {
      witnessedEpoch = Math.max(witnessedEpoch, announced.number());
    }
    confirmIfAnswered();
    if (!isConfirmed() && nonce == NO_NONCE) {
      sendQueries();
    }
  }

  private void confirmIfAnswered() {
    if (announced.number() >= answeredEpoch) {
      confirmed = true;
      ruleOutRestore();
    }
  }

  /** Lets an epoch without a standby confirm the site. */
  public void ruleOutRestore() {
    raft.ruleOutRestore();
  }

  /** Takes the operator's word in place of the other site's. */
  public void confirmSite() {
    confirmed = true;
    ruleOutRestore();
    onChanged.run();
  }

  public void onMessage(int senderId, ControlMessage.SiteMessage message) {
    boolean changed = !known.containsAll(message.promotions());
    known = known.addAll(message.promotions());
    switch (message) {
      case ControlMessage.SiteQuery query -> answerQuery(senderId, query);
      case ControlMessage.SiteReply reply -> {
        if (!confirmed && reply.nonce() == nonce) {
          boolean wasConfirmed = isConfirmed();
          if (reply.epoch() == NO_EPOCH) {
            ruleOutRestore();
          }
          answeredEpoch = Math.min(answeredEpoch, reply.epoch());
          confirmIfAnswered();
          changed |= confirmed || wasConfirmed != isConfirmed();
        }
      }
    }
    if (changed) {
      onChanged.run();
    }
  }

  /** A fenced node keeps asking, so that the other site learns of a conflicting promotion. */
  private void queryPeers() {
    addStoredPromotions();
    if ((!isConfirmed() && nonce != NO_NONCE)
        || replicas.get().stream().anyMatch(ShardContext::isFenced)) {
      sendQueries();
    }
  }

  private void sendQueries() {
    nonce = nonce == NO_NONCE ? random.nextLong(1, Long.MAX_VALUE) : nonce;
    var query = new ControlMessage.SiteQuery(nonce, known);
    shardMaps
        .get()
        .listShardPeers(self)
        .forEach(peerId -> network.send(peerId, ControlMessage.PROTOCOL, query));
  }

  private void addStoredPromotions() {
    for (ShardContext replica : replicas.get()) {
      known =
          known
              .addAll(replica.state().getCommittedEpoch().promotions())
              .addAll(replica.state().getPromotion().heard());
    }
  }

  private void answerQuery(int senderId, ControlMessage.SiteQuery query) {
    if (shardMaps.get().getNodeIds(NodeInfo.Role.STORE, self.site()).contains(senderId)) {
      if (confirmed || (announced.replicating() && isConfirmed())) {
        sendReply(senderId, query);
      } else if (isConfirmed()) {
        network.send(
            senderId,
            ControlMessage.PROTOCOL,
            new ControlMessage.SiteReply(query.nonce(), known, NO_EPOCH));
      }
      return;
    }
    // A deposed leader may not know that its shard is prepared.
    replicas.get().stream()
        .filter(replica -> replica.group().getLeaderId() == self.id())
        .findFirst()
        .ifPresent(
            replica ->
                replica
                    .group()
                    .confirmRead(
                        leading -> {
                          if (leading && !replica.state().getPromotion().isPrepared()) {
                            sendReply(senderId, query);
                          }
                        }));
  }

  private void sendReply(int nodeId, ControlMessage.SiteQuery query) {
    addStoredPromotions();
    long epoch =
        replicas.get().stream()
            .mapToLong(replica -> replica.state().getCommittedEpoch().number())
            .reduce(announced.number(), Math::max);
    network.send(
        nodeId, ControlMessage.PROTOCOL, new ControlMessage.SiteReply(query.nonce(), known, epoch));
  }
}
