package io.twoshape.raft.log;

/** Averages the log's write rate over about the last minute, or over the time since start-up. */
final class WriteRateMeter {
  private static final double DECAY_SECONDS = 60;

  private long sampleNanos;
  private long sampleBytes;
  private double weightedBytes;
  private double weightedSeconds;

  WriteRateMeter(long nowNanos) {
    sampleNanos = nowNanos;
  }

  void addSample(long nowNanos, long writtenBytes) {
    double elapsedSeconds = (nowNanos - sampleNanos) / 1e9;
    double weight = StrictMath.exp(-elapsedSeconds / DECAY_SECONDS);
    weightedBytes = weightedBytes * weight + (double) (writtenBytes - sampleBytes);
    weightedSeconds = weightedSeconds * weight + elapsedSeconds;
    sampleNanos = nowNanos;
    sampleBytes = writtenBytes;
  }

  long getBytesPerSecond() {
    return (long) (weightedBytes / Math.max(1, weightedSeconds));
  }
}
