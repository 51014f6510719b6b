package io.twoshape.store.mirror;

import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A store node's part in mirroring: it passes the control leader's request on to clients, and their
 * reports back. It expires, so mirroring ends if that leader fails.
 */
public final class MirrorLease {
  private static final Duration DURATION = Duration.ofSeconds(1);

  /** Longer than a stall of overloaded clients, which must not look like an idle cluster. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  /** A cutover may wait for a transfer, because an interim leader is overloaded. */
  private static final Duration REBALANCE_HOLD_MAX = Duration.ofSeconds(30);

  private static final int REPORT_COUNT_MAX = 4096;

  private final EventLoop loop;
  private final Network network;
  private final Map<Long, MirrorReport> reportsByClient = new LinkedHashMap<>();
  private EventLoop.Timer expiry = () -> {};
  private boolean polled;
  private int latencyMaxMillis;
  private long lastRequestNanos;
  private long firstPollNanos;

  public MirrorLease(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    lastRequestNanos = loop.nanoTime() - IDLE_TIMEOUT.toNanos();
  }

  /** Returns the latency limit while clients should mirror, and otherwise 0. */
  public int getLatencyMaxMillis() {
    return latencyMaxMillis;
  }

  /**
   * Returns whether a cutover is about to seal, whose gates each leadership transfer would close.
   */
  public boolean holdsRebalance() {
    return polled && !loop.hasElapsed(REBALANCE_HOLD_MAX, firstPollNanos);
  }

  public void recordRequest(long arrivalNanos) {
    lastRequestNanos = arrivalNanos;
  }

  public void addReport(MirrorReport report) {
    if (polled && reportsByClient.size() < REPORT_COUNT_MAX) {
      // A backlog delivers several reports at once, and the last must not hide it.
      reportsByClient.merge(
          report.statistics().clientId(),
          report,
          (earlier, later) -> earlier.statistics().source().isWithinLimit() ? later : earlier);
    }
  }

  public void onPoll(int senderId, MirrorMessage.Poll poll) {
    if (!polled) {
      firstPollNanos = loop.nanoTime();
    }
    polled = true;
    latencyMaxMillis = poll.latencyMaxMillis();
    expiry.cancel();
    expiry = loop.schedule(DURATION, this::expireLease);
    boolean serving = loop.nanoTime() - lastRequestNanos < IDLE_TIMEOUT.toNanos();
    network.send(
        senderId,
        MirrorMessage.PROTOCOL,
        new MirrorMessage.Reports(
            poll.sentNanos(), serving, List.copyOf(reportsByClient.values())));
    reportsByClient.clear();
  }

  private void expireLease() {
    polled = false;
    latencyMaxMillis = 0;
    reportsByClient.clear();
  }
}
