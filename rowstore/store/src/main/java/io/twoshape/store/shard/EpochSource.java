package io.twoshape.store.shard;

import io.twoshape.core.epoch.Epoch;

/** The control log's epoch, as far as this node knows it. */
public interface EpochSource {

  /**
   * Returns the newest epoch that this node knows the control log to have committed. A shard's own
   * epoch may be older or newer.
   */
  Epoch getAnnouncedEpoch();

  /** Asks the control nodes for a newer epoch. */
  void fetchEpoch();

  /** Returns false while the shard map may be as old as the disk. */
  default boolean isMapConfirmed() {
    return true;
  }
}
