import { createNote, createTable, setContent } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";

const UNKNOWN = -1;
const NO_VALUE = "–";
const ROW_COUNT_MAX = 500;

const formatSeconds = (seconds) => formatDuration(seconds * 1000);

// Each column has a heading, the value in a row, and its format.
const PROGRESS_COLUMNS = [
  ["Shard", (row) => row.shard, String],
  ["Lag", (row) => row.lag_millis, formatDuration],
  ["Task", (row) => row.task?.name, String],
  ["Progress", (row) => row.task?.progress, formatPercentage],
  ["Time left", (row) => row.task?.progress.eta_seconds, formatSeconds],
];
const DATABASE_COLUMNS = [
  ["Writes, rows/s", (row) => row.rows_written_per_second, formatCount],
  ["Reads, rows/s", (row) => row.rows_read_per_second, formatCount],
  ["Retained WAL", (row) => row.retained_wal_bytes, formatBytes],
  ["Slot lost after", (row) => row.remaining_wal_seconds, formatSeconds],
];

export function renderShardTable({ shard_progress: shards, databases, primary_site: site }) {
  const columns = [...PROGRESS_COLUMNS, ...(databases.length > 0 ? DATABASE_COLUMNS : [])];
  const databasesByShard = new Map(
    databases.filter((each) => each.site === site).map((each) => [each.shard, each]),
  );
  const rows = shards
    .toSorted((left, right) => !left.task - !right.task)
    .slice(0, ROW_COUNT_MAX)
    .map((shard) => ({ ...databasesByShard.get(shard.shard), ...shard }))
    .map((row) => columns.map(([, getValue, format]) => formatCell(getValue(row), format)));
  const headings = columns.map(([heading]) => heading);
  setContent(
    "shard-table",
    rows.length === 0 ? createNote("No shard has reported.") : createTable(headings, rows),
  );
}

function formatCell(value, format) {
  return (value ?? UNKNOWN) === UNKNOWN ? NO_VALUE : format(value);
}

/** The total is an estimate, so a running task stays below 100%. */
function formatPercentage({ completed_count: completedCount, total_count: totalCount }) {
  return `${Math.min(99, Math.floor((100 * completedCount) / Math.max(1, totalCount)))}%`;
}
