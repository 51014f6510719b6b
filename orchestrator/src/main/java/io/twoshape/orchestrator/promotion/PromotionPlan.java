package io.twoshape.orchestrator.promotion;

import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.epoch.Epoch;
import java.util.List;

/**
 * What a promotion would do.
 *
 * @param base the newest epoch of a surviving shard, from which {@code promoted} continues
 * @param newestLogged the newest epoch of that history that any surviving node has heard of
 */
public record PromotionPlan(
    Epoch base, Epoch newestLogged, Epoch promoted, List<ShardLoss> shards) {
  /** Which acknowledged writes of one shard a promotion can lose. */
  public enum Loss {
    /** The lost site cannot have acknowledged a write that the shard lacks. */
    NONE,
    /** The shard has every write before a seal, but the outcome of that seal is unknown. */
    AFTER_SEAL,
    /** The lost site was primary, and may have acknowledged writes after the shard's position. */
    AFTER_POSITION,
    /** The lost site was promoted too, and has acknowledged writes of a history of its own. */
    OTHER_PROMOTION
  }

  /** One surviving shard. */
  public record ShardLoss(ShardCopy copy, Loss loss) {}

  public int getPromotionId() {
    return promoted.promotions().getLastId();
  }

  /** Returns whether a step that the control log took has reached no surviving shard. */
  public boolean losesSteps() {
    return newestLogged.number() > base.number()
        && (newestLogged.phase() != promoted.phase()
            || !newestLogged.tables().equals(base.tables()));
  }
}
