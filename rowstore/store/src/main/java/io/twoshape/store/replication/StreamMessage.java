package io.twoshape.store.replication;

import io.twoshape.core.codec.Tag;
import io.twoshape.store.state.Timelines;
import io.twoshape.store.storage.ChangeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
   * @param timelineId the timeline of {@code committedPosition}
   * @param copiedChange if not null, copied rows may include changes up to this later one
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
      long timelineId,
      @Nullable ChangeId copiedChange,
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

  /** The primary's leader asks whether a follower can send the site copy. */
  @Tag(7)
  record UploadQuery(int shard) implements StreamMessage {}

  /**
   * The answer of a follower that can.
   *
   * @param offerId random, and valid for one upload by one process
   * @param threadShare the follower's share of background work
   */
  @Tag(8)
  record UploadOffer(int shard, long offerId, double threadShare) implements StreamMessage {}

  /**
   * Accepts an offer. The leader of {@code term} repeats it for as long as the upload is to run.
   *
   * @param positionMin the end of the leader's log after the offer arrived
   */
  @Tag(9)
  record UploadOrder(
      int shard, long offerId, long term, int receiverId, long positionMin, long basePositionMin)
      implements StreamMessage {}

  /** A follower's answer to an {@link UploadOrder}. */
  @Tag(10)
  record UploadReport(int shard, long offerId, UploadProgress progress) implements StreamMessage {}

  /**
   * From the leader, ends an upload before its order expires. From a follower, declines an order
   * that it has not started.
   */
  @Tag(11)
  record UploadCancellation(int shard, long offerId) implements StreamMessage {}

  /**
   * The answer to an {@link Ack} of {@code committedPosition} that the primary's {@code timelines}
   * contradict. A promotion must name the positions that a restored primary has used again.
   */
  @Tag(12)
  record Divergence(int shard, long committedPosition, Timelines timelines)
      implements StreamMessage {}
}
