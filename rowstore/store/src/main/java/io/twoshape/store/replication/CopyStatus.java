package io.twoshape.store.replication;

/**
 * What a standby's leader has of a site copy.
 *
 * @param position the position of the copy that is running or interrupted, or 0
 * @param running whether the leader is receiving, relaying or committing a copy
 */
public record CopyStatus(long position, boolean running) {
  static final CopyStatus NONE = new CopyStatus(0, false);
}
