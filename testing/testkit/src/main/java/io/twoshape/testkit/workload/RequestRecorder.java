package io.twoshape.testkit.workload;

import static io.twoshape.testkit.data.ShipmentGenerator.TABLE;

import io.twoshape.checker.format.HistoryRecorder;
import io.twoshape.checker.history.Event;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.testkit.measure.LatencySeries;
import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.RequestFailures;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.SlowWrites;
import io.twoshape.testkit.measure.SlowestRequests;
import io.twoshape.testkit.scenario.Scenario;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Times every request of one event loop's app servers, and records it in the history. */
final class RequestRecorder {
  /** A request that has been sent. Times are those of {@link RunClock}. */
  record Request(int clientIndex, String shape, long intendedMicros, long sentMicros) {}

  private final HistoryRecorder history;
  private final Scenario.Clients clients;
  private final LoadMeasurements measurements = LoadMeasurements.createEmpty();
  private final WriteResolver resolver;
  private final long originMicros;
  private final long roundTripMicros;
  private final int shardCount;

  RequestRecorder(Workload workload, long originMicros, WriteResolver resolver) {
    this.resolver = resolver;
    this.originMicros = originMicros;
    history = workload.history();
    shardCount = workload.shardCount();
    clients = workload.scenario().clients();
    roundTripMicros = TimeUnit.MICROSECONDS.convert(workload.roundTrip());
  }

  LoadMeasurements getMeasurements() {
    return measurements;
  }

  Request startRequest(int clientIndex, String shape, long intendedMicros) {
    long sentMicros = RunClock.readMicros();
    measurements
        .sendDelays()
        .recordLatency(intendedMicros - originMicros, sentMicros - intendedMicros);
    return new Request(clientIndex, shape, intendedMicros, sentMicros);
  }

  void recordRead(Request request, String key, CallOutcome outcome) {
    long completedMicros = RunClock.readMicros();
    recordLatency(
        measurements.reads(), measurements.slowestReads(), request, completedMicros, outcome);
    if (outcome.result() instanceof Result.Found found) {
      recordRow(request, completedMicros, key, found.version(), found.columns());
      return;
    }
    Result.Refused refusal = (Result.Refused) outcome.result();
    ErrorCode code = refusal.code();
    measurements.readRefusals().merge(code, 1L, Long::sum);
    if (code == ErrorCode.NOT_FOUND) {
      recordRow(request, completedMicros, key, Mutation.ABSENT, Row.EMPTY);
      return;
    }
    measurements
        .failures()
        .merge(code, new RequestFailures(0, 1, refusal.message()), RequestFailures::add);
    if (code == ErrorCode.SHAPE_RETIRED) {
      history.record(
          new Event.RefusedRead(
              request.clientIndex,
              request.sentMicros,
              completedMicros,
              TABLE,
              request.shape,
              key,
              outcome.epoch().number()));
    }
  }

  /** Records a write. One that a {@code frozen} app server held counts toward no latency. */
  void recordWrite(Request request, Mutation mutation, boolean frozen, CallOutcome outcome) {
    long completedMicros = RunClock.readMicros();
    long pauseMicros = completedMicros - request.intendedMicros;
    if (outcome.abandonedWrite() == null) {
      history.record(
          createWriteEvent(
              request, mutation, frozen, outcome.result(), completedMicros, pauseMicros));
    } else {
      resolver.addWrite(
          outcome.abandonedWrite(),
          result -> {
            history.record(
                createWriteEvent(
                    request, mutation, frozen, result, RunClock.readMicros(), pauseMicros));
            countOutcome(measurements.unansweredWriteOutcomes(), result);
          });
    }
    if (frozen) {
      countOutcome(measurements.stragglerOutcomes(), outcome.result());
      return;
    }
    recordLatency(
        measurements.writes(), measurements.slowestWrites(), request, completedMicros, outcome);
    if (pauseMicros >= SlowWrites.LATENCY_MICROS_MIN) {
      measurements.slowWrites().addWrite(describeSlowWrite(request, mutation, pauseMicros));
    }
    if (outcome.result() instanceof Result.Refused refusal) {
      measurements.writeRefusals().merge(refusal.code(), 1L, Long::sum);
      if (WriteOutcomes.isFailure(mutation, refusal)) {
        measurements
            .failures()
            .merge(
                refusal.code(), new RequestFailures(1, 0, refusal.message()), RequestFailures::add);
      }
    }
  }

  private SlowWrites.SlowWrite describeSlowWrite(
      Request request, Mutation mutation, long latencyMicros) {
    return new SlowWrites.SlowWrite(
        (request.intendedMicros - originMicros) / 1e6,
        latencyMicros / 1e3,
        (request.sentMicros - request.intendedMicros) / 1e3,
        request.clientIndex,
        ShardMap.computeShard(mutation.key(), shardCount));
  }

  private static Event.Write createWriteEvent(
      Request request,
      Mutation mutation,
      boolean frozen,
      Result result,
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
        WriteOutcomes.convertResult(result),
        frozen,
        null,
        pauseMicros);
  }

  private static void countOutcome(Map<String, Long> counts, Result result) {
    counts.merge(
        result instanceof Result.Refused refused ? refused.code().name() : LoadMeasurements.APPLIED,
        1L,
        Long::sum);
  }

  private void recordRow(
      Request request, long completedMicros, String key, long version, Row columns) {
    history.record(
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
      Request request,
      long completedMicros,
      CallOutcome outcome) {
    // A branch that is first taken at the cutover would deoptimize every client's reply path then.
    int crossingCount =
        Math.abs(outcome.epoch().primarySite().compareTo(clients.getSite(request.clientIndex)));
    long elapsedMicros = request.intendedMicros - originMicros;
    long latencyMicros = completedMicros - request.intendedMicros;
    series.recordLatency(elapsedMicros, latencyMicros - crossingCount * roundTripMicros);
    slowest.recordLatency(elapsedMicros, latencyMicros);
  }
}
