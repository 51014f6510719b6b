package io.twoshape.server.node;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.Network;
import io.twoshape.raft.RaftHost;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.DataDirectory;
import io.twoshape.server.disk.FileDisk;
import java.util.List;

/**
 * What a node of either role runs on.
 *
 * @param bootstrap whether this is the first start of a new cluster's node
 */
public record NodeRuntime(
    ClusterDirectory directory,
    ClusterConfig config,
    NodeEntry self,
    NodeCredentials credentials,
    DataDirectory data,
    boolean bootstrap,
    NettyEventLoop loop,
    NettyNetwork transport,
    Network network,
    RaftHost raft,
    LinkEmulation links) {

  public Disk openStateDisk() {
    return new FileDisk(data.createSubdirectory("state"));
  }

  /**
   * Returns the membership version to start with: 0 on a node that joined later, so any other
   * replaces it.
   */
  public long getInitialVersion() {
    return isBootstrapNode() ? 1 : 0;
  }

  /**
   * A node that joined later starts with today's nodes, since the first control nodes may be gone.
   */
  public List<NodeInfo> listInitialNodes() {
    return isBootstrapNode() ? config.listBootstrapNodes() : config.getNodeInfos();
  }

  private boolean isBootstrapNode() {
    return self.id() <= config.foundingNodeCount();
  }
}
