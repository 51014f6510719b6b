package io.twoshape.core.runtime;

import io.twoshape.core.cluster.NodeInfo;
import java.util.List;

/** The addresses of the other nodes, and whether they answer there. */
public interface NodeDirectory {
  /** Adds or replaces the addresses of nodes. */
  void updateNodes(List<NodeInfo> nodes);

  /** Returns {@code node} at the address that this process's configuration gives it, if any. */
  default NodeInfo applyConfiguredAddress(NodeInfo node) {
    return node;
  }

  /**
   * Opens a new connection beside any existing one, calls back if it is authenticated, and closes
   * it. A later call for the same node may replace the callback.
   */
  void probeConnection(int nodeId, Runnable onConnected);
}
