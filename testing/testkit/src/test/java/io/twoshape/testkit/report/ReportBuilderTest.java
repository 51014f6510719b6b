package io.twoshape.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.checker.format.PartitionRange;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Verdict;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.server.Json;
import io.twoshape.testkit.measure.Interval;
import io.twoshape.testkit.measure.LatencySummary;
import io.twoshape.testkit.measure.LoadMeasurements;
import io.twoshape.testkit.measure.MachineSeries;
import io.twoshape.testkit.measure.RequestFailures;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.measure.RunLog.StepKind;
import io.twoshape.testkit.measure.SlowWrites.SlowWrite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A 40 s run: baseline until 10 s, migration until 25 s, cutovers at 22, 23 and 24 s, and then a
 * lag injection.
 */
class ReportBuilderTest {
  private static final CheckReport CLEAN =
      new CheckReport(
          PartitionRange.ALL,
          List.of(new CheckReport.PromiseResult(Promise.P1, Verdict.PASS, "")),
          0,
          List.of(),
          List.of(),
          Map.of());

  private final LoadMeasurements measurements = LoadMeasurements.createEmpty();

  private final MachineSeries followerMachine = MachineSeries.createEmpty();
  private String followerFailure = "";

  @TempDir Path directory;

  @Test
  void pauseIsTheSlowestWriteThatOverlapsTheCutover() {
    recordWrite(measurements, 15, 900);
    recordWrite(measurements, 23.9, 300);
    recordWrite(measurements, 24.05, 60);

    assertThat(buildReport("").worstWritePauseMs()).isEqualTo(300);
  }

  @Test
  void backlogIsTheAgeOfTheOldestRequestThatIsUnansweredAtTheSeal() {
    recordWrite(measurements, 20, 1000);
    recordWrite(measurements, 22, 900);
    measurements.slowestReads().recordLatency(21_800_000, 400_000);
    recordWrite(measurements, 22.07, 5000);

    assertThat(buildReport("").switches().getFirst().sealBacklogsMs()).containsExactly(250.0);
  }

  @Test
  void eachShardHasItsOwnPause() {
    recordWrite(measurements, 22.05, 300);
    measurements.getSlowestShardWrites(1).recordLatency(22_050_000, 300_000);
    measurements.getSlowestShardWrites(0).recordLatency(15_000_000, 900_000);

    assertThat(buildReport("").switches().getFirst().shardWritePausesMs())
        .containsExactly(0.0, 300.0);
  }

  @Test
  void reportsTheFirstAndMedianCutoverReadsAndControlWindows() {
    Map.of(22.05, 90, 23.05, 70, 24.05, 40, 31.05, 20, 32.05, 35, 32.5, 99, 33.05, 25)
        .forEach((seconds, latencyMillis) -> recordWrite(measurements, seconds, latencyMillis));
    measurements.slowestReads().recordLatency(23_050_000, 120_000);
    measurements.slowestReads().recordLatency(31_050_000, 500_000);

    JsonNode report = Json.MAPPER.valueToTree(buildReport(""));
    assertThat(
            List.of(
                "first_pause_ms",
                "median_pause_ms",
                "worst_read_pause_ms",
                "control_median_ms",
                "control_worst_ms"))
        .map(field -> report.required(field).asInt())
        .containsExactly(90, 70, 120, 25, 35);
  }

  @Test
  void failedRequestFailsTheRunUnlessItsCodeIsExpected() {
    measurements.failures().put(ErrorCode.UNAVAILABLE, new RequestFailures(1, 2, "timeout"));
    assertThat(buildReport("").passed()).isTrue();

    measurements.failures().put(ErrorCode.BAD_REQUEST, new RequestFailures(4, 0, "no such column"));
    assertThat(new ReportSummary(buildReport("")).formatText())
        .contains("FAILED", "4 requests failed unexpectedly", "no such column");
  }

  @Test
  void worstWindowFollowsTheBaselineAndHasNoCutover() {
    recordWrite(measurements, 5, 50);
    recordWrite(measurements, 15, 7);
    recordWrite(measurements, 24, 80);
    recordWrite(measurements, 35, 9);

    BenchReport.LatencyReport latency = buildReport("").latency();

    assertThat(latency.baseline().writes().p99Ms()).isCloseTo(50, withinPercentage(1));
    assertThat(latency.worstWriteWindow().interval()).isEqualTo(new Interval(30, 40));
  }

  @Test
  void migrationTimeAndLagLeaveOutTheDrill() {
    BenchReport report = buildReport("");

    assertThat(report.migrationSeconds()).isEqualTo(15);
    assertThat(report.lag().worstMs()).isEqualTo(120);
  }

