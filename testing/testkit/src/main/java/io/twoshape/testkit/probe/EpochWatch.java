package io.twoshape.testkit.probe;

import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.scenario.Fault;
import io.twoshape.testkit.workload.ProbeSender;
import io.twoshape.testkit.workload.ToolClient;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Polls a few of the primary site's leaders for their epoch. A seal lasts only tens of
 * milliseconds, which is too short to observe through the control leader's status.
 */
public final class EpochWatch implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final ToolClient client;
  private final Status initial;
  private final ProbeSender sender;
  private final Map<Fault.Trigger, CompletableFuture<Boolean>> events =
      new EnumMap<>(Fault.Trigger.class);
  private long newestEpoch;
  private volatile long lastOpenMicros = RunClock.readMicros();
  private volatile long firstSealedMicros = Long.MAX_VALUE;
  private volatile long lastSealedMicros;
  private volatile boolean closed;

  /** Starts watching for the epochs after that of {@code initial}. */
  public EpochWatch(ToolClient client, Status initial) {
    this.client = client;
    this.initial = initial;
    newestEpoch = initial.epoch();
    sender = client.createProbeSender();
    for (Fault.Trigger trigger : Fault.Trigger.values()) {
      events.put(trigger, new CompletableFuture<>());
    }
    getEvent(Fault.Trigger.STEP_START).complete(true);
    client
        .getLoop()
        .execute(
            () -> {
              sender.selectTargets(initial);
              sendPoll();
            });
  }

  /** Blocks until {@code trigger} has happened; returns false if the watch was closed first. */
  public boolean awaitEvent(Fault.Trigger trigger) {
    return getEvent(trigger).join();
  }

  /** Returns the latest {@link RunClock} time at which a watched shard was not yet sealed. */
  public long getLastOpenMicros() {
    return lastOpenMicros;
  }

  /**
   * Returns whether a shard was seen sealed before {@code timeMicros}, and by a poll sent after it.
   */
  public boolean wasSealedAt(long timeMicros) {
    return firstSealedMicros <= timeMicros && timeMicros <= lastSealedMicros;
  }

  @Override
  public void close() {
    closed = true;
    events.values().forEach(event -> event.complete(false));
  }

  private void sendPoll() {
    if (closed) {
      return;
    }
    long sentMicros = RunClock.readMicros();
    sender.pollEpoch(epoch -> onReply(epoch, sentMicros));
    client.getLoop().schedule(POLL_INTERVAL, this::sendPoll);
  }

  private void onReply(EpochSummary epoch, long sentMicros) {
    if (epoch.number() < newestEpoch) {
      return;
    }
    newestEpoch = epoch.number();
    CompletableFuture<Boolean> seal = getEvent(Fault.Trigger.SEAL);
    if (epoch.sealed()) {
      if (!seal.isDone()) {
        firstSealedMicros = RunClock.readMicros();
      }
      if (sentMicros > lastSealedMicros && !getEvent(Fault.Trigger.DECISION).isDone()) {
        lastSealedMicros = sentMicros;
      }
      seal.complete(true);
    } else if (seal.isDone() || epoch.primarySite() != initial.primarySite()) {
      seal.complete(true);
      getEvent(Fault.Trigger.DECISION).complete(true);
    } else if (epoch.number() == initial.epoch()) {
      lastOpenMicros = sentMicros;
    }
    if (newestEpoch > initial.epoch()) {
      getEvent(Fault.Trigger.NEW_EPOCH).complete(true);
    }
  }

  private CompletableFuture<Boolean> getEvent(Fault.Trigger trigger) {
    return Objects.requireNonNull(events.get(trigger));
  }
}
