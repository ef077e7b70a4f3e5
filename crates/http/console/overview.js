// The cluster's health, and production's latency beside the traffic of forks.

import { addTimeout, callApi, pollWhileVisible } from "./api.js";
import { ChartGroup } from "./chart.js";
import { createErrorNotice, createMeter, createTable, html, setChildren } from "./dom.js";
import { formatBytes, formatCount, formatLatency, formatQuantity, formatRate } from "./format.js";
import { createLinkCard } from "./links.js";
import { rememberNodes } from "./nodes.js";

const POLL_INTERVAL_MS = 2000;
/** Above the time for which a node searches for the controller. */
const POLL_TIMEOUT_MS = 6000;
const HISTORY_MS = 300_000;
/** A slow node can still add to the newest samples, so they are fetched again. */
const OVERLAP_MS = 10_000;
const HEALTH_TONES = { healthy: "good", degraded: "warning", unavailable: "bad" };

const getRate = (field) => (sample) => (sample[field] * 1000) / sample.interval_ms;

const LATENCY_CHART = {
  title: "Production latency",
  note: "Append to acknowledgement",
  format: formatLatency,
  minStep: 250,
  series: [
    { label: "p99", color: "production", getValue: (sample) => sample.production_append_p99_us },
    { label: "p50", color: "secondary", getValue: (sample) => sample.production_append_p50_us },
  ],
};

const FORK_CHART = {
  title: "Fork traffic",
  note: "All work of forks and agents",
  format: formatRate,
  minStep: 1000,
  series: [
    { label: "Replay", color: "fork", getValue: getRate("fork_fetched_bytes") },
    { label: "Appends", color: "secondary", getValue: getRate("fork_appended_bytes") },
  ],
};

/** A sample that is fetched again lacks the traffic of a node that has died since. */
function selectFullerSample(sample, known) {
  return sample.node_count < known?.node_count ? known : sample;
}

function createHeading(status, samples) {
  const nodes = [...status.nodes, ...status.replay_nodes];
  const liveCount = nodes.filter((node) => node.is_alive).length;
  const facts = [
    `${liveCount} of ${formatQuantity(nodes.length, "node")} up`,
    formatQuantity(status.shards.length, "shard"),
    formatQuantity(status.topic_count, "topic"),
  ];
  const tone = HEALTH_TONES[status.health];
  const problemTone = status.health === "healthy" ? "warning" : tone;
  const health = html(`span.badge.health.${tone}`, {}, html("i.dot"), status.health);
  return [
    html(
      "div.title",
      {},
      html("h1", {}, status.cluster_id),
      health,
      html("span.muted", {}, facts.join(" · ")),
    ),
    status.problems.map((problem) => html(`div.notice.${problemTone}`, {}, problem)),
    samples.slice(0, -1).some((sample) => sample.node_count < status.nodes.length) &&
      html("p.muted", {}, "The charts lack the traffic of nodes that are down or have restarted."),
  ];
}

function createUnknownHeading(clusterId) {
  const health = html("span.badge.health", {}, html("i.dot"), "unknown");
  return html("div.title", {}, html("h1", {}, clusterId), health);
}

function createTiles(status, samples) {
  const [last, recent] = [samples.at(-1), samples.slice(-30)];
  const formatLast = (field) => (last ? formatRate(getRate(field)(last)) : "–");
  const createdCount = recent.reduce((sum, sample) => sum + sample.created_fork_count, 0);
  // A node that has never reported has no figures.
  const sumPrefix = status.nodes.every((node) => node.release) ? "" : "≥ ";
  const sumNodes = (field) =>
    sumPrefix + formatBytes(status.nodes.reduce((sum, node) => sum + node[field], 0));
  const latency = last?.production_append_p99_us;
  const tiles = [
    ["production", "Append p99", latency ? formatLatency(latency) : "–", "Synced on a majority"],
    [
      "production",
      "Ingest",
      formatLast("production_appended_bytes"),
      `${formatLast("production_fetched_bytes")} delivered`,
    ],
    [
      "fork",
      "Live forks",
      status.fork_count === null ? "Unknown" : formatCount(status.fork_count),
      `${formatCount(createdCount)} created in the last minute`,
    ],
    [
      "fork",
      "Replay",
      formatLast("fork_fetched_bytes"),
      `${formatLast("fork_appended_bytes")} appended`,
    ],
    [
      "fork",
      "Held by forks",
      sumNodes("fork_held_bytes"),
      `of ${sumNodes("disk_used_bytes")} on disk`,
    ],
  ];
  return tiles.map(([color, label, value, note]) =>
    html(
      "div.card.tile",
      {},
      html("span.muted", {}, html(`i.dot.${color}`), label),
      html("b", {}, value),
      html("small.muted", {}, note),
    ),
  );
}

function createIdentityCells(node, badge) {
  return [
    [
      html(`i.dot.${node.is_alive ? "good" : "bad"}`),
      `Node ${node.node_id}`,
      !node.is_alive && html("span.badge.bad", {}, "down"),
      badge && html("span.badge", {}, badge),
    ],
    html("code", {}, node.kafka_address, node.rack && ` · ${node.rack}`),
  ];
}

