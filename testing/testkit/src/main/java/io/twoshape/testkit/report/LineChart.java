package io.twoshape.testkit.report;

import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.owasp.encoder.Encode;

/** One panel of a {@link TimelinePlot}: lines over the run's time axis. */
record LineChart(String title, Scale scale, List<Series> series) {
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#56b4e9", "#e69f00", "#009e73", "#cc79a7");
  private static final int LEGEND_ENTRY_WIDTH = 90;

  enum Scale {
    LINEAR,
    LOGARITHMIC
  }

  /** A sample. A value of NaN leaves a gap in the line. */
  record Point(double seconds, double value) {}

  record Series(String name, List<Point> points) {}

  /** Returns SVG elements for a plot area whose top left corner is the origin. */
  String formatSvg(int width, int height, double pixelsPerSecond) {
    List<Double> ticks = computeTicks();
    StringBuilder svg =
        new StringBuilder(
            TimelinePlot.formatElement(
                "<text y='-8' font-weight='bold'>%s</text>", Encode.forXml(title)));
    for (double tick : ticks) {
      double y = height * computeDepth(tick, ticks);
      svg.append(
          TimelinePlot.formatElement(
              "<path d='M0 %.1fH%d' stroke='#ddd'/><text x='-6' y='%.1f' text-anchor='end'>%s</text>",
              y, width, y + 4, NumberFormat.getInstance(Locale.US).format(tick)));
    }
    for (int i = 0; i < series.size(); i++) {
      String color = COLORS.get(i % COLORS.size());
      svg.append(
          TimelinePlot.formatElement(
              "<path d='%s' fill='none' stroke='%s' stroke-width='1.5'><title>%s</title></path>",
              formatPath(series.get(i), ticks, height, pixelsPerSecond),
              color,
              Encode.forXml(series.get(i).name())));
      if (series.size() <= COLORS.size()) {
        svg.append(
            TimelinePlot.formatElement(
                "<text x='%d' y='-8' text-anchor='end' fill='%s'>%s</text>",
                width - (series.size() - 1 - i) * LEGEND_ENTRY_WIDTH,
                color,
                Encode.forXml(series.get(i).name())));
      }
    }
    return svg.toString();
  }

  private String formatPath(Series line, List<Double> ticks, int height, double pixelsPerSecond) {
    StringBuilder path = new StringBuilder();
    boolean connected = false;
    for (Point point : line.points()) {
      if (!Double.isNaN(point.value())) {
        path.append(
            String.format(
                Locale.ROOT,
                "%s%.1f %.1f",
                connected ? "L" : "M",
                point.seconds() * pixelsPerSecond,
                height * computeDepth(point.value(), ticks)));
      }
      connected = !Double.isNaN(point.value());
    }
    return path.toString();
  }

  private List<Double> computeTicks() {
    double[] values =
        series.stream()
            .flatMap(line -> line.points().stream())
            .mapToDouble(Point::value)
            .filter(value -> value > 0)
            .sorted()
            .toArray();
    double min = values.length == 0 ? 1 : values[0];
    double max = values.length == 0 ? 1 : values[values.length - 1];
    int maxExponent = (int) Math.floor(Math.log10(max));
    if (scale == Scale.LOGARITHMIC) {
      return IntStream.rangeClosed((int) Math.floor(Math.log10(min)), maxExponent + 1)
          .mapToObj(exponent -> Math.pow(10, exponent))
          .toList();
    }
    double magnitude = Math.pow(10, maxExponent);
    double step = magnitude * (max / magnitude > 5 ? 2 : max / magnitude > 2.5 ? 1 : 0.5);
    return IntStream.rangeClosed(0, (int) Math.ceil(max / step)).mapToObj(i -> i * step).toList();
  }

  /** Returns 0 for the highest tick and 1 for the lowest. */
  private double computeDepth(double value, List<Double> ticks) {
    double bottom = ticks.getFirst();
    double top = ticks.getLast();
    return scale == Scale.LOGARITHMIC
        ? Math.log(top / Math.max(value, bottom)) / Math.log(top / bottom)
        : 1 - value / top;
  }
}
