package io.twoshape.raft;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;

/** The messages of a {@link BootstrapGuard}. A nonce identifies one process. */
public sealed interface BootstrapMessage {
  Protocol<BootstrapMessage> PROTOCOL =
      new Protocol<>(
          9,
          Codecs.derive(BootstrapMessage.class),
          Peer.Role.NODE,
          Protocol.TrafficClass.INTERACTIVE);

  @Tag(1)
  record Poll(long pollId) implements BootstrapMessage {}

  /** The sender had no history after it received {@code pollId}. */
  @Tag(2)
  record NoHistory(long nonce, long pollId) implements BootstrapMessage {}

  @Tag(3)
  record Permit(long nonce) implements BootstrapMessage {}

  /** The sender has synced the first entry of each of its groups. */
  @Tag(4)
  record Prepared() implements BootstrapMessage {}

  /** Every founder has been prepared. */
  @Tag(5)
  record StartElections() implements BootstrapMessage {}
}
