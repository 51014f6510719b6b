package io.twoshape.simruntime;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Simulated time and its event queue. The same seed and the same calls give the same execution. */
public final class SimWorld {
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Runnable> invariantChecks = new ArrayList<>();
  private final SplittableRandom random;
  private final SimNetwork network;
  private @Nullable Consumer<String> tracer;
  private long nowNanos;
  private long nextSequence;
  private long eventCount;
  private long fingerprint;
  private int lastClientId;

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  public SimWorld(long seed) {
    random = new SplittableRandom(seed);
    network = new SimNetwork(this);
  }

  /** Starts a node's process. Calling it again after a crash is a restart. */
  public SimProcess startNode(int nodeId, Site site) {
    return startProcess(new Peer(nodeId, Peer.Role.NODE, "node-" + nodeId), site);
  }

  /** Starts a client's process, with a new negative peer id. */
  public SimProcess startClient(Site site, Peer.Role role, String name) {
    return startProcess(new Peer(--lastClientId, role, name), site);
  }

  private SimProcess startProcess(Peer peer, Site site) {
    SimProcess process = new SimProcess(this, peer, site, random.split());
    network.attach(process);
    return process;
  }

  /** Creates an empty disk. It outlives the processes that use it. */
  public SimDisk createDisk() {
    return new SimDisk(random.split());
  }

  public SimNetwork getNetwork() {
    return network;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public long nanoTime() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the times of all events and the bytes of all messages so far. */
  public long getFingerprint() {
    return fingerprint;
  }

  void addToFingerprint(long value) {
    fingerprint = Long.rotateLeft(fingerprint, 23) * 0x9e3779b97f4a7c15L + value;
  }

  /** Schedules a task that belongs to no process, so no crash or pause affects it. */
  public void schedule(Duration delay, Runnable task) {
    scheduleAt(nowNanos + Math.max(0, delay.toNanos()), task);
  }

  void scheduleAt(long timeNanos, Runnable task) {
    events.add(new Event(timeNanos, nextSequence++, task));
  }

  /** Runs {@code check} after every event. It reports a violation by throwing. */
  public void addInvariant(Runnable check) {
    invariantChecks.add(check);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, and throws if {@code timeout} passes first. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("condition is still false after " + timeout + " of simulated time");
    }
  }

  /** Tests {@code condition} between events, and returns whether it held within {@code timeout}. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = event.timeNanos();
      eventCount++;
      addToFingerprint(nowNanos);
      event.task().run();
      invariantChecks.forEach(Runnable::run);
    }
    return true;
  }

  /** Sends a line for every message and fault to {@code tracer}. Tracing changes no execution. */
  public void setTracer(@Nullable Consumer<String> tracer) {
    this.tracer = tracer;
  }

  public void trace(Supplier<String> line) {
    if (tracer != null) {
      // An array prints its identity hash, which would differ between replays.
      String text = line.get().replaceAll("\\[B@\\p{XDigit}+", "<bytes>").replace('\n', ' ');
      tracer.accept(String.format(Locale.ROOT, "%11.6f %s", nowNanos / 1e9, text));
    }
  }
}
