package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Advances one site's row of twoshape.heartbeats, and reads how far the other site's has come. */
public final class HeartbeatWriter extends Reconciler {
  /**
   * A heartbeat follows each commit within this time, so that a standby which loses the commit sees
   * a gap.
   */
  private static final Duration INTERVAL_MIN = Duration.ofMillis(40);

  /** The interval without commits. */
  private static final Duration INTERVAL_MAX = Duration.ofSeconds(1);

  /** The first check for the other site's heartbeat, and so the smallest lag that is reported. */
  private static final long POLL_MILLIS_MIN = 20;

  private static final long POLL_MILLIS_MAX = 250;

  /** Above this lag, its end must be noticed quickly, because a cutover may be waiting for it. */
  private static final long HIGH_LAG_MILLIS = 200;

  private static final long PEER_LAG_MILLIS_MAX = 2000;

  /** Past this count the oldest, which gives the lag, stays and only the newest is replaced. */
  private static final int PENDING_COUNT_MAX = 10_000;

  /**
   * The stream from one site.
   *
   * @param millis the delay of the last heartbeat that has arrived, or the age of a missing one
   * @param refreshId the last request for fresh statuses that this measurement follows
   * @param auditPending whether the receiver had a pending audit when that heartbeat had arrived
   */
  public record Lag(long millis, long refreshId, boolean auditPending) {
    public boolean isPeerReachable() {
      return millis <= PEER_LAG_MILLIS_MAX;
    }
  }

  private record Heartbeat(long nanos, long refreshId) {}

  /** What a site has of the other site's stream. */
  private record Receipt(long number, boolean auditPending) {}

  private record Result(long number, Receipt receipt) {}

  private record Wait(long commitCount, long peerNumber, boolean hasCommit) {}

  private final Site site;
  private final BooleanSupplier isStreaming;
  private final Supplier<HeartbeatWriter> peer;
  private final TreeMap<Long, Heartbeat> pendingByNumber = new TreeMap<>();
  private Heartbeat lastWritten = new Heartbeat(System.nanoTime(), 0);
  private volatile long dueNanos = System.nanoTime();
  private @Nullable Lag confirmedLag;
  private Wait lastWait = new Wait(0, 0, false);

  /** {@code peer} returns the other site's writer. */
  public HeartbeatWriter(
      ShardTerm term, Site site, BooleanSupplier isStreaming, Supplier<HeartbeatWriter> peer) {
    super(term, Duration.ofSeconds(2));
    this.site = site;
    this.isStreaming = isStreaming;
    this.peer = peer;
  }

  /** Returns once the standby has every write that the primary had committed at the call. */
  public static void awaitReplication(
      Site primarySite, SqlSession primary, SqlSession standby, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long number = writeNextHeartbeat(primarySite, primary);
    if (!awaitHeartbeat(
        primarySite, standby, number, timeout.minusNanos(System.nanoTime() - startNanos))) {
      throw new DatabaseException("the standby lags by more than " + timeout.toMillis() + " ms");
    }
  }

  /** Returns the heartbeat's number. */
  public static long writeNextHeartbeat(Site primarySite, SqlSession primary) {
    return primary.queryLong(
        "UPDATE twoshape.heartbeats SET number = number + 1 WHERE site = ? RETURNING number",
        primarySite.toString());
  }

