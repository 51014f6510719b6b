import { createBadge, createElement, createLegend, createNote, setContent } from "./dom.js";
import { formatSite } from "./format.js";

const SHARD_STATES = ["healthy", "scanning", "copying", "lagging", "degraded", "no-leader"];

export function renderSite({ status, shards }, site) {
  const nodes = status.nodes.filter(({ node }) => node.site === site);
  if (nodes.length === 0) {
    const heading = createElement("h2", {}, formatSite(site), createBadge("not in use", "neutral"));
    setContent(`site-${site}`, heading, createNote("The cluster has no node at this site."));
    return;
  }
  // Only the sender reports a copy, but the receiver is the one that lacks rows.
  const copyingShards = new Set(
    shards.filter(({ state }) => state === "copying").map(({ shard }) => shard),
  );
  const cells = shards
    .filter((cell) => cell.site === site)
    .map((cell) =>
      cell.state === "healthy" && copyingShards.has(cell.shard)
        ? { ...cell, state: "copying" }
        : cell,
    );
  const primary = status.primary_site === site;
  const inUse = primary || status.replicating;
  const grid = createElement(
    "div",
    { class: inUse ? "shards" : "shards unused" },
    ...cells.map(createCell),
  );
  grid.style.setProperty("--column-count", Math.max(16, 2 * Math.ceil(Math.sqrt(cells.length))));
  const legendItems = SHARD_STATES.map((state) => ({
    className: state,
    label: state.replace("-", " "),
    value: cells.filter((cell) => cell.state === state).length,
  }));
  const badge = primary
    ? createBadge(status.sealed ? "sealed" : "primary", status.sealed ? "warning" : "accent")
    : createBadge(inUse ? "standby" : "not in use", "neutral");
  setContent(
    `site-${site}`,
    createElement("h2", {}, formatSite(site), badge),
    grid,
    createLegend(legendItems.filter((item) => item.value > 0)),
    createNote(describeNodes(nodes)),
  );
}

function createCell(cell) {
  const detail =
    cell.state === "no-leader" || cell.replica_count === 0
      ? cell.state.replace("-", " ")
      : `${cell.state}, led by node ${cell.leader_id}, ` +
        `${cell.healthy_replica_count} of ${cell.replica_count} replicas healthy`;
  return createElement("i", { class: cell.state, title: `Shard ${cell.shard}: ${detail}` });
}

function describeNodes(nodes) {
  const downIds = nodes.filter(({ live }) => !live).map(({ node }) => node.id);
  const summary = `${nodes.length - downIds.length} of ${nodes.length} nodes up`;
  return downIds.length === 0 || downIds.length === nodes.length
    ? summary
    : `${summary}; down: ${downIds.join(", ")}`;
}
