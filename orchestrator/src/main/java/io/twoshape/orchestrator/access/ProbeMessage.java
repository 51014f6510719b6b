package io.twoshape.orchestrator.access;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.DatabaseProbe.Database;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import java.util.List;

/** The control leader's question whether another control node reaches the databases. */
sealed interface ProbeMessage {
  Protocol<ProbeMessage> PROTOCOL =
      new Protocol<>(
          22, Codecs.derive(ProbeMessage.class), Peer.Role.NODE, Protocol.TrafficClass.INTERACTIVE);

  /** {@code unreachable} lists the databases that the leader's own probe has not reached. */
  @Tag(1)
  record Request(long roundId, List<Database> unreachable, long timeoutMillis)
      implements ProbeMessage {}

  /** Offers to lead. {@code unreachable} covers every database that the epoch uses. */
  @Tag(2)
  record Offer(long roundId, List<Database> unreachable) implements ProbeMessage {}
}