function createNodeTable(status) {
  const maxBytes = Math.max(1, ...status.nodes.map((node) => node.disk_used_bytes));
  const createDiskCells = (node) => [
    [
      formatBytes(node.disk_used_bytes),
      createMeter(node.disk_used_bytes / maxBytes, "Relative to the fullest node"),
    ],
    formatBytes(node.fork_held_bytes),
  ];
  const createCells = (node) => [
    ...createIdentityCells(node, node.node_id === status.controller_leader && "controller"),
    `${node.leader_count} of ${node.replica_count}`,
    ...(node.release ? createDiskCells(node) : ["Unknown", "Unknown"]),
  ];
  const headings = ["Node", "Address", "Leads>", "Disk>", "Held by forks>"];
  return [html("h2", {}, "Nodes"), createTable(headings, status.nodes.map(createCells))];
}

function createReplayNodeCard({ replay_nodes }) {
  const createStatisticsCells = ({ cache_bytes, hit_bytes, miss_bytes, waiting_replay_count }) => [
    formatBytes(cache_bytes),
    hit_bytes + miss_bytes ? `${Math.floor((100 * hit_bytes) / (hit_bytes + miss_bytes))}%` : "–",
    formatCount(waiting_replay_count),
  ];
  const createCells = (node) => [
    ...createIdentityCells(node, node.state !== "active" && node.state),
    ...(node.statistics ? createStatisticsCells(node.statistics) : Array(3).fill("Unknown")),
  ];
  const headings = ["Node", "Address", "Cache>", "Hit rate>", "Backlog>"];
  const table = createTable(headings, replay_nodes.map(createCells));
  return html("section.card.scroll", {}, html("h2", {}, "Replay nodes"), table);
}

function createShardGrid({ shards }) {
  const getTone = ({ leader, replicas, in_sync_replicas }) => {
    if (leader === null) return "bad";
    return in_sync_replicas.length < replicas.length ? "warning" : "good";
  };
  const createCell = (shard) => {
    const title = `Shard ${shard.shard_id}: replicas ${shard.replicas}, in sync ${shard.in_sync_replicas}`;
    return html(`span.${getTone(shard)}`, { title }, shard.leader ?? "?");
  };
  const createCount = ([tone, label]) => {
    const count = shards.filter((shard) => getTone(shard) === tone).length;
    return html("span", {}, html(`i.dot.${tone}`), label, html("b", {}, count));
  };
  const labels = Object.entries({ good: "In sync", warning: "Lagging", bad: "No leader" });
  return [
    html("h2", {}, "Shards and their leaders"),
    html("div.shards", {}, shards.map(createCell)),
    html("div.legend", {}, labels.map(createCount)),
  ];
}

export function showOverview(main, _parameters, viewSignal) {
  const charts = new ChartGroup();
  const [notice, heading, tiles] = [html("div"), html("div.stack"), html("div.tiles")];
  const [nodes, shards] = [html("section.card.scroll"), html("section.card.stack")];
  const chartRow = html(
    "div.columns",
    {},
    [LATENCY_CHART, FORK_CHART].map((chart) => charts.createChart(chart)),
  );
  const [links, topology] = [html("div"), html("div.columns.uneven")];
  setChildren(main, notice, heading, tiles, chartRow, links, topology);
  addEventListener("resize", () => charts.draw(), { signal: viewSignal });

  let [samples, clusterId] = [[], "Cluster"];
  pollWhileVisible(viewSignal, POLL_INTERVAL_MS, async () => {
    const signal = addTimeout(viewSignal, POLL_TIMEOUT_MS);
    try {
      const afterMs = (samples.at(-1)?.time_ms ?? OVERLAP_MS) - OVERLAP_MS;
      const [status, traffic] = await Promise.all([
        callApi(["cluster"], { signal }),
        callApi(["cluster", "traffic"], { query: { after_ms: afterMs }, signal }),
      ]);
      const knownSamples = new Map(samples.map((sample) => [sample.time_ms, sample]));
      const added = traffic.samples.map((sample) => ({
        ...selectFullerSample(sample, knownSamples.get(sample.time_ms)),
        interval_ms: traffic.interval_ms,
      }));
      const startMs = (added.at(-1)?.time_ms ?? afterMs) - HISTORY_MS;
      samples = samples
        .filter(({ time_ms }) => time_ms > startMs && time_ms <= afterMs)
        .concat(added);
      rememberNodes(status);
      setChildren(notice);
      setChildren(heading, createHeading(status, samples));
      setChildren(tiles, createTiles(status, samples));
      setChildren(nodes, createNodeTable(status));
      setChildren(shards, createShardGrid(status));
      const replayNodes = status.replay_nodes.length > 0 && createReplayNodeCard(status);
      setChildren(topology, nodes, shards, replayNodes);
      setChildren(links, status.links.length > 0 && createLinkCard(status));
      charts.setSamples(samples);
      clusterId = status.cluster_id;
    } catch (error) {
      setChildren(notice, createErrorNotice(error));
      setChildren(heading, createUnknownHeading(clusterId));
      setChildren(tiles);
      setChildren(links);
      setChildren(topology);
    }
  });
}
