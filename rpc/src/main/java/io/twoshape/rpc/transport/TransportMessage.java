package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * The transport's own messages. A handshake is Hello, Welcome, Confirm; data follows Confirm
 * without a wait.
 */
sealed interface TransportMessage {
  int PROTOCOL_ID = 0;

  /**
   * The version of the framing and of every protocol's messages. It precedes each transport
   * message.
   */
  int WIRE_VERSION = 5;

  Codec<TransportMessage> CODEC =
      Codec.addVersion(
          Codecs.derive(TransportMessage.class),
          WIRE_VERSION,
          WIRE_VERSION,
          version ->
              new RefusalException(
                  ErrorCode.BAD_REQUEST,
                  "wire version " + version + " is incompatible with version " + WIRE_VERSION));

  /** The initiator's statements, which every proof covers. {@code targetNodeId} is 0 for a seed. */
  record Claims(
      String clusterId,
      int nodeId,
      long processId,
      int targetNodeId,
      String name,
      @Nullable Site site,
      Protocol.TrafficClass trafficClass,
      byte[] nonce) {}

  /** Opens a handshake. The token that produces {@code proof} determines the role. */
  @Tag(1)
  record Hello(Claims claims, byte[] proof) implements TransportMessage {}

  /** Proves that the acceptor has the same token. */
  @Tag(2)
  record Welcome(long processId, byte[] nonce, byte[] proof) implements TransportMessage {}

  /** Proves that the Hello was not a replay. */
  @Tag(3)
  record Confirm(byte[] proof) implements TransportMessage {}

  /** Gives the reason for closing the connection. */
  @Tag(4)
  record Reject(ErrorCode code, String message) implements TransportMessage {}

  /** Acknowledges input when there is nothing else to send. */
  @Tag(5)
  record Heartbeat() implements TransportMessage {}
}
