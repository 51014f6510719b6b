package io.twoshape.store.replication;

import io.twoshape.store.storage.CopyCursor;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's leader has of a site copy.
 *
 * @param position the position of the copy that is running or interrupted, or 0
 * @param running whether the leader is receiving, relaying or committing a copy
 * @param resumeCursor where an interrupted copy can continue
 */
public record CopyStatus(long position, boolean running, @Nullable CopyCursor resumeCursor) {
  static final CopyStatus NONE = new CopyStatus(0, false, null);
}
