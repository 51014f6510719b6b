package io.twoshape.raft.transfer;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import java.util.List;

/** The messages of one transfer, whose id the sender draws at random. */
sealed interface TransferMessage {
  Protocol<TransferMessage> PROTOCOL =
      new Protocol<>(
          3, Codecs.derive(TransferMessage.class), Peer.Role.NODE, Protocol.TrafficClass.BULK);

  /** The most chunks of one transfer that are sent and not yet written. */
  int WINDOW_CHUNKS = 8;

  long transferId();

  /**
   * Chunk 0 holds the header, and the {@code last} chunk is empty.
   *
   * @param acceptanceId that of the reply from which the source started. A restarted receiver can
   *     accept a duplicate of the header again, with another reply.
   */
  @Tag(1)
  record Chunk(
      long transferId,
      int kind,
      long acceptanceId,
      long sequence,
      boolean last,
      byte[] payload,
      int checksum)
      implements TransferMessage {
    Chunk withPayload(byte[] newPayload) {
      return new Chunk(transferId, kind, acceptanceId, sequence, last, newPayload, checksum);
    }
  }

  /** Asks for a {@link Receipt}. A missing chunk that was sent before the poll counts as lost. */
  @Tag(2)
  record Poll(long transferId, long pollNumber) implements TransferMessage {}

  /**
   * The receiver's progress, with the number of the latest poll that it has seen. {@code reply} is
   * repeated until chunk 1 is written.
   */
  @Tag(3)
  record Receipt(
      long transferId,
      long pollNumber,
      long receivedCount,
      long writtenCount,
      boolean refused,
      long acceptanceId,
      byte[] reply)
      implements TransferMessage {}

  @Tag(4)
  record Cancel(long transferId) implements TransferMessage {}

  /**
   * A part of the payload of {@code chunk}, which is sent without it.
   *
   * @param runningIds the sender's transfers to this node, whose polls may be queued behind it
   */
  @Tag(5)
  record Fragment(
      Chunk chunk, int payloadLength, int offset, ByteSlice bytes, List<Long> runningIds)
      implements TransferMessage {
    @Override
    public long transferId() {
      return chunk.transferId();
    }
  }

  /** Shows that fragments arrive. It acknowledges nothing. */
  @Tag(6)
  record KeepAlive(long transferId) implements TransferMessage {}
}
