import { createSvg, getElement } from "./dom.js";

const HEIGHT = 118;
const LEFT = 52;
const TOP = 8;
const BOTTOM = HEIGHT - 18;
const MIN_SPAN_MILLIS = 30_000;

/**
 * Draws lines over time, from zero.
 *
 * @param {string} id
 * @param {{time: number, values: number[]}[]} samples in time order, with one value for each line
 * @param {(value: number) => string} formatValue
 */
export function showChart(id, samples, formatValue) {
  const parent = getElement(id);
  const width = parent.clientWidth;
  const endTime = samples.at(-1)?.time ?? 0;
  const spanMillis = Math.max(MIN_SPAN_MILLIS, endTime - (samples[0]?.time ?? 0));
  const maxValue = Math.max(1, ...samples.flatMap((sample) => sample.values));
  const svg = createSvg("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": id });
  for (const fraction of [0, 0.5, 1]) {
    const y = BOTTOM - fraction * (BOTTOM - TOP);
    svg.append(
      createSvg("line", { class: "grid-line", x1: LEFT, x2: width, y1: y, y2: y }),
      createSvg("text", { x: LEFT - 6, y: y + 4, "text-anchor": "end" }, formatValue(fraction * maxValue)),
    );
  }
  svg.append(
    createSvg("text", { x: LEFT, y: HEIGHT - 3 }, `${Math.round(spanMillis / 1000)} s ago`),
    createSvg("text", { x: width, y: HEIGHT - 3, "text-anchor": "end" }, "now"),
  );
  for (const lineIndex of samples[0]?.values.keys() ?? []) {
    const points = samples.map(({ time, values }) => [
      width - ((endTime - time) / spanMillis) * (width - LEFT),
      BOTTOM - ((values[lineIndex] ?? 0) / maxValue) * (BOTTOM - TOP),
    ]);
    svg.append(createSvg("polyline", { class: `series-${lineIndex}`, points: points.join(" ") }));
  }
  parent.replaceChildren(svg);
}
