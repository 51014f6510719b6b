package io.twoshape.testkit.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The slowest writes of each second, which attribute a pause to a shard or to an app server. It is
 * not thread-safe.
 */
public final class SlowWrites {
  /** Faster writes are too frequent to allocate an entry for. */
  public static final long LATENCY_MICROS_MIN = 50_000;

  private static final int COUNT_PER_SECOND_MAX = 5;

  /**
   * One write.
   *
   * @param seconds its intended send time, from the start of the load
   * @param sendDelayMs the part of {@code latencyMs} that passed before the generator sent it
   */
  public record SlowWrite(
      double seconds, double latencyMs, double sendDelayMs, int client, int shard) {}

  private final Map<Integer, Queue<SlowWrite>> writesBySecond = new HashMap<>();

  public void addWrite(SlowWrite write) {
    Queue<SlowWrite> writes =
        writesBySecond.computeIfAbsent(
            (int) write.seconds(),
            _ -> new PriorityQueue<>(Comparator.comparingDouble(SlowWrite::latencyMs)));
    writes.add(write);
    if (writes.size() > COUNT_PER_SECOND_MAX) {
      writes.remove();
    }
  }

  /** Returns the writes in the order of their intended send times. */
  @JsonValue
  public List<SlowWrite> listWrites() {
    return writesBySecond.values().stream()
        .flatMap(Queue::stream)
        .sorted(Comparator.comparingDouble(SlowWrite::seconds))
        .toList();
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static SlowWrites createFrom(List<SlowWrite> writes) {
    SlowWrites result = new SlowWrites();
    writes.forEach(result::addWrite);
    return result;
  }
}
