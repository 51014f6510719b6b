package io.twoshape.store.control;

import io.twoshape.core.epoch.Epoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed epoch on its way to a store node.
 *
 * @param baseNumber if positive, {@code epoch} omits its tables, which have not changed since that
 *     epoch
 */
public record EpochUpdate(Epoch epoch, long baseNumber) {
  public static EpochUpdate of(Epoch epoch) {
    return new EpochUpdate(epoch, 0);
  }

  public static EpochUpdate omitTables(Epoch epoch, long baseNumber) {
    return new EpochUpdate(epoch.withTables(List.of()), baseNumber);
  }

  /** Returns the whole epoch, or null if {@code current} is too old, as after a restart. */
  @Nullable Epoch applyTo(Epoch current) {
    if (baseNumber == 0) {
      return epoch;
    }
    return current.number() >= baseNumber && current.number() <= epoch.number()
        ? epoch.withTables(current.tables())
        : null;
  }
}
