package io.twoshape.store.shard;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.raft.RaftGroup;
import io.twoshape.store.state.ShardState;
import java.util.List;

/** One local replica, as its parts see it. */
public record ShardContext(int index, StoreContext node, ShardState state, RaftGroup group) {
  /** Returns the node ids that the shard map assigns this shard at the other site. */
  public List<Integer> getRemoteReplicas() {
    return node.control().getShardMap().getReplicas(node.getSite().getOther(), index);
  }

  /**
   * Returns whether this replica's site is the primary in {@code epoch}. A recreated group starts
   * as a standby.
   */
  public boolean isPrimaryIn(Epoch epoch) {
    return epoch.primarySite() == node.getSite()
        && (epoch.number() > 0 || group.getIncarnation() == 0);
  }

  /** Returns the committed incarnation of the shard's group at the other site. */
  public long getRemoteIncarnation() {
    return state.getIncarnations().get(node.getSite().getOther());
  }

  /**
   * Returns whether the replica is the primary by its own state, and lacks the seal of a cutover
   * that has been decided.
   */
  public boolean hasMissedCutover() {
    Epoch latest = node.control().getAnnouncedEpoch();
    return latest.primarySite() != node.getSite()
        && isPrimaryIn(state.getCommittedEpoch())
        && latest.primarySince() > state.getCommittedEpoch().number() + 1;
  }
}
