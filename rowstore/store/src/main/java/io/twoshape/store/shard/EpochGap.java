package io.twoshape.store.shard;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.SkippedEpochs;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.state.SkippedPurges;
import io.twoshape.store.state.VersionFloors;

/**
 * The steps that a replica lacks between its committed epoch and the {@code announced} one, as
 * after a restore from an old backup. Several can be missing at once.
 *
 * @param primary whether the replica is the primary by its committed epoch
 */
public record EpochGap(ShardState state, Epoch announced, Site site, boolean primary) {
  /**
   * Returns whether a primary must install the announced epoch before it serves a request. {@code
   * serving} is the proposed epoch for a write, and otherwise the committed one.
   */
  public boolean blocksRequests(Epoch serving) {
    return hasMissedCutover()
        || hasMissedContract()
        || VersionFloors.hasRaisedFloor(announced, serving)
        || !SkippedPurges.listTables(state, announced).isEmpty();
  }

  /**
   * Returns whether a primary lacks the seal of a cutover that has been decided, or holds a
   * handover that a recovery of the control log has dropped.
   */
  public boolean hasMissedCutover() {
    long committedNumber = state.getCommittedEpoch().number();
    return primary
        && announced.primarySite() != site
        && announced.number() >= committedNumber
        && announced.primarySince() != committedNumber + 1;
  }

  /**
   * Returns whether a primary lacks the read flip of an attempt that has contracted. Its rows may
   * then lack the new shape's values.
   */
  public boolean hasMissedContract() {
    return primary && SkippedEpochs.hasMissedContract(state.getCommittedEpoch(), announced);
  }
}
