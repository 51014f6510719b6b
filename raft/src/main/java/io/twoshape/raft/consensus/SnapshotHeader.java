package io.twoshape.raft.consensus;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.raft.Incarnations;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.raft.log.LogSummary;

/**
 * Offers a snapshot from the leader of {@code term}.
 *
 * @param baseIndexMin the earliest partial snapshot that the leader's log can follow
 */
public record SnapshotHeader(
    int groupId, long term, LogSummary summary, long baseIndexMin, byte[] stateMachineHeader) {
  public static final int TRANSFER_KIND = 0;
  public static final Codec<SnapshotHeader> CODEC = Codecs.derive(SnapshotHeader.class);

  /**
   * Returns whether this snapshot's chunks and the leader's log can complete one at {@code base}.
   */
  boolean canComplete(LogPosition base) {
    return base.index() >= baseIndexMin
        && base.index() <= summary.position().index()
        && Incarnations.computeIncarnation(base.term()) == Incarnations.computeIncarnation(term);
  }
}
