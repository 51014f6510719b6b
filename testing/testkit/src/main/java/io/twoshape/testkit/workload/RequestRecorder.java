package io.twoshape.testkit.workload;

import static io.twoshape.testkit.data.ShipmentGenerator.TABLE;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.ShardMap;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.measure.LatencySeries;
import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.RequestFailures;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.SlowWrites;
import io.twoshape.testkit.measure.SlowestRequests;
import io.twoshape.testkit.scenario.Scenario;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Times every request of one event loop's app servers, and records it in the history. */
final class RequestRecorder {
  private final Consumer<Event> history;
  private final Scenario.Clients clients;
  private final LoadMeasurements measurements = LoadMeasurements.createEmpty();
  private final WriteResolver resolver;
  private final long originMicros;
  private final long roundTripMicros;
  private final long pauseLimitMicros;
  private final int shardCount;

  RequestRecorder(Workload workload, long originMicros, WriteResolver resolver) {
    this.resolver = resolver;
    this.originMicros = originMicros;
    history = workload.history();
    shardCount = workload.shardCount();
    clients = workload.scenario().clients();
    pauseLimitMicros = TimeUnit.MICROSECONDS.convert(workload.scenario().pauseLimit());
    roundTripMicros = TimeUnit.MICROSECONDS.convert(workload.roundTrip());
  }

  LoadMeasurements getMeasurements() {
    return measurements;
  }

  void recordSendDelay(TimedRequest request) {
    measurements
        .sendDelays()
        .recordLatency(
            request.intendedMicros - originMicros, request.sentMicros - request.intendedMicros);
  }

  void recordRead(TimedRequest request, String key, long version, Row columns, EpochSummary epoch) {
    long completedMicros = RunClock.readMicros();
    recordLatency(
        measurements.reads(), measurements.slowestReads(), request, completedMicros, epoch);
    recordRow(request, completedMicros, key, version, columns);
  }

  void recordRefusedRead(
      TimedRequest request, String key, ErrorCode code, String message, EpochSummary epoch) {
    long completedMicros = RunClock.readMicros();
    recordLatency(
        measurements.reads(), measurements.slowestReads(), request, completedMicros, epoch);
    measurements.readRefusals().merge(code, 1L, Long::sum);
    if (code == ErrorCode.NOT_FOUND) {
      recordRow(request, completedMicros, key, Mutation.ABSENT, Row.EMPTY);
      return;
    }
    measurements.failures().merge(code, new RequestFailures(0, 1, message), RequestFailures::add);
    if (code == ErrorCode.SHAPE_RETIRED) {
      history.accept(
          new Event.RefusedRead(
              request.clientIndex,
              request.sentMicros,
              completedMicros,
              TABLE,
              request.shape,
              key,
              epoch.number()));
    }
  }

  /**
   * Records a write in the history: at once or, if it is {@code unanswered}, once it is resolved.
   */
  void recordWrite(
      TimedRequest request,
      Mutation mutation,
      boolean frozen,
      long completedMicros,
      Outcome outcome,
      WorkloadClient.@Nullable UnansweredWrite unanswered) {
    long pauseMicros = completedMicros - request.intendedMicros;
    if (unanswered == null) {
      history.accept(
          createWriteEvent(request, mutation, frozen, outcome, completedMicros, pauseMicros));
    } else {
      resolver.addWrite(
          unanswered,
          result -> {
            history.accept(
                createWriteEvent(
                    request, mutation, frozen, result, RunClock.readMicros(), pauseMicros));
            countOutcome(measurements.unansweredWriteOutcomes(), result);
          });
    }
    if (frozen) {
      countOutcome(measurements.stragglerOutcomes(), outcome);
    }
  }

  /** Records the second row of a transaction. The first row's write accounts for the pause. */
  void recordEvent(
      TimedRequest request,
      String eventKey,
      String shipmentKey,
      long completedMicros,
      Outcome outcome) {
    history.accept(
        new Event.Write(
            request.clientIndex,
            request.intendedMicros,
            request.sentMicros,
            completedMicros,
            ShipmentGenerator.EVENT_TABLE,
            ShipmentGenerator.OLD_SHAPE,
            new Mutation(
                Mutation.Kind.PUT,
                eventKey,
                Row.of(ShipmentGenerator.EVENT_COLUMN, shipmentKey),
                Mutation.ANY_VERSION),
            outcome,
            true,
            null));
  }

