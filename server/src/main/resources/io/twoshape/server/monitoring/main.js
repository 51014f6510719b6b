import { renderCharts } from "./chart.js";
import { setContent } from "./dom.js";
import { formatTime } from "./format.js";
import {
  renderGates,
  renderOverview,
  renderStragglers,
  renderSummary,
  renderTimeline,
  renderWork,
} from "./panels.js";
import { renderShardTable } from "./shards.js";
import { renderSite } from "./sites.js";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 5000;
const CHART_SPAN_MILLIS = 600_000;
const TOKEN_KEY = "token";

const main = document.querySelector("main");
const loginForm = document.getElementById("login");
let state = null;

// The page keeps its own samples, because a new control leader starts with none.
let samples = [];

/** Moves the token out of the address bar, where a shared screen would show it. */
function storeFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get(TOKEN_KEY);
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", location.pathname);
  }
}

async function fetchState() {
  const token = encodeURI(sessionStorage.getItem(TOKEN_KEY) ?? "");
  try {
    const response = await fetch(`v1/dashboard?after=${samples.at(-1)?.time_millis ?? 0}`, {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    return { statusCode: response.status, body: await response.json() };
  } catch {
    return { statusCode: 0, body: { message: "this control node does not answer" } };
  }
}

async function refreshPage() {
  const { statusCode, body } = await fetchState();
  if (statusCode === 200) {
    state = body;
    const startMillis = state.status.time_millis - CHART_SPAN_MILLIS;
    samples = [...samples, ...state.samples].filter((sample) => sample.time_millis >= startMillis);
    const [tone, text] = describeService(state);
    showConnection(tone, `${text} · control leader ${state.status.control_leader_id}`);
  } else if (statusCode === 401) {
    state = null;
    showConnection(
      "warning",
      sessionStorage.getItem(TOKEN_KEY) ? "Token refused" : "Token required",
    );
  } else {
    const prefix = state ? `Stale since ${formatTime(state.status.time_millis)}` : "No data";
    showConnection("error", `${prefix}: ${body.message}`);
  }
  loginForm.hidden = statusCode !== 401;
  main.hidden = state === null;
  main.classList.toggle("stale", statusCode !== 200);
  renderState();
}

function countStoppedShards({ status, shards }) {
  return shards.filter((cell) => cell.site === status.primary_site && cell.state === "no-leader")
    .length;
}

function describeService({ status, shards }) {
  const stoppedCount = countStoppedShards({ status, shards });
  if (status.sealed) {
    return ["warning", "Writes paused for a cutover"];
  }
  if (stoppedCount > 0) {
    return ["error", `Primary shards without a leader: ${stoppedCount}`];
  }
  return status.active ? ["healthy", "Live"] : ["warning", `Epoch ${status.epoch} pending`];
}

function showConnection(tone, text) {
  document.getElementById("connection").className = `badge ${tone}`;
  setContent("connection", text);
}

function renderState() {
  if (state === null) {
    return;
  }
  const { status } = state;
  document.title = `${status.phase} · twoshape`;
  renderOverview(status);
  renderSummary(status, samples.at(-1), countStoppedShards(state));
  renderCharts(state, samples);
  renderSite(state, "a");
  renderSite(state, "b");
  renderWork(status.work);
  renderGates(status);
  renderStragglers(status);
  renderTimeline(state.epochs);
  renderShardTable(status);
}

function pollState() {
  refreshPage().finally(() => setTimeout(pollState, POLL_INTERVAL_MILLIS));
}

loginForm.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, document.getElementById("token").value.trim());
  loginForm.reset();
});
addEventListener("hashchange", storeFragmentToken);
addEventListener("resize", renderState);
storeFragmentToken();
pollState();
