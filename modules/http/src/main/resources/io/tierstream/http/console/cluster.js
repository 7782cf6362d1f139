import { ApiError, fetchJson } from "./api.js";
import { showChart } from "./chart.js";
import { createLink, getElement, showTable } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";
import { Panel } from "./panel.js";

/**
 * @typedef {{id: number, address: string, http_url: string, zone: string, state: string, controller_leader: boolean,
 *   segment_count: number | null, untiered_bytes: number | null}} ClusterNode
 * @typedef {{code: string, node_id: number | null, message: string}} Problem
 * @typedef {{healthy: boolean, problems: Problem[], awaited: string[], container_count: number,
 *   nodes: ClusterNode[]}} Cluster
 * @typedef {{id: number, event_count: number, appended_bytes: number, commit_counts: number[], tiering_lag_us: number,
 *   journal_capacity_bytes: number, journal_free_bytes: number}} ContainerLoad
 * @typedef {{time: string, commit_bounds_us: number[], containers: ContainerLoad[]}} Load
 */

const MAX_SAMPLE_COUNT = 150;

/** A status that takes longer usually waits for a quorum, so the previous one no longer holds. */
const MAX_STATUS_DELAY_MILLIS = 2000;

/** @type {{time: number, eventRate: number, byteRate: number, latencies: number[]}[]} */
const samples = [];

/** @type {Load | null} */
let previousLoad = null;

/** @type {ClusterNode[]} */
let nodes = [];

export const clusterPanel = new Panel("cluster", refreshCluster, () => {
  getElement("cluster").hidden = true;
});

/**
 * While the node that serves the page is unreachable, links to the others. The token does not follow a link.
 *
 * @param {boolean} reachable
 */
export function showReachability(reachable) {
  getElement("unreachable").hidden = reachable;
  showUnknownStatus(reachable ? "status unknown" : "node unreachable");
  if (!reachable) {
    showNodes((node) => (servesPage(node) ? "unreachable" : "unknown"));
    getElement("other-nodes").replaceChildren(
      ...nodes
        .filter((node) => hasConsole(node) && !servesPage(node))
        .map((node) => createLink(`${node.http_url}/${location.hash}`, `Open node ${node.id}`)),
    );
  }
}

/** @param {AbortSignal} signal */
async function refreshCluster(signal) {
  const cluster = await fetchStatus(signal);
  getElement("cluster").hidden = false;
  nodes = cluster.nodes;
  showNodes((node) => node.state + (node.controller_leader ? ", leader" : ""));
  const codes = new Set(cluster.problems.map((problem) => problem.code.replaceAll("_", " ")));
  showHealth(cluster.healthy ? "healthy" : [...codes].join(" · "), cluster.healthy, cluster.problems);
  /** @type {Load} */
  const load = await fetchJson("v1/cluster/load", {}, signal);
  getElement("cluster-summary").textContent = [describeJournal(load, cluster.container_count), ...cluster.awaited].join(
    "\n",
  );
  if (load.containers.length === 0) {
    getElement("throughput-now").textContent = "unknown";
    getElement("latency-now").textContent = "unknown";
    previousLoad = null;
    return;
  }
  if (previousLoad !== null) {
    samples.push(computeSample(previousLoad, load));
    samples.splice(0, samples.length - MAX_SAMPLE_COUNT);
  }
  previousLoad = load;
  showSamples();
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Cluster>}
 */
async function fetchStatus(signal) {
  const timer = setTimeout(() => signal.aborted || showUnknownStatus("status unknown"), MAX_STATUS_DELAY_MILLIS);
  try {
    return await fetchJson("v1/cluster", {}, signal);
  } catch (error) {
    const denied = error instanceof ApiError && error.status === 403;
    if (!signal.aborted) {
      showUnknownStatus(denied ? "" : "status unknown");
    }
    throw denied ? new ApiError(403, "Only the cluster's health is hidden: it needs a token with --admin '*'.") : error;
  } finally {
    clearTimeout(timer);
  }
}

/** @param {string} label */
function showUnknownStatus(label) {
  showHealth(label, false, []);
  showNodes(() => "unknown");
}

/**
 * @param {string} label
 * @param {boolean} healthy
 * @param {Problem[]} problems
 */
