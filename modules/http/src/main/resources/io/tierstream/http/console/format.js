const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const SIZE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];

/** @param {number} count */
export function formatCount(count) {
  return COMPACT.format(count);
}

/**
 * @param {number} count
 * @param {string} noun in the singular
 */
export function formatQuantity(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const unitIndex = Math.floor(Math.log10(Math.max(1, byteCount)) / 3);
  return `${Number((byteCount / 1000 ** unitIndex).toPrecision(3))} ${SIZE_UNITS[unitIndex]}`;
}

/**
 * @param {string} text
 * @param {number} maxLength
 */
export function truncateText(text, maxLength) {
  return text.length > maxLength ? `${text.slice(0, maxLength - 1).replace(/\p{Surrogate}$/u, "")}…` : text;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
