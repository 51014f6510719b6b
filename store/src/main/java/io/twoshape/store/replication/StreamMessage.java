package io.twoshape.store.replication;

import io.twoshape.core.codec.Tag;
import java.util.List;

/**
 * A message between the two sites of one shard. Unless stated otherwise, leaders send and receive
 * it.
 */
public sealed interface StreamMessage {
  int shard();

  /**
   * Committed changes; with none, a heartbeat that also reveals a lost batch.
   *
   * @param primarySince the fence: the epoch that made the sender's site primary
   * @param incarnation the earliest incarnation of the standby's group that may accept the batch
   * @param round changes whenever the sender rewinds or finishes a copy, so that it can ignore
   *     answers to earlier batches
   * @param ackToken the token of the newest acknowledgement received, which proves the reverse path
   */
  @Tag(1)
  record Batch(
      int shard,
      long primarySince,
      long incarnation,
      long round,
      long ackToken,
      long firstPosition,
      List<byte[]> changes)
      implements StreamMessage {}

  /**
   * The standby leader's answer.
   *
   * @param resendFrom if not 0, the position that the standby needs next, because it dropped a
   *     batch of {@code round}
   */
  @Tag(2)
  record Ack(
      int shard,
      long term,
      long round,
      long token,
      long committedPosition,
      long resendFrom,
      CopyStatus copy)
      implements StreamMessage {}

  /** Asks for the standby's position, after an {@link Ack} that seemed to go backward. */
  @Tag(3)
  record Probe(int shard, long probeId) implements StreamMessage {}

  /** The answer of a leader whose quorum has confirmed it since the probe arrived. */
  @Tag(4)
  record ProbeReply(int shard, long probeId, long term, long committedPosition)
      implements StreamMessage {}

  /** Any standby replica asks for a new incarnation of its group. */
  @Tag(5)
  record GroupLost(int shard, long requestId) implements StreamMessage {}

  /**
   * Lets the sender of {@code requestId} bootstrap an incarnation that began after that request.
   */
  @Tag(6)
  record BootstrapPermit(int shard, long requestId, long incarnation, List<Integer> voterIds)
      implements StreamMessage {}
}