  /** Returns false if the standby lacks heartbeat {@code number} after {@code timeout}. */
  public static boolean awaitHeartbeat(
      Site primarySite, SqlSession standby, long number, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (standby.queryLong(
            "SELECT number FROM twoshape.heartbeats WHERE site = ?", primarySite.toString())
        < number) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(1);
    }
    return true;
  }

  /** Returns whether a heartbeat of this term has reached the other site. */
  public synchronized boolean isConfirmed() {
    return confirmedLag != null;
  }

  public synchronized boolean hasPendingHeartbeat() {
    return !pendingByNumber.isEmpty();
  }

  /** An unreachable peer needs no new heartbeat for the request {@code refreshId}. */
  public synchronized Lag measureLag(long refreshId) {
    if (confirmedLag == null) {
      return new Lag(ShardStatus.Replication.LAG_UNKNOWN, refreshId, false);
    }
    long missingMillis =
        hasPendingHeartbeat() ? computePendingMillis() : computeMillisSince(dueNanos);
    Lag lag =
        new Lag(
            Math.max(confirmedLag.millis(), missingMillis),
            confirmedLag.refreshId(),
            confirmedLag.auditPending());
    return lag.isPeerReachable() ? lag : new Lag(lag.millis(), refreshId, lag.auditPending());
  }

  @Override
  protected Duration runStep(Orders orders) {
    boolean isPrimary = orders.epoch().primarySite() == site;
    if (!orders.epoch().replicating() || !isStreaming.getAsBoolean()) {
      forgetHeartbeats();
      closeSessions();
      return IDLE_DELAY;
    }
    if (System.nanoTime() - dueNanos >= 0 || lastWritten.refreshId() != orders.refreshId()) {
      writeHeartbeat(orders.refreshId(), isPrimary);
    } else if (isPrimary) {
      return awaitCommit();
    } else if (peer.get().computePendingMillis() >= POLL_MILLIS_MIN) {
      getSession(site)
          .queryRows(
              "SELECT number, twoshape.has_pending_audit() FROM twoshape.heartbeats WHERE site <> ?",
              row -> new Receipt(row.getLong(1), row.getBoolean(2)),
              site.toString())
          .forEach(peer.get()::confirmHeartbeat);
    }
    long delayNanos = isPrimary ? INTERVAL_MIN.toNanos() : dueNanos - System.nanoTime();
    if (peer.get().hasPendingHeartbeat()) {
      // The measured lag exceeds the true one by an eighth at most.
      long pollMillis =
          Math.clamp(peer.get().computePendingMillis() / 8, POLL_MILLIS_MIN, POLL_MILLIS_MAX);
      delayNanos = Math.min(delayNanos, TimeUnit.MILLISECONDS.toNanos(pollMillis));
    }
    return Duration.ofNanos(delayNanos);
  }

  private void writeHeartbeat(long refreshId, boolean isPrimary) {
    List<Result> results =
        getSession(site)
            .queryRows(
                """
                WITH own AS (UPDATE twoshape.heartbeats SET number = number + 1 WHERE site = ? RETURNING *)
                SELECT own.number, peer.number, twoshape.has_pending_audit()
                FROM own JOIN twoshape.heartbeats AS peer ON peer.site <> own.site
                """,
                row -> new Result(row.getLong(1), new Receipt(row.getLong(2), row.getBoolean(3))),
                site.toString());
    if (results.isEmpty()) {
      throw new DatabaseException("twoshape.heartbeats lacks a row; " + MoveChecks.NEW_COPY);
    }
    Result result = results.getFirst();
    Heartbeat heartbeat = new Heartbeat(System.nanoTime(), refreshId);
    addPendingHeartbeat(result.number(), heartbeat);
    dueNanos = heartbeat.nanos() + INTERVAL_MAX.toNanos();
    lastWritten = heartbeat;
    // Only the standby's audits matter.
    peer.get()
        .confirmHeartbeat(
            isPrimary ? new Receipt(result.receipt().number(), false) : result.receipt());
  }

  /** A wait in the server costs far less than a statement for each poll. */
  private Duration awaitCommit() {
    long earliestNanos = lastWritten.nanos() + INTERVAL_MIN.toNanos();
    if (earliestNanos - System.nanoTime() > 0) {
      return Duration.ofNanos(earliestNanos - System.nanoTime());
    }
    lastWait =
        getSession(site)
            .queryRows(
                "SELECT * FROM twoshape.await_commit(?, ?, ?, ?, ?)",
                row -> new Wait(row.getLong(1), row.getLong(2), row.getBoolean(3)),
                site.toString(),
                term.shard().formatSlotName(site),
                Math.clamp(1 - computeMillisSince(dueNanos), 0, POLL_MILLIS_MAX),
                lastWait.commitCount(),
                lastWait.peerNumber())
            .getFirst();
    peer.get().confirmHeartbeat(new Receipt(lastWait.peerNumber(), false));
    if (lastWait.hasCommit()) {
      dueNanos = System.nanoTime();
    }
    return Duration.ZERO;
  }

  /** Records that the other site has applied one of this site's heartbeats. */
  private synchronized void confirmHeartbeat(Receipt receipt) {
    long number = receipt.number();
    Map.Entry<Long, Heartbeat> newest = pendingByNumber.floorEntry(number);
    if (newest == null) {
      return;
    }
    Lag previous = confirmedLag;
    Lag lag =
        new Lag(
            computeMillisSince(newest.getValue().nanos()),
            newest.getValue().refreshId(),
            receipt.auditPending());
    confirmedLag = lag;
    pendingByNumber.headMap(number, true).clear();
    if (lag.millis() > HIGH_LAG_MILLIS || lag.auditPending()) {
      dueNanos = System.nanoTime();
    }
    if (previous == null || previous.refreshId() != lag.refreshId()) {
      term.onChange().run();
    }
  }

  /** Returns the age of the oldest heartbeat that the other site is not known to have, or 0. */
  private synchronized long computePendingMillis() {
    return pendingByNumber.isEmpty()
        ? 0
        : computeMillisSince(pendingByNumber.firstEntry().getValue().nanos());
  }

  private static long computeMillisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  private synchronized void addPendingHeartbeat(long number, Heartbeat heartbeat) {
    if (pendingByNumber.size() == PENDING_COUNT_MAX) {
      pendingByNumber.pollLastEntry();
    }
    pendingByNumber.put(number, heartbeat);
  }

  private synchronized void forgetHeartbeats() {
    pendingByNumber.clear();
    confirmedLag = null;
    dueNanos = System.nanoTime();
  }
}
