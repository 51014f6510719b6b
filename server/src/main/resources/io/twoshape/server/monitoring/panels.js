import { createBadge, createElement, createNote, createTable, setContent } from "./dom.js";
import { formatBytes, formatCount, formatDateTime, formatDuration, formatSite } from "./format.js";

const PHASES = [
  "baseline",
  "expand",
  "dual-shape",
  "backfill",
  "read-flip",
  "site-cutover",
  "contract",
];
const UNKNOWN = -1;
const WHOLE_DATABASE = "(all)";
const STRAGGLER_ROW_COUNT_MAX = 500;

export function renderOverview(status) {
  setContent("migration", ...describeMigration(status.migration));
  setContent("problems", ...status.problems.map((problem) => createElement("li", {}, problem)));
  const currentIndex = PHASES.indexOf(status.phase);
  const steps = PHASES.map((phase, index) =>
    createElement(
      "li",
      { class: index < currentIndex ? "done" : "", "aria-current": index === currentIndex },
      phase,
    ),
  );
  setContent("phases", ...steps);
}

// PostgreSQL's servers count rows, and the row store counts requests.
function describeRate(status, sample, requestField, rowField) {
  const countsRows = status.databases.length > 0;
  const rates = countsRows
    ? status.databases.filter(({ site }) => site === status.primary_site).map((db) => db[rowField])
    : sample?.shapes.map((rate) => rate[requestField]);
  return rates?.every(Number.isFinite)
    ? [
        formatCount(Math.round(rates.reduce((sum, rate) => sum + rate, 0))),
        countsRows ? "rows per second" : "per second",
      ]
    : ["no data", ""];
}

export function renderSummary(status, sample, stoppedShardCount) {
  const { switches, work } = status;
  const figures = [
    ["Epoch", status.epoch, status.active ? "active" : "pending"],
    ["Primary", formatSite(status.primary_site), describeReplication(status)],
    ["Writes", ...describeRate(status, sample, "writes", "rows_written_per_second")],
    ["Reads", ...describeRate(status, sample, "reads", "rows_read_per_second")],
    stoppedShardCount > 0
      ? ["Rows", "unknown", "shards are down"]
      : ["Rows", formatCount(work.row_count), `~${formatBytes(work.estimated_bytes)}`],
    ["Cutovers", switches.completed_count, `${switches.aborted_count} aborted`],
  ];
  const createFigure = ([name, value, detail]) =>
    createElement(
      "div",
      {},
      createElement("dt", {}, name),
      createElement("dd", {}, createElement("b", {}, value), createElement("small", {}, detail)),
    );
  setContent("summary", ...figures.map(createFigure));
}

export function renderWork(work) {
  const notes = [
    work.paused
      ? "Paused by an operator."
      : work.throttle_reason && `Throttled: ${work.throttle_reason}.`,
    work.rows_per_second_max > 0 && `Limited to ${formatCount(work.rows_per_second_max)} rows/s.`,
    work.priority === "speed" && "Speed has priority over request latency.",
    work.lost_race_count > 0 &&
      `Rows that a client wrote first: ${formatCount(work.lost_race_count)}.`,
    work.unparsed_count > 0 && `Unparsed rows: ${formatCount(work.unparsed_count)}.`,
    work.lossy_count > 0 && `Lossy rows: ${formatCount(work.lossy_count)}.`,
  ];
  setContent(
    "work",
    ...createProgress("Site copy", work.copy, formatBytes),
    ...createProgress("Backfill", work.backfill, formatCount),
    ...createProgress("Verification", work.verification, formatCount),
    ...createProgress("Purge", work.purge, formatCount),
    createNote(notes.filter(Boolean).join(" ")),
  );
}

export function renderGates({ next_step: step, goal }) {
  setContent("next-step", step ? `${goal ? "requested" : "next"}: ${step.description}` : "");
  const gates = (step?.gates ?? []).toSorted((left, right) => left.open - right.open);
  const rows = gates.map((gate) => [
    gate.open ? createBadge("open", "healthy") : createBadge("closed", "warning"),
    createElement(
      "span",
      {},
      createElement("b", {}, gate.name),
      " ",
      createElement("small", {}, gate.reason),
    ),
  ]);
  renderTable(
    "gates",
    ["State", "Gate"],
    rows,
    step ? "This step has no gate." : "There is no next step.",
  );
}

