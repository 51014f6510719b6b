package io.twoshape.store.state;

import io.twoshape.core.driver.ShardStatus;

/**
 * A shard's replicated count of lossy rows. A verification counts them at its mark, and each write
 * logs its difference, so the count stays exact without another scan.
 *
 * @param deltaSinceMark the sum of the writes' differences since the last verification mark
 */
public record LossState(long verificationId, long lossyCount, long fenceId, long deltaSinceMark) {
  static final LossState NONE = new LossState(0, 0, 0, 0);

  public ShardStatus.Loss toStatus() {
    return new ShardStatus.Loss(verificationId, lossyCount, fenceId);
  }

  LossState applyChange(ShardChange change) {
    return switch (change) {
      case ShardChange.Write write ->
          write.lossyCountDelta() == 0 ? this : addDelta(write.lossyCountDelta());
      case ShardChange.BeginVerification _ -> new LossState(verificationId, lossyCount, fenceId, 0);
      case ShardChange.FinishVerification finish -> applyVerification(finish);
      case ShardChange.SetLossFence fence -> withFence(fence.fenceId());
      case ShardChange.InstallEpoch _ -> withFence(0);
      default -> this;
    };
  }

  private LossState addDelta(int delta) {
    return new LossState(verificationId, lossyCount + delta, fenceId, deltaSinceMark + delta);
  }

  private LossState applyVerification(ShardChange.FinishVerification finish) {
    Long countAtMark = finish.lossyCount();
    return countAtMark == null
        ? this
        : new LossState(
            finish.result().id(), countAtMark + deltaSinceMark, fenceId, deltaSinceMark);
  }

  private LossState withFence(long fenceId) {
    return new LossState(verificationId, lossyCount, fenceId, deltaSinceMark);
  }
}
