import { fetchJson } from "./api.js";
import { showChart } from "./chart.js";
import { getElement, showTable } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

/**
 * @typedef {{id: number, address: string, state: string, controller_leader: boolean, segment_count: number,
 *   untiered_bytes: number}} ClusterNode
 * @typedef {{controller_available: boolean, container_count: number, ready_container_count: number,
 *   under_replicated_extent_count: number, awaited: string[], nodes: ClusterNode[]}} Cluster
 * @typedef {{id: number, event_count: number, appended_bytes: number, commit_counts: number[], tiering_lag_us: number,
 *   journal_capacity_bytes: number, journal_free_bytes: number}} ContainerLoad
 * @typedef {{time: string, commit_bounds_us: number[], containers: ContainerLoad[]}} Load
 */

const MAX_SAMPLE_COUNT = 150;

/** @type {{time: number, eventRate: number, byteRate: number, latencies: number[]}[]} */
const samples = [];

/** @type {Load | null} */
let previousLoad = null;

export async function refreshCluster() {
  /** @type {[Cluster, Load]} */
  const [cluster, load] = await Promise.all([fetchJson("v1/cluster"), fetchJson("v1/cluster/load")]);
  showHealth(findProblem(cluster));
  showTable(
    "nodes",
    ["Id", "Address", "State", "Segments", "Untiered"],
    cluster.nodes.map((node) => [
      node.id,
      node.address,
      node.state + (node.controller_leader ? ", leader" : ""),
      node.segment_count,
      formatBytes(node.untiered_bytes),
    ]),
  );
  getElement("cluster-summary").textContent = [describeJournal(load), ...cluster.awaited].join("\n");
  if (previousLoad !== null) {
    samples.push(computeSample(previousLoad, load));
    samples.splice(0, samples.length - MAX_SAMPLE_COUNT);
  }
  previousLoad = load;
  showSamples();
}

/** @param {string | null} problem */
export function showHealth(problem) {
  getElement("health").textContent = problem ?? "healthy";
  getElement("health").classList.toggle("healthy", problem === null);
}

/** @param {Cluster} cluster */
function findProblem(cluster) {
  const downCount = cluster.nodes.filter((node) => node.state === "down").length;
  const unreadyCount = cluster.container_count - cluster.ready_container_count;
  const extentCount = cluster.under_replicated_extent_count;
  const problems = [
    cluster.controller_available ? "" : "no controller leader",
    downCount > 0 ? `nodes down: ${downCount}` : "",
    unreadyCount > 0 ? `containers unavailable: ${unreadyCount}` : "",
    extentCount > 0 ? `extents under-replicated: ${extentCount}` : "",
  ];
  return problems.filter((problem) => problem !== "").join(" · ") || null;
}

/** @param {Load} load */
function describeJournal({ containers }) {
  const usages = containers
    .filter((container) => container.journal_capacity_bytes > 0)
    .map((container) => 1 - container.journal_free_bytes / container.journal_capacity_bytes);
  const lagMicros = Math.max(0, ...containers.map((container) => container.tiering_lag_us));
  return `Fullest journal ${Math.round(100 * Math.max(0, ...usages))}% · tiering lag ${Math.round(lagMicros / 1e6)} s`;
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
