package io.twoshape.store.control;

import io.twoshape.core.epoch.Epoch;
import org.jspecify.annotations.Nullable;

/** The committed epoch. Every epoch from number {@code tablesSince} on has its tables. */
public record PublishedEpoch(Epoch epoch, long tablesSince) {
  public static final PublishedEpoch INITIAL = new PublishedEpoch(Epoch.INITIAL, 0);

  public PublishedEpoch advanceTo(Epoch next) {
    boolean keepsTables =
        next.number() <= epoch.number() + 1 && next.tables().equals(epoch.tables());
    return new PublishedEpoch(next, keepsTables ? tablesSince : next.number());
  }

  /** Returns what a node at epoch {@code nodeEpoch} lacks, or null. */
  public @Nullable EpochUpdate findUpdate(long nodeEpoch) {
    if (nodeEpoch >= epoch.number()) {
      return null;
    }
    return nodeEpoch >= tablesSince
        ? EpochUpdate.omitTables(epoch, tablesSince)
        : EpochUpdate.of(epoch);
  }
}
