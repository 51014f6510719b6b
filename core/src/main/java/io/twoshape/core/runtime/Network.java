package io.twoshape.core.runtime;

import io.twoshape.core.cluster.BrokenLink;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/**
 * Message passing between processes, used on the event loop only. A message may be lost, delayed,
 * reordered or duplicated. A message to the local node is delivered like any other.
 */
public interface Network extends NodeDirectory {
  /** The largest encoded message between nodes. */
  int MESSAGE_BYTES_MAX = 16 << 20;

  <M> void register(Protocol<M> protocol, BiConsumer<Peer, M> handler);

  /** Encodes and queues {@code message}, connecting if needed. A full queue drops it. */
  <M> void send(int peerId, Protocol<M> protocol, M message);

  /** Opens the connection that {@link #send} would use, so the first message pays no handshake. */
  void connect(int nodeId, Protocol<?> protocol);

  /**
   * Reports the id of a peer whose interactive connection closed or was refused. It is a hint for
   * faster failover only.
   */
  void addDisconnectListener(IntConsumer listener);

  /**
   * Returns whether so much is queued for {@code clientId} that only short messages should follow.
   */
  default boolean isCongested(int clientId) {
    return false;
  }

  /** Returns the time since no client input was waiting to be handled; 0 if none is waiting now. */
  default long getClientBacklogNanos() {
    return 0;
  }

  /** Returns the links in use whose peer has not answered directly for about a second. */
  default List<BrokenLink> listBrokenLinks() {
    return List.of();
  }

  /** Returns whether {@code nodeId} has stopped answering on every route. It is a hint only. */
  default boolean isUnreachable(int nodeId) {
    return false;
  }
}