  @Test
  void timeoutsCountAsFailuresAndNotAsThroughput() {
    IntStream.range(0, 50).forEach(_ -> recordWrite(measurements, 1, 1));
    measurements.failures().put(ErrorCode.OUTCOME_UNKNOWN, new RequestFailures(10, 0, "timeout"));

    BenchReport report = buildReport("");

    assertThat(report.failedRequestCount()).isEqualTo(10);
    assertThat(report.writesPerSecond()).isEqualTo(1);
  }

  @Test
  void runThatEndedEarlyDoesNotPass() {
    assertThat(buildReport("").passed()).isTrue();
    assertThat(buildReport("node 4 has exited").passed()).isFalse();
  }

  @Test
  void jsonHasTheDocumentedFields() {
    assertThat(Json.MAPPER.valueToTree(buildReport("")).fieldNames())
        .toIterable()
        .contains(
            "violation_count",
            "row_count",
            "switch_count",
            "worst_write_pause_ms",
            "migration_seconds",
            "writes_per_second",
            "reads_per_second");
  }

  @Test
  void htmlEscapesTheScenarioName() {
    assertThat(HtmlReport.formatPage(buildReport("")))
        .contains("&lt;script&gt;", "<svg")
        .doesNotContain("<script", "NaN");
  }

  @Test
  void mergedReportCoversEveryGenerator() throws IOException {
    recordWrite(measurements, 24, 70);
    LoadMeasurements follower = LoadMeasurements.createEmpty();
    recordWrite(follower, 24, 95);
    recordWrite(follower, 24.2, 200);
    follower.stragglerOutcomes().put("SHAPE_RETIRED", 2L);

    BenchReport report = mergeWith(follower);

    assertThat(report.worstWritePauseMs()).isEqualTo(95);
    assertThat(report.latency().overall().writes().count()).isEqualTo(3);
    assertThat(report.scaleFailures().refusedStragglerCount()).isEqualTo(2);
  }

  @Test
  void mergeKeepsTheFiveSlowestWritesOfEachSecond() throws IOException {
    LoadMeasurements follower = LoadMeasurements.createEmpty();
    for (int client = 0; client < 8; client++) {
      (client % 2 == 0 ? measurements : follower)
          .slowWrites()
          .addWrite(new SlowWrite(3 + client / 10.0, 900 - client, 0, client, 1));
    }
    follower.slowWrites().addWrite(new SlowWrite(4, 60, 0, 9, 1));

    BenchReport report = mergeWith(follower);

    assertThat(report.slowWrites()).extracting(SlowWrite::client).containsExactly(0, 1, 2, 3, 4, 9);
  }

  @Test
  void mergeRefusesAMissingGenerator() {
    assertThatThrownBy(
            () ->
                GeneratorReport.readAll(List.of(writePart(1, createLog(""), measurements)), false))
        .hasMessageContaining("2 generators, but 1 reports");
  }

  @Test
  void mergeWithoutAGeneratorFailsAndNamesIt() throws IOException {
    BenchReport report =
        new ReportBuilder(
                GeneratorReport.readAll(List.of(writePart(1, createLog(""), measurements)), true))
            .buildReport(CLEAN, 0);

    assertThat(report.passed()).isFalse();
    assertThat(report.failure()).contains("generators [2] gave no report");
  }

  @Test
  void failureOfAFollowerFailsTheRun() throws IOException {
    followerFailure = "no node answers";

    BenchReport report = mergeWith(LoadMeasurements.createEmpty());

    assertThat(report.passed()).isFalse();
    assertThat(report.failure()).isEqualTo("generator 2: no node answers");
  }

  @Test
  void cutoverReportsTheMedianAppServerAndTheStealTimeOfTheSlowest() throws IOException {
    LoadMeasurements follower = LoadMeasurements.createEmpty();
    recordWrite(follower, 24.05, 900);
    follower.getSlowestWrites(1).recordLatency(24_050_000, 900_000);
    measurements.getSlowestWrites(0).recordLatency(24_050_000, 40_000);
    measurements.getSlowestWrites(2).recordLatency(24_050_000, 50_000);
    measurements.getSlowestWrites(4).recordLatency(30_000_000, 5_000);
    followerMachine
        .samples()
        .add(new MachineSeries.Sample(new Interval(23, 24), 1, 0, 0, Map.of()));
    followerMachine
        .samples()
        .add(new MachineSeries.Sample(new Interval(24, 25), 73, 0, 0, Map.of()));

    BenchReport report = mergeWith(follower);

    assertThat(report.switches().getLast().window().appServers())
        .isEqualTo(
            new BenchReport.AppServerSpread(new LatencySummary(3, 50, 900, 900, 900), 1, 73));
    assertThat(report.medianAppServerPauses().maxMs()).isEqualTo(50);
    assertThat(report.appServers())
        .map(server -> server.pauses().maxMs())
        .containsExactly(40.0, 900.0, 50.0, 0.0);
  }