export function renderStragglers({ migration, app_servers: usages }) {
  if (!migration || migration.source_shape === migration.target_shape) {
    setContent("straggler-count", "");
    setContent("stragglers", createNote("No shape is being retired."));
    return;
  }
  const stragglers = usages
    .filter((usage) =>
      migration.tables.some(
        ({ table, source_shape: shape }) => usage.table === table && usage.shape === shape,
      ),
    )
    .map((usage) => ({ ...usage, idleSeconds: Math.floor(usage.idle_millis / 1000) }))
    .sort(
      (left, right) =>
        left.idleSeconds - right.idleSeconds ||
        left.client_name.localeCompare(right.client_name, "en", { numeric: true }),
    );
  const rows = stragglers
    .slice(0, STRAGGLER_ROW_COUNT_MAX)
    .map((usage) => [
      createElement("span", { title: usage.client_name }, usage.client_name),
      usage.idleSeconds === 0 ? "now" : `${formatDuration(usage.idleSeconds * 1000)} ago`,
      ...[usage.read_count, usage.write_count, usage.refused_count].map(formatCount),
    ]);
  setContent(
    "straggler-count",
    `app servers seen using ${migration.source_shape}: ${stragglers.length}`,
  );
  const headings = ["App server", "Last seen", "Reads", "Writes", "Refused"];
  renderTable("stragglers", headings, rows, "No app server is known to use the old shape.");
}

export function renderTimeline(epochs) {
  const rows = epochs
    .toReversed()
    .map((entry) => [
      createElement("b", {}, entry.epoch.number),
      formatDateTime(entry.time_millis),
      createElement(
        "span",
        {},
        entry.action,
        " ",
        createElement("small", {}, `by ${entry.operator}`),
      ),
    ]);
  renderTable("timeline", ["Epoch", "Time", "Action"], rows, "Nothing has happened yet.");
}

function renderTable(id, headings, rows, emptyText) {
  setContent(id, rows.length === 0 ? createNote(emptyText) : createTable(headings, rows));
}

function describeMigration(migration) {
  if (!migration) {
    return ["No migration"];
  }
  const { source_shape: source, target_shape: target } = migration;
  const details = [
    ...migration.tables.map((each) =>
      source === target
        ? each.table.replace(WHOLE_DATABASE, "whole database")
        : `${each.table} ${each.source_shape} → ${each.target_shape}`,
    ),
    migration.target_site && `to ${formatSite(migration.target_site)}`,
    migration.old_shape_disabled && `${source} disabled`,
    migration.finished && "finished",
    migration.cleanup_due && "cleanup due",
  ];
  return [createElement("b", {}, migration.plan_name), ` · ${details.filter(Boolean).join(" · ")}`];
}

function describeReplication(status) {
  if (!status.replicating) {
    return "no standby";
  }
  return `lag ${status.lag_millis === UNKNOWN ? "unknown" : formatDuration(status.lag_millis)}`;
}

function createProgress(name, progress, formatAmount) {
  const state = progress.state.toLowerCase();
  const fraction =
    state === "done"
      ? 1
      : Math.min(1, progress.completed_count / Math.max(1, progress.total_count));
  const eta =
    progress.eta_seconds === UNKNOWN ? "" : `, ${formatDuration(progress.eta_seconds * 1000)} left`;
  const texts = {
    running: `${Math.floor(fraction * 100)}% of ${formatAmount(progress.total_count)}${eta}`,
    done: "done",
  };
  return [
    createElement("span", {}, name),
    createElement("progress", {
      value: fraction,
      class: state === "done" ? "healthy" : "accent",
      "aria-label": name,
    }),
    createElement("small", {}, texts[state] ?? "not started"),
  ];
}