function showHealth(label, healthy, problems) {
  getElement("health").textContent = label;
  getElement("health").classList.toggle("healthy", healthy);
  getElement("problems").hidden = problems.length === 0;
  showTable(
    "problems",
    ["Problem", "Node", "Cause"],
    problems.map((problem) => [problem.code, problem.node_id ?? "", problem.message]),
  );
}

/** @param {(node: ClusterNode) => string} describeState */
function showNodes(describeState) {
  showTable(
    "nodes",
    ["Id", "Address", "Zone", "State", "Segments", "Untiered"],
    nodes.map((node) => [
      node.id,
      hasConsole(node) ? createLink(`${node.http_url}/${location.hash}`, node.address) : node.address,
      node.zone || "–",
      describeState(node),
      node.segment_count ?? "unknown",
      node.untiered_bytes === null ? "unknown" : formatBytes(node.untiered_bytes),
    ]),
  );
}

/** @param {ClusterNode} node */
function hasConsole(node) {
  return /^https?:\/\//.test(node.http_url);
}

/** @param {ClusterNode} node */
function servesPage(node) {
  return hasConsole(node) && new URL(node.http_url).origin === location.origin;
}

/**
 * @param {Load} load
 * @param {number} containerCount
 */
function describeJournal({ containers }, containerCount) {
  if (containers.length === 0) {
    return "Journal usage and tiering lag are unknown";
  }
  const scope =
    containers.length < containerCount ? ` · only ${containers.length} of ${containerCount} containers answered` : "";
  const usages = containers
    .filter((container) => container.journal_capacity_bytes > 0)
    .map((container) => 1 - container.journal_free_bytes / container.journal_capacity_bytes);
  const lagMicros = Math.max(0, ...containers.map((container) => container.tiering_lag_us));
  return `Fullest journal ${Math.round(100 * Math.max(0, ...usages))}% · tiering lag ${Math.round(lagMicros / 1e6)} s${scope}`;
}

/**
 * Omits a container whose counters have restarted under a new owner.
 *
 * @param {Load} previous
 * @param {Load} current
 */
function computeSample(previous, current) {
  const time = Date.parse(current.time);
  const seconds = Math.max(1, time - Date.parse(previous.time)) / 1000;
  const previousById = new Map(previous.containers.map((container) => [container.id, container]));
  let eventCount = 0;
  let byteCount = 0;
  /** @type {number[]} */
  let commitCounts = [];
  for (const container of current.containers) {
    const before = previousById.get(container.id);
    const increases = container.commit_counts.map((count, index) => count - (before?.commit_counts[index] ?? 0));
    if (before !== undefined && container.event_count >= before.event_count && Math.min(...increases) >= 0) {
      eventCount += container.event_count - before.event_count;
      byteCount += container.appended_bytes - before.appended_bytes;
      commitCounts = increases.map((count, index) => count + (commitCounts[index] ?? 0));
    }
  }
  const latencies = [0.5, 0.99].map((quantile) =>
    estimateQuantileMillis(quantile, commitCounts, current.commit_bounds_us),
  );
  return { time, eventRate: eventCount / seconds, byteRate: byteCount / seconds, latencies };
}

/**
 * Interpolates within a bucket. Beyond the last bound, the result is that bound.
 *
 * @param {number} quantile
 * @param {number[]} counts
 * @param {number[]} boundsMicros
 */
function estimateQuantileMillis(quantile, counts, boundsMicros) {
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerMicros = boundsMicros[index - 1] ?? 0;
      return (lowerMicros + (((boundsMicros[index] ?? lowerMicros) - lowerMicros) * rank) / count) / 1000;
    }
    rank -= count;
  }
  return 0;
}

function showSamples() {
  /** @param {number} millis */
  const formatMillis = (millis) => `${Number(millis.toPrecision(2))} ms`;
  showChart(
    "throughput",
    samples.map(({ time, eventRate }) => ({ time, values: [eventRate] })),
    formatCount,
  );
  showChart(
    "latency",
    samples.map(({ time, latencies }) => ({ time, values: latencies })),
    formatMillis,
  );
  const latest = samples.at(-1);
  if (latest !== undefined) {
    const [median, tail] = latest.latencies.map(formatMillis);
    getElement("throughput-now").textContent =
      `${formatCount(latest.eventRate)} events/s · ${formatBytes(latest.byteRate)}/s`;
    getElement("latency-now").textContent = latest.eventRate > 0 ? `p50 ${median} · p99 ${tail}` : "no appends";
  }
}
