import { fetchResponse, getStreamPath } from "./api.js";
import { getElement, getInput, showTable } from "./dom.js";
import { formatError, truncateText } from "./format.js";
import { getSelectedStream } from "./stream.js";

/**
 * @typedef {{append_time: string, key?: string | null, key_base64?: string, value?: string | null,
 *   value_base64?: string} | {message: string}} EventLine
 */

const MAX_ROW_COUNT = 100;
const MAX_CELL_LENGTH = 2000;

/** Paces the reads, so that a busy stream slows its response down instead of the page. */
const RENDER_INTERVAL_MILLIS = 50;

let controller = new AbortController();
let following = false;

/** Shows the first events of the selection. */
export function readEvents() {
  return showEvents(false, { from: getInput("event-from").value, limit: String(MAX_ROW_COUNT) });
}

/** Starts to show new events, newest first, or stops. */
export async function toggleFollowing() {
  if (following) {
    restartRequest(false, "stopped");
  } else {
    await showEvents(true, { from: "tail", follow: "true" });
  }
}

/**
 * @param {boolean} follow
 * @param {string} status
 */
function restartRequest(follow, status) {
  controller.abort();
  controller = new AbortController();
  following = follow;
  getElement("event-follow").textContent = follow ? "Stop" : "Follow";
  getElement("event-status").textContent = status;
  return controller.signal;
}

/**
 * @param {boolean} follow
 * @param {Record<string, string>} query
 */
async function showEvents(follow, query) {
  const signal = restartRequest(follow, "reading");
  getElement("events").replaceChildren();
  /** @type {string[][]} */
  let rows = [];
  try {
    const path = `${getStreamPath(getSelectedStream())}/events`;
    const response = await fetchResponse(path, { ...query, key_prefix: getInput("event-prefix").value }, signal);
    getElement("event-status").textContent = follow ? "following" : "reading";
    for await (const lines of readLines(response)) {
      signal.throwIfAborted();
      rows = [...rows, ...lines.slice(-MAX_ROW_COUNT).map(parseRow)].slice(-MAX_ROW_COUNT);
      showTable("events", ["Append time", "Key", "Value"], follow ? rows.toReversed() : rows);
      await new Promise((resolve) => setTimeout(resolve, RENDER_INTERVAL_MILLIS));
    }
    signal.throwIfAborted();
    restartRequest(false, `${rows.length === MAX_ROW_COUNT ? "first " : ""}${rows.length} events`);
  } catch (error) {
    if (!signal.aborted) {
      restartRequest(false, formatError(error));
    }
  }
}

/**
 * Yields the complete lines of each part of the body.
 *
 * @param {Response} response
 */
async function* readLines(response) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let incompleteLine = "";
  for (let part = await reader?.read(); part?.value !== undefined; part = await reader?.read()) {
    const lines = part.value.split("\n");
    lines[0] = incompleteLine + lines[0];
    incompleteLine = lines.pop() ?? "";
    if (lines.length > 0) {
      yield lines;
    }
  }
}

/** @param {string} line */
function parseRow(line) {
  /** @type {EventLine} */
  const event = JSON.parse(line);
  if ("message" in event) {
    throw new Error(event.message);
  }
  return [event.append_time, formatField(event.key, event.key_base64), formatField(event.value, event.value_base64)];
}

/**
 * @param {string | null | undefined} text
 * @param {string | undefined} base64
 */
function formatField(text, base64) {
  return truncateText(base64 === undefined ? (text ?? "(null)") : `(base64) ${base64}`, MAX_CELL_LENGTH);
}
