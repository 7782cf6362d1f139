// Draws segments as rectangles: keys from top to bottom, with equal space for each boundary, and time from left to right.

import { createSvg, getElement } from "./dom.js";
import { formatBytes, formatQuantity, truncateText } from "./format.js";
import { formatClockTime, formatDateTime, TIME_ZONE } from "./time.js";

/**
 * @typedef {{id: number, start: string, end: string | null, event_count: number, appended_bytes: number,
 *   first_append_time: string | null, last_append_time: string | null, seal_time: string | null,
 *   tiered_event_count: number, last_tiered_time: string | null, successor_ids: number[]}} Segment
 * @typedef {{time: string, complete: boolean, segments: Segment[]}} Lineage
 * @typedef {{segment: Segment, parents: Segment[], startTime: number, endTime: number, byteRate: number}} Lifetime
 */

const HEIGHT = 300;
const LEFT = 150;
const TOP = 8;
const BOTTOM = HEIGHT - 20;
const LABEL_HEIGHT = 14;
const MAX_LABEL_LENGTH = 22;
const MIN_MARKED_HEIGHT = 6;
const MIN_DATA_WIDTH = 6;

/**
 * @param {Lineage} lineage
 * @param {number} minStartTime the start of the period, or of the retained events if that is later
 */
export function showLineage(lineage, minStartTime) {
  const parent = getElement("lineage");
  const width = parent.clientWidth;
  const endTime = Date.parse(lineage.time);
  const firstTime = lineage.segments
    .map((segment) => segment.first_append_time ?? segment.last_append_time ?? segment.seal_time ?? lineage.time)
    .reduce((minTime, time) => Math.min(minTime, Date.parse(time)), endTime);
  const allLifetimes = computeLifetimes(lineage.segments, firstTime, endTime);
  const startTime = Math.min(endTime - 1000, Math.max(firstTime, minStartTime));
  const lifetimes = allLifetimes.filter((lifetime) => lifetime.endTime >= startTime);
  const boundaries = sortBoundaries(lifetimes.flatMap(({ segment }) => [segment.start, segment.end ?? ""]));
  const rowHeight = (BOTTOM - TOP) / boundaries.length;
  const yByBoundary = new Map(boundaries.map((boundary, index) => [boundary, TOP + index * rowHeight]));
  const maxByteRate = Math.max(1, ...lifetimes.map((lifetime) => lifetime.byteRate));

  /** @param {number} time */
  const getX = (time) => LEFT + (Math.max(0, time - startTime) / (endTime - startTime)) * (width - LEFT);
  const svg = createSvg("svg", {
    viewBox: `0 0 ${width} ${HEIGHT}`,
    role: "img",
    "aria-label": "segments by key and time",
  });
  // In drawing order, so that a rectangle with the minimum width covers its neighbours.
  const tieredLayer = createSvg("g", {});
  const untieredLayer = createSvg("g", {});
  const outlines = createSvg("g", {});
  const marks = createSvg("g", {});
  for (const lifetime of lifetimes) {
    const { segment } = lifetime;
    const y = yByBoundary.get(segment.start) ?? TOP;
    const height = (segment.end === null ? BOTTOM : (yByBoundary.get(segment.end) ?? BOTTOM)) - y;
    const x = getX(lifetime.startTime);
    const endX = Math.max(x, getX(lifetime.endTime));
    const tieredX = Math.min(endX, Math.max(x, getX(findTieredTime(lifetime))));
    const opacity = 0.3 + 0.7 * Math.sqrt(lifetime.byteRate / maxByteRate);
    /**
     * @param {string} className
     * @param {number} leftX
     * @param {number} rightX
     */
    const createDataRect = (className, leftX, rightX) => {
      const rectWidth = Math.max(MIN_DATA_WIDTH, rightX - leftX);
      const rectX = Math.max(LEFT, rightX - rectWidth);
      return createSvg("rect", { class: className, x: rectX, y, width: rectWidth, height, opacity });
    };
    if (segment.event_count === 0) {
      svg.append(createSvg("rect", { class: "empty", x, y, width: endX - x, height }));
    }
    if (segment.tiered_event_count > 0) {
      tieredLayer.append(createDataRect("tiered", x, tieredX));
    }
    if (segment.event_count > segment.tiered_event_count) {
      untieredLayer.append(createDataRect("untiered", tieredX, endX));
    }
    outlines.append(
      createSvg(
        "rect",
        { class: "outline", x, y, width: endX - x, height },
        createSvg("title", {}, describeLifetime(lifetime)),
      ),
    );
    if (lifetime.startTime >= startTime && height >= MIN_MARKED_HEIGHT) {
      marks.append(...createMarks(lifetime, x, y, height));
    }
  }
  const labelInterval = Math.ceil(LABEL_HEIGHT / rowHeight);
  const labelled = [...yByBoundary].filter((_, index) => index % labelInterval === 0);
  const labels = formatLabels(labelled.map(([boundary]) => formatBoundary(boundary)));
  for (const [index, [, y]] of labelled.entries()) {
    svg.append(createSvg("text", { x: LEFT - 8, y: y + 4, "text-anchor": "end" }, labels[index] || "(first key)"));
  }
  for (const [index, anchor] of ["start", "middle", "middle", "middle", "end"].entries()) {
    const time = startTime + (index / 4) * (endTime - startTime);
    const label = endTime - startTime > 86_400_000 ? formatDateTime(time) : formatClockTime(time);
    svg.append(createSvg("text", { x: getX(time), y: HEIGHT - 4, "text-anchor": anchor }, label));
  }
  svg.append(createSvg("text", { x: LEFT - 8, y: HEIGHT - 4, "text-anchor": "end" }, TIME_ZONE));
  svg.append(tieredLayer, untieredLayer, outlines, marks);
  parent.replaceChildren(svg);
  getElement("lineage-note").textContent = lineage.complete
    ? `darkest: ${formatBytes(maxByteRate)}/s`
    : "The newest segments are missing; choose a shorter period.";
}

