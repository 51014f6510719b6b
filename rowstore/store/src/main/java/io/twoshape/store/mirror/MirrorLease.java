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

  private static final int REPORT_COUNT_MAX = 4096;

  private final EventLoop loop;
  private final Network network;
  private final Map<Long, MirrorReport> reportsByClient = new LinkedHashMap<>();
  private EventLoop.Timer expiry = () -> {};
  private boolean polled;
  private int latencyMaxMillis;
  private long lastRequestNanos;

  public MirrorLease(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    lastRequestNanos = loop.nanoTime() - IDLE_TIMEOUT.toNanos();
  }

  /** Returns the latency limit while clients should mirror, and otherwise 0. */
  public int getLatencyMaxMillis() {
    return latencyMaxMillis;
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
