package io.twoshape.raft;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Limits the rate at which a node sends old log entries to followers and standbys. Each reader gets
 * 1.25 times its group's write rate, so it catches up whatever the limit is. They share a token
 * bucket on top of that (journal/catch-up-pacing.md).
 */
public final class CatchUpLimiter {
  private static final double WRITE_RATE_FACTOR = 1.25;

  /** Two ticks of the senders, which poll the limiter. */
  private static final double BURST_SECONDS = 0.04;

  private static final double IDLE_CREDIT_BYTES_MAX = 256 << 10;

  private final LongSupplier clock;
  private DoubleSupplier sharedBytesPerSecond = () -> Double.MAX_VALUE;
  private double totalRequestedBytes;
  private double totalGrantedBytes;
  private long grantNanos;

  /** Sets no limit until {@link #setSharedRate}. */
  public CatchUpLimiter(LongSupplier nanoClock) {
    clock = nanoClock;
    grantNanos = clock.getAsLong();
  }

  /** {@code bytesPerSecond} is called only while a reader has used up its own credit. */
  public void setSharedRate(DoubleSupplier bytesPerSecond) {
    sharedBytesPerSecond = bytesPerSecond;
  }

  public Quota createQuota() {
    return new Quota();
  }

  private void grantSharedBytes() {
    long nowNanos = clock.getAsLong();
    double rate = sharedBytesPerSecond.getAsDouble();
    double elapsedSeconds = (nowNanos - grantNanos) / 1e9;
    grantNanos = nowNanos;
    totalGrantedBytes =
        Math.min(
            totalRequestedBytes + rate * BURST_SECONDS, totalGrantedBytes + rate * elapsedSeconds);
  }

  /** One reader's credit. A batch of any size may make it negative. */
  public final class Quota {
    private double creditBytes;
    private double requestedBytes;

    /** The request is served once the granted total reaches this, so readers take turns. */
    private double requestEndBytes;

    private Quota() {}

    /** Counts bytes that the group has added to the reader's backlog. */
    public void addWrittenBytes(long byteCount) {
      creditBytes += WRITE_RATE_FACTOR * byteCount;
    }

    /** Returns whether the next batch may be sent now. */
    public boolean tryAcquireBatch() {
      if (creditBytes >= 0) {
        return true;
      }
      if (requestedBytes == 0) {
        requestedBytes = -creditBytes;
        totalRequestedBytes += requestedBytes;
        requestEndBytes = totalRequestedBytes;
      }
      grantSharedBytes();
      if (totalGrantedBytes >= requestEndBytes) {
        creditBytes += requestedBytes;
        requestedBytes = 0;
      }
      return creditBytes >= 0;
    }

    public void addSentBytes(long byteCount) {
      creditBytes -= byteCount;
    }

    /** Call it on every tick, after sending, so that an outage accumulates no burst. */
    public void discardUnusedCredit() {
      creditBytes = Math.min(creditBytes, IDLE_CREDIT_BYTES_MAX);
    }
  }
}
