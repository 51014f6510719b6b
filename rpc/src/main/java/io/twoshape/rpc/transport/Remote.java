package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated other end of a connection.
 *
 * @param site null for an operator, and for a client that declares none
 * @param inbound whether it opened the connection
 */
public record Remote(
    Peer peer,
    @Nullable Site site,
    Protocol.TrafficClass trafficClass,
    long processId,
    boolean inbound) {
  public boolean isNode() {
    return peer.id() > 0;
  }
}
