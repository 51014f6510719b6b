import { createLegend, createNote, createSvgElement, setContent } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

const HEIGHT = 168;
const MARGIN = { left: 48, right: 8, top: 18, bottom: 20 };
const SPAN_MILLIS_MIN = 30_000;
const SAMPLE_GAP_MILLIS_MAX = 5000;
const LABEL_SPACING_MIN = 22;
const SERIES_COLOR_COUNT = 4;
const RATE_AXIS = {
  formatValue: formatCount,
  computeTicks: computeLinearTicks,
  projectValue: (value) => value,
};

// Logarithmic from 1 ms, so that one spike does not flatten the normal range.
const DURATION_AXIS = {
  formatValue: formatDuration,
  computeTicks: computeLogarithmicTicks,
  projectValue: (millis) => Math.log10(Math.max(1, millis)),
};

export function renderCharts({ status, epochs }, samples) {
  const end = status.time_millis;
  const start = Math.min(samples[0]?.time_millis ?? end, end - SPAN_MILLIS_MIN);
  const epochChanges = epochs.filter((entry) => entry.time_millis >= start);
  const data = { start, end, samples, epochChanges };
  renderChart("traffic", data, RATE_AXIS, listTrafficSeries(status));
  renderLatency(status, data);
  renderChart("lag", data, DURATION_AXIS, [
    { label: "lag", className: "series-1", getValue: (sample) => sample.lag_millis },
  ]);
}

function renderLatency({ databases }, data) {
  if (databases.length > 0) {
    const text = "There is no data, because applications connect to PostgreSQL directly.";
    setContent("latency", createNote(text));
    return;
  }
  renderChart("latency", data, DURATION_AXIS, [
    { label: "writes", className: "series-2", getValue: (sample) => sample.write_latency_millis },
    { label: "reads", className: "series-3", getValue: (sample) => sample.read_latency_millis },
  ]);
}

function listTrafficSeries({ traffic, databases }) {
  // PostgreSQL counts rows, and not requests by shape.
  if (databases.length > 0) {
    return [
      { label: "rows written", className: "series-2", getValue: ({ rows }) => rows.writes },
      { label: "rows read", className: "series-3", getValue: ({ rows }) => rows.reads },
    ];
  }
  const getLabel = ({ table, shape }) => `${table} ${shape}`;
  const sumRates = (rates, getRate) =>
    Math.round(rates.reduce((sum, rate) => sum + getRate(rate), 0));
  const series = traffic.shapes
    .map(getLabel)
    .sort()
    .map((label, index) => ({
      label,
      className: `series-${index % SERIES_COLOR_COUNT}`,
      getValue: ({ shapes }) =>
        sumRates(shapes, (rate) => (getLabel(rate) === label ? rate.reads + rate.writes : 0)),
    }));
  const getRefusalRate = ({ shapes }) => sumRates(shapes, (rate) => rate.refusals);
  return traffic.shapes.some((shape) => shape.refused_count > 0)
    ? [...series, { label: "refused", className: "error", getValue: getRefusalRate }]
    : series;
}

function renderChart(id, { start, end, samples, epochChanges }, axis, series) {
  const { formatValue, computeTicks, projectValue } = axis;
  const width = document.getElementById(id).clientWidth;
  const ticks = computeTicks(
    Math.max(4, ...series.flatMap(({ getValue }) => samples.map(getValue))),
  );
  const scale = {
    toX: (time) =>
      MARGIN.left + ((time - start) / (end - start)) * (width - MARGIN.left - MARGIN.right),
    toY: (value) =>
      HEIGHT -
      MARGIN.bottom -
      (projectValue(value) / projectValue(ticks.at(-1))) * (HEIGHT - MARGIN.top - MARGIN.bottom),
  };
  const plot = createSvgElement(
    "svg",
    { width, height: HEIGHT, role: "img", "aria-label": `Chart of ${id} over time` },
    ...ticks.flatMap((tick) => [
      createPath("grid", `M${MARGIN.left} ${scale.toY(tick)}H${scale.toX(end)}`),
      createLabel(MARGIN.left - 7, scale.toY(tick) + 4, "end", formatValue(tick)),
    ]),
    ...Object.entries({ start, middle: (start + end) / 2, end }).map(([anchor, time]) =>
      createLabel(scale.toX(time), HEIGHT - 4, anchor, formatTime(time)),
    ),
    ...createEpochMarkers(epochChanges, scale),
    ...series.map(({ className, getValue }) =>
      createPath(`line ${className}`, traceLine(samples, getValue, scale)),
    ),
  );
  const legendItems = series.map(({ className, label, getValue }) => {
    const value = samples.length === 0 ? null : getValue(samples.at(-1));
    return { className, label, value: value === null ? "no data" : formatValue(value) };
  });
  setContent(id, plot, createLegend(legendItems));
}

/** Returns at most five round values, from 0 to at least `valueMax`. */
function computeLinearTicks(valueMax) {
  const magnitude = 10 ** Math.floor(Math.log10(valueMax / 4));
  const step = [1, 2, 5, 10]
    .map((factor) => factor * magnitude)
    .find((size) => size * 4 >= valueMax);
  return Array.from({ length: Math.ceil(valueMax / step) + 1 }, (_, index) => index * step);
}

function computeLogarithmicTicks(valueMax) {
  return Array.from({ length: Math.ceil(Math.log10(valueMax)) + 1 }, (_, index) => 10 ** index);
}

function createEpochMarkers(epochChanges, scale) {
  const markers = [];
  let labelX = Infinity;
  for (const entry of epochChanges.toReversed()) {
    const x = scale.toX(entry.time_millis);
    markers.push(createPath("marker", `M${x} ${MARGIN.top - 4}V${scale.toY(0)}`));
    if (labelX - x >= LABEL_SPACING_MIN) {
      markers.push(createLabel(x, 10, "middle", `e${entry.epoch.number}`));
      labelX = x;
    }
  }
  return markers;
}

function traceLine(samples, getValue, scale) {
  const known = samples.filter((sample) => getValue(sample) !== null);
  const commands = known.map((sample, index) => {
    const connected =
      index > 0 && sample.time_millis - known[index - 1].time_millis <= SAMPLE_GAP_MILLIS_MAX;
    // The zero-length segment makes an isolated sample visible as a dot.
    return `${connected ? "L" : "M"}${scale.toX(sample.time_millis)} ${scale.toY(getValue(sample))}h0`;
  });
  return commands.join("");
}

function createPath(className, commands) {
  return createSvgElement("path", { class: className, d: commands });
}

function createLabel(x, y, anchor, text) {
  return createSvgElement("text", { x, y, "text-anchor": anchor }, text);
}
