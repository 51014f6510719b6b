package io.twoshape.testkit.measure;

import java.time.Duration;

/** A span of time, in seconds from the start of the load. */
public record Interval(double startSeconds, double endSeconds) {
  public double computeSeconds() {
    return endSeconds - startSeconds;
  }

  public boolean overlaps(Interval other) {
    return startSeconds < other.endSeconds && other.startSeconds < endSeconds;
  }

  public boolean contains(double seconds) {
    return startSeconds <= seconds && seconds <= endSeconds;
  }

  public Interval extendBy(Duration duration) {
    return new Interval(startSeconds, endSeconds + duration.toNanos() / 1e9);
  }
}
