package io.twoshape.store.state;

import io.twoshape.core.codec.Since;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.store.storage.CopyBase;
import java.util.Map;

/**
 * A {@link ShardState} without its rows, as it is kept in checkpoints, snapshots and site copies.
 *
 * @param purgeDue whether the epoch has a purge that this shard has not finished
 */
public record ShardImage(
    long position,
    Map<Integer, Long> rowCountsByTable,
    Epoch epoch,
    @Since(2) GroupIncarnations incarnations,
    SessionTable.Image sessions,
    RewriteResult rewrite,
    long rewritePosition,
    VerificationResult verification,
    @Since(2) VersionFloors versionFloors,
    @Since(2) LossState loss,
    @Since(3) Timelines timelines,
    @Since(3) boolean purgeDue,
    @Since(5) PromotionState promotion) {
  /**
   * Also the version of {@link ShardCommand} and {@link ShardChange}. Each stored value carries its
   * version, because replicas exchange log entries that an earlier release wrote.
   */
  public static final int FORMAT_VERSION = 5;

  public static final ShardImage EMPTY =
      new ShardImage(
          0,
          Map.of(),
          Epoch.INITIAL,
          GroupIncarnations.INITIAL,
          SessionTable.Image.EMPTY,
          RewriteResult.NONE,
          0,
          VerificationResult.NONE,
          VersionFloors.NONE,
          LossState.NONE,
          Timelines.NONE,
          false,
          PromotionState.NONE);

  /** Returns false if a restore from a backup has discarded the state {@code earlier}. */
  public boolean continuesFrom(ShardImage earlier) {
    return !timelines.contradicts(earlier.position, earlier.timelines.findId(earlier.position));
  }

  /** Describes a copy that begins at this state, which {@code metadata} encodes. */
  public CopyBase toCopyBase(byte[] metadata) {
    return new CopyBase(position, rewritePosition, epoch, metadata);
  }
}
