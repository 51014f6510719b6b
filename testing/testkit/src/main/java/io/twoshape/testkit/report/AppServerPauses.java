package io.twoshape.testkit.report;

import io.twoshape.testkit.measure.Interval;
import io.twoshape.testkit.measure.LatencySummary;
import io.twoshape.testkit.measure.MachineSeries;
import io.twoshape.testkit.measure.SlowestRequests;
import io.twoshape.testkit.report.BenchReport.AppServerReport;
import io.twoshape.testkit.report.BenchReport.AppServerSpread;
import io.twoshape.testkit.report.BenchReport.PauseWindow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Separates a pause that all app servers saw from one that a starved machine saw. */
final class AppServerPauses {
  private record AppServer(
      int client,
      int generatorNumber,
      SlowestRequests writes,
      long overLimitWriteCount,
      MachineSeries machine) {
    /** Its slots are wider than the run's, so the run's pause is the tighter upper bound. */
    double measurePauseMillis(Interval window, double pauseMillisMax) {
      return Math.min(writes.findWorstMillis(window), pauseMillisMax);
    }
  }

  private final List<AppServer> servers = new ArrayList<>();

  AppServerPauses(List<GeneratorReport> reports) {
    for (GeneratorReport report : reports) {
      report
          .measurements()
          .slowestWritesByClient()
          .forEach(
              (client, writes) ->
                  servers.add(
                      new AppServer(
                          client,
                          report.generatorNumber(),
                          writes,
                          report
                              .measurements()
                              .overLimitWriteCountsByClient()
                              .getOrDefault(client, 0L),
                          report.machine())));
    }
    servers.sort(Comparator.comparingInt(AppServer::client));
  }

  /** Returns null if no app server has written. */
  @Nullable AppServerSpread measureSpread(Interval window, double pauseMillisMax) {
    return servers.stream()
        .max(Comparator.comparingDouble(server -> server.writes.findWorstMillis(window)))
        .map(
            slowest ->
                new AppServerSpread(
                    summarizePauses(
                        servers.stream()
                            .mapToDouble(
                                server -> server.measurePauseMillis(window, pauseMillisMax))),
                    slowest.client,
                    slowest.machine.summarize(window).stealPercent()))
        .orElse(null);
  }

  List<AppServerReport> describeServers(List<PauseWindow> cutovers, Interval run) {
    return servers.stream()
        .map(
            server ->
                new AppServerReport(
                    server.client,
                    server.generatorNumber,
                    summarizePauses(
                        cutovers.stream()
                            .mapToDouble(
                                cutover ->
                                    server.measurePauseMillis(
                                        cutover.interval(), cutover.writePauseMs()))),
                    server.overLimitWriteCount,
                    server.machine.summarize(run).stealPercent()))
        .toList();
  }

  /** A pause of 0 means that the app server sent no write in the window. */
  private static LatencySummary summarizePauses(DoubleStream pausesMillis) {
    return LatencySummary.summarize(pausesMillis.filter(millis -> millis > 0).boxed().toList());
  }
}
