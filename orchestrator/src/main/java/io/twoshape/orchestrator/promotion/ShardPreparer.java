package io.twoshape.orchestrator.promotion;

import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.ShardCopy.Preparation;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.orchestrator.api.CommandRefusedException;
import java.util.function.Predicate;

/**
 * Prepares the surviving shards, and orders a promotion's commit with its cancellation. Shard 0
 * takes either step first, so its log lets only one of them succeed.
 */
public record ShardPreparer(Transport transport, int shardCount) {
  /** Carries a request to the shards of the surviving site. */
  public interface Transport {
    /**
     * Repeats the request to the first {@code shardCount} shards until each satisfies {@code
     * isDone}, and returns the reports of all shards. An irrevocable preparation ignores a
     * cancellation.
     */
    SiteCopy setPreparation(
        int promotionId, Preparation preparation, int shardCount, Predicate<ShardCopy> isDone);
  }

  public SiteCopy prepareShards(int id) {
    return transport.setPreparation(
        id, Preparation.CANCELLABLE, shardCount, shard -> shard.attemptId() >= id);
  }

  /** Makes promotion {@code id} irrevocable, unless it has been cancelled or replaced. */
  public SiteCopy forbidCancellation(int id) {
    return transport.setPreparation(
        id,
        Preparation.IRREVOCABLE,
        1,
        shard -> !shard.isPreparedFor(id) || shard.preparation() == Preparation.IRREVOCABLE);
  }

  /** Resumes the shards of {@code copy}, or throws {@link CommandRefusedException}. */
  public void cancelPreparation(SiteCopy copy) {
    int id = copy.getLastAttemptId();
    Predicate<ShardCopy> isDecided =
        shard ->
            shard.preparation() == Preparation.IRREVOCABLE
                || (shard.attemptId() >= id && !shard.isPreparedFor(id));
    // A resumed shard lets the other site serve.
    if (copy.isPreparationIrrevocable()
        || transport
            .setPreparation(id, Preparation.NONE, 1, isDecided)
            .isPreparationIrrevocable()) {
      throw new CommandRefusedException(
          "the promotion was confirmed and may have committed, so it cannot be cancelled; run the command again without --cancel");
    }
    var _ = transport.setPreparation(id, Preparation.NONE, shardCount, isDecided);
  }
}
