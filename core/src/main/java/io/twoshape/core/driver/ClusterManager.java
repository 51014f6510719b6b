package io.twoshape.core.driver;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.Epoch;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Places data on the nodes that twoshape runs for a database. The control log stores its state. */
public interface ClusterManager {
  /** A new {@link ClusterMembership#placement}, and its entry in the history. */
  record PlacementChange(byte[] placement, String description) {}

  /** Publishes a committed membership. Every control node calls this. */
  void installMembership(ClusterMembership membership);

  /** Forgets what an earlier term has observed. */
  void startTerm();

  /**
   * Returns the version, nodes and placement of a membership that the control log has committed,
   * and then lost in a restore from a backup. If the primary site does not follow that membership,
   * only its version is returned, with the current nodes and placement.
   */
  default Optional<ClusterMembership> findLostMembership() {
    return Optional.empty();
  }

  /** Returns whether the primary site has reported, and has no later membership. */
  default boolean isMembershipCurrent() {
    return true;
  }

  /** Returns the result of one round of repair, drain and balance, if it changes anything. */
  Optional<PlacementChange> planPlacement(Epoch epoch);

  /** Returns how many shards may still have data on {@code node}. */
  long countRemainingShards(NodeInfo node);

  /** Returns how many nodes each site needs. */
  int getNodeCountMin();

  /** Returns null unless the node has reported recently. */
  @Nullable DiskStatus findDiskStatus(int nodeId);
}
