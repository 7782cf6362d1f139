// The console shows and reads all times in the browser's time zone.

export const TIME_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

const TIME_WITHOUT_OFFSET = /^\d{4}-?\d\d-?\d\d([T ][\d:.,]+)?$/i;

/**
 * Names the zone of a time without an offset, which the API would take as UTC.
 *
 * @param {string} input
 */
export function addTimeZone(input) {
  const text = input.trim();
  return TIME_ZONE !== "UTC" && TIME_WITHOUT_OFFSET.test(text) ? `${text} ${TIME_ZONE}` : text;
}

/** @param {number} millis */
export function formatDateTime(millis) {
  const localMillis = millis - new Date(millis).getTimezoneOffset() * 60_000;
  return new Date(localMillis).toISOString().slice(0, -".000Z".length).replace("T", " ");
}

/** @param {number} millis */
export function formatClockTime(millis) {
  return formatDateTime(millis).slice(-"00:00:00".length);
}

/** @param {string} apiTime in UTC with six fraction digits */
export function formatApiTime(apiTime) {
  return formatDateTime(Date.parse(apiTime)) + apiTime.slice(-".000000Z".length, -1);
}

/** @param {string} time in UTC with up to six fraction digits */
export function padFraction(time) {
  return time.replace(/(?:\.(\d+))?Z$/, (_, digits = "") => `.${digits.padEnd(6, "0")}Z`);
}

/** @param {string} apiTime in UTC with six fraction digits */
export function addMicrosecond(apiTime) {
  const micros = Number(apiTime.slice(-4, -1)) + 1;
  const millis = Date.parse(apiTime) + Math.floor(micros / 1000);
  return new Date(millis).toISOString().replace("Z", `${String(micros % 1000).padStart(3, "0")}Z`);
}
