package io.twoshape.rpc.transport;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.rpc.transport.FrameCodec.Frame;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** The handlers of a network's protocols. Any thread may decode a frame for them. */
final class ProtocolRegistry {
  private record Registration<M>(Protocol<M> protocol, BiConsumer<Peer, M> handler) {
    Runnable decodeDelivery(Peer sender, Frame frame) {
      if (!sender.role().includesRole(protocol.requiredRole())) {
        throw new RefusalException(
            ErrorCode.FORBIDDEN,
            "protocol %d requires role %s, but the token has role %s"
                .formatted(protocol.id(), protocol.requiredRole(), sender.role()));
      }
      M message = frame.decode(protocol.codec());
      return () -> handler.accept(sender, message);
    }
  }

  private final Map<Integer, Registration<?>> registrations = new ConcurrentHashMap<>();

  <M> void register(Protocol<M> protocol, BiConsumer<Peer, M> handler) {
    if (protocol.id() == TransportMessage.PROTOCOL_ID
        || registrations.putIfAbsent(protocol.id(), new Registration<>(protocol, handler))
            != null) {
      throw new IllegalStateException("protocol " + protocol.id() + " is already registered");
    }
  }

  /** Returns the call of the frame's handler, which does nothing if its protocol has none. */
  Runnable decodeDelivery(Peer sender, Frame frame) {
    Registration<?> registration = registrations.get(frame.protocolId());
    return registration == null ? () -> {} : registration.decodeDelivery(sender, frame);
  }
}
