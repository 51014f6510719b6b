package io.twoshape.core.runtime;

import io.twoshape.core.codec.Codec;

/**
 * A family of messages.
 *
 * @param id the byte that identifies it in a frame: 1 client, 2 Raft, 3 file transfer, 4 control, 5
 *     replication, 6 maintenance, 7 operator, 8 relay, 9 bootstrap, 10 routing between nodes, 14
 *     log fetch, 17 rewrite patches, 22 database probes, 23 workers, 24 deciders
 * @param requiredRole the least role that may send it
 */
public record Protocol<M>(
    int id, Codec<M> codec, Peer.Role requiredRole, TrafficClass trafficClass) {
  /** Each class has its own connection to a peer, so bulk data never delays a heartbeat. */
  public enum TrafficClass {
    INTERACTIVE,
    REPLICATION,
    BULK,
    RELAY,
    /** Carries only a handshake; see {@link Network#probeConnection}. */
    PROBE
  }
}
