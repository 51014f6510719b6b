package io.twoshape.raft.consensus;

import java.util.HashMap;
import java.util.Map;

/**
 * Extends the election timeout of a peer that stalls repeatedly to twice its longest recent stall,
 * and at most doubles it. Such a peer is overloaded rather than dead, and an election would add to
 * the load. A single stall, or a long outage, extends nothing, so a healthy cluster fails over at
 * the configured timeout (journal/elections-under-load.md).
 */
final class PeerStalls {
  /** How long a stall is remembered, in election timeouts. */
  private static final int RETENTION_TIMEOUTS = 20;

  private final int electionTicks;
  private final Map<Integer, History> historiesByPeer = new HashMap<>();
  private long tickNumber;

  private static final class History {
    long lastFrameTick;
    long expiryTick;
    int graceTicks;

    History(long lastFrameTick) {
      this.lastFrameTick = lastFrameTick;
    }
  }

  PeerStalls(Timing timing) {
    electionTicks = timing.electionTicks();
  }

  void onTick() {
    tickNumber++;
  }

  void onFrameReceived(int peerId) {
    History history = historiesByPeer.computeIfAbsent(peerId, _ -> new History(tickNumber));
    long silentTicks = tickNumber - history.lastFrameTick;
    history.lastFrameTick = tickNumber;
    if (silentTicks >= electionTicks / 2 && silentTicks <= 2L * electionTicks) {
      boolean repeated = tickNumber < history.expiryTick;
      history.graceTicks =
          repeated
              ? Math.clamp(2 * silentTicks - electionTicks, history.graceTicks, electionTicks)
              : 0;
      history.expiryTick = tickNumber + (long) electionTicks * RETENTION_TIMEOUTS;
    }
  }

  /** Returns the ticks to add to a timeout that measures the silence of {@code peerId}. */
  int getGraceTicks(int peerId) {
    History history = historiesByPeer.get(peerId);
    return history != null && tickNumber < history.expiryTick ? history.graceTicks : 0;
  }
}
