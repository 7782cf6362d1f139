import assert from "node:assert/strict";
import { test } from "node:test";
import { callApi, config, consoleUrl, getColumn, openPage, openStream, signIn, waitForText } from "./fixture.js";

/** @typedef {import("playwright-core").Page} Page */

const VALUE_COLUMN = 4;

/**
 * @param {number} count
 * @param {(index: number) => string} createLine
 */
function createLines(count, createLine) {
  return Array.from({ length: count }, (_, index) => createLine(index));
}

/** @param {string} path */
async function readApiEvents(path) {
  return (await callApi("GET", path))
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
}

/**
 * Submits the event form, and returns the values of all pages.
 *
 * @param {Page} page
 */
async function readAllPages(page) {
  const values = [];
  let button = page.locator("#event-form [type=submit]");
  do {
    await button.click();
    await waitForText(page, "#event-status", /^(\d+ events?|events \d+ to \d+)$/);
    values.push(...(await getColumn(page, "events", VALUE_COLUMN)));
    button = page.getByRole("button", { name: "Next" });
  } while (await button.isVisible());
  return values;
}

test("shows a stream, with keys and values only as text", async (context) => {
  const markup = "<img src=x onerror=alert(1)>";
  await callApi("PUT", "markup");
  await callApi("PUT", "markup/groups/audit", { from: "start" });
  await callApi("POST", `markup/events?key=${encodeURIComponent(markup)}`, markup);
  await callApi("POST", "markup/scale", { split_at: ["<b>boundary</b>"] });
  await callApi("POST", "markup/events?key=a", "after the split");
  await callApi("POST", "markup/scale", { merge_at: ["<b>boundary</b>"] });
  await callApi("POST", "markup/events?key=z", "after the merge");
  const page = await openPage(context);
  await page.goto(`${consoleUrl}/#stream=markup`);
  await signIn(page, "wrong");
  await page.locator("#sign-in-error:not(:empty)").waitFor();
  await signIn(page, config.adminToken);

  await page.locator("#health.healthy").waitFor();
  assert.deepEqual(await getColumn(page, "nodes", 3), ["zone-a", "zone-a", "zone-a"]);
  await page.locator("#lineage .outline").first().waitFor({ state: "attached" });
  assert.equal(await page.locator("#lineage .outline").count(), 4);
  assert.equal(await page.locator("#lineage .split").count(), 1);
  assert.equal(await page.locator("#lineage .merge").count(), 1);
  assert.match((await page.locator("#lineage").textContent()) ?? "", /<b>boundary<\/b>/);
  await waitForText(page, "#groups", "audit");
  assert.deepEqual(await page.locator("#groups td").allTextContents(), ["audit", "native", "0", "3"]);
  await page.getByText("3 events", { exact: true }).waitFor();
  assert.equal(await page.locator("#events td").getByText(markup, { exact: true }).count(), 2);
  assert.equal(await page.locator("main img, #lineage b").count(), 0);

  await page.selectOption("#event-key-match", "key_prefix");
  await page.fill("#event-key", "z");
  assert.deepEqual(await readAllPages(page), ["after the merge"]);
  await page.click("#event-follow");
  await page.getByText("following").waitFor();
  await callApi("POST", "markup/events?key=z", "followed event");
  await waitForText(page, "#events", "followed event");
  await page.locator("#throughput polyline").waitFor({ state: "attached" });

  await page.fill("#stream-name", "absent");
  await page.press("#stream-name", "Enter");
  await waitForText(page, "#stream-summary-error", "absent");
});

