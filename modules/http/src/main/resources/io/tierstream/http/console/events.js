import { fetchResponse, getStreamPath } from "./api.js";
import { addSubmitListener, createButton, getElement, getInput, getSelect, getTypedElement, showTable } from "./dom.js";
import { fetchPage, PAGE_SIZE, parseEvent, readLines } from "./event-pages.js";
import { formatError, truncateText } from "./format.js";
import { getSelectedStream } from "./stream.js";
import { addTimeZone, formatApiTime, TIME_ZONE } from "./time.js";

/** @typedef {import("./event-pages.js").StreamEvent} StreamEvent */

const MAX_CELL_LENGTH = 200;
const PAGE_TIMEOUT_MILLIS = 60_000;

/** Paces the reads, so that a busy stream slows its response down instead of the page. */
const RENDER_INTERVAL_MILLIS = 50;

let controller = new AbortController();
let following = false;

export function setUpEvents() {
  getElement("event-zone").textContent = `Times are in ${TIME_ZONE}`;
  addSubmitListener("event-form", readEvents);
  getElement("event-follow").addEventListener("click", () => (following ? stopReading("stopped") : followEvents()));
}

/** Shows the first page of the selection in the form. */
export async function readEvents() {
  clearEvents();
  if (getSelectedStream() === "") {
    return;
  }
  const from = addTimeZone(getInput("event-from").value);
  const to = addTimeZone(getInput("event-to").value);
  const prefix = getSelect("event-time-kind").value === "event" ? "event_" : "";
  await showPage({ [`${prefix}from`]: from, [`${prefix}to`]: to, ...getKeySelection() }, []);
}

/** Ends a read in progress, with a status that stays true after the node has returned. */
export function interruptReading() {
  if (!controller.signal.aborted) {
    abortReading("stopped when the node became unreachable");
  }
}

function getKeySelection() {
  return { [getSelect("event-key-match").value]: getInput("event-key").value };
}

/**
 * @param {string} status
 * @param {HTMLElement[]} buttons
 */
function stopReading(status, ...buttons) {
  abortReading(status);
  getElement("event-paging").replaceChildren(...buttons);
}

/**
 * Keeps the shown page and its buttons, with which a failed step can be repeated.
 *
 * @param {string} status
 */
function abortReading(status) {
  controller.abort();
  following = false;
  getElement("event-follow").textContent = "Follow";
  getElement("event-status").textContent = status;
}

function clearEvents() {
  getElement("events").replaceChildren();
  stopReading("");
}

/** @param {(path: string, signal: AbortSignal) => Promise<void>} read */
async function runRead(read) {
  abortReading("reading");
  controller = new AbortController();
  const { signal } = controller;
  try {
    await read(`${getStreamPath(getSelectedStream())}/events`, signal);
  } catch (error) {
    if (!signal.aborted) {
      abortReading(formatError(error));
    }
  }
}

/**
 * @param {Record<string, string>} selection
 * @param {import("./event-pages.js").Position[]} cursors the last event of each earlier page
 */
function showPage(selection, cursors) {
  return runRead(async (path, signal) => {
    const timer = setTimeout(
      () => signal.aborted || abortReading(`no complete page in ${PAGE_TIMEOUT_MILLIS / 1000} s`),
      PAGE_TIMEOUT_MILLIS,
    );
    const { events, resolvedSelection } = await fetchPage(path, selection, cursors.at(-1), signal).finally(() =>
      clearTimeout(timer),
    );
    signal.throwIfAborted();
    const page = events.slice(0, PAGE_SIZE);
    showEvents(page);
    const previous = createButton("Previous", () => showPage(resolvedSelection, cursors.slice(0, -1)));
    const next = createButton("Next", () => showPage(resolvedSelection, [...cursors, ...page.slice(-1)]));
    // A button that does not apply keeps its space, so that the other does not move under the pointer.
    previous.style.visibility = cursors.length > 0 ? "" : "hidden";
    next.style.visibility = events.length > PAGE_SIZE ? "" : "hidden";
    const buttons = cursors.length > 0 || events.length > PAGE_SIZE ? [previous, next] : [];
    const skippedCount = cursors.length * PAGE_SIZE;
    const range = `events ${skippedCount + 1} to ${skippedCount + page.length}`;
    stopReading(buttons.length === 0 ? `${page.length} events` : range, ...buttons);
  });
}

/** Shows new events, newest first. */
function followEvents() {
  clearEvents();
  return runRead(async (path, signal) => {
    following = true;
    getElement("event-follow").textContent = "Stop";
    const response = await fetchResponse(path, { from: "tail", follow: "true", ...getKeySelection() }, signal);
    getElement("event-status").textContent = "following";
    /** @type {StreamEvent[]} */
    let events = [];
    for await (const lines of readLines(response)) {
      signal.throwIfAborted();
      events = [...events, ...lines.slice(-PAGE_SIZE).map(parseEvent)].slice(-PAGE_SIZE);
      showEvents(events.toReversed());
      await new Promise((resolve) => setTimeout(resolve, RENDER_INTERVAL_MILLIS));
    }
    signal.throwIfAborted();
    stopReading("stopped");
  });
}

/** @param {StreamEvent[]} events */
function showEvents(events) {
  showTable(
    "events",
    ["", "Append time", "Key", "Value"],
    events.map((event) => [
      createButton("Open", () => showEventDialog(event)),
      formatApiTime(event.append_time),
      truncateText(formatField(event.key, event.key_base64), MAX_CELL_LENGTH),
      truncateText(formatField(event.value, event.value_base64), MAX_CELL_LENGTH),
    ]),
  );
}

/** @param {StreamEvent} event */
function showEventDialog(event) {
  showTable(
    "event-fields",
    [],
    [
      ["Key", formatField(event.key, event.key_base64)],
      ["Append time", `${formatApiTime(event.append_time)} ${TIME_ZONE}`],
      ["Event time", event.event_time === undefined ? "(none)" : `${formatApiTime(event.event_time)} ${TIME_ZONE}`],
      ["Position", `segment ${event.segment_id}, offset ${event.offset}`],
      ...(event.headers ?? []).map((header) => [
        `Header ${header.name}`,
        formatField(header.value, header.value_base64),
      ]),
    ],
  );
  getElement("event-value").textContent = formatField(event.value, event.value_base64);
  getTypedElement("event-dialog", HTMLDialogElement).showModal();
}

/**
 * @param {string | null | undefined} text
 * @param {string | undefined} base64
 */
function formatField(text, base64) {
  return base64 === undefined ? (text ?? "(null)") : `(base64) ${base64}`;
}
