package io.twoshape.testkit.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;

/**
 * The slowest request of each slot of intended send time. That is enough to find the slowest
 * request that overlaps any interval, afterwards. It is not thread-safe.
 */
public final class SlowestRequests {
  @JsonProperty private final int slotMicros;

  @JsonProperty private int[] worstMicrosBySlot;

  /** Uses slots of 10 ms. */
  public SlowestRequests() {
    this(10_000, new int[0]);
  }

  @JsonCreator
  SlowestRequests(
      @JsonProperty("slot_micros") int slotMicros,
      @JsonProperty("worst_micros_by_slot") int[] worstMicrosBySlot) {
    this.slotMicros = slotMicros;
    this.worstMicrosBySlot = worstMicrosBySlot;
  }

  /** Records a request that was due {@code intendedMicros} after the start of the load. */
  public void recordLatency(long intendedMicros, long latencyMicros) {
    updateSlot(
        (int) (intendedMicros / slotMicros), Math.clamp(latencyMicros, 0, Integer.MAX_VALUE));
  }

  /**
   * Returns the latency of the slowest request that overlaps {@code interval}. It may count a
   * request that misses the interval by under one slot, and never omits one that overlaps it.
   */
  public double findWorstMillis(Interval interval) {
    int worstMicros = 0;
    double startMicros = interval.startSeconds() * 1e6;
    long lastSlot =
        Math.min(worstMicrosBySlot.length - 1, (long) (interval.endSeconds() * 1e6) / slotMicros);
    for (int slot = 0; slot <= lastSlot; slot++) {
      if ((slot + 1L) * slotMicros + worstMicrosBySlot[slot] >= startMicros) {
        worstMicros = Math.max(worstMicros, worstMicrosBySlot[slot]);
      }
    }
    return worstMicros / 1e3;
  }

  /**
   * Returns the age of the oldest request that is unanswered at {@code seconds}, or 0. It errs
   * toward an older one, by under one slot.
   */
  public double findBacklogMillis(double seconds) {
    double micros = seconds * 1e6;
    double backlogMicros = 0;
    for (int slot = 0; slot < worstMicrosBySlot.length; slot++) {
      double ageMicros = micros - (double) slot * slotMicros;
      if (ageMicros <= slotMicros + (long) worstMicrosBySlot[slot]) {
        backlogMicros = Math.max(backlogMicros, Math.min(ageMicros, worstMicrosBySlot[slot]));
      }
    }
    return backlogMicros / 1e3;
  }

  void addAll(SlowestRequests other) {
    for (int slot = 0; slot < other.worstMicrosBySlot.length; slot++) {
      if (other.worstMicrosBySlot[slot] > 0) {
        updateSlot(slot, other.worstMicrosBySlot[slot]);
      }
    }
  }

  private void updateSlot(int slot, int latencyMicros) {
    if (slot >= worstMicrosBySlot.length) {
      worstMicrosBySlot = Arrays.copyOf(worstMicrosBySlot, slot + slot / 4 + 100);
    }
    worstMicrosBySlot[slot] = Math.max(worstMicrosBySlot[slot], latencyMicros);
  }
}
