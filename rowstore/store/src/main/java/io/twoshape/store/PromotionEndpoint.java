package io.twoshape.store;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.store.control.ControlLink;
import io.twoshape.store.control.PromotionWatch;
import io.twoshape.store.serving.LostRowScan;
import io.twoshape.store.shard.EpochSource;
import io.twoshape.store.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What {@code cluster promote} and the export of a lost site ask of a store node. Each call covers
 * the shards that the node leads. Use it on the event loop.
 */
public final class PromotionEndpoint {
  private final LocalReplicas replicas;
  private final EpochSource epochs;
  private final PromotionWatch watch;
  private final ControlLink controlLink;
  private final EventLoop loop;

  PromotionEndpoint(
      LocalReplicas replicas,
      EpochSource epochs,
      PromotionWatch watch,
      ControlLink controlLink,
      EventLoop loop) {
    this.controlLink = controlLink;
    this.watch = watch;
    this.replicas = replicas;
    this.epochs = epochs;
    this.loop = loop;
  }

  /**
   * Starts to set the preparation of the first {@code shardCount} shards. {@link #describeCopy}
   * shows when that has committed.
   */
  public void setPreparation(int promotionId, ShardCopy.Preparation preparation, int shardCount) {
    if (preparation != ShardCopy.Preparation.NONE) {
      watch.ruleOutRestore();
    }
    for (ShardReplica replica : replicas.getAll()) {
      ShardLeader leader = replica.getLeader();
      if (leader != null && replica.getContext().index() < shardCount) {
        leader.getPromoter().setPreparation(promotionId, preparation);
      }
    }
  }

  /** Lets a restarted site serve on the operator's word that it is still the primary. */
  public void confirmSite() {
    controlLink.confirmForOperator();
    watch.confirmSite();
  }

  public SiteCopy describeCopy() {
    List<ShardCopy> shards = new ArrayList<>();
    Map<Long, Epoch> epochsByNumber = new TreeMap<>();
    epochsByNumber.put(epochs.getAnnouncedEpoch().number(), epochs.getAnnouncedEpoch());
    Promotions promotions = epochs.getKnownPromotions();
    for (ShardReplica replica : replicas.getAll()) {
      ShardLeader leader = replica.getLeader();
      if (leader != null) {
        ShardState state = replica.getContext().state();
        shards.add(leader.describeCopy());
        epochsByNumber.put(state.getCommittedEpoch().number(), state.getCommittedEpoch());
        promotions = promotions.addAll(state.getPromotion().heard());
      }
    }
    return new SiteCopy(shards, List.copyOf(epochsByNumber.values()), promotions);
  }

  /** Calls back with a page of a fenced shard, a refusal, or NOT_LEADER. */
  public void scanFencedShard(
      int shard, String table, String shape, String afterKey, Consumer<Result> onResult) {
    ShardReplica replica = replicas.find(shard);
    if (replica == null || replica.getLeader() == null || !replica.getContext().isFenced()) {
      onResult.accept(new Result.Retry(ErrorCode.NOT_LEADER, NodeInfo.NO_NODE));
      return;
    }
    Operation scan = new Operation.Scan(afterKey, Limits.BATCH_ROW_COUNT_MAX, false);
    LostRowScan.readPage(
        replica.getContext(),
        loop,
        new ClientMessage.Request(
            0, shard, 0, table, shape, ShapeDefinitions.UNBOUND, scan, null, 0),
        onResult);
  }
}
