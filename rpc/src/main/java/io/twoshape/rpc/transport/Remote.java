package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated other end of a connection.
 *
 * @param site null if link emulation does not apply to it
 * @param inbound whether it opened the connection
 */
record Remote(
    Peer peer,
    @Nullable Site site,
    Protocol.TrafficClass trafficClass,
    long processId,
    boolean inbound) {
  boolean isNode() {
    return peer.id() > 0;
  }
}
