package io.twoshape.store.state;

import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;

/**
 * A {@link ShardState} without its rows, as it is kept in checkpoints, snapshots and site copies.
 */
public record ShardImage(
    long position,
    long rowCount,
    Epoch epoch,
    SessionTable.Image sessions,
    ShardStatus.Rewrite rewrite,
    long rewritePosition,
    ShardStatus.Verification verification) {
  public static final ShardImage EMPTY =
      new ShardImage(
          0,
          0,
          Epoch.INITIAL,
          SessionTable.Image.EMPTY,
          ShardStatus.Rewrite.NONE,
          0,
          ShardStatus.Verification.NONE);
}
