import { fetchJson, fetchResponse, getStreamPath } from "./api.js";
import {
  addSubmitListener,
  createButton,
  getElement,
  getInput,
  getSelect,
  getTypedElement,
  replaceContent,
  showTable,
} from "./dom.js";
import { fetchPage, PAGE_SIZE, parseEvent, readLines } from "./event-pages.js";
import { formatError, formatQuantity, truncateText } from "./format.js";
import { getSelectedStream } from "./stream.js";
import { addTimeZone, formatApiTime, padFraction, TIME_ZONE } from "./time.js";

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
  const from = addTimeZone(getInput("event-from").value).replace(/^start$/i, "");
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
  replaceContent("event-paging", ...buttons);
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
 * @param {import("./event-pages.js").Position[]} requestedCursors the last event of each earlier page
 */
function showPage(selection, requestedCursors) {
  return runRead(async (path, signal) => {
    const timer = setTimeout(
      () => signal.aborted || abortReading(`no complete page in ${PAGE_TIMEOUT_MILLIS / 1000} s`),
      PAGE_TIMEOUT_MILLIS,
    );
    const { events, resolvedSelection } = await fetchPage(path, selection, requestedCursors.at(-1), signal).finally(
      () => clearTimeout(timer),
    );
    const expiry = await checkExpiry(requestedCursors.at(-1), signal);
    signal.throwIfAborted();
    const cursors = expiry.hasExpired ? [] : requestedCursors;
    const page = events.slice(0, PAGE_SIZE);
    showEvents(page, "event_from" in selection);
    getElement("events").scrollTop = 0;
    const previous = createButton("Previous", () => showPage(resolvedSelection, cursors.slice(0, -1)));
    const next = createButton("Next", () => showPage(resolvedSelection, [...cursors, ...page.slice(-1)]));
    // A button that does not apply keeps its space, so that the other does not move under the pointer.
    previous.style.visibility = cursors.length > 0 ? "" : "hidden";
    next.style.visibility = events.length > PAGE_SIZE ? "" : "hidden";
    const buttons = cursors.length > 0 || events.length > PAGE_SIZE ? [previous, next] : [];
    const skippedCount = cursors.length * PAGE_SIZE;
    const range = `events ${skippedCount + 1} to ${skippedCount + page.length}`;
    const notes = [buttons.length === 0 ? formatQuantity(page.length, "event") : range, ...expiry.notes];
    if (page.length === 0 && (selection.key || selection.key_prefix)) {
      notes.push("the key is matched as text, so the base64 form of a binary key finds nothing");
    }
    stopReading(notes.join("; "), ...buttons);
  });
}

/**
 * A read from a time starts at the first retained event, without an error. So if `cursor` has expired, the page that was just
 * read may omit its successors, and is the first one.
 *
 * @param {import("./event-pages.js").Position | undefined} cursor
 * @param {AbortSignal} signal
 */
async function checkExpiry(cursor, signal) {
  try {
    /** @type {{start_time?: string}} */
    const stream = cursor === undefined ? {} : await fetchJson(getStreamPath(getSelectedStream()), {}, signal);
    const startTime = padFraction(stream.start_time ?? "");
    return cursor !== undefined && startTime > cursor.append_time
      ? { hasExpired: true, notes: [`the events before ${formatApiTime(startTime)} have expired`] }
      : { hasExpired: false, notes: [] };
  } catch (error) {
    return { hasExpired: false, notes: [`events may have expired since the last page: ${formatError(error)}`] };
  }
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
      showEvents(events.toReversed(), false);
      await new Promise((resolve) => setTimeout(resolve, RENDER_INTERVAL_MILLIS));
    }
    signal.throwIfAborted();
    stopReading("stopped");
  });
}

/**
 * @param {StreamEvent[]} events
 * @param {boolean} showsEventTime
 */
function showEvents(events, showsEventTime) {
  showTable(
    "events",
    ["", "Append time", "Key", "Value", ...(showsEventTime ? ["Event time"] : [])],
    events.map((event) => [
      createButton("Open", () => showEventDialog(event)),
      formatApiTime(event.append_time),
      createField(event.key, event.key_base64, formatCell),
      createField(event.value, event.value_base64, formatCell),
      ...(showsEventTime ? [event.event_time === undefined ? "(none)" : formatApiTime(event.event_time)] : []),
    ]),
  );
}

/** @param {StreamEvent} event */
function showEventDialog(event) {
  showTable(
    "event-fields",
    [],
    [
      ["Key", createField(event.key, event.key_base64)],
      ["Append time", `${formatApiTime(event.append_time)} ${TIME_ZONE}`],
      ["Event time", event.event_time === undefined ? "(none)" : `${formatApiTime(event.event_time)} ${TIME_ZONE}`],
      ["Position", `segment ${event.segment_id}, offset ${event.offset}`],
      ...(event.headers ?? []).map((header) => [
        `Header ${header.name}`,
        createField(header.value, header.value_base64),
      ]),
    ],
  );
  getElement("event-value").replaceChildren(createField(event.value, event.value_base64));
  getTypedElement("event-dialog", HTMLDialogElement).showModal();
}

/** @param {string} text */
function formatCell(text) {
  return truncateText(text, MAX_CELL_LENGTH).replaceAll(/\r\n?|\n/g, "↵");
}

/**
 * Marks null and binary content with an element, which no text can imitate.
 *
 * @param {string | null | undefined} text
 * @param {string | undefined} base64
 * @param {(content: string) => string} formatContent
 */
function createField(text, base64, formatContent = String) {
  const field = document.createDocumentFragment();
  if (typeof text !== "string") {
    const textContent = base64 === undefined ? "null" : "base64";
    field.append(Object.assign(document.createElement("span"), { className: "annotation", textContent }));
  }
  field.append(formatContent(text ?? base64 ?? ""));
  return field;
}
