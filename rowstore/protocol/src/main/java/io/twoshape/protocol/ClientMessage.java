package io.twoshape.protocol;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Interned;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.MirrorStatistics;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import org.jspecify.annotations.Nullable;

/** The client protocol. A reply repeats the {@code callId} of its request. */
public sealed interface ClientMessage {
  Protocol<ClientMessage> PROTOCOL =
      new Protocol<>(
          1, Codecs.derive(ClientMessage.class), Peer.Role.APP, Protocol.TrafficClass.INTERACTIVE);

  /**
   * One attempt. A write applies only at exactly {@code epoch}; a read is served at that epoch or a
   * later one. A leader at either site holds a request from a future epoch for up to a second.
   *
   * @param shape null, in a read, for the table's default read shape
   * @param shapeDefinitionId the definition that the shape must have, or 0 for any
   * @param callerName the client on whose behalf a gateway sends this; null for the sender itself
   * @param ageMillis the time since the first attempt. Held writes resume oldest first.
   * @param deadlineNanos the time on the receiver's monotonic clock after which it must not apply
   *     this write, or 0 if the sender has no reading of that clock
   * @param deadlineMillis in that case, the same time on the sender's wall clock; otherwise 0
   */
  @Tag(1)
  record Request(
      long callId,
      int shard,
      long epoch,
      @Interned String table,
      @Interned @Nullable String shape,
      long shapeDefinitionId,
      Operation operation,
      @Nullable String callerName,
      int ageMillis,
      long deadlineNanos,
      long deadlineMillis)
      implements ClientMessage {
    public Request(
        long callId,
        int shard,
        long epoch,
        String table,
        @Nullable String shape,
        long shapeDefinitionId,
        Operation operation,
        @Nullable String callerName,
        int ageMillis) {
      this(
          callId,
          shard,
          epoch,
          table,
          shape,
          shapeDefinitionId,
          operation,
          callerName,
          ageMillis,
          0,
          0);
    }
  }

  /**
   * The answer to one attempt.
   *
   * @param epoch the replying replica's committed epoch
   * @param otherSiteLeaderId the shard's leader at the other site, or 0; it announces the route
   *     before a cutover
   * @param mapVersion the version of the replying node's shard map
   * @param mirrorLatencyMaxMillis unless it is 0, the client should mirror its requests for this
   *     node to the other site, and report those that take longer
   * @param clockNanos the replying node's monotonic clock, or 0 if unknown
   */
  @Tag(2)
  record Reply(
      long callId,
      EpochSummary epoch,
      int otherSiteLeaderId,
      long mapVersion,
      int mirrorLatencyMaxMillis,
      Result result,
      long clockNanos)
      implements ClientMessage {
    public Reply(
        long callId, EpochSummary epoch, int otherSiteLeaderId, long mapVersion, Result result) {
      this(callId, epoch, otherSiteLeaderId, mapVersion, 0, result, 0);
    }
  }

  /** Asks any store node for routes and schemas. */
  @Tag(3)
  record DescribeCluster(long callId) implements ClientMessage {}

  /**
   * The node's shard map and the newest committed epoch that it knows, which is 0 until it has
   * heard one.
   */
  @Tag(4)
  record ClusterDescription(long callId, ShardMap map, Epoch epoch) implements ClientMessage {}

  /**
   * Asks a store node to pass {@code request} to store node {@code nodeId}, and its reply back.
   *
   * @param unreachable whether the node has been silent on the direct route for longer than a
   *     backlog explains
   */
  @Tag(5)
  record Relay(int nodeId, Request request, boolean unreachable) implements ClientMessage {}

  /** A copy of a get or a write, which a shard's leader evaluates and never applies. */
  @Tag(6)
  record MirroredRequest(Request request) implements ClientMessage {}

  /**
   * What the answer to a {@link MirroredRequest} would be. It must not reach an application.
   *
   * @param recentlyPrimary whether this leader served the shard's real requests seconds ago
   */
  @Tag(7)
  record MirroredReply(long callId, Result result, boolean readDisk, boolean recentlyPrimary)
      implements ClientMessage {}

  /** A client's measurement, which the store node passes on to the cutover's gate. */
  @Tag(8)
  record MirrorFeedback(MirrorStatistics statistics) implements ClientMessage {}

  /** Asks a store node for a {@link SealNotification}, if its next epoch is a seal. */
  @Tag(9)
  record SubscribeToSeal() implements ClientMessage {}

  /** A seal that the control log has committed. It is a hint: replies carry the epoch too. */
  @Tag(10)
  record SealNotification(EpochSummary epoch) implements ClientMessage {}
}
