import { ApiError, fetchJson, getStreamPath } from "./api.js";
import { getElement, getSelect, showTable } from "./dom.js";
import { formatBytes, formatQuantity } from "./format.js";
import { showLineage } from "./lineage.js";
import { Panel } from "./panel.js";

/**
 * @typedef {{id: string, routing: string, epoch: number, start_time?: string, active_segment_count: number,
 *   event_count: number, appended_bytes: number, stored_bytes: number, untiered_bytes: number}} Stream
 * @typedef {{name: string, topic?: string, member_count: number, lag_event_count?: number}} Group
 */

/** Dispatched on `window` when the selected name stands for another stream than before, or for none any longer. */
export const STREAM_REPLACED_EVENT = "streamreplaced";

/** @type {Stream | "absent" | "unknown"} */
let shownStream = "unknown";

export const summaryPanel = createStreamPanel("stream-summary", refreshSummary);
export const groupsPanel = createStreamPanel("groups", refreshGroups);
export const lineagePanel = createStreamPanel("lineage", refreshLineage);

export function getSelectedStream() {
  return new URLSearchParams(location.hash.slice(1)).get("stream") ?? "";
}

/** @param {string} streamName */
export function formatStreamHash(streamName) {
  return `#${new URLSearchParams({ stream: streamName })}`;
}

export function clearStream() {
  shownStream = "unknown";
  getElement("stream-title").textContent = getSelectedStream();
  for (const panel of [summaryPanel, groupsPanel, lineagePanel]) {
    panel.clear();
  }
}

/**
 * @param {string} id
 * @param {(streamPath: string, signal: AbortSignal) => Promise<void>} showContent
 */
function createStreamPanel(id, showContent) {
  return new Panel(
    id,
    async (signal) => {
      if (getSelectedStream() !== "") {
        await showContent(getStreamPath(getSelectedStream()), signal);
      }
    },
    () => getElement(id).replaceChildren(),
  );
}

/** @param {Stream | "absent"} stream */
function setShownStream(stream) {
  /** @param {Stream | string} value */
  const getIdentity = (value) => (typeof value === "string" ? value : value.id);
  const replaced = shownStream !== "unknown" && getIdentity(shownStream) !== getIdentity(stream);
  shownStream = stream;
  if (replaced) {
    dispatchEvent(new Event(STREAM_REPLACED_EVENT));
  }
}

/**
 * @param {string} streamPath
 * @param {AbortSignal} signal
 */
async function refreshSummary(streamPath, signal) {
  /** @type {Stream} */
  const stream = await fetchJson(streamPath, {}, signal).catch((error) => {
    if (error instanceof ApiError && error.status === 404) {
      setShownStream("absent");
    }
    throw error;
  });
  getElement("stream-summary").textContent = [
    `${stream.routing}, epoch ${stream.epoch}`,
    formatQuantity(stream.active_segment_count, "active segment"),
    formatQuantity(stream.event_count, "event"),
    `${formatBytes(stream.appended_bytes)} appended${stream.start_time === undefined ? "" : " (both include expired events)"}`,
    `${formatBytes(stream.stored_bytes)} stored`,
    `${formatBytes(stream.untiered_bytes)} untiered`,
  ].join(" · ");
  setShownStream(stream);
}

/**
 * Sorts by descending lag. An unknown lag comes first, since it may be the largest.
 *
 * @param {string} streamPath
 * @param {AbortSignal} signal
 */
async function refreshGroups(streamPath, signal) {
  /** @type {{groups: Group[], kafka_groups?: Group[]}} */
  const listing = await fetchJson(`${streamPath}/groups`, { lag: "true" }, signal);
  /** @param {Group} group */
  const getLag = (group) => group.lag_event_count ?? Number.MAX_VALUE;
  /** @param {Group} group */
  const describeKafkaProtocol = ({ topic }) =>
    topic === undefined || streamPath.endsWith(`/${topic}`) ? "Kafka" : `Kafka, topic ${topic}`;
  const rows = [
    ...listing.groups.map((group) => ({ group, protocol: "native" })),
    ...(listing.kafka_groups ?? []).map((group) => ({ group, protocol: describeKafkaProtocol(group) })),
  ]
    .sort((left, right) => getLag(right.group) - getLag(left.group))
    .map(({ group, protocol }) => [
      group.name,
      protocol,
      group.member_count,
      group.lag_event_count?.toLocaleString("en") ?? "unknown",
    ]);
  showTable("groups", ["Name", "Protocol", "Members", "Lag in events"], rows);
}

/**
 * @param {string} streamPath
 * @param {AbortSignal} signal
 */
async function refreshLineage(streamPath, signal) {
  const periodSeconds = getSelect("period").value;
  /** @type {import("./lineage.js").Lineage} */
  const lineage = await fetchJson(`${streamPath}/segments`, { from: periodSeconds && `${periodSeconds}s` }, signal);
  const retainedTime = typeof shownStream === "string" ? undefined : shownStream.start_time;
  const periodStartTime = Date.parse(lineage.time) - Number(periodSeconds || Infinity) * 1000;
  showLineage(lineage, Math.max(periodStartTime, retainedTime === undefined ? 0 : Date.parse(retainedTime)));
}
