package io.twoshape.store.shard;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Promotions;

/** The control log's epoch, as far as this node knows it. */
public interface EpochSource {

  /**
   * Returns the newest epoch that this node knows the control log to have committed. A shard's own
   * epoch may be older or newer.
   */
  Epoch getAnnouncedEpoch();

  /** Returns every committed promotion that this node has heard of, conflicting ones included. */
  default Promotions getKnownPromotions() {
    return getAnnouncedEpoch().promotions();
  }

  /** Returns false while the other site may have been promoted before this process started. */
  default boolean isSiteConfirmed() {
    return true;
  }

  /** As {@link #isSiteConfirmed}, for a shard that has committed {@code epoch}. */
  default boolean isSiteConfirmedFor(Epoch epoch) {
    return isSiteConfirmed();
  }

  /** Asks the control nodes for a newer epoch. */
  void fetchEpoch();

  /** Returns false while the shard map may be as old as the disk. */
  default boolean isMapConfirmed() {
    return true;
  }

  /** Returns false while the rebooted voters of a primary shard may have been replaced. */
  default boolean allowsPrimaryElections() {
    return true;
  }

  /** Keeps the site unconfirmed until a control leader or the operator has confirmed the map. */
  default void requireCurrentMap() {}

  default boolean isAwaitingCurrentMap() {
    return false;
  }
}
