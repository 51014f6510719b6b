package io.twoshape.rpc.emulation;

import io.twoshape.core.cluster.Site;
import java.util.List;

/**
 * An emulated network for a cluster on one machine. Every node gets the same value. Nodes apply it
 * on behalf of clients that declare a site; operator connections are exempt.
 *
 * @param roundTripMicros added between the sites, half in each direction
 * @param replicationBitsPerSecond caps the REPLICATION and BULK traffic that one node sends to the
 *     other site; 0 for no cap
 * @param replicationDelayMicros added to each REPLICATION message between the sites, in either
 *     direction
 */
public record LinkConditions(
    long roundTripMicros,
    long replicationBitsPerSecond,
    long replicationDelayMicros,
    List<Cut> cuts) {
  public static final LinkConditions NONE = new LinkConditions(0, 0, 0, List.of());

  /**
   * Drops the messages from any of {@code fromNodeIds} to any of {@code toNodeIds}. See {@link
   * #getClientsId}.
   */
  public record Cut(List<Integer> fromNodeIds, List<Integer> toNodeIds) {
    /** Returns the cuts of both directions. */
    public static List<Cut> between(List<Integer> firstNodeIds, List<Integer> secondNodeIds) {
      return List.of(new Cut(firstNodeIds, secondNodeIds), new Cut(secondNodeIds, firstNodeIds));
    }
  }

  public LinkConditions {
    if (roundTripMicros < 0 || replicationBitsPerSecond < 0 || replicationDelayMicros < 0) {
      throw new IllegalArgumentException(
          "roundTripMicros %d, replicationBitsPerSecond %d and replicationDelayMicros %d must not be negative"
              .formatted(roundTripMicros, replicationBitsPerSecond, replicationDelayMicros));
    }
    cuts = List.copyOf(cuts);
  }

  /** Returns the id that stands for all clients at {@code site} in a {@link Cut}. */
  public static int getClientsId(Site site) {
    return site == Site.A ? -1 : -2;
  }
}
