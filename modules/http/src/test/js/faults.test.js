// The last test leaves node 1 down.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { callApi, config, getColumn, openStream, signIn, waitForText } from "./fixture.js";

/** The probe's interval and timeout add up to 4 s. */
const DETECTION_TIMEOUT_MILLIS = 10_000;
const APPEND_TIMEOUT_MILLIS = 5000;
const MAX_FILL_MEGABYTES = 1000;

/** @param {import("playwright-core").Page} page */
async function checkUnreachable(page) {
  await page.locator("#unreachable").waitFor({ timeout: DETECTION_TIMEOUT_MILLIS });
  assert.equal(await page.locator("#health").textContent(), "node unreachable");
  assert.deepEqual(await getColumn(page, "nodes", 4), ["unreachable", "unknown", "unknown"]);
  for (const id of ["cluster", "stream-summary", "lineage", "groups"]) {
    assert.equal(await page.locator(`#${id}.stale`).count(), 1, id);
    assert.match((await page.locator(`#${id}-error`).textContent()) ?? "", /^Not updated since \d\d:\d\d:\d\d/);
  }
  assert.deepEqual(await page.locator("#other-nodes a").allTextContents(), ["Open node 2", "Open node 3"]);
}

/** @param {import("playwright-core").Page} page */
async function waitUntilCurrent(page) {
  await page.locator("#health.healthy").waitFor();
  for (const selector of [
    "#cluster-summary:not(:empty)",
    "#stream-summary:not(:empty)",
    "#lineage svg",
    "#groups th",
  ]) {
    await page.locator(selector).first().waitFor();
  }
  await page.waitForFunction(() => document.querySelector(".stale") === null);
}

/** Appends incompressible events to the stream fill until a request times out. */
async function fillJournal() {
  const body = `${randomBytes(750_000).toString("base64")}\n`.repeat(4);
  for (let megabytes = 0; megabytes < MAX_FILL_MEGABYTES; megabytes += 4) {
    const timeout = AbortSignal.timeout(APPEND_TIMEOUT_MILLIS);
    await callApi("POST", "fill/events?key=k", body, timeout).catch((error) => assert(timeout.aborted, error));
    if (timeout.aborted) {
      return;
    }
  }
  assert.fail(`no append timed out in ${MAX_FILL_MEGABYTES} MB`);
}

test("names an object store outage, and still shows totals, lag and other streams", async (context) => {
  for (const name of ["archive", "fill", "other"]) {
    await callApi("PUT", name);
  }
  await callApi("PUT", "archive/groups/audit", { from: "start" });
  await callApi("POST", "archive/events?key=k", "a\nb\nc");
  await callApi("POST", "archive/scale", { split_at: ["m"] });
  await callApi("POST", "archive/flush");
  await callApi("POST", "other/events?key=k", "in the journal");
  process.kill(config.objectStorePid, "SIGSTOP");
  try {
    await fillJournal();
    const page = await openStream(context, "archive");

    await waitForText(page, "#stream-summary", "3 events");
    await waitForText(page, "#groups", "audit");
    assert.deepEqual(await getColumn(page, "groups", 4), ["3"]);
    await page.locator("#lineage .tiered").waitFor();
    await page.fill("#stream-name", "other");
    await page.locator("#stream-list a").click();
    await waitForText(page, "#stream-summary", "1 event ·");
    await waitForText(page, "#problems", "object_store_failing");
    await waitForText(page, "#health:not(.healthy)", "object store failing");
  } finally {
    process.kill(config.objectStorePid, "SIGCONT");
  }
});

test("marks its node unreachable during a pause, and recovers", async (context) => {
  const page = await openStream(context, "archive");
  await waitUntilCurrent(page);
  await page.click("#event-follow");
  await page.getByText("following").waitFor();

  process.kill(config.firstNodePid, "SIGSTOP");
  try {
    await checkUnreachable(page);
    await page.screenshot({ path: "target/console/unreachable.png" });
  } finally {
    process.kill(config.firstNodePid, "SIGCONT");
  }
  await page.locator("#unreachable").waitFor({ state: "hidden" });
  await waitUntilCurrent(page);
  assert.doesNotMatch((await page.locator("#event-status").textContent()) ?? "", /is unreachable/);
});

test("links to the other nodes after its node is killed", async (context) => {
  const page = await openStream(context, "archive");
  await waitUntilCurrent(page);

  process.kill(config.firstNodePid, "SIGKILL");
  await checkUnreachable(page);
  await page.getByRole("link", { name: "Open node 2" }).click();
  await page.waitForURL(`${config.nodeUrls[1]}/#stream=archive`);
  await signIn(page, config.adminToken);
  await waitForText(page, "#problems", "node_down");
  await waitForText(page, "#stream-summary", "3 events");
});
