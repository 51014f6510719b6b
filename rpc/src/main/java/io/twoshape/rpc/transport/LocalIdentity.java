package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.security.ClientCredentials;
import org.jspecify.annotations.Nullable;

/**
 * What this process states in a handshake.
 *
 * @param clusterId empty for a client, whose token ties it to one cluster
 * @param nodeId {@link NodeInfo#NO_NODE} for a client
 * @param processId a random number that distinguishes the processes that claim one node id
 */
record LocalIdentity(
    String clusterId,
    int nodeId,
    long processId,
    String name,
    @Nullable Site site,
    ClientCredentials credentials) {
  LocalIdentity(
      String clusterId,
      int nodeId,
      String name,
      @Nullable Site site,
      ClientCredentials credentials) {
    this(clusterId, nodeId, Handshake.RANDOM.nextLong(), name, site, credentials);
  }
}
