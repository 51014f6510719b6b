package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.Network;
import io.twoshape.raft.consensus.RaftMessage.Frame;
import io.twoshape.raft.log.BootRecord;
import io.twoshape.raft.log.Configuration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends this node's confirmed lineage to every member of its groups, in an empty frame. Two
 * followers exchange no other frame, and a peer that lacks the lineage cannot confirm the {@link
 * BootRecord} after a restart.
 */
final class LineageAnnouncer {
  private final int nodeId;
  private final Network network;
  private final BootRecord bootRecord;
  private final int intervalTicks;
  private final Set<Integer> notifiedPeerIds = new HashSet<>();
  private long tickNumber;
  private long announcedLineageId;

  LineageAnnouncer(int nodeId, Network network, BootRecord bootRecord, Timing timing) {
    this.nodeId = nodeId;
    this.network = network;
    this.bootRecord = bootRecord;
    intervalTicks = timing.getLineageIntervalTicks();
  }

  /** Starts a new round when the lineage changes, and at each interval in case a frame was lost. */
  void onTick() {
    if (++tickNumber % intervalTicks == 0 || announcedLineageId != bootRecord.getLineageId()) {
      announcedLineageId = bootRecord.getLineageId();
      notifiedPeerIds.clear();
    }
  }

  void announceToMembers(Configuration configuration) {
    if (bootRecord.isLineageConfirmed()) {
      configuration.getVoters().forEach(this::announceToPeer);
      configuration.membership().learners().forEach(this::announceToPeer);
    }
  }

  private void announceToPeer(int peerId) {
    if (peerId != nodeId && notifiedPeerIds.add(peerId)) {
      network.send(
          peerId,
          Frame.PROTOCOL,
          new Frame(List.of(), 0, 0, Responsiveness.UNCERTAIN, announcedLineageId, true));
    }
  }
}