test("pages through one key in a time range, and opens a whole value", async (context) => {
  const expected = createLines(650, (index) => `event ${index}`);
  const longValue = `${"x".repeat(5000)}end`;
  await callApi("PUT", "trucks");
  await callApi("POST", "trucks/events?key=truck-7", "too early");
  await callApi("POST", "trucks/events?key=truck-7", expected.join("\n"));
  await callApi("POST", "trucks/events?key=truck-70", "another truck");
  await callApi("POST", "trucks/events?key=truck-7", longValue);
  const events = await readApiEvents("trucks/events?key=truck-7");
  const page = await openStream(context, "trucks");

  await page.fill("#event-key", "truck-7");
  await page.fill("#event-from", events[1].append_time);
  await page.fill("#event-to", events.at(-1).append_time);
  assert.deepEqual(await readAllPages(page), expected);
  await page.getByRole("button", { name: "Previous" }).click();
  await waitForText(page, "#event-status", "events 501 to 600");
  assert.deepEqual(await getColumn(page, "events", VALUE_COLUMN), expected.slice(500, 600));

  await page.fill("#event-from", events.at(-1).append_time);
  await page.fill("#event-to", "");
  assert.equal((await readAllPages(page)).length, 1);
  await page.getByRole("button", { name: "Open", exact: true }).click();
  assert.equal(await page.locator("#event-value").textContent(), longValue);
});

test("pages through several segments from the earliest event", async (context) => {
  await callApi("PUT", "regions", { split_at: ["b", "c"] });
  const expected = [];
  for (const [requestIndex, key] of ["c", "a", "b", "c", "b", "a"].entries()) {
    const lines = createLines(requestIndex === 1 ? 450 : 60, (index) => `${requestIndex}/${index}`);
    await callApi("POST", `regions/events?key=${key}`, lines.join("\n"));
    expected.push(...lines);
  }
  await callApi("POST", "regions/flush");

  const page = await openStream(context, "regions");
  assert.deepEqual(await readAllPages(page), expected);

  // A duration ago is resolved once, or the bounds would move between the reads of a page.
  let relativeRequestCount = 0;
  page.on("request", (request) => {
    relativeRequestCount += Number(/events\?.*(from=1h|to=now)/.test(request.url()));
  });
  await page.fill("#event-from", "1h");
  await page.fill("#event-to", "now");
  assert.deepEqual(await readAllPages(page), expected);
  assert.equal(relativeRequestCount, 1);
});

test("reads a time without an offset in the labelled zone of the axis", async (context) => {
  await callApi("PUT", "zones");
  const lines = ["12", "19"].map((hour) => JSON.stringify({ time: `2026-01-05T${hour}:30:00Z` }));
  await callApi("POST", "zones/events?key=k&event_time_field=time", lines.join("\n"));
  const [{ append_time: appendTime }] = await readApiEvents("zones/events");
  const localAppendTime = new Date(appendTime).toLocaleString("sv", { timeZone: "America/Denver" });
  const page = await openStream(context, "zones");

  await waitForText(page, "#lineage", "America/Denver");
  await waitForText(page, "#event-zone", "America/Denver");
  await page.fill("#event-to", localAppendTime);
  assert.deepEqual(await readAllPages(page), []);
  await page.fill("#event-to", `${localAppendTime}.999999`);
  assert.equal((await readAllPages(page))[0], lines[0]);
  assert((await getColumn(page, "events", 2))[0]?.startsWith(localAppendTime));

  await page.selectOption("#event-time-kind", "event");
  await page.fill("#event-from", "2026-01-05 12:00");
  await page.fill("#event-to", "2026-01-05T13:00");
  assert.deepEqual(await readAllPages(page), [lines[1]]);
  assert.deepEqual(await getColumn(page, "events", VALUE_COLUMN + 1), ["2026-01-05 12:30:00.000000"]);
  await page.fill("#event-from", "start");
  assert.deepEqual(await readAllPages(page), lines);
});

