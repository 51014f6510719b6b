package io.twoshape.store.mirror;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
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

  /** A copy of a client's request, from a shard's leader to its successor. */
  @Tag(3)
  record Request(Ticket ticket, ClientMessage.Request request) implements MirrorMessage {}

  /** What the answer to a {@link Request} would be. */
  @Tag(4)
  record Reply(Ticket ticket, Result result) implements MirrorMessage {}

  /** Asks the leader of {@code shard} to keep it, because the sender is running its JIT warm-up. */
  @Tag(5)
  record DeferTransfer(int shard) implements MirrorMessage {}

  /** What a reply repeats of its request, so that the leader keeps no record of it. */
  record Ticket(int shard, long sentNanos, int bytes) {}
}
