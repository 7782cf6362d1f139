// Reads events from the API, and pages through them in the order of their append times.

import { fetchResponse } from "./api.js";
import { addMicrosecond } from "./time.js";

/**
 * @typedef {{append_time: string, segment_id: number, offset: number}} Position
 * @typedef {Position & {event_time?: string, key?: string | null, key_base64?: string, value?: string | null,
 *   value_base64?: string, headers?: {name: string, value?: string | null, value_base64?: string}[]}} StreamEvent
 */

export const PAGE_SIZE = 100;
const SAMPLE_SIZE = 4 * PAGE_SIZE;

/**
 * Returns the earliest events after `cursor`: one more than a page if there is another page. The result's selection has a
 * time in place of each duration ago, which would move between requests.
 *
 * The API has no order between segments, and one key can be in several partitions, so its first events need not be the earliest. But they bound the append times of the
 * earliest, and the read is repeated with that bound until it is complete.
 *
 * @param {string} path
 * @param {Record<string, string>} selection
 * @param {Position | undefined} cursor
 * @param {AbortSignal} signal
 */
export async function fetchPage(path, selection, cursor, signal) {
  /** @type {Record<string, string>} */
  const query = { ...selection, ...(cursor && { from: cursor.append_time }), limit: String(SAMPLE_SIZE) };
  let resolvedSelection = cursor && selection;
  for (;;) {
    const response = await fetchResponse(path, query, signal);
    if (resolvedSelection === undefined) {
      const times = Object.fromEntries(new URLSearchParams(response.headers.get("resolved-times") ?? ""));
      resolvedSelection = { ...selection, ...times };
      Object.assign(query, times);
    }
    /** @type {StreamEvent[]} */
    let earliest = [];
    let readCount = 0;
    for await (const lines of readLines(response)) {
      readCount += lines.length;
      const events = lines.map(parseEvent).filter((event) => !cursor || comparePositions(event, cursor) > 0);
      earliest = [...earliest, ...events].sort(comparePositions).slice(0, PAGE_SIZE + 1);
    }
    const last = earliest[PAGE_SIZE];
    if (query.limit === "" || readCount < Number(query.limit)) {
      return { events: earliest, resolvedSelection };
    }
    if (last === undefined) {
      query.limit = String(2 * readCount); // The sample held mostly events at or before the cursor.
    } else if (query.to === addMicrosecond(last.append_time)) {
      query.limit = ""; // The events share their append time, so no bound separates them.
    } else {
      query.to = addMicrosecond(last.append_time);
    }
  }
}

/**
 * Successors have larger ids than their parents, so this order keeps each key's events in append order.
 *
 * @param {Position} left
 * @param {Position} right
 */
function comparePositions(left, right) {
  if (left.append_time !== right.append_time) {
    return left.append_time < right.append_time ? -1 : 1;
  }
  return left.segment_id - right.segment_id || left.offset - right.offset;
}

/**
 * Yields the complete lines of each part of the body.
 *
 * @param {Response} response
 */
export async function* readLines(response) {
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
export function parseEvent(line) {
  /** @type {StreamEvent | {message: string}} */
  const event = JSON.parse(line);
  if ("message" in event) {
    throw new Error(event.message);
  }
  return event;
}
