package io.twoshape.testkit.probe;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.SessionId;
import io.twoshape.protocol.ShardMap;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.workload.ClusterClient;
import io.twoshape.testkit.workload.Workload;
import io.twoshape.testkit.workload.WriteOutcomes;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Around a cutover, sends single write attempts to the leaders of both sites with the current
 * epoch, stale ones and, during a seal, the next. The checker decides whether the answers are
 * legal. Every probe has its own key, so the audit shows a refused probe that was applied.
 */
public final class FenceProber {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(10);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
  private static final long AFTER_CUTOVER_MICROS = 200_000;

  private final ClusterClient client;
  private final Workload workload;
  private final int clientIndex;
  private final SessionId session;
  private final Map<Site, int[]> leaderIds = new EnumMap<>(Site.class);
  private EpochSummary newestEpoch = Epoch.INITIAL.summarize();
  private long probeCount;
  private int outstandingCount;
  private long endMicros;
  private boolean running;

  public FenceProber(ClusterClient client, Workload workload) {
    this.client = client;
    this.workload = workload;
    clientIndex = workload.scenario().clients().count();
    session = new SessionId(System.currentTimeMillis(), new SplittableRandom().nextLong());
  }

  public void startProbing(Status status, EpochSummary epoch) {
    client
        .getLoop()
        .execute(
            () -> {
              for (Site site : Site.values()) {
                leaderIds.put(site, ShardLeaders.findLeaderIds(status, site));
              }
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
    client.<Boolean>awaitReply((_, onIdle) -> pollIdle(onIdle));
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
    int shard = ShardMap.computeShard(key, workload.shardCount());
    Mutation mutation =
        new Mutation(Mutation.Kind.PUT, key, Row.of("status", "probe"), Mutation.ANY_VERSION);
    Operation write =
        new Operation.Write(
            session,
            sequence,
            Math.max(0, sequence - Limits.SESSION_WINDOW_MAX / 2),
            List.of(mutation));
    long sentMicros = RunClock.readMicros();
    outstandingCount++;
    client.sendOnce(
        Objects.requireNonNull(leaderIds.get(probe.site()))[shard],
        shard,
        probe.epoch(),
        ShipmentGenerator.TABLE,
        ShipmentGenerator.NEW_SHAPE,
        write,
        REPLY_TIMEOUT,
        reply -> {
          outstandingCount--;
          newestEpoch =
              reply
                  .map(ClientMessage.Reply::epoch)
                  .filter(epoch -> epoch.number() > newestEpoch.number())
                  .orElse(newestEpoch);
          Outcome outcome =
              reply
                  .map(answer -> WriteOutcomes.convertResult(answer.result()))
                  .orElseGet(Outcome.Unanswered::new);
          workload
              .history()
              .record(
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
