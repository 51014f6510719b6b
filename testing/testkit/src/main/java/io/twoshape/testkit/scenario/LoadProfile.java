package io.twoshape.testkit.scenario;

import java.time.Duration;
import java.util.Map;

/** The requests of all clients together. Weights are relative. */
public record LoadProfile(
    double writesPerSecond,
    double readsPerSecond,
    Map<KeyDistribution, Double> keyWeights,
    Map<WriteKind, Double> writeWeights,
    double zipfExponent,
    HotSet hotSet,
    Burst burst) {

  /** How a request chooses its key. */
  public enum KeyDistribution {
    UNIFORM,
    ZIPF,
    LATEST,
    HOT_SET,
    HOT_SHARD
  }

  /** What a write does. */
  public enum WriteKind {
    INSERT,
    WHOLE_ROW,
    WHOLE_ADDRESS,
    ADDRESS_FIELD,
    STATUS,
    COMPARE_AND_SET,
    DELETE
  }

  /** A range of keys that moves on by its own size after each {@code moveInterval}. */
  public record HotSet(int keyCount, Duration moveInterval) {}

  /** Multiplies the rate by {@code factor} for the last {@code duration} of each {@code period}. */
  public record Burst(Duration period, Duration duration, double factor) {
    public static final Burst NONE = new Burst(Duration.ofSeconds(1), Duration.ZERO, 1);

    public double computeFactor(long elapsedMicros) {
      long periodNanos = period.toNanos();
      return elapsedMicros * 1000 % periodNanos >= periodNanos - duration.toNanos() ? factor : 1;
    }
  }

  public double getRequestsPerSecond() {
    return writesPerSecond + readsPerSecond;
  }

  LoadProfile scaleRate(double factor) {
    return new LoadProfile(
        writesPerSecond * factor,
        readsPerSecond * factor,
        keyWeights,
        writeWeights,
        zipfExponent,
        hotSet,
        burst);
  }
}