  @Test
  void slowWritesDuringTheWaitForTheGatesAreReported() throws IOException {
    recordWrite(measurements, 21.5, 300);
    LoadMeasurements follower = LoadMeasurements.createEmpty();
    follower.getSlowestWrites(1).recordLatency(5_000_000, 2_500_000);
    follower.overLimitWriteCountsByClient().put(1, 7L);

    BenchReport report = mergeWith(follower);

    assertThat(report.worstWritePauseMs()).isZero();
    assertThat(report.switches())
        .map(BenchReport.CutoverReport::commandWritePauseMs)
        .containsExactly(300.0, 0.0, 0.0);
    assertThat(report.appServers())
        .map(BenchReport.AppServerReport::overLimitWriteCount)
        .containsExactly(7L);
  }

  private BenchReport mergeWith(LoadMeasurements follower) throws IOException {
    List<Path> files =
        List.of(writePart(2, null, follower), writePart(1, createLog(""), measurements));
    return new ReportBuilder(GeneratorReport.readAll(files, false)).buildReport(CLEAN, 0);
  }

  private Path writePart(int number, RunLog log, LoadMeasurements part) throws IOException {
    return Files.write(
        directory.resolve(number + ".json"),
        Json.MAPPER.writeValueAsBytes(
            new GeneratorReport(
                GeneratorReport.FORMAT_VERSION,
                1,
                number,
                2,
                log,
                part,
                number == 1 ? MachineSeries.createEmpty() : followerMachine,
                number == 1 ? log.failure() : followerFailure)));
  }

  private BenchReport buildReport(String failure) {
    return new ReportBuilder(
            List.of(
                new GeneratorReport(
                    GeneratorReport.FORMAT_VERSION,
                    1,
                    1,
                    1,
                    createLog(failure),
                    measurements,
                    MachineSeries.createEmpty(),
                    failure)))
        .buildReport(CLEAN, 0);
  }

  private static void recordWrite(
      LoadMeasurements target, double intendedSeconds, long latencyMillis) {
    target.writes().recordLatency((long) (intendedSeconds * 1e6), latencyMillis * 1000);
    target.slowestWrites().recordLatency((long) (intendedSeconds * 1e6), latencyMillis * 1000);
  }

  private static RunLog createLog(String failure) {
    return new RunLog(
        new RunLog.Parameters(
            "<script>", 1, 100, 2, 2, 6, 10, 40, 30, 2000, List.of(ErrorCode.UNAVAILABLE)),
        0,
        1,
        40,
        1,
        List.of(
            createStep(StepKind.BASELINE, 0, 10),
            createStep(StepKind.MIGRATION, 10, 25),
            createStep(StepKind.LAG_INJECTION, 25, 40)),
        Stream.of(22, 23, 24)
            .map(
                start ->
                    new RunLog.CutoverRecord(
                        Site.B,
                        true,
                        5,
                        7,
                        0,
                        new Interval(start, start + 0.1),
                        new Interval(start - 0.6, start)))
            .toList(),
        Stream.of(31, 32, 33).map(start -> new Interval(start, start + 0.1)).toList(),
        List.of(
            new HistoryEntry(
                22_050, "", "seal", new EpochSummary(6, Phase.READ_FLIP, Site.A, true), null),
            new HistoryEntry(
                22_090, "", "open", new EpochSummary(7, Phase.SITE_CUTOVER, Site.B, false), null)),
        List.of(),
        List.of(),
        List.of(),
        List.of(
            createSample(11, false, 5000),
            createSample(20, true, 120),
            createSample(35, true, 10_000)),
        List.of(),
        List.of(),
        0,
        0,
        failure);
  }

  private static RunLog.StepRecord createStep(
      StepKind kind, double startSeconds, double endSeconds) {
    return new RunLog.StepRecord(
        kind.name(), kind, new Interval(startSeconds, endSeconds), new RunLog.CpuUsage(1, 0, 0, 1));
  }

  private static RunLog.StatusSample createSample(double seconds, boolean copied, long lagMillis) {
    return new RunLog.StatusSample(seconds, 2, Phase.EXPAND, Site.A, copied, lagMillis);
  }
}
