package io.twoshape.testkit.postgres;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.server.ClusterException;
import io.twoshape.server.http.EpochView;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.workload.ProbeSender;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Writes directly to both databases of one shard, which changes with each cutover. A session that
 * the seal fails to end, or a login that the standby accepts, shows as a write at the wrong site.
 */
final class PostgresProbeSender implements ProbeSender {
  /** A refused login costs its server a process, so each site gets few probes. */
  private static final long PROBE_INTERVAL_MICROS = 50_000;

  private static final long PROBE_TIMEOUT_MICROS = 5_000_000;
  private static final long POLL_INTERVAL_MICROS = 5_000;
  private static final ShipmentGenerator ROWS = new ShipmentGenerator(0);

  /** One site's session. It has at most one probe at a time. */
  private static final class Target {
    final ClientSession session;
    long nextProbeMicros;

    Target(ClientSession session) {
      this.session = session;
    }
  }

  private final ClientContext context;
  private final EventLoop loop;
  private final Map<Site, Target> targets = new EnumMap<>(Site.class);
  private int shard = -1;
  private long nextPollMicros;

  PostgresProbeSender(ClientContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
  }

  @Override
  public void selectTargets(Status status) {
    shard = (shard + 1) % context.shards.size();
    targets.values().stream()
        .filter(target -> target.nextProbeMicros != Long.MAX_VALUE)
        .forEach(target -> target.session.close());
    for (Site site : Site.values()) {
      targets.put(site, new Target(context.createDirectSession(shard, site)));
    }
  }

  @Override
  public Optional<Mutation> prepareWrite(Event.Probe probe, String keyPrefix) {
    if (RunClock.readMicros() < getTarget(probe).nextProbeMicros) {
      return Optional.empty();
    }
    return Stream.iterate(0, suffix -> suffix + 1)
        .map(suffix -> keyPrefix + "-" + suffix)
        .filter(key -> context.computeShard(key) == shard)
        .findFirst()
        .map(
            key ->
                new Mutation(
                    Mutation.Kind.PUT,
                    key,
                    ROWS.generateNewShapeRow(loop.getRandom()),
                    Mutation.ANY_VERSION));
  }

  @Override
  public void sendWrite(
      Event.Probe probe, Mutation mutation, BiConsumer<Outcome, Optional<EpochSummary>> onOutcome) {
    Target target = getTarget(probe);
    target.nextProbeMicros = Long.MAX_VALUE;
    Thread.startVirtualThread(
        () -> {
          Outcome outcome = writeRow(target.session, mutation);
          loop.execute(
              () -> {
                target.nextProbeMicros = RunClock.readMicros() + PROBE_INTERVAL_MICROS;
                if (!targets.containsValue(target)) {
                  target.session.close();
                }
                onOutcome.accept(outcome, Optional.empty());
              });
        });
  }

  /** Asks the control leader, because a closed database answers no application. */
  @Override
  public void pollEpoch(Consumer<EpochSummary> onEpoch) {
    if (RunClock.readMicros() < nextPollMicros) {
      return;
    }
    nextPollMicros = Long.MAX_VALUE;
    Thread.startVirtualThread(
        () -> {
          try {
            EpochView view = context.operator.getEpoch();
            EpochSummary epoch =
                new EpochSummary(view.epoch(), view.phase(), view.primarySite(), view.sealed());
            loop.execute(() -> onEpoch.accept(epoch));
          } catch (ClusterException _) {
            // The step's own command reports a missing leader.
          } finally {
            loop.execute(() -> nextPollMicros = RunClock.readMicros() + POLL_INTERVAL_MICROS);
          }
        });
  }

  private Outcome writeRow(ClientSession session, Mutation mutation) {
    try {
      return context.convertReply(
          session.runAttempt(
              RunClock.readMicros() + PROBE_TIMEOUT_MICROS,
              connection -> {
                session.markCommitting();
                return Statements.writeRow(connection, mutation).orElseThrow(SQLException::new);
              }));
    } catch (ClientSession.RequestException e) {
      return e.code == ErrorCode.UNAVAILABLE
          ? new Outcome.Refused(ErrorCode.NOT_PRIMARY)
          : PostgresWorkloadClient.convertFailure(e);
    }
  }

  private Target getTarget(Event.Probe probe) {
    return Objects.requireNonNull(targets.get(probe.site()));
  }
}