/**
 * A segment starts when the last of its parents is sealed. Format version 1 did not store that time, so the last append
 * stands for it. Parents have smaller ids than their successors.
 *
 * @param {Segment[]} segments
 * @param {number} firstTime stands for the start of segments without a listed parent
 * @param {number} nowTime
 */
function computeLifetimes(segments, firstTime, nowTime) {
  /** @type {Map<number, Lifetime>} */
  const lifetimes = new Map(
    segments
      .toSorted((left, right) => left.id - right.id)
      .map((segment) => [segment.id, { segment, parents: [], startTime: firstTime, endTime: nowTime, byteRate: 0 }]),
  );
  /** @param {Segment} segment */
  const getSuccessors = (segment) => segment.successor_ids.flatMap((id) => lifetimes.get(id) ?? []);
  for (const { segment, startTime } of lifetimes.values()) {
    const lastTime = findSealTime(segment) ?? startTime;
    for (const successor of getSuccessors(segment)) {
      successor.parents.push(segment);
      successor.startTime = Math.max(successor.startTime, startTime, lastTime);
    }
  }
  for (const lifetime of lifetimes.values()) {
    const { segment } = lifetime;
    if (segment.successor_ids.length > 0) {
      const lastTime = findSealTime(segment) ?? lifetime.startTime;
      lifetime.endTime = Math.max(lastTime, ...getSuccessors(segment).map((successor) => successor.startTime));
    }
    lifetime.byteRate = segment.appended_bytes / Math.max(1, (lifetime.endTime - lifetime.startTime) / 1000);
  }
  return [...lifetimes.values()];
}

/** @param {Segment} segment */
function findSealTime(segment) {
  const time = segment.seal_time ?? segment.last_append_time;
  return time === null ? null : Date.parse(time);
}

/**
 * Decodes the escapes of each non-ASCII character.
 *
 * @param {string} boundary with \xNN escapes
 */
function formatBoundary(boundary) {
  return boundary.replace(/\\x[c-f][0-9a-f](\\x[89ab][0-9a-f])+/gi, (escapes) => {
    try {
      return decodeURIComponent(escapes.replaceAll("\\x", "%"));
    } catch {
      return escapes; // Not UTF-8.
    }
  });
}

/**
 * Shortens each boundary to a part that includes the character in which it differs from its most similar neighbor.
 *
 * @param {string[]} boundaries in key order
 */
function formatLabels(boundaries) {
  return boundaries.map((boundary, index) => {
    const characters = [...boundary];
    const commonLength = Math.max(
      ...[boundaries[index - 1], boundaries[index + 1]].map((neighbor = "") => {
        const others = [...neighbor];
        const differenceIndex = characters.findIndex((character, at) => character !== others[at]);
        return differenceIndex < 0 ? characters.length : differenceIndex;
      }),
    );
    return characters.length <= MAX_LABEL_LENGTH || commonLength < MAX_LABEL_LENGTH - 1
      ? truncateText(boundary, MAX_LABEL_LENGTH)
      : truncateText(`…${characters.slice(commonLength - 8).join("")}`, MAX_LABEL_LENGTH);
  });
}

/**
 * Returns the distinct boundaries in the order of their bytes.
 *
 * @param {string[]} boundaries with \xNN escapes
 */
function sortBoundaries(boundaries) {
  /** @param {string} boundary */
  const decodeBoundary = (boundary) =>
    boundary.replace(/\\x(..)/g, (_, digits) => String.fromCharCode(Number.parseInt(digits, 16)));
  return [...new Set(["", ...boundaries])].sort((left, right) =>
    decodeBoundary(left) < decodeBoundary(right) ? -1 : 1,
  );
}

/** @param {Lifetime} lifetime */
function findTieredTime({ segment, startTime, endTime }) {
  if (segment.tiered_event_count === segment.event_count) {
    return endTime;
  }
  return segment.last_tiered_time === null ? startTime : Date.parse(segment.last_tiered_time);
}

/**
 * Marks a boundary that the segment adds, and a segment that joins several parents.
 *
 * @param {Lifetime} lifetime
 * @param {number} x
 * @param {number} y
 * @param {number} height
 */
function createMarks({ segment, parents }, x, y, height) {
  const marks = [];
  if (parents.length > 0 && parents.every((parent) => parent.start !== segment.start)) {
    marks.push(createSvg("path", { class: "split", d: `M${x},${y - 4} l7,4 l-7,4 z` }));
  }
  if (parents.length > 1) {
    marks.push(createSvg("path", { class: "merge", d: `M${x},${y + height / 2 - 5} l5,5 l-5,5 l-5,-5 z` }));
  }
  return marks;
}

/** @param {Lifetime} lifetime */
function describeLifetime({ segment, endTime, byteRate }) {
  return [
    `Segment ${segment.id}, ${segment.successor_ids.length > 0 ? `sealed at ${formatDateTime(endTime)}` : "active"}`,
    `${formatBoundary(segment.start) || "(first key)"} to ${formatBoundary(segment.end ?? "(last key)")}`,
    `${formatQuantity(segment.event_count, "event")}, ${segment.tiered_event_count.toLocaleString("en")} in object storage`,
    `${formatBytes(segment.appended_bytes)}, on average ${formatBytes(byteRate)}/s`,
  ].join("\n");
}
