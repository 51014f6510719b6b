package io.twoshape.store.shard;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.RaftGroup;
import io.twoshape.store.state.ShardState;
import java.util.List;
import java.util.function.Supplier;

/** One local replica: its committed state, its Raft group and its role in the cluster. */
public record ShardContext(
    int index,
    NodeInfo self,
    ShardState state,
    RaftGroup group,
    EpochSource epochs,
    Supplier<ShardMap> shardMaps) {

  public int getNodeId() {
    return self.id();
  }

  public Site getSite() {
    return self.site();
  }

  /** Returns the node ids that the shard map assigns this shard at {@code site}. */
  public List<Integer> getReplicas(Site site) {
    return shardMaps.get().getReplicas(site, index);
  }

  public List<Integer> getRemoteReplicas() {
    return getReplicas(getSite().getOther());
  }

  /** Returns whether the other site has a store node on this node's host. */
  public boolean sharesHostWithOtherSite() {
    return shardMaps.get().nodes().stream()
        .anyMatch(
            node ->
                node.role() == NodeInfo.Role.STORE
                    && node.site() != self.site()
                    && node.host().equals(self.host()));
  }

  /**
   * Returns whether this replica's site is the primary in {@code epoch}. A recreated group starts
   * as a standby.
   */
  public boolean isPrimaryIn(Epoch epoch) {
    return epoch.primarySite() == getSite() && (epoch.number() > 0 || group.getIncarnation() == 0);
  }

  /** Returns the committed incarnation of the shard's group at the other site. */
  public long getRemoteIncarnation() {
    return state.getIncarnations().get(getSite().getOther());
  }

  /** Compares the committed epoch with the announced one. Call it again after either changes. */
  public EpochGap getEpochGap() {
    return new EpochGap(
        state, epochs.getAnnouncedEpoch(), getSite(), isPrimaryIn(state.getCommittedEpoch()));
  }

  /**
   * Returns whether the replica has data, and knows of a promotion that its epoch lacks. Its rows
   * may be the only copy of lost writes, so nothing replaces them.
   */
  public boolean isFenced() {
    Epoch committed = state.getCommittedEpoch();
    return committed.number() > 0
        && !(committed.promotions().containsAll(epochs.getKnownPromotions())
            && committed.promotions().containsAll(state.getPromotion().heard()));
  }

  /** Returns whether a promotion keeps the shard from serving, streaming and logging changes. */
  public boolean isSuspended() {
    return state.getPromotion().isPrepared() || isFenced();
  }

  /** A restarted site's own disks do not prove that it is still the primary. */
  public boolean isConfirmed() {
    return epochs.getAnnouncedEpoch().number() > 0
        && epochs.isSiteConfirmedFor(state().getCommittedEpoch());
  }
}
