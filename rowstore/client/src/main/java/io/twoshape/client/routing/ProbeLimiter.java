package io.twoshape.client.routing;

/** Spaces out one kind of probe to one node, over all shards. */
final class ProbeLimiter {
  private long lastProbeNanos;

  ProbeLimiter(long nowNanos) {
    lastProbeNanos = nowNanos;
  }

  boolean tryAcquire(long nowNanos, long intervalNanos) {
    if (nowNanos - lastProbeNanos < intervalNanos) {
      return false;
    }
    lastProbeNanos = nowNanos;
    return true;
  }
}
