package io.twoshape.rpc.transport;

import java.time.Duration;

/**
 * Detects a connection that no longer delivers. After a partition, TCP's retransmission backoff
 * would keep it silent for about as long again; a new connection works at once.
 *
 * <p>A side that receives data sends something back within a second. An idle connection carries a
 * heartbeat every 10 s, so that no firewall drops it and a restarted peer resets it before a
 * cutover needs it. Time is counted in ticks, so a pause of this process does not count against the
 * peer.
 */
final class LivenessMonitor {
  static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final int SILENT_TICK_COUNT_MAX = 8;
  private static final int ACKNOWLEDGEMENT_TICK_COUNT = 4;
  private static final int IDLE_TICK_COUNT_MAX = 40;

  /** How long sent data may stay unanswered. */
  static final Duration HEARTBEAT_TIMEOUT = TICK_INTERVAL.multipliedBy(SILENT_TICK_COUNT_MAX);

  /** What the connection must do after a tick. */
  enum Action {
    NONE,
    SEND_HEARTBEAT,
    CLOSE
  }

  private boolean awaitingInput;
  private boolean acknowledgementDue;
  private int unacknowledgedTickCount;
  private int silentTickCount;
  private int idleTickCount;

  void onDataSent() {
    awaitingInput = true;
    acknowledgementDue = false;
  }

  /** Records any input, heartbeats included. */
  void onBytesReceived() {
    awaitingInput = false;
    silentTickCount = 0;
    idleTickCount = 0;
  }

  /** Records a whole or partial frame that is not a heartbeat. */
  void onDataReceived() {
    unacknowledgedTickCount = acknowledgementDue ? unacknowledgedTickCount : 0;
    acknowledgementDue = true;
  }

  Action onTick() {
    if (awaitingInput && ++silentTickCount > SILENT_TICK_COUNT_MAX) {
      return Action.CLOSE;
    }
    idleTickCount = (idleTickCount + 1) % IDLE_TICK_COUNT_MAX;
    if (idleTickCount == 0
        || (acknowledgementDue && ++unacknowledgedTickCount >= ACKNOWLEDGEMENT_TICK_COUNT)) {
      acknowledgementDue = false;
      return Action.SEND_HEARTBEAT;
    }
    return Action.NONE;
  }
}
