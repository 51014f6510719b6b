package io.twoshape.store.control;

import io.twoshape.core.cluster.BrokenLink;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Since;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.DiskStatus;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.core.schema.Table;
import io.twoshape.protocol.ShardMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The control protocol. Every message states a whole value, so losing or repeating one is harmless.
 */
public sealed interface ControlMessage {
  long RATE_UNKNOWN = -1;

  Protocol<ControlMessage> PROTOCOL =
      new Protocol<>(
          4,
          Codecs.derive(ControlMessage.class),
          Peer.Role.NODE,
          Protocol.TrafficClass.INTERACTIVE);

  /**
   * The control leader's current order. A node follows the highest term and sequence.
   *
   * @param refreshId a new value announces a seal, and asks for a complete report
   * @param epoch null if the node has reported that it has it
   */
  @Tag(1)
  record Order(
      long term,
      long sequence,
      long refreshId,
      long mapVersion,
      @Nullable EpochUpdate epoch,
      WorkOrder work)
      implements ControlMessage {}

  /**
   * Asks any control node for what it has committed beyond these versions, and the leader for its
   * order. A store node answers a peer with its epoch, and the control leader with its map.
   */
  @Tag(2)
  record Fetch(long epoch, long mapVersion, long orderTerm) implements ControlMessage {}

  /** Committed values, which are valid whoever sends them. */
  @Tag(3)
  record Committed(@Nullable EpochUpdate epoch, @Nullable ShardMap map) implements ControlMessage {}

  /**
   * A store node's report, which also acknowledges the order that it follows.
   *
   * @param shardEpoch the newest epoch among the shards that the node leads
   * @param sequence grows with each report of one process
   * @param shards every shard that the node leads if there is a heartbeat; otherwise those that
   *     changed
   */
  @Tag(4)
  record Report(
      long orderTerm,
      long orderSequence,
      long refreshId,
      long epoch,
      EpochIdentity shardEpoch,
      long sequence,
      List<ShardReport> shards,
      @Nullable Heartbeat heartbeat)
      implements ControlMessage {}

  /** Asks a store node to compile the plan of a table that is about to enter expand. */
  @Tag(5)
  record Prepare(long requestId, Table table) implements ControlMessage {}

  /** Answers {@link Prepare}. */
  @Tag(6)
  record Prepared(long requestId) implements ControlMessage {}

  /** A committed map, for a node that has a recent one. */
  @Tag(7)
  record MapChange(MapDelta delta) implements ControlMessage {}

  /** A message of a {@link TrustCheck}. */
  sealed interface PositionMessage extends ControlMessage {
    int shard();
  }

  /** Asks a replica or the control leader how far the shard at {@code site} has come. */
  @Tag(8)
  record PositionQuery(int shard, Site site) implements PositionMessage {}

  /**
   * Answers {@link PositionQuery}.
   *
   * @param required true if the shard has committed {@code position}; false if the sender, which is
   *     one of its replicas, can supply it
   */
  @Tag(9)
  record PositionReply(int shard, long position, boolean required) implements PositionMessage {}

  /** Asks for the order of a leader after {@code orderTerm}. No other control node answers. */
  @Tag(10)
  record OrderQuery(long epoch, long orderTerm) implements ControlMessage {}

  /** A delegated seal, from its decider's leader. A target node answers with drain proofs. */
  @Tag(50)
  record DrainQuery(EpochUpdate seal) implements ControlMessage {}

  /** The target shards whose committed epoch is the seal {@code sealNumber}. */
  @Tag(51)
  record DrainProof(long sealNumber, List<Integer> shards) implements ControlMessage {}

  /**
   * Asks the source's shards to refuse a delegated seal.
   *
   * @param abort that seal's abort, without its tables. It is not committed.
   */
  @Tag(52)
  record Withdrawal(Epoch abort) implements ControlMessage {}

  /** A message of a {@link PromotionWatch}, with every promotion that its sender knows of. */
  sealed interface SiteMessage extends ControlMessage {
    Promotions promotions();
  }

  /** Asks a store node whether the sender's site has been deposed. */
  @Tag(40)
  record SiteQuery(long nonce, Promotions promotions) implements SiteMessage {}

  /**
   * Confirms that no promotion but {@code promotions}, and no epoch after {@code epoch}, had
   * reached the sender before the query with {@code nonce}.
   */
  @Tag(41)
  record SiteReply(long nonce, Promotions promotions, long epoch) implements SiteMessage {}

  /** One shard, as its leader sees it. */
  record ShardReport(ShardStatus status, ReplicaSet replicas, long requestsPerSecond) {}

  /**
   * The periodic part of a report.
   *
   * @param requestDelayMillis see {@link NodeDriver#getRequestDelay}
   * @param behind whether the node has been behind on its requests for seconds, or has not got back
   *     the shards that it gave up for that reason
   */
  record Heartbeat(
      long mapVersion,
      DiskStatus disk,
      Map<String, List<Integer>> translatorVersions,
      List<ReplicaRecovery> recoveries,
      List<BrokenLink> brokenLinks,
      Usage usage,
      TrafficTotals traffic,
      long requestDelayMillis,
      boolean warmingUp,
      boolean certificateExpired,
      boolean siteUnconfirmed,
      @Since(5) boolean behind) {}

  /**
   * Who uses which shape.
   *
   * @param incarnation identifies the node's process, whose counts start at 0
   * @param observedMillis for how long the node has been recording
   * @param latest the most recent user of each shape, which is all that gates need
   * @param sample a rotating subset of all users, so the size does not grow with the app server
   *     count
   */
  record Usage(
      int incarnation, long observedMillis, List<ShapeUsage> latest, List<ShapeUsage> sample) {}
}
