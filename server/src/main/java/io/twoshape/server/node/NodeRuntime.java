package io.twoshape.server.node;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.RaftHost;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.config.ClusterConfig;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.disk.DataDirectory;
import io.twoshape.server.disk.FileDisk;

/**
 * What a node of either role runs on.
 *
 * @param bootstrap whether this is the first start of a new cluster's node
 */
record NodeRuntime(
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

  Disk openStateDisk() {
    return new FileDisk(data.createSubdirectory("state"));
  }

  /**
   * Returns the map to use until the control log supplies one. A node that joins later gets version
   * 0, and today's addresses, since the founding control nodes may be gone.
   */
  ShardMap createInitialMap() {
    ShardMap first = config.createInitialMap();
    return self.id() <= config.foundingNodeCount()
        ? first
        : new ShardMap(0, config.getNodeInfos(), first.replicasA(), first.replicasB());
  }
}
