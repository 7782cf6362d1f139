// Drives the console in headless Chromium against the cluster that HttpIT has prepared.
// Usage: node check-console.js URL CHROMIUM_PATH TOKEN_FILE SCREENSHOT_FILE
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { chromium } from "playwright-core";

const [url, executablePath, tokenFile, screenshotFile] = process.argv.slice(2);
assert(url && executablePath && tokenFile && screenshotFile, "expected URL CHROMIUM_PATH TOKEN_FILE SCREENSHOT_FILE");
const MARKUP = "<img src=x onerror=alert(1)>";
const token = (await readFile(tokenFile, "utf8")).trim();
const browser = await chromium.launch({
  executablePath,
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
  ],
});
try {
  const page = await browser.newPage({ viewport: { width: 1360, height: 900 }, ignoreHTTPSErrors: true });
  page.setDefaultTimeout(60_000);
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("dialog", (dialog) => problems.push(`dialog: ${dialog.message()}`));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(`foreign request: ${request.url()}`));

  await page.goto(`${url}/#stream=console`);
  await page.fill("#token", "wrong");
  await page.click("#sign-in button");
  await page.locator("#sign-in-error:not(:empty)").waitFor();
  await page.fill("#token", token);
  await page.click("#sign-in button");

  await page.locator("#health.healthy").waitFor();
  assert.equal(await page.locator("#nodes tr").count(), 1 + 3);
  await page.locator("#lineage .outline").first().waitFor({ state: "attached" });
  assert.equal(await page.locator("#lineage .outline").count(), 4);
  assert.equal(await page.locator("#lineage .split").count(), 1);
  assert.equal(await page.locator("#lineage .merge").count(), 1);
  assert.match((await page.locator("#lineage").textContent()) ?? "", /<b>boundary<\/b>/);
  assert.deepEqual(await page.locator("#groups td").allTextContents(), ["admin/audit", "0", "3"]);
  await page.getByText("3 events", { exact: true }).waitFor();
  assert.equal(await page.locator("#events td").getByText(MARKUP, { exact: true }).count(), 2);
  assert.equal(await page.locator("main img, #lineage b").count(), 0);

  await page.fill("#event-prefix", "z");
  await page.click("#event-form [type=submit]");
  await page.getByText("1 events", { exact: true }).waitFor();
  await page.click("#event-follow");
  await page.getByText("following").waitFor();
  const response = await page.request.post(`${url}/v1/streams/console/events?key=z`, {
    headers: { authorization: `Bearer ${token}` },
    data: "followed event",
  });
  assert.equal(response.status(), 200);
  await page.locator("#events").getByText("followed event").waitFor();
  await page.locator("#throughput polyline").waitFor({ state: "attached" });
  await page.screenshot({ path: screenshotFile });

  await page.fill("#stream-name", "absent");
  await page.click("#stream-form button");
  await page.locator("#stream-error").getByText("absent").waitFor();
  assert.deepEqual(problems, []);
} finally {
  await browser.close();
}
