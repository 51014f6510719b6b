package io.twoshape.store.shard;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.Table;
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

  /**
   * Returns whether the replica is the primary by its own state, and lacks the seal of a cutover
   * that has been decided, or holds a handover that a recovery of the control log has dropped.
   */
  public boolean hasMissedCutover() {
    Epoch latest = epochs.getAnnouncedEpoch();
    return latest.primarySite() != getSite()
        && isPrimaryIn(state.getCommittedEpoch())
        && latest.number() >= state.getCommittedEpoch().number()
        && latest.primarySince() != state.getCommittedEpoch().number() + 1;
  }

  /**
   * Returns whether the replica is the primary by its own state, and lacks the read flip of an
   * attempt that has contracted. Its rows may then lack the new shape's values.
   */
  public boolean hasMissedContract() {
    Epoch latest = epochs.getAnnouncedEpoch();
    Epoch committed = state.getCommittedEpoch();
    if (latest.number() <= committed.number() + 1 || !isPrimaryIn(committed)) {
      return false;
    }
    for (Table table : committed.tables()) {
      Table later = latest.findTable(table.name());
      if (later != null && !hasValuesOf(table, later.finishMigration())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the rows of {@code own} have the values of {@code later}'s source shape. */
  private static boolean hasValuesOf(Table own, Table later) {
    boolean flipped =
        own.isOldShapeDisabled()
            || (own.migration() != null && own.migration().stage() == Stage.FLIPPED);
    Table finished = own.finishMigration();
    if (later.retiredShapes().size() <= finished.retiredShapes().size()) {
      return true;
    }
    Table contracted = flipped ? own.withStage(Stage.CONTRACTED).finishMigration() : finished;
    return contracted.shape().equals(later.shape())
        && later.shapeAttempt() <= contracted.shapeAttempt();
  }
}
