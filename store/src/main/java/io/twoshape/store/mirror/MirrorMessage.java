package io.twoshape.store.mirror;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import java.util.List;

/** The messages about mirroring between nodes. */
public sealed interface MirrorMessage {
  Protocol<MirrorMessage> PROTOCOL =
      new Protocol<>(
          13,
          Codecs.derive(MirrorMessage.class),
          Peer.Role.NODE,
          Protocol.TrafficClass.INTERACTIVE);

  /**
   * Asks a store node for its clients' reports.
   *
   * @param latencyMaxMillis unless it is 0, the node asks its clients to mirror for another second
   */
  @Tag(1)
  record Poll(long sentNanos, int latencyMaxMillis) implements MirrorMessage {}

  /**
   * Answers {@link Poll} with the reports since the previous one.
   *
   * @param serving whether the node has recently had a client's request
   */
  @Tag(2)
  record Reports(long pollSentNanos, boolean serving, List<MirrorReport> reports)
      implements MirrorMessage {}
}
