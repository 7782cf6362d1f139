import { fetchJson } from "./api.js";
import { createButton, createLink, getElement, getInput } from "./dom.js";
import { Panel } from "./panel.js";
import { formatStreamHash, getSelectedStream } from "./stream.js";

const PAGE_SIZE = 200;

/** @type {string[]} */
let streamNames = [];
let maxShownCount = PAGE_SIZE;

export const streamListPanel = new Panel("stream-list", refreshStreamList, () => {
  streamNames = [];
  getElement("stream-list").replaceChildren();
});

/** Lists the first names that contain the search text. */
export function searchStreams() {
  maxShownCount = PAGE_SIZE;
  showStreamList();
}

/** Returns the only listed name, or else the search text. */
export function getSearchedName() {
  const [first, second] = findMatches();
  return first !== undefined && second === undefined ? first : getSearchText();
}

function getSearchText() {
  return getInput("stream-name").value.trim();
}

function findMatches() {
  const text = getSearchText().toLowerCase();
  return streamNames.filter((name) => name.toLowerCase().includes(text));
}

export function showStreamList() {
  const matches = findMatches();
  /** @type {HTMLElement[]} */
  const items = matches.slice(0, maxShownCount).map((name) => {
    const link = createLink(formatStreamHash(name), name);
    link.classList.toggle("selected", name === getSelectedStream());
    return link;
  });
  if (matches.length > maxShownCount) {
    items.push(
      createButton("Show more", () => {
        maxShownCount += PAGE_SIZE;
        showStreamList();
      }),
    );
  }
  getElement("stream-list").replaceChildren(...items);
  const total = streamNames.length.toLocaleString("en");
  getElement("stream-count").textContent =
    getSearchText() === "" ? total : `${matches.length.toLocaleString("en")} of ${total}`;
}

/**
 * Selects the first stream if none is selected.
 *
 * @param {AbortSignal} signal
 */
async function refreshStreamList(signal) {
  /** @type {string[]} */
  const names = [];
  for (;;) {
    /** @type {{streams: {name: string}[]}} */
    const { streams } = await fetchJson("v1/streams", { after: names.at(-1) ?? "" }, signal);
    if (streams.length === 0) {
      break;
    }
    names.push(...streams.map((stream) => stream.name));
  }
  if (names[0] === undefined) {
    streamNames = [];
    showStreamList();
    getElement("stream-list").textContent = "No stream is visible. Create one with: tierstream stream create NAME";
    return;
  }
  if (names.join("\n") !== streamNames.join("\n")) {
    streamNames = names;
    showStreamList();
  }
  if (getSelectedStream() === "") {
    location.replace(formatStreamHash(names[0])); // A new history entry would make Back return to this page.
  }
}
