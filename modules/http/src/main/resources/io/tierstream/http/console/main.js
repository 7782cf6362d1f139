import { clusterPanel, showReachability } from "./cluster.js";
import { addSubmitListener, getElement, getTypedElement } from "./dom.js";
import { interruptReading, readEvents, setUpEvents } from "./events.js";
import { Poller } from "./panel.js";
import { watchReachability } from "./reachability.js";
import { setUpSession } from "./session.js";
import {
  clearStream,
  formatStreamHash,
  groupsPanel,
  lineagePanel,
  STREAM_REPLACED_EVENT,
  summaryPanel,
} from "./stream.js";
import { getSearchedName, searchStreams, showStreamList, streamListPanel } from "./stream-list.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const STREAM_LIST_INTERVAL_MILLIS = 15_000;
const UNREACHABLE_REASON = "the node is unreachable";

const clusterPoller = new Poller(REFRESH_INTERVAL_MILLIS, clusterPanel);
const streamListPoller = new Poller(STREAM_LIST_INTERVAL_MILLIS, streamListPanel);
const totalsPoller = new Poller(REFRESH_INTERVAL_MILLIS, summaryPanel, groupsPanel);
const lineagePoller = new Poller(REFRESH_INTERVAL_MILLIS, lineagePanel);
const pollers = [clusterPoller, streamListPoller, totalsPoller, lineagePoller];

function showSelectedStream() {
  clearStream();
  showStreamList();
  totalsPoller.restart();
  lineagePoller.restart();
  readEvents();
}

function restartPollers() {
  for (const poller of pollers) {
    poller.restart();
  }
}

setUpSession();
setUpEvents();
addSubmitListener("stream-form", () => location.assign(formatStreamHash(getSearchedName())));
getElement("stream-name").addEventListener("input", searchStreams);
getElement("stream-name").addEventListener("focus", () => streamListPoller.restart());
getElement("period").addEventListener("change", () => lineagePoller.restart());
getElement("event-close").addEventListener("click", () => getTypedElement("event-dialog", HTMLDialogElement).close());
addEventListener("hashchange", showSelectedStream);
addEventListener(STREAM_REPLACED_EVENT, showSelectedStream);
document.addEventListener("visibilitychange", restartPollers);

watchReachability((reachable) => {
  showReachability(reachable);
  if (reachable) {
    restartPollers();
    return;
  }
  interruptReading();
  for (const poller of pollers) {
    poller.suspend(UNREACHABLE_REASON);
  }
});
showSelectedStream();
clusterPoller.restart();
streamListPoller.restart();
