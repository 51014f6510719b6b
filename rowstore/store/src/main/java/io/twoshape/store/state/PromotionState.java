package io.twoshape.store.state;

import io.twoshape.core.driver.ShardCopy.Preparation;
import io.twoshape.core.epoch.Promotions;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a shard's log has recorded about promotions.
 *
 * @param attemptId the last promotion that was prepared or cancelled. No id is used twice.
 * @param heard the promotions that have fenced the shard
 * @param detachEpoch a standby's copy is outdated while its epoch is below this one
 * @param endPositions the last position before each of the shard's promotions, oldest first
 * @param closedThroughMillis a session that is dated up to this time may have had a write that the
 *     promotion lost, so it takes no further write
 */
public record PromotionState(
    int attemptId,
    Preparation preparation,
    Promotions heard,
    long detachEpoch,
    List<Long> endPositions,
    long closedThroughMillis,
    Fork fork) {
  static final PromotionState NONE =
      new PromotionState(
          Promotions.NO_ID, Preparation.NONE, Promotions.NONE, 0, List.of(), 0, new Fork(0, 0));

  /**
   * The primary's last report of a divergence. It holds while the shard stays at {@code position},
   * because a later change shows that the stream has resumed.
   */
  public record Fork(long position, long sharedPosition) {}

  public boolean isPrepared() {
    return preparation != Preparation.NONE;
  }

  PromotionState withAttempt(int id, Preparation newPreparation) {
    return new PromotionState(
        id, newPreparation, heard, detachEpoch, endPositions, closedThroughMillis, fork);
  }

  PromotionState addHeard(Promotions promotions) {
    return new PromotionState(
        attemptId,
        preparation,
        heard.addAll(promotions),
        detachEpoch,
        endPositions,
        closedThroughMillis,
        fork);
  }

  PromotionState withDetachEpoch(long number) {
    return new PromotionState(
        attemptId, preparation, heard, number, endPositions, closedThroughMillis, fork);
  }

  PromotionState withFork(Fork newFork) {
    return new PromotionState(
        attemptId, preparation, heard, detachEpoch, endPositions, closedThroughMillis, newFork);
  }

  PromotionState finishPromotion(long position, long timeMillis) {
    return new PromotionState(
        attemptId,
        Preparation.NONE,
        heard,
        detachEpoch,
        Stream.concat(endPositions.stream(), Stream.of(position)).toList(),
        Math.max(closedThroughMillis, timeMillis),
        fork);
  }
}
