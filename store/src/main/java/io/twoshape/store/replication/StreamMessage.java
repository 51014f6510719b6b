package io.twoshape.store.replication;

import io.twoshape.core.codec.Tag;
import java.util.List;

/** A message between the leaders of one shard at the two sites. */
public sealed interface StreamMessage {
  int shard();

  /**
   * Committed changes; with none, a heartbeat that also reveals a lost batch.
   *
   * @param primarySince the fence: the epoch that made the sender's site primary
   * @param round changes whenever the sender rewinds or finishes a copy, so that it can ignore
   *     answers to earlier batches
   * @param ackToken the token of the newest acknowledgement received, which proves the reverse path
   */
  @Tag(1)
  record Batch(
      int shard,
      long primarySince,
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
}