test("draws untiered data, empty segments, and each scaling at its time", async (context) => {
  await callApi("PUT", "scaled");
  await callApi("POST", "scaled/events?key=k", createLines(1000, String).join("\n"));
  const [{ append_time: appendTime }] = await readApiEvents("scaled/events?limit=1");
  const page = await openStream(context, "scaled");
  await page.locator("#lineage .untiered").waitFor();
  /** @param {object} body */
  const scaleStream = async (body) => {
    const minTime = Date.now();
    await callApi("POST", "scaled/scale", body);
    return { minTime, maxTime: Date.now() };
  };
  const split = await scaleStream({ split_at: ["m"] });
  await page.locator("#lineage .split").waitFor();
  const merge = await scaleStream({ merge_at: ["m"] });
  await page.locator("#lineage .merge").waitFor();

  // The page gets the same response from now on, so the end of its axis is known.
  const lineage = await callApi("GET", "scaled/segments");
  await page.route("**/segments?*", (route) => route.fulfill({ body: lineage }));
  await page.reload();
  await page.locator("#lineage .merge").waitFor();
  const [root, half, , merged] = await page
    .locator("#lineage .outline")
    .evaluateAll((rects) =>
      rects.map((rect) => ({ x: Number(rect.getAttribute("x")), width: Number(rect.getAttribute("width")) })),
    );
  assert(root && half && merged);
  const startTime = Date.parse(appendTime);
  const millisPerPixel = (Date.parse(JSON.parse(lineage).time) - startTime) / (merged.x + merged.width - root.x);
  for (const { x, minTime, maxTime } of [
    { ...half, ...split },
    { ...merged, ...merge },
  ]) {
    const time = startTime + (x - root.x) * millisPerPixel;
    const toleranceMillis = 50;
    assert(time > minTime - toleranceMillis && time < maxTime + toleranceMillis, `${time} in ${minTime}..${maxTime}`);
  }
  assert(Number(await page.locator("#lineage .untiered").getAttribute("width")) >= 6);
  assert.equal(await page.locator("#lineage .empty").count(), 3);
  assert.equal(await page.locator("#lineage .tiered").count(), 0);
});

test("sorts all reader groups and Kafka groups by lag", async (context) => {
  // ConsoleIT has stored 3 events, and left the Kafka group billing at offset 1.
  const groupCount = 40;
  for (let index = 0; index < groupCount; index++) {
    await callApi("PUT", `topic/groups/group-${String(groupCount - index).padStart(2, "0")}`, { from: "tail" });
    await callApi("POST", "topic/events?key=k", "event");
  }
  const page = await openStream(context, "topic");
  await waitForText(page, "#groups", "billing");

  assert.deepEqual(await getColumn(page, "groups", 4), ["42", ...createLines(40, (index) => String(40 - index))]);
  assert.deepEqual((await getColumn(page, "groups", 1)).slice(0, 2), ["admin/billing", "group-40"]);
  assert.deepEqual((await getColumn(page, "groups", 2)).slice(0, 2), ["Kafka", "native"]);
});

test("browses and searches more streams than one page of the API", async (context) => {
  // ConsoleIT has created sensor-0000 to sensor-1099.
  const page = await openStream(context, "topic");
  await page.fill("#stream-name", "SENSOR");
  await waitForText(page, "#stream-count", /^1,100 of/);
  assert.equal(await page.locator("#stream-list a").count(), 200);
  await page.getByRole("button", { name: "Show more" }).click();
  assert.equal(await page.locator("#stream-list a").count(), 400);

  await page.fill("#stream-name", "1099");
  await page.locator("#stream-list a").click();
  await waitForText(page, "#stream-title", "sensor-1099");
  await waitForText(page, "#stream-summary", "0 events");
});

test("signs out of a token with too few rights", async (context) => {
  const page = await openPage(context);
  await page.goto(`${consoleUrl}/#stream=topic`);
  await signIn(page, config.limitedToken);
  await page.locator("#stream-summary-error:not(:empty)").waitFor();
  await page.locator("#cluster-error:not(:empty)").waitFor();

  await page.click("#sign-out");
  await signIn(page, config.adminToken);
  await waitForText(page, "#stream-summary", "partitioned");
});