  void countRetry(WorkloadClient.FailedAttempt attempt) {
    // Ports and shard numbers would give one cause many names.
    measurements
        .retries()
        .merge(attempt.cause().replaceAll("(?<=\\w[:a-z])\\d+", "N"), 1L, Long::sum);
  }

  /** Records a write's latency, and counts its refusal. */
  void measureWrite(
      TimedRequest request,
      Mutation mutation,
      long completedMicros,
      Outcome outcome,
      String message,
      EpochSummary epoch) {
    long pauseMicros = completedMicros - request.intendedMicros;
    recordLatency(
        measurements.writes(), measurements.slowestWrites(), request, completedMicros, epoch);
    measurements
        .getSlowestWrites(request.clientIndex)
        .recordLatency(request.intendedMicros - originMicros, pauseMicros);
    if (pauseMicros > pauseLimitMicros) {
      measurements.overLimitWriteCountsByClient().merge(request.clientIndex, 1L, Long::sum);
    }
    if (pauseMicros >= SlowWrites.LATENCY_MICROS_MIN) {
      SlowWrites.SlowWrite write = describeSlowWrite(request, mutation, pauseMicros);
      measurements.slowWrites().addWrite(write);
      measurements
          .getSlowestShardWrites(write.shard())
          .recordLatency(request.intendedMicros - originMicros, pauseMicros);
    }
    if (!(outcome instanceof Outcome.Acknowledged)) {
      ErrorCode code = WriteOutcomes.getErrorCode(outcome);
      measurements.writeRefusals().merge(code, 1L, Long::sum);
      if (WriteOutcomes.isFailure(mutation, code, message)) {
        measurements
            .failures()
            .merge(code, new RequestFailures(1, 0, message), RequestFailures::add);
      }
    }
  }

  private SlowWrites.SlowWrite describeSlowWrite(
      TimedRequest request, Mutation mutation, long latencyMicros) {
    return new SlowWrites.SlowWrite(
        (request.intendedMicros - originMicros) / 1e6,
        latencyMicros / 1e3,
        (request.sentMicros - request.intendedMicros) / 1e3,
        request.clientIndex,
        ShardMap.computeShard(mutation.key(), shardCount));
  }

  private static Event.Write createWriteEvent(
      TimedRequest request,
      Mutation mutation,
      boolean frozen,
      Outcome outcome,
      long completedMicros,
      long pauseMicros) {
    return new Event.Write(
        request.clientIndex,
        request.intendedMicros,
        request.sentMicros,
        completedMicros,
        TABLE,
        request.shape,
        mutation,
        outcome,
        frozen,
        null,
        pauseMicros);
  }

  private static void countOutcome(Map<String, Long> counts, Outcome outcome) {
    counts.merge(
        outcome instanceof Outcome.Acknowledged
            ? LoadMeasurements.APPLIED
            : WriteOutcomes.getErrorCode(outcome).name(),
        1L,
        Long::sum);
  }

  private void recordRow(
      TimedRequest request, long completedMicros, String key, long version, Row columns) {
    history.accept(
        new Event.Read(
            request.clientIndex,
            request.sentMicros,
            completedMicros,
            TABLE,
            request.shape,
            key,
            version,
            columns));
  }

  /** Records the latency: in {@code series}, less one link round trip if the primary is remote. */
  private void recordLatency(
      LatencySeries series,
      SlowestRequests slowest,
      TimedRequest request,
      long completedMicros,
      EpochSummary epoch) {
    // A branch that is first taken at the cutover would deoptimize every client's reply path then.
    int crossingCount =
        Math.abs(epoch.primarySite().compareTo(clients.getSite(request.clientIndex)));
    long elapsedMicros = request.intendedMicros - originMicros;
    long latencyMicros = completedMicros - request.intendedMicros;
    series.recordLatency(elapsedMicros, latencyMicros - crossingCount * roundTripMicros);
    slowest.recordLatency(elapsedMicros, latencyMicros);
  }
}
