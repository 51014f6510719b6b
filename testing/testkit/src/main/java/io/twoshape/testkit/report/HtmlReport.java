package io.twoshape.testkit.report;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.owasp.encoder.Encode;

/** Formats a report as one HTML page with no scripts and no external assets. */
public final class HtmlReport {

  private final BenchReport report;
  private final StringBuilder body = new StringBuilder();

  private HtmlReport(BenchReport report) {
    this.report = report;
  }

  public static String formatPage(BenchReport report) {
    ReportSummary summary = new ReportSummary(report);
    HtmlReport page = new HtmlReport(report);
    page.addTable(
        "Summary",
        List.of("Figure", "Value"),
        summary.getFigures().entrySet(),
        figure -> List.of(figure.getKey(), figure.getValue()));
    page.addVerdicts();
    TimelinePlot plot = new TimelinePlot(report);
    page.body
        .append("<h2>Timeline</h2>")
        .append(plot.formatOverview())
        .append("<h2>Resources</h2>")
        .append(plot.formatResources());
    page.addDetails();
    return """
      <!DOCTYPE html>
      <html lang="en">
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <title>twoshape bench: %1$s</title>
      <style>
        body { font: 14px/1.5 system-ui, sans-serif; color: #222; max-width: 1000px; margin: 2em auto; padding: 0 1em }
        table { border-collapse: collapse; width: 100%%; font-variant-numeric: tabular-nums }
        th, td { text-align: left; padding: 3px 12px 3px 0; border-bottom: 1px solid #e4e4e4; white-space: pre-wrap }
        .passed, .failed { font-weight: bold; padding: .6em 1em; border-radius: 4px }
        .passed { background: #dff3e3 }
        .failed { background: #fbdede }
      </style>
      <h1>twoshape bench: %1$s</h1>
      <p class="%2$s">%3$s</p>
      %4$s
      </html>
      """
        .formatted(
            Encode.forHtml(report.parameters().scenario()),
            report.passed() ? "passed" : "failed",
            Encode.forHtml(summary.formatResult()),
            page.body);
  }

  private void addVerdicts() {
    addTable(
        "Promises",
        List.of("Promise", "Verdict", "Evidence"),
        report.check().results(),
        result ->
            List.of(
                result.promise() + " " + result.promise().getTitle(),
                result.verdict(),
                result.evidence()));
    addTable(
        "Violations",
        List.of("Kind", "Promises", "Explanation"),
        report.check().selectExamples(),
        violation -> List.of(violation.kind(), violation.promises(), violation.explanation()));
  }

  private void addDetails() {
    addTable(
        "Switches",
        List.of(
            "At (s)",
            "To site",
            "Completed",
            "Seals",
            "Gate wait (ms)",
            "Write pause (ms)",
            "Read pause (ms)"),
        report.switches(),
        entry ->
            List.of(
                entry.window().interval().startSeconds(),
                entry.targetSite(),
                entry.completed(),
                entry.sealCount(),
                entry.gateWaitMs(),
                entry.window().writePauseMs(),
                entry.window().readPauseMs()));
    addTable(
        "Control windows",
        List.of("At (s)", "Seconds", "Slowest write (ms)", "Slowest read (ms)"),
        report.controlWindows(),
        window ->
            List.of(
                window.interval().startSeconds(),
                window.interval().computeSeconds(),
                window.writePauseMs(),
                window.readPauseMs()));
    addTable(
        "Faults",
        List.of("At (s)", "Step", "Kind", "Target", "Node", "Seconds", "Inside a cutover"),
        report.faults(),
        fault ->
            List.of(
                fault.interval().startSeconds(),
                fault.step(),
                fault.kind(),
                fault.target(),
                fault.nodeId(),
                fault.interval().computeSeconds(),
                fault.insideSwitch()));
    addTable(
        "Steps",
        List.of(
            "At (s)",
            "Step",
            "Seconds",
            "Store cores",
            "Control cores",
            "Route cores",
            "Generator cores"),
        report.steps(),
        step ->
            List.of(
                step.window().interval().startSeconds(),
                step.name(),
                step.seconds(),
                step.cpuCores().store(),
                step.cpuCores().control(),
                step.cpuCores().route(),
                step.cpuCores().generator()));
    addTable(
        "Latency per window (ms)",
        List.of("From (s)", "Write p50", "Write p99", "Read p50", "Read p99", "Contains a cutover"),
        report.latency().windows(),
        window ->
            List.of(
                window.interval().startSeconds(),
                window.writes().p50Ms(),
                window.writes().p99Ms(),
                window.reads().p50Ms(),
                window.reads().p99Ms(),
                window.containsSwitch()));
  }

  private <T> void addTable(
      String title, List<String> headers, Collection<T> rows, Function<T, List<Object>> toCells) {
    if (rows.isEmpty()) {
      return;
    }
    body.append("<h2>").append(title).append("</h2>\n<table>\n");
    addRow("th", headers);
    rows.forEach(row -> addRow("td", toCells.apply(row)));
    body.append("</table>\n");
  }

  private void addRow(String tag, List<?> cells) {
    body.append("<tr>");
    for (Object cell : cells) {
      String text = cell instanceof Double number ? "%,.2f".formatted(number) : cell.toString();
      body.append("<%1$s>%2$s</%1$s>".formatted(tag, Encode.forHtml(text)));
    }
    body.append("</tr>\n");
  }
}
