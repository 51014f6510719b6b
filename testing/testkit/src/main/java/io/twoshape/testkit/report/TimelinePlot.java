package io.twoshape.testkit.report;

import io.twoshape.core.epoch.Phase;
import io.twoshape.testkit.measure.Interval;
import io.twoshape.testkit.measure.RunLog;
import io.twoshape.testkit.report.BenchReport.Window;
import io.twoshape.testkit.report.LineChart.Point;
import io.twoshape.testkit.report.LineChart.Scale;
import io.twoshape.testkit.report.LineChart.Series;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.owasp.encoder.Encode;

/** Draws charts over one time axis as SVG, below a strip that shows the phase. */
public final class TimelinePlot {
  private static final int MARGIN = 64;
  private static final int WIDTH = 880;
  private static final int HEADER_HEIGHT = 96;
  private static final int CHART_HEIGHT = 150;
  private static final int CHART_GAP = 40;
  private static final Map<Phase, String> PHASE_COLORS =
      new EnumMap<>(
          Map.of(
              Phase.BASELINE,
              "#bbbbbb",
              Phase.EXPAND,
              "#77aadd",
              Phase.DUAL_SHAPE,
              "#99ddff",
              Phase.BACKFILL,
              "#44bb99",
              Phase.READ_FLIP,
              "#bbcc33",
              Phase.SITE_CUTOVER,
              "#ee8866",
              Phase.CONTRACT,
              "#ffaabb"));

  private final BenchReport report;
  private final double pixelsPerSecond;

  public TimelinePlot(BenchReport report) {
    this.report = report;
    pixelsPerSecond = WIDTH / Math.ceil(report.durationSeconds());
  }

  /** Returns an SVG document with latency, replication lag and phase. */
  public String formatOverview() {
    LineChart latency =
        new LineChart(
            "Latency per second (ms)",
            Scale.LOGARITHMIC,
            List.of(
                createLatencySeries("write p99", window -> window.writes().p99Ms()),
                    createLatencySeries("read p99", window -> window.reads().p99Ms()),
                createLatencySeries("write p50", window -> window.writes().p50Ms()),
                    createLatencySeries("read p50", window -> window.reads().p50Ms())));
    List<Point> lag =
        report.lag().samples().stream()
            .map(
                sample ->
                    new Point(
                        sample.seconds(),
                        sample.lagMs() < 0 || !sample.copied()
                            ? Double.NaN
                            : (double) sample.lagMs()))
            .toList();
    return formatCharts(
        List.of(
            latency,
            new LineChart(
                "Replication lag (ms)",
                Scale.LOGARITHMIC,
                List.of(new Series("worst shard", lag)))));
  }

