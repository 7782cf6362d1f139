import { ApiError, fetchJson, hasToken, setToken } from "./api.js";
import { refreshCluster, showHealth } from "./cluster.js";
import { addSubmitListener, getElement, getInput } from "./dom.js";
import { readEvents, toggleFollowing } from "./events.js";
import { formatError } from "./format.js";
import { clearStream, getSelectedStream, refreshStream } from "./stream.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const MAX_SUGGESTION_COUNT = 100;

/**
 * Runs `refresh`, and shows its error in the element `errorId`, or asks for a token.
 *
 * @param {() => Promise<void>} refresh
 * @param {string} errorId
 */
async function runRefresh(refresh, errorId) {
  try {
    await refresh();
    getElement(errorId).textContent = "";
  } catch (error) {
    getElement(errorId).textContent = formatError(error);
    if (error instanceof ApiError && error.status === 401) {
      getElement("content").hidden = true;
      getElement("sign-in").hidden = false;
      getElement("sign-in-error").textContent = hasToken() ? error.message : "";
    }
  }
}

/**
 * Refreshes while the tab is visible. A slow cluster lengthens the interval, so that the console adds little to its load.
 *
 * @param {() => Promise<void>} refresh
 * @param {string} errorId
 */
async function refreshPeriodically(refresh, errorId) {
  const startMillis = performance.now();
  if (!document.hidden && getElement("sign-in").hidden) {
    await runRefresh(refresh, errorId);
  }
  const delayMillis = Math.max(REFRESH_INTERVAL_MILLIS, performance.now() - startMillis);
  setTimeout(() => refreshPeriodically(refresh, errorId), delayMillis);
}

/** A token for some streams sees no cluster section. */
async function refreshClusterIfAllowed() {
  try {
    await refreshCluster();
  } catch (error) {
    if (error instanceof ApiError && error.status === 403) {
      getElement("cluster").hidden = true;
      return;
    }
    showHealth("status unknown");
    throw error;
  }
}

/** Suggests the names that continue the input, and selects the first stream if none is selected. */
async function suggestStreams() {
  const prefix = getInput("stream-name").value;
  /** @type {{streams: {name: string}[]}} */
  const { streams } = await fetchJson("v1/streams", { after: prefix });
  const names = streams.slice(0, MAX_SUGGESTION_COUNT).map((stream) => stream.name);
  getElement("stream-names").replaceChildren(...names.map((name) => new Option(name)));
  if (getSelectedStream() === "" && prefix === "") {
    if (names[0] === undefined) {
      getElement("stream-summary").textContent = "No stream exists yet. Create one with: tierstream stream create NAME";
    } else {
      selectStream(names[0]);
    }
  }
}

/** @param {string} streamName */
function selectStream(streamName) {
  location.hash = String(new URLSearchParams({ stream: streamName }));
}

function showSelectedStream() {
  clearStream();
  getInput("stream-name").value = getSelectedStream();
  if (getSelectedStream() !== "") {
    readEvents();
  }
}

addSubmitListener("sign-in", () => {
  setToken(getInput("token").value.trim());
  location.reload();
});
addSubmitListener("stream-form", () => selectStream(getInput("stream-name").value.trim()));
addSubmitListener("event-form", readEvents);
getElement("event-follow").addEventListener("click", toggleFollowing);
getElement("stream-name").addEventListener("input", () => runRefresh(suggestStreams, "stream-error"));
getElement("period").addEventListener("change", () => runRefresh(refreshStream, "stream-error"));
addEventListener("hashchange", () => {
  showSelectedStream();
  runRefresh(refreshStream, "stream-error");
});

showSelectedStream();
refreshPeriodically(refreshClusterIfAllowed, "cluster-error");
refreshPeriodically(() => (getSelectedStream() === "" ? suggestStreams() : refreshStream()), "stream-error");