test("leaves the page on Back", async (context) => {
  const page = await openPage(context);
  await page.goto(`${consoleUrl}/healthz`);
  await page.goto(consoleUrl);
  await signIn(page, config.adminToken);
  await page.waitForURL(/#stream=./);

  await page.goBack();
  assert.equal(page.url(), `${consoleUrl}/healthz`);
});

test("shows the events of a stream that was created again", async (context) => {
  await callApi("PUT", "reused");
  await callApi("POST", "reused/events?key=k", "old event");
  const page = await openStream(context, "reused");
  await waitForText(page, "#events", "old event");
  await waitForText(page, "#stream-summary", "1 event ·");

  // The page must notice the replacement without having seen the stream absent.
  await page.context().setOffline(true);
  await callApi("DELETE", "reused");
  await callApi("PUT", "reused");
  await callApi("POST", "reused/events?key=k", "new event");
  await page.context().setOffline(false);
  await waitForText(page, "#events", "new event");
  assert.deepEqual(await getColumn(page, "events", VALUE_COLUMN), ["new event"]);

  await callApi("DELETE", "reused");
  await waitForText(page, "#event-status", "reused");
  assert.deepEqual(await getColumn(page, "events", VALUE_COLUMN), []);
});

test("shows nothing on Back after a sign-out on another node", async (context) => {
  const page = await openStream(context, "topic");
  await page.locator(`#nodes a[href^="${config.nodeUrls[1]}"]`).click();
  await page.waitForURL(`${config.nodeUrls[1]}/#stream=topic`);
  await signIn(page, config.adminToken);
  await Promise.all([page.waitForEvent("load"), page.click("#sign-out")]);

  await page.goBack();
  await page.locator("#sign-in").waitFor();
  assert.equal(new URL(page.url()).origin, consoleUrl);
  assert.equal(await page.locator("#content").isVisible(), false);
});

test("shows figures that nobody has reported as unknown", async (context) => {
  const page = await openStream(context, "topic");
  await page.locator("#health.healthy").waitFor();
  const node = {
    id: 1,
    address: "a:1",
    http_url: null,
    zone: "",
    state: "unknown",
    segment_count: null,
    untiered_bytes: null,
  };
  const cluster = { healthy: false, problems: [], awaited: [], container_count: 3, nodes: [node] };
  await page.route("**/v1/cluster?*", (route) => route.fulfill({ json: cluster }));
  await page.route("**/v1/cluster/load?*", (route) => route.fulfill({ json: { time: new Date(), containers: [] } }));

  await waitForText(page, "#cluster-summary", "Journal usage and tiering lag are unknown");
  await waitForText(page, "#nodes", "a:1");
  assert.deepEqual((await page.locator("#nodes td").allTextContents()).slice(-2), ["unknown", "unknown"]);
  assert.equal(await page.locator("#throughput-now").textContent(), "unknown");
});

test("ends the healthy badge before a status request times out", async (context) => {
  const page = await openStream(context, "topic");
  await page.locator("#health.healthy").waitFor();
  await page.route("**/v1/cluster?*", () => {});

  // The panel's error appears with the timeout.
  await page.waitForFunction(
    () =>
      document.getElementById("health")?.textContent === "status unknown" &&
      document.getElementById("cluster-error")?.textContent === "",
  );
});

test("keeps the page and the position of Next after a failed step", async (context) => {
  const lines = createLines(250, String);
  await callApi("PUT", "paged");
  await callApi("POST", "paged/events?key=k", lines.join("\n"));
  const page = await openStream(context, "paged");
  const next = page.getByRole("button", { name: "Next" });
  await next.waitFor();
  const firstX = (await next.boundingBox())?.x;
  await page.route("**/events?*", (route) => route.fulfill({ status: 503, json: { message: "busy" } }), { times: 1 });

  await next.click();
  await waitForText(page, "#event-status", "busy");
  assert.deepEqual(await getColumn(page, "events", VALUE_COLUMN), lines.slice(0, 100));
  await next.click();
  await waitForText(page, "#event-status", "events 101 to 200");
  assert.equal((await next.boundingBox())?.x, firstX);
});

test("opens the only match on Enter, and says that its totals include expired events", async (context) => {
  await callApi("PUT", "expired-events");
  await callApi("POST", "expired-events/events?key=k", "old");
  await callApi("POST", "expired-events/truncate", { before: "now" });
  const page = await openStream(context, "topic");
  await page.fill("#stream-name", "EXPIRED");
  await waitForText(page, "#stream-count", /^1 of/);
  await page.press("#stream-name", "Enter");

  await waitForText(page, "#stream-summary", "include expired events");
});

test("pages through one key that is in several partitions", async (context) => {
  // ConsoleIT has stored 450 events of the key in each of 3 partitions.
  const page = await openStream(context, "clicks");
  await page.fill("#event-key", "same");

  assert.deepEqual((await readAllPages(page)).sort(), createLines(1350, String).sort());
  await waitForText(page, "#stream-summary", "1,350 events");
});

test("says that events have expired between two pages", async (context) => {
  await callApi("PUT", "truncated");
  await callApi("POST", "truncated/events?key=k", createLines(150, String).join("\n"));
  const retained = createLines(120, (index) => `retained ${index}`);
  await callApi("POST", "truncated/events?key=k", retained.join("\n"));
  const events = await readApiEvents("truncated/events");
  const page = await openStream(context, "truncated");
  await waitForText(page, "#event-status", "events 1 to 100");
  await callApi("POST", "truncated/truncate", { before: events[150].append_time });
  await page.locator("#events tr").last().scrollIntoViewIfNeeded();

  await page.getByRole("button", { name: "Next" }).press("Enter");
  await waitForText(page, "#events", "retained");

  assert.match((await page.locator("#event-status").textContent()) ?? "", /^events 1 to 100; .* have expired$/);
  assert.deepEqual(await getColumn(page, "events", VALUE_COLUMN), retained.slice(0, 100));
  assert.equal(await page.locator("#events").evaluate((list) => list.scrollTop), 0);
  assert.equal(await page.locator(":focus").textContent(), "Next");
});

test("tells null and binary content from text, and shows each event in one line", async (context) => {
  // ConsoleIT has stored the values.
  const page = await openStream(context, "contents");
  await waitForText(page, "#event-status", "6 events");

  assert.deepEqual(await page.locator("#events .annotation").allTextContents(), ["null", "base64"]);
  assert.deepEqual((await getColumn(page, "events", VALUE_COLUMN)).slice(2), [
    "(null)",
    "(base64) /w==",
    "a↵b",
    `${"x".repeat(198)}…`,
  ]);

  await page.fill("#event-key", "/w==");
  await page.click("#event-form [type=submit]");
  await waitForText(page, "#event-status", /^0 events; .*binary key/);
});

test("labels boundaries that have a long common prefix or are not ASCII", async (context) => {
  const prefix = "customers/europe/germany/";
  await callApi("PUT", "labelled", { split_at: [`${prefix}1`, `${prefix}2`, "zürich"] });
  const page = await openStream(context, "labelled");
  await page.locator("#lineage svg").waitFor();

  const labels = await page.locator("#lineage text[x='142']").allTextContents();
  assert.deepEqual(labels, ["(first key)", "…germany/1", "…germany/2", "zürich", "America/Denver"]);
});

test("closes an open event when its token is refused", async (context) => {
  await callApi("PUT", "revoked");
  await callApi("POST", "revoked/events?key=k", "event");
  const page = await openStream(context, "revoked");
  await page.getByRole("button", { name: "Open", exact: true }).click();
  await page.route("**/v1/**", (route) => route.fulfill({ status: 401, json: { message: "revoked" } }));

  await waitForText(page, "#sign-in-error", "revoked");
  await page.click("#token");
  assert.equal(await page.locator("#event-dialog[open]").count(), 0);
});
