import { fetchJson, fetchResponse, getStreamPath } from "./api.js";
import { getElement, getTypedElement, showTable } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";
import { showLineage } from "./lineage.js";

/**
 * @typedef {{routing: string, epoch: number, active_segment_count: number, event_count: number, appended_bytes: number,
 *   stored_bytes: number, untiered_bytes: number}} Stream
 * @typedef {{name: string, lag_event_count: number, members: unknown[]}} Group
 */

const MAX_GROUP_COUNT = 20;

/** @type {{streamName: string, time: number} | null} */
let firstEvent = null;

export function getSelectedStream() {
  return new URLSearchParams(location.hash.slice(1)).get("stream") ?? "";
}

export function clearStream() {
  firstEvent = null;
  for (const id of ["stream-summary", "stream-error", "lineage", "lineage-note", "groups"]) {
    getElement(id).replaceChildren();
  }
}

export async function refreshStream() {
  const streamName = getSelectedStream();
  if (streamName === "") {
    return;
  }
  const path = getStreamPath(streamName);
  const periodSeconds = getTypedElement("period", HTMLSelectElement).value;
  /** @type {[Stream, import("./lineage.js").Lineage, {groups: {name: string}[]}, number | null]} */
  const [stream, lineage, { groups }, firstEventTime] = await Promise.all([
    fetchJson(path),
    fetchJson(`${path}/segments`, { from: periodSeconds && `${periodSeconds}s` }),
    fetchJson(`${path}/groups`),
    findFirstEventTime(streamName),
  ]);
  /** @type {Group[]} */
  const descriptions = await Promise.all(
    groups.slice(0, MAX_GROUP_COUNT).map(({ name }) => fetchJson(`${path}/groups/${encodeURIComponent(name)}`)),
  );
  if (streamName !== getSelectedStream()) {
    return;
  }
  getElement("stream-summary").textContent = [
    `${stream.routing}, epoch ${stream.epoch}`,
    `${stream.active_segment_count} active segments`,
    `${formatCount(stream.event_count)} events`,
    `${formatBytes(stream.appended_bytes)} appended`,
    `${formatBytes(stream.stored_bytes)} stored`,
    `${formatBytes(stream.untiered_bytes)} untiered`,
  ].join(" · ");
  showLineage(lineage, firstEventTime ?? Date.parse(lineage.time) - 1000, Number(periodSeconds || Infinity) * 1000);
  const rows = descriptions.map((group) => [
    group.name,
    group.members.length,
    group.lag_event_count.toLocaleString("en"),
  ]);
  if (groups.length > rows.length) {
    rows.push([`and ${groups.length - rows.length} more`]);
  }
  showTable("groups", ["Name", "Members", "Lag in events"], rows);
}

/** @param {string} streamName */
async function findFirstEventTime(streamName) {
  if (firstEvent?.streamName !== streamName) {
    const line = await (await fetchResponse(`${getStreamPath(streamName)}/events`, { limit: "1" }, null)).text();
    firstEvent = line === "" ? null : { streamName, time: Date.parse(JSON.parse(line).append_time) };
  }
  return firstEvent?.time ?? null;
}
