package io.twoshape.store.storage;

import io.twoshape.core.epoch.Epoch;

/**
 * The state at which a copy began. Its rows are from {@code position} or later, and the receiver's
 * replay of the later changes makes them consistent.
 *
 * @param rewritePosition the last rewrite that every row has had
 * @param metadata the owner's encoding of the state
 */
public record CopyBase(long position, long rewritePosition, Epoch epoch, byte[] metadata) {
  /**
   * Returns whether a replica at {@code senderPosition} can supply the remaining rows. After a
   * later rewrite it cannot, because replay would translate them a second time.
   */
  public boolean acceptsRowsFrom(long senderPosition, long senderRewritePosition) {
    return senderPosition >= position && senderRewritePosition == rewritePosition;
  }
}
