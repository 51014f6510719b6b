package io.twoshape.store.control;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import java.util.Objects;

/**
 * Distinguishes two epochs of one number, which a control log that was restored from a backup can
 * commit.
 */
public record EpochIdentity(long number, int digest) {
  /** Hashes only values whose hash code is the same in every process, so enums go by name. */
  public static EpochIdentity of(Epoch epoch) {
    int digest =
        Objects.hash(
            epoch.phase().name(), epoch.primarySince(), epoch.sealed(), epoch.replicating());
    for (Table table : epoch.tables()) {
      digest = Objects.hash(digest, table.name(), table.nextColumnId());
      Migration migration = table.migration();
      if (migration != null) {
        digest =
            Objects.hash(
                digest, migration.planHash(), migration.attempt(), migration.stage().name());
      }
    }
    return new EpochIdentity(epoch.number(), digest);
  }
}
