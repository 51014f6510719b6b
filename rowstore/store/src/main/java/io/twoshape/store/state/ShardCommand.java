package io.twoshape.store.state;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.epoch.Promotions;
import java.util.List;

/**
 * An entry of a shard's Raft log. Only {@link Changes} takes positions; the others are local to one
 * site.
 */
public sealed interface ShardCommand {
  Codec<ShardCommand> CODEC =
      Codec.addEscapedVersion(Codecs.derive(ShardCommand.class), ShardImage.FORMAT_VERSION);

  /**
   * Consecutive encoded {@link ShardChange}s.
   *
   * @param trimThrough the position up to which the replication stream no longer needs changes
   */
  @Tag(1)
  record Changes(long firstPosition, long trimThrough, List<ByteSlice> changes)
      implements ShardCommand {}

  /** Follows a seal, once the control log has decided that the primary moves. */
  @Tag(2)
  record HandOver() implements ShardCommand {}

  /** Replaces a standby's rows with the copy staged at the image's position. */
  @Tag(3)
  record InstallCopy(ShardImage image) implements ShardCommand {}

  /** A step of a promotion. Its leader proposes nothing else until it has committed. */
  sealed interface PromotionCommand extends ShardCommand {}

  /** Stops the shard for promotion {@code id}, makes that irrevocable, or cancels it. */
  @Tag(20)
  record SetPreparation(int id, ShardCopy.Preparation preparation) implements PromotionCommand {}

  /** Records at a standby that its stream has ended by epoch {@code epochNumber}. */
  @Tag(21)
  record RecordDetach(long epochNumber) implements PromotionCommand {}

  /**
   * Installs a promotion's epoch as the first change in that promotion's range of positions.
   *
   * @param timeMillis see {@link PromotionState#closedThroughMillis}
   */
  @Tag(22)
  record Promote(ShardChange.InstallEpoch install, long timeMillis) implements PromotionCommand {
    public long computePosition() {
      return Promotions.computeFirstVersion(install.delta().promotions().getLastId()) + 1;
    }
  }

  /** Records promotions that the shard's epoch lacks, so that a restart does not forget them. */
  @Tag(23)
  record Fence(Promotions promotions) implements PromotionCommand {}

  /**
   * Records at a standby that a restored primary has other changes after {@code sharedPosition}.
   */
  @Tag(24)
  record RecordDivergence(long sharedPosition) implements PromotionCommand {}
}