  String formatResources() {
    return formatCharts(
        List.of(
            new LineChart(
                "CPU per step (cores)",
                Scale.LINEAR,
                List.of(
                    createCpuSeries("store", RunLog.CpuUsage::store),
                    createCpuSeries("control", RunLog.CpuUsage::control),
                    createCpuSeries("generator", RunLog.CpuUsage::generator))),
            createNodeChart("Resident memory per node (MiB)", RunLog.ResourceSample::rssMib),
            createNodeChart(
                "Resident memory without mapped files (MiB)", RunLog.ResourceSample::anonymousMib),
            createNodeChart(
                "Live heap per node, if sampled (MiB)",
                sample -> sample.liveHeapMib() == 0 ? Double.NaN : (double) sample.liveHeapMib()),
            createNodeChart(
                "File descriptors per node", RunLog.ResourceSample::fileDescriptorCount),
            createNodeChart("Disk per node (MiB)", RunLog.ResourceSample::diskMib)));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static String formatElement(String template, Object... arguments) {
    return String.format(Locale.ROOT, template, arguments) + "\n";
  }

  private Series createLatencySeries(String name, ToDoubleFunction<Window> selector) {
    return new Series(
        name,
        report.latency().seconds().stream()
            .map(
                window -> {
                  double millis = selector.applyAsDouble(window);
                  return new Point(
                      window.interval().startSeconds() + 0.5, millis > 0 ? millis : Double.NaN);
                })
            .toList());
  }

  // CPU time advances in ticks of 10 ms, so the figure of a shorter step is noise.
  private Series createCpuSeries(String name, ToDoubleFunction<RunLog.CpuUsage> selector) {
    return new Series(
        name,
        report.steps().stream()
            .filter(step -> step.seconds() >= 0.5)
            .flatMap(
                step ->
                    Stream.of(
                            step.window().interval().startSeconds(),
                            step.window().interval().endSeconds())
                        .map(
                            seconds -> new Point(seconds, selector.applyAsDouble(step.cpuCores()))))
            .toList());
  }

  private LineChart createNodeChart(
      String title, ToDoubleFunction<RunLog.ResourceSample> selector) {
    return new LineChart(
        title,
        Scale.LINEAR,
        report.nodes().stream()
            .map(
                node ->
                    new Series(
                        node.role() + " node " + node.id(),
                        node.samples().stream()
                            .map(
                                sample ->
                                    new Point(sample.seconds(), selector.applyAsDouble(sample)))
                            .toList()))
            .toList());
  }

  private String formatCharts(List<LineChart> charts) {
    int bottom = HEADER_HEIGHT + charts.size() * (CHART_HEIGHT + CHART_GAP) - CHART_GAP;
    StringBuilder svg =
        new StringBuilder(
            formatElement(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12' fill='#333'>"
                    + "<rect width='100%%' height='100%%' fill='#fff'/><g transform='translate(%d)'>",
                WIDTH + MARGIN * 3 / 2, bottom + CHART_GAP, MARGIN));
    appendPhases(svg);
    report
        .switches()
        .forEach(
            entry ->
                appendMarker(
                    svg,
                    entry.window().interval(),
                    54,
                    "#333",
                    "switch to site " + entry.targetSite()));
    report
        .faults()
        .forEach(
            fault ->
                appendMarker(
                    svg, fault.interval(), 64, "#d00", fault.kind() + " " + fault.target()));
    for (int i = 0; i < charts.size(); i++) {
      svg.append(
          formatElement(
              "<g transform='translate(0 %d)'>%s</g>",
              HEADER_HEIGHT + i * (CHART_HEIGHT + CHART_GAP),
              charts.get(i).formatSvg(WIDTH, CHART_HEIGHT, pixelsPerSecond)));
    }
    int tickSeconds =
        IntStream.of(1, 5, 10, 30, 60, 120, 300, 600)
            .filter(seconds -> report.durationSeconds() / seconds <= 15)
            .findFirst()
            .orElse(3600);
    for (int second = 0; second <= report.durationSeconds(); second += tickSeconds) {
      svg.append(
          formatElement(
              "<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
              second * pixelsPerSecond, bottom + 18, second));
    }
    return svg.append("</g></svg>\n").toString();
  }

  private void appendPhases(StringBuilder svg) {
    int x = 0;
    for (Map.Entry<Phase, String> entry : PHASE_COLORS.entrySet()) {
      svg.append(
          formatElement(
              "<rect x='%d' y='12' width='10' height='10' fill='%s'/><text x='%d' y='21'>%s</text>",
              x, entry.getValue(), x + 14, entry.getKey()));
      x += 100;
    }
    svg.append(
        formatElement(
            "<text x='%d' y='21' text-anchor='end'>▲ switch <tspan fill='#d00'>▲ fault</tspan></text>",
            WIDTH));
    Phase previous = null;
    for (RunLog.StatusSample sample : report.lag().samples()) {
      if (sample.phase() != previous) {
        double start = Math.min(WIDTH, sample.seconds() * pixelsPerSecond);
        svg.append(
            formatElement(
                "<rect x='%.1f' y='32' width='%.1f' height='20' fill='%s'/>",
                start, WIDTH - start, Objects.requireNonNull(PHASE_COLORS.get(sample.phase()))));
        previous = sample.phase();
      }
    }
  }

  private void appendMarker(
      StringBuilder svg, Interval interval, int y, String color, String title) {
    svg.append(
        formatElement(
            "<path d='M%.1f %dl4 8h-8z' fill='%s'><title>%s</title></path>",
            interval.startSeconds() * pixelsPerSecond, y, color, Encode.forXml(title)));
  }
}
