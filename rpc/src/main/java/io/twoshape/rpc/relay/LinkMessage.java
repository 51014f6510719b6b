package io.twoshape.rpc.relay;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;

/** A message that travels directly or through one relay, which keeps no state. */
record LinkMessage(int originId, int targetId, Body body) {
  private static final Codec<LinkMessage> CODEC = Codecs.derive(LinkMessage.class);

  sealed interface Body {
    default Protocol.TrafficClass trafficClass() {
      return Protocol.TrafficClass.INTERACTIVE;
    }
  }

  @Tag(1)
  record Ping(long sequence) implements Body {}

  /** Returns by the route of its {@link Ping}. */
  @Tag(2)
  record Pong(long sequence) implements Body {}

  /** An encoded message of another protocol. */
  @Tag(3)
  record Payload(int protocolId, Protocol.TrafficClass trafficClass, byte[] bytes)
      implements Body {}

  /** Asks a relay to open a new connection to {@code peerId}. */
  @Tag(4)
  record ProbeRequest(int peerId) implements Body {}

  /** That connection was authenticated. */
  @Tag(5)
  record ProbeReply(int peerId) implements Body {}

  /** Tests the connections of {@code trafficClass} on its route. */
  @Tag(6)
  record ConnectionPing(Protocol.TrafficClass trafficClass) implements Body {}

  /** Returns on the interactive connection. {@code relayId} is 0 for a direct ping. */
  @Tag(7)
  record ConnectionPong(Protocol.TrafficClass testedClass, int relayId) implements Body {}

  static Protocol<LinkMessage> createProtocol(Protocol.TrafficClass trafficClass) {
    return new Protocol<>(10, CODEC, Peer.Role.NODE, trafficClass);
  }

  /** A payload keeps its traffic class on both hops, so a site copy delays no heartbeat. */
  Protocol<LinkMessage> selectProtocol() {
    return createProtocol(body.trafficClass());
  }
}
