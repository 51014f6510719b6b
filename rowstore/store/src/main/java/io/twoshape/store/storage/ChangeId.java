package io.twoshape.store.storage;

import org.jspecify.annotations.Nullable;

/** Identifies a shard's change, also after a restore from a backup has reused its position. */
public record ChangeId(long position, long timelineId) {
  static @Nullable ChangeId selectLater(@Nullable ChangeId first, @Nullable ChangeId second) {
    return first == null || (second != null && second.position > first.position) ? second : first;
  }
}
