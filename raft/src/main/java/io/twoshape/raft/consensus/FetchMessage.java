package io.twoshape.raft.consensus;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.raft.log.EntryBatch;
import io.twoshape.raft.log.LogPosition;
import org.jspecify.annotations.Nullable;

/** A message of {@link LogFetcher}. */
public sealed interface FetchMessage {
  Protocol<FetchMessage> PROTOCOL =
      new Protocol<>(
          14, Codecs.derive(FetchMessage.class), Peer.Role.NODE, Protocol.TrafficClass.BULK);

  /** Asks for a batch after {@code afterIndex} that ends with the committed entry {@code last}. */
  @Tag(1)
  record Request(long requestId, int groupId, long afterIndex, LogPosition last)
      implements FetchMessage {}

  /** {@code batch} is null if the sender lacks the entry. */
  @Tag(2)
  record Reply(long requestId, @Nullable EntryBatch batch) implements FetchMessage {}
}
