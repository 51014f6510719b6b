package io.twoshape.raft.consensus;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Estimates the round trip to each peer as the lowest of its last samples, which omits stalls. */
final class PeerRoundTrips {
  private static final int SAMPLE_COUNT = 8;
  private static final int ELECTION_TIMEOUTS_MAX = 8;

  private static final class Samples {
    final long[] nanos = new long[SAMPLE_COUNT];
    long count;
  }

  private final Timing timing;
  private final Map<Integer, Samples> samplesByPeer = new HashMap<>();

  PeerRoundTrips(Timing timing) {
    this.timing = timing;
  }

  void addSample(int peerId, long roundTripNanos) {
    Samples samples = samplesByPeer.computeIfAbsent(peerId, _ -> new Samples());
    samples.nanos[(int) (samples.count++ % SAMPLE_COUNT)] = roundTripNanos;
  }

  /** Returns 0 for a peer without a sample. */
  int getTicks(int peerId) {
    Samples samples = samplesByPeer.get(peerId);
    if (samples == null) {
      return 0;
    }
    long nanos = Arrays.stream(samples.nanos).limit(samples.count).min().orElseThrow();
    return Math.clamp(
        nanos / timing.tickInterval().toNanos(), 0, ELECTION_TIMEOUTS_MAX * timing.electionTicks());
  }
}
