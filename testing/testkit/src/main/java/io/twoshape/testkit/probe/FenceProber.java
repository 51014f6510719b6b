package io.twoshape.testkit.probe;

import io.twoshape.checker.history.Event;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.Mutation;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.workload.ProbeSender;
import io.twoshape.testkit.workload.ToolClient;
import io.twoshape.testkit.workload.Workload;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Around a cutover, sends single write attempts to the leaders of both sites with the current
 * epoch, stale ones and, during a seal, the next. The checker decides whether the responses are
 * legal. Every probe has its own key, so the audit shows a refused probe that was applied.
 */
public final class FenceProber {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(10);
  private static final long AFTER_CUTOVER_MICROS = 200_000;

  private final ToolClient client;
  private final Workload workload;
  private final int clientIndex;
  private final ProbeSender sender;
  private EpochSummary newestEpoch = Epoch.INITIAL.summarize();
  private long probeCount;
  private int outstandingCount;
  private long endMicros;
  private boolean running;

  public FenceProber(ToolClient client, Workload workload) {
    this.client = client;
    this.workload = workload;
    clientIndex = workload.scenario().clients().count();
    sender = client.createProbeSender();
  }

  public void startProbing(Status status, EpochSummary epoch) {
    client
        .getLoop()
        .execute(
            () -> {
              sender.selectTargets(status);
              newestEpoch = epoch;
              endMicros = Long.MAX_VALUE;
              if (!running) {
                sendRound();
              }
            });
  }

  /** Lets the probes go on briefly in the background, now that the decision is active. */
  public void stopProbing() {
    client.getLoop().execute(() -> endMicros = RunClock.readMicros() + AFTER_CUTOVER_MICROS);
  }

  /** Waits until every probe is in the history. */
  public void awaitIdle() {
    client.<Boolean>awaitReply(this::pollIdle);
  }

  private void pollIdle(Consumer<Boolean> onIdle) {
    if (running || outstandingCount > 0) {
      client.getLoop().schedule(ROUND_INTERVAL, () -> pollIdle(onIdle));
    } else {
      onIdle.accept(true);
    }
  }

  private void sendRound() {
    running = RunClock.readMicros() < endMicros;
    if (!running) {
      return;
    }
    long lastEpoch = newestEpoch.number() + (newestEpoch.sealed() ? 1 : 0);
    for (Site site : Site.values()) {
      // Two epochs before a decision is the last one in which the source was writable.
      for (long epoch = newestEpoch.number() - 2; epoch <= lastEpoch; epoch++) {
        sendProbe(new Event.Probe(site, epoch));
      }
    }
    client.getLoop().schedule(ROUND_INTERVAL, this::sendRound);
  }

  private void sendProbe(Event.Probe probe) {
    long sequence = ++probeCount;
    String key = workload.keys().getPrefix() + "probe-" + sequence;
    sender.prepareWrite(probe, key).ifPresent(mutation -> sendWrite(probe, mutation));
  }

  private void sendWrite(Event.Probe probe, Mutation mutation) {
    long sentMicros = RunClock.readMicros();
    outstandingCount++;
    sender.sendWrite(
        probe,
        mutation,
        (outcome, replyEpoch) -> {
          outstandingCount--;
          newestEpoch =
              replyEpoch.filter(epoch -> epoch.number() > newestEpoch.number()).orElse(newestEpoch);
          workload
              .history()
              .accept(
                  new Event.Write(
                      clientIndex,
                      sentMicros,
                      sentMicros,
                      RunClock.readMicros(),
                      ShipmentGenerator.TABLE,
                      ShipmentGenerator.NEW_SHAPE,
                      mutation,
                      outcome,
                      false,
                      probe));
        });
  }
}
