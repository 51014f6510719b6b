package io.twoshape.raft.consensus;

import java.util.ArrayList;
import java.util.List;

/**
 * A handover that waits for the successor's log to be complete. Proposals are held meanwhile, and
 * appended if it times out.
 */
final class LeaderTransfer {
  final int successorId;
  final FollowerProgress successor;
  final List<byte[]> heldCommands = new ArrayList<>();
  private int remainingTicks;

  LeaderTransfer(int successorId, FollowerProgress successor, Timing timing) {
    this.successorId = successorId;
    this.successor = successor;
    remainingTicks = timing.electionTicks() / 2 + successor.getLinkTicks();
  }

  /** Counts one tick, and returns whether the transfer has timed out. */
  boolean checkTimeout() {
    return --remainingTicks <= 0;
  }
}
