package io.twoshape.store;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.protocol.ClientMessage;

/**
 * The messages between a relay and the node that a client cannot reach. {@code clientId} identifies
 * the client's connection at the relay, which therefore keeps no state.
 */
public sealed interface RelayMessage {
  Protocol<RelayMessage> PROTOCOL =
      new Protocol<>(
          8, Codecs.derive(RelayMessage.class), Peer.Role.NODE, Protocol.TrafficClass.RELAY);

  /** A request that its receiver answers itself, so it cannot travel in a cycle. */
  @Tag(1)
  record Request(
      int clientId, String clientName, ClientMessage.Request request, boolean unreachable)
      implements RelayMessage {}

  /** The answer to a {@link Request}. */
  @Tag(2)
  record Reply(int clientId, ClientMessage.Reply reply) implements RelayMessage {}
}
