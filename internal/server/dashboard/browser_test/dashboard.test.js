// Drives the dashboard in Chromium against real clusters. Run it with `make test-browser`.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import path from "node:path";
import process from "node:process";
import { after, before, describe, it } from "node:test";

import { executable, launchBrowser, runFile, startDevCluster, startReplicatedCluster, startSecuredCluster, timeoutMillis, waitUntil } from "./fixture.js";

/** @import {AddressInfo} from "node:net" */
/** @import {TestContext} from "node:test" */
/** @import {Browser, Page} from "playwright-core" */
/** @import {Cluster, ReplicatedCluster} from "./fixture.js" */

const markupName = '<img src=x onerror="alert(1)"></th>&amp;';

/** @type {Browser} */
let browser;

/**
 * The test fails on a script error, a violation of the content security policy, or a dialog.
 * @param {TestContext} test
 * @param {string} url
 * @returns {Promise<Page>}
 */
async function openPage(test, url) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  /** @type {string[]} */
  const failures = [];
  page.setDefaultTimeout(timeoutMillis);
  page.on("pageerror", (error) => failures.push(error.message));
  page.on("dialog", (dialog) => failures.push(`dialog: ${dialog.message()}`));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) failures.push(message.text());
  });
  test.after(async () => {
    await page.close();
    assert.deepEqual(failures, []);
  });
  await page.goto(url);
  return page;
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} expected
 */
async function waitForText(page, selector, expected) {
  await page.locator(selector).filter({ hasText: expected }).first().waitFor();
}

/**
 * @param {Page} page
 * @returns {Promise<string>} One line per pool, with "|" between its cells.
 */
function readRows(page) {
  return page.locator("#pools tr + tr").evaluateAll((rows) => rows.map((row) => [...row.children].map((cell) => cell.textContent).join("|")).join("\n"));
}

/**
 * @param {Page} page
 * @param {RegExp} expected
 */
async function waitForRow(page, expected) {
  let rows = "";
  await waitUntil(`a row matches ${expected}`, async () => expected.test(rows = await readRows(page))).catch(() => assert.match(rows, expected));
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function clickButton(page, name) {
  await page.getByRole("button", { name, exact: true }).click();
}

/**
 * @param {string} method
 * @param {string} url
 * @param {object} body
 * @returns {Promise<number>}
 */
async function sendJSON(method, url, body) {
  const response = await fetch(url, { method, body: JSON.stringify(body) });
  await response.arrayBuffer();
  return response.status;
}

describe("a dev cluster", () => {
  /** @type {Cluster} */
  let cluster;
  before(async () => {
    [browser, cluster] = [await launchBrowser(), await startDevCluster()];
    assert.equal(await sendJSON("PUT", `${cluster.urls[0]}/v1/pools/show`, { limit: 90_000 }), 201);
    assert.equal(await sendJSON("PUT", `${cluster.urls[0]}/v1/pools/${encodeURIComponent(markupName)}`, { limit: 900 }), 201);
  });
  after(() => Promise.all([browser?.close(), cluster?.stop()]));

  /** @param {string[]} words */
  const runFault = (...words) => runFile(executable, ["fault", "--dir", cluster.directory, ...words]);

  it("shows the sales and waits of other nodes, and loads nothing from elsewhere", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await waitForText(page, "#sales-scope", "Sum of 9 of 9 nodes");
    await waitUntil("a sale in sfo is shown", async () => {
      assert.equal(await sendJSON("POST", `${cluster.urls[8]}/v1/grants`, { id: `@sfo:${randomUUID()}`, pool: "show", quantity: 1 }), 201);
      return /granted[1-9].*p99≤ \d/s.test(await page.locator("main").textContent() ?? "");
    });
    await waitForText(page, "#findings .good", "9 of 9 shards selling");
    const origins = await page.evaluate(() => performance.getEntriesByType("resource").map(({ name }) => new URL(name).origin));
    assert.deepEqual(new Set(origins), new Set([cluster.urls[0]]));
  });

  it("shows a pool's name as text, and its rights by site", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await page.getByLabel("Filter pools by name").fill("<IMG");
    await waitForText(page, "#pools-scope", /^1 pool,/);
    await waitUntil("each site holds a third", async () =>
      (await page.locator("#pools tr:last-child > *").allTextContents()).join("|") === `${markupName}|on sale|0|900|0|0|900||300|300|300`);
    assert.equal(await page.locator("#pools img").count(), 0);
  });

  it("shows the weights of a placed pool", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await page.getByLabel("Filter pools by name").fill("<IMG");
    const placementURL = `${cluster.urls[0]}/v1/pools/-/placement?pool_name=${encodeURIComponent(markupName)}`;
    await sendJSON("PUT", placementURL, { id: "first", site_weights: { fra: 2, iad: 1 } });
    await waitForText(page, "#pools tr:last-child", /600weight 2300weight 10weight 0$/);
  });

  it("fits a narrow window", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await page.setViewportSize({ width: 360, height: 700 });
    await waitForText(page, "#pools", "show");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
    assert.ok(await page.locator("#pools").evaluate((table) => table.scrollWidth < 360));
  });

  it("keeps the most requested pool first when it is sold out, and pages the rest", async (test) => {
    const names = Array.from({ length: 11 }, (_, index) => `${"tour-".repeat(20)}2${index || ""}`);
    await Promise.all(names.map((name) => sendJSON("PUT", `${cluster.urls[0]}/v1/pools/${name}`, { limit: 1 })));
    const page = await openPage(test, cluster.urls[1]);
    const firstRow = page.locator("#pools tr:nth-child(2) > *");
    await waitUntil("the requested pool is first", async () => {
      const requests = Array.from({ length: 50 }, () => ({ op: "grant", id: `@fra:${randomUUID()}`, pool: names[9], quantity: 1 }));
      await sendJSON("POST", `${cluster.urls[0]}/v1/batch`, { requests });
      return /-29\|sold out\|[1-9][\d,]+\|0\|1\|/.test((await firstRow.allTextContents()).join("|"));
    });
    assert.ok(await firstRow.first().evaluate((cell) => cell.scrollWidth <= cell.clientWidth));
    await page.getByLabel("Filter pools by name").fill(names[0]);
    await waitForText(page, "#pools tr:nth-child(2) th", /-2$/);
    await clickButton(page, "Next page");
    await waitForText(page, "#page", "2 of 2");
    assert.equal(await page.locator("#pools th[scope]").count(), 3);
  });

  it("puts a selling pool before an idle one that sold more", async (test) => {
    const page = await openPage(test, cluster.urls[5]);
    /** @type {(pool: string, requestCount: number) => Promise<string[]>} */
    const sellUntilShown = async (pool, requestCount) => {
      assert.equal(await sendJSON("PUT", `${cluster.urls[0]}/v1/pools/${pool}`, { limit: 9_000_000 }), 201);
      /** @type {string[][]} */
      let rows = [];
      await waitUntil(`only pool=${pool} has a request rate`, async () => {
        const requests = Array.from({ length: requestCount }, () => ({ op: "grant", id: `@fra:${randomUUID()}`, pool, quantity: 1 }));
        await sendJSON("POST", `${cluster.urls[0]}/v1/batch`, { requests });
        rows = await page.locator("#pools tr + tr").evaluateAll((elements) => elements.map((row) => [...row.children].map((cell) => cell.textContent ?? "")));
        return rows.filter(([, , rate]) => rate !== "0").map(([name]) => name).join() === pool;
      });
      return rows.map(([name]) => name);
    };
    await sellUntilShown("earlier-sale", 500);
    const names = await sellUntilShown("later-sale", 2);
    assert.equal(names[0], "later-sale");
    assert.ok(names.includes("earlier-sale"));
  });

  it("labels every figure, and keeps it beside its name on a phone", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await waitForText(page, "#pools tr:first-child", /LeftConfirmed.*Left\sin fraLeft\sin iadLeft\sin sfo$/);
    await page.setViewportSize({ width: 390, height: 844 });
    const rightEdges = await page.locator("#pools :is(th[scope], [data-label])").evaluateAll((cells) => cells.map((cell) => cell.getBoundingClientRect().right));
    assert.ok(rightEdges.length > 0 && rightEdges.every((edge) => edge > 0 && edge <= 390), `rightEdges=${rightEdges}`);
  });

  it("shows the rights of each site on a phone", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await page.setViewportSize({ width: 390, height: 844 });
    for (const site of ["fra", "iad", "sfo"]) await page.locator(`#pools [data-label="Left in ${site}"]`).first().waitFor();
  });

  it("shows a section under a full or closed parent, and a presale", async (test) => {
    const poolsURL = `${cluster.urls[0]}/v1/pools`;
    for (const [name, body] of Object.entries({ "arena": { limit: 5 }, "arena-floor": { limit: 50, parent: "arena" }, "arena-row": { limit: 20, parent: "arena-floor" } })) {
      assert.equal(await sendJSON("PUT", `${poolsURL}/${name}`, body), 201);
    }
    const page = await openPage(test, cluster.urls[0]);
    await page.getByLabel("Filter pools by name").fill("arena-row");
    const waitForState = (/** @type {RegExp} */ expected) => waitForText(page, "#pools tr:nth-child(2):last-child .state", expected);
    await waitForState(/^on salelimited by arena$/);
    await waitForText(page, '#pools [data-label="Left"]', /^5$/);
    assert.equal(await sendJSON("POST", `${poolsURL}/arena/close`, { id: "close" }), 200);
    await waitForState(/^closedarena is closed/);
    const windows = [{ channel: "fan-club" }, { opens_at: "2099-03-15T10:00:00Z" }];
    assert.equal(await sendJSON("PUT", `${poolsURL}/arena/schedule`, { id: "schedule", windows }), 200);
    await waitForState(/^presaleonly for fan-clubopens 1. Mar 2099/);
    assert.equal(await sendJSON("POST", `${cluster.urls[0]}/v1/grants`, { id: "@fra:arena", pool: "arena-floor", quantity: 5, channel: "fan-club" }), 201);
    await waitForState(/^sold out.*limited by arena$/);
  });

  it("splits the units left under a full parent among the sites", async (test) => {
    assert.equal(await sendJSON("PUT", `${cluster.urls[0]}/v1/pools/hall`, { limit: 30 }), 201);
    assert.equal(await sendJSON("PUT", `${cluster.urls[0]}/v1/pools/hall-stalls`, { limit: 115, parent: "hall" }), 201);
    const page = await openPage(test, cluster.urls[0]);
    await page.getByLabel("Filter pools by name").fill("hall-stalls");
    await waitForRow(page, /^hall-stalls\|on salelimited by hall\|0\|30\|0\|0\|115\|\|10\|10\|10$/);
    assert.equal(await sendJSON("POST", `${cluster.urls[0]}/v1/grants`, { id: "@fra:hall", pool: "hall-stalls", quantity: 30 }), 201);
    await waitForRow(page, /^hall-stalls\|sold outlimited by hall\|\d+\|0\|30\|0\|115\|\|0\|0\|0$/);
  });

  it("puts the pool that grants choices before their sold-out options", async (test) => {
    const names = ["choice-a", "choice-b", "choice-c"];
    for (const name of names) assert.equal(await sendJSON("PUT", `${cluster.urls[0]}/v1/pools/${name}`, { limit: name === "choice-c" ? 9_000_000 : 30 }), 201);
    const page = await openPage(test, cluster.urls[0]);
    await page.getByLabel("Filter pools by name").fill("choice-");
    await waitUntil("only the selling pool has a request rate", async () => {
      const requests = Array.from({ length: 30 }, () => ({ op: "grant", id: `@fra:${randomUUID()}`, any_of: names, quantity: 1 }));
      assert.equal(await sendJSON("POST", `${cluster.urls[0]}/v1/batch`, { requests }), 200);
      return /^choice-c\|on sale\|[1-9][\d,]+\|.*(\nchoice-[ab]\|sold out\|0\|.*){2}$/.test(await readRows(page));
    });
  });

  it("finds a name in either Unicode form", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    for (const [name, filter] of [["Ko\u0308ln", "K\u00d6LN"], ["Z\u00fcrich", "zu\u0308r"]]) {
      assert.equal(await sendJSON("PUT", `${cluster.urls[0]}/v1/pools/${encodeURIComponent(name)}`, { limit: 1 }), 201);
      await page.getByLabel("Filter pools by name").fill(filter);
      await waitForText(page, "#pools-scope", /^1 pool,/);
      await waitForRow(page, new RegExp(`^${name}\\|`));
    }
  });

  it("names a site that may lack a close, and keeps the figures of a pool that it does not hold", async (test) => {
    const poolsURL = `${cluster.urls[0]}/v1/pools`;
    for (const [name, body] of Object.entries({
      "cut-venue": { limit: 900 }, "cut-floor": { limit: 600, parent: "cut-venue" },
      "cut-later": { limit: 900, opens_at: "2099-03-15T10:00:00Z" }, "cut-local": { limit: 900, site_weights: { fra: 1 } },
    })) assert.equal(await sendJSON("PUT", `${poolsURL}/${name}`, body), 201);
    assert.equal(await sendJSON("POST", `${cluster.urls[0]}/v1/grants`, { id: "@fra:local", pool: "cut-local", quantity: 100 }), 201);
    const page = await openPage(test, cluster.urls[0]);
    await page.getByLabel("Filter pools by name").fill("cut-");
    await waitForRow(page, /^cut-local\|on sale\|0\|800\|100\|0\|900\|\|800/m);
    for (const site of ["fra", "iad"]) await runFault("cut", site, "sfo");
    try {
      await sendJSON("POST", `${poolsURL}/cut-venue/close`, { id: "close" });
      await waitForRow(page, /^cut-venue\|closedsfo may still sell\|/m);
      await waitForRow(page, /^cut-floor\|closedcut-venue is closedsfo may still sell\|/m);
      await waitForRow(page, /^cut-local\|on sale\|~0\|≥\s800\|~100\|~0\|~900\|.*\|~0[^|]*$/m);
      assert.doesNotMatch(await readRows(page), /^cut-later.*may still sell/m);
    } finally {
      await runFault("heal");
    }
    await waitForRow(page, /^cut-venue\|closed\|/m);
  });

  it("links the advice for a stopped shard to the runbook", async (test) => {
    const page = await openPage(test, cluster.urls[2]);
    await runFault("kill", "sfo-0");
    try {
      await waitForText(page, "#findings .action", "Do not stop any running node");
      await runFault("kill", "sfo-1");
      await waitForText(page, "#findings .bad h2", "3 of 9 shards stopped selling");
      const link = page.locator("#findings li").filter({ hasText: "no quorum" }).getByRole("link", { name: "Open the runbook" }).first();
      const [runbook] = await Promise.all([page.waitForEvent("popup"), link.click()]);
      await waitForText(runbook, ":target", /^Two dead machines$/);
      await runbook.close();
    } finally {
      await runFault("kill", "sfo-1").catch(() => {}); // It may be dead already.
      await runFault("start", "sfo-0", "sfo-1");
    }
    await waitForText(page, "#findings .good", "9 of 9 shards selling");
  });

  it("filters despite surrounding spaces, and by a very long text", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await page.getByLabel("Filter pools by name").fill(" show ");
    await waitForText(page, "#pools-scope", /^1 pool,/);
    await page.keyboard.insertText("€".repeat(20_000));
    await waitForText(page, "#pools-scope", /^0 pools,/);
  });

  it("shows an oversell and an unverified excess", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await waitForText(page, "#pools th[scope]", /./);
    const listing = await (await fetch(`${cluster.urls[0]}/dashboard/pools`)).json();
    listing.pools = [{ allocated: 13 }, { allocated: 10, unverified_excess: 2 }].map((figures) => ({ ...listing.pools[0], limit: 10, ...figures }));
    await page.route("**/dashboard/pools*", (route) => route.fulfill({ json: listing }));
    await waitForText(page, "#pools", /oversold by 3.*unverified excess: 2/);
  });

  it("keeps an outage in view at any scroll position", async (test) => {
    const page = await openPage(test, cluster.urls[2]);
    await page.setViewportSize({ width: 1280, height: 400 }); // A page of three sites hardly scrolls in a taller one.
    await runFault("kill", "sfo-0", "sfo-1");
    try {
      await waitForText(page, "#findings h2", "stopped selling");
      for (const top of [0, 200, 10_000]) {
        await page.evaluate((top) => document.documentElement.scrollTo({ top }), top);
        assert.ok(await page.getByText("stopped selling").evaluateAll((elements) =>
          elements.map((element) => element.getBoundingClientRect()).some((box) => box.height > 0 && box.top >= 0 && box.bottom <= 400)), `top=${top}`);
      }
    } finally {
      await runFault("start", "sfo-0", "sfo-1");
    }
    await waitForText(page, "#findings .good", "9 of 9 shards selling");
    await page.locator("#outage").waitFor({ state: "hidden" });
  });

  it("names the stopped shards and the nodes to start", async (test) => {
    const page = await openPage(test, cluster.urls[2]);
    await runFault("kill", "sfo-0", "sfo-1");
    await waitForText(page, "#findings .bad h2", "3 of 9 shards stopped selling");
    await waitForText(page, "#findings li:first-child", /sfo\/0, sfo\/1, sfo\/2 .*sfo-0,sfo-1.*Start them/);
    await page.getByLabel("Filter pools by name").fill("show");
    await waitForText(page, "#pools-scope", /^1 pool,/);
    await waitForText(page, "#pools td:last-child", /^(~[1-9]|unknown)/);
    assert.equal(await page.locator("#pools td").filter({ hasText: /^~0$/ }).count(), 0);
    await runFault("start", "sfo-0", "sfo-1");
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
  });

  it("does not guess the outcome of a fault while its node is paused", async (test) => {
    const page = await openPage(test, cluster.urls[4]);
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
    await runFault("pause", "iad-1");
    await clickButton(page, "cut fra and sfo");
    await waitForText(page, "#fault-error", "Outcome unknown");
    await page.locator("[data-fault]:enabled").first().waitFor({ state: "detached" });
    await runFault("resume", "iad-1");
    await page.locator("#fault-error").waitFor({ state: "hidden" });
    await runFault("heal");
  });

  it("cuts a site off, marks its figures, and heals", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await page.getByLabel("Filter pools by name").fill("show");
    await clickButton(page, "cut fra and sfo");
    await waitForText(page, '[data-link="fra sfo"]', "relayed");
    await clickButton(page, "cut iad and sfo");
    await waitForText(page, '[data-link="sfo iad"]', "blocked");
    await waitForText(page, "#pools td:last-child", /^(~[1-9]|unknown)/);
    await waitForText(page, "#pools-scope", "fra-0 cannot read every shard");
    await clickButton(page, "heal fra and sfo");
    await waitForText(page, '[data-link="fra sfo"]', /\d ms/);
    await clickButton(page, "Heal all");
    await page.getByRole("button", { name: "cut iad and sfo" }).waitFor();
    await page.locator("#pools td.incomplete").first().waitFor({ state: "detached" });
  });

  it("moves to another node when it pauses its own, and resumes it from there", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await clickButton(page, "pause fra-0");
    await waitForText(page, "#summary", "served by fra-1");
    await waitForText(page, '[data-node="fra-0"]', "silent");
    await waitForText(page, "#findings .warning", "fra-0 unreachable");
    await waitForText(page, "#sales-scope", "Sum of 8 of 9 nodes");
    await clickButton(page, "resume fra-0");
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
  });

  it("does not move back to a node that the previous page has paused", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
    // A report can outlive the pause of its node by seconds.
    const overview = await (await fetch(`${cluster.urls[1]}/dashboard/overview`)).json();
    await page.route(`${cluster.urls[1]}/dashboard/overview`, (route) => route.fulfill({ json: overview }));
    await page.addInitScript(() => {
      performance.now = () => 0; // No pause outlasts reportLifetimeMillis on a slow machine.
    });
    const secondNavigation = page.waitForRequest((request) => request.isNavigationRequest() && !request.url().startsWith(cluster.urls[1]));
    try {
      await clickButton(page, "pause fra-0");
      await waitForText(page, "#summary", "served by fra-1");
      await clickButton(page, "pause fra-1");
      assert.equal(new URL((await secondNavigation).url()).origin, cluster.urls[2]);
      await waitForText(page, '[data-node="fra-1"]', "silent");
      await waitForText(page, '[data-node="fra-0"]', "silent");
    } finally {
      await runFault("resume", "fra-0", "fra-1");
    }
    await waitForText(page, "#findings .good", "9 of 9 shards selling");
  });

  it("offers other nodes while its own does not answer", async (test) => {
    const page = await openPage(test, cluster.urls[3]);
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
    await runFault("kill", "iad-0");
    await waitForText(page, "#connection-error", "Cannot read from iad-0");
    await page.locator("#connection-error a").first().click();
    await waitForText(page, '[data-node="iad-0"]', "no report");
    await runFault("start", "iad-0");
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
  });

  it("does not call a fault refused while its node is paused", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
    await runFault("pause", "fra-0");
    try {
      await clickButton(page, "cut iad and sfo");
      await waitForText(page, "#fault-error", "Outcome unknown");
      await waitForText(page, "#connection-error", "Cannot read");
    } finally {
      await runFault("resume", "fra-0");
    }
    await page.locator("#fault-error").waitFor({ state: "hidden" });
    await runFault("heal");
  });

  it("finds a pool among others that extend its name, and shows similar names differently", async (test) => {
    const longName = `tour-${"x".repeat(80)}`;
    for (const name of ["tour-2", "tour-2 ", "tour-2\u00a0", `${longName}a`, ...Array.from({ length: 10 }, (_, index) => `tour-2${index}`)]) {
      assert.equal(await sendJSON("PUT", `${cluster.urls[0]}/v1/pools/${encodeURIComponent(name)}`, { limit: 900 }), 201);
      if (name !== "tour-2") assert.equal(await sendJSON("POST", `${cluster.urls[0]}/v1/grants`, { id: `@fra:${randomUUID()}`, pool: name, quantity: 1 }), 201);
    }
    const page = await openPage(test, cluster.urls[0]);
    for (const [filter, expected] of [["tour-2", "tour-2"], ["tour-2 ", '"tour-2 "'], ["tour-2\u00a0", '"tour-2\\u{a0}"'], [longName, `${longName}a`]]) {
      await page.getByLabel("Filter pools by name").fill(filter);
      await waitUntil(`name=${expected} is listed`, async () => (await page.locator("#pools th[scope]").allTextContents()).includes(expected));
    }
    assert.ok(await page.locator("#pools th[scope]").evaluate((cell) => cell.scrollWidth <= cell.clientWidth), "the name is cut off");
  });

  it("marks the pools when only they cannot be read", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await waitForText(page, "#pools th[scope]", /./);
    await page.route("**/dashboard/pools*", (route) => route.abort());
    await waitForText(page, "#pools-error", "frozen");
    await page.waitForResponse("**/dashboard/overview");
    await page.locator("#pools.stale").waitFor();
    await page.unrouteAll();
    await page.locator("#pools:not(.stale)").waitFor();
  });

  it("states the status of a load balancer's error page", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await waitForText(page, "#pools th[scope]", /./);
    await page.route("**/dashboard/overview", (route) => route.fulfill({ status: 502, contentType: "text/html", body: "<h1>Bad Gateway</h1>" }));
    await waitForText(page, "#connection-error", "(HTTP status 502)");
  });

  it("moves to a node that it paused and a command resumed", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
    await clickButton(page, "pause fra-1");
    await waitForText(page, '[data-node="fra-1"]', "silent");
    await runFault("resume", "fra-1");
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
    await page.waitForTimeout(5000); // reportLifetimeMillis
    await clickButton(page, "pause fra-0");
    try {
      await waitForText(page, "#summary", "served by fra-1");
    } finally {
      await runFault("resume", "fra-0");
    }
  });

  it("names the stopped shards, and shows what a dead site hides as unknown", async (test) => {
    assert.equal(await sendJSON("PUT", `${cluster.urls[0]}/v1/pools/hidden`, { limit: 900 }), 201);
    assert.equal(await sendJSON("POST", `${cluster.urls[8]}/v1/grants`, { id: `@sfo:${randomUUID()}`, pool: "hidden", quantity: 100 }), 201);
    for (const node of ["sfo-0", "sfo-1"]) await runFault("kill", node);
    const page = await openPage(test, cluster.urls[4]);
    try {
      await waitForText(page, "#findings .bad h2", "3 of 9 shards stopped selling");
      await waitForText(page, "#findings li:first-child strong", "sfo/0, sfo/1, sfo/2");
      await runFault("kill", "sfo-2");
      await waitForText(page, '[data-link="sfo fra"]', "no report");
      await page.getByLabel("Filter pools by name").fill("hidden");
      await waitUntil("the allocated units and those of sfo are unknown", async () =>
        /^hidden(\|[^|]+){3}\|unknown\|unknown\|.*\|unknown$/.test((await page.locator("#pools tr:last-child > *").allTextContents()).join("|")));
    } finally {
      await runFault("kill", "sfo-2").catch(() => {}); // It may be dead already.
      for (const node of ["sfo-0", "sfo-1", "sfo-2"]) await runFault("start", node);
    }
    await waitForText(page, "#nodes-scope", "9 of 9 ready");
  });

  it("cannot be driven or framed by a page from another origin", async (test) => {
    const server = createServer((_, response) => response.setHeader("Content-Type", "text/html").end(`<iframe src="${cluster.urls[0]}"></iframe>`));
    await once(server.listen(0, "127.0.0.1"), "listening");
    const page = await browser.newPage();
    test.after(() => page.close().then(() => server.close()));
    await page.goto(`http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`);
    assert.equal(await page.frames()[1].locator("#summary").count(), 0);

    const url = `${cluster.urls[0]}/dashboard/faults`;
    const [response] = await Promise.all([page.waitForResponse(url), page.evaluate(async (url) => {
      await fetch(url, { method: "POST", mode: "no-cors", body: '{"action":"cut","sites":["fra","iad"]}' }).catch(() => {});
    }, url)]);
    assert.equal(response.status(), 403);
    const overview = await (await fetch(`${cluster.urls[0]}/dashboard/overview`)).json();
    assert.deepEqual(overview.sites[0].cuts, [false, false, false]);
  });

  it("runs the Node.js checkout example", async () => {
    await runFile(process.execPath, ["examples/checkout-node/checkout.js"], { env: { ESCROWD_URL: cluster.urls[0] } });
  });
});

describe("a secured cluster", () => {
  /** @type {Awaited<ReturnType<typeof startSecuredCluster>>} */
  let cluster;
  before(async () => {
    [browser, cluster] = [await launchBrowser(), await startSecuredCluster()];
  });
  after(() => Promise.all([browser?.close(), cluster?.stop()]));

  it("accepts a pasted header, and says why it rejects other text", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    for (const [text, selector, expected] of [
      ["x".repeat(20_000), "#token-error", "20000 characters"],
      ["tökén", "#token-error", "only ASCII"],
      [`Bearer ${await cluster.readToken("read")}`, "#nodes-scope", "2 of 2 ready"],
    ]) {
      await page.getByPlaceholder("Token").fill(text);
      await clickButton(page, "Sign in");
      await waitForText(page, selector, expected);
    }
  });

  it("asks for a token, and has no fault buttons", async (test) => {
    const page = await openPage(test, cluster.urls[0]);
    await page.getByPlaceholder("Token").fill("x".repeat(9000));
    await clickButton(page, "Sign in");
    await waitForText(page, "#token-error", "9000 characters");
    await page.getByPlaceholder("Token").fill("wrong");
    await clickButton(page, "Sign in");
    await waitForText(page, "#token-error", "The token is not valid.");
    await page.getByPlaceholder("Token").fill(await cluster.readToken("read"));
    await clickButton(page, "Sign in");
    await waitForText(page, "#nodes-scope", "2 of 2 ready");
    await waitForText(page, "#pools", "secured-show");
    assert.equal(await page.locator("[data-fault]").count(), 0);

    const response = await page.request.post(`${cluster.urls[0]}/dashboard/faults`, {
      headers: { Authorization: `Bearer ${(await cluster.readToken("admin")).trim()}` }, data: { action: "heal" },
    });
    assert.equal(response.status(), 404);

    await clickButton(page, "Sign out");
    await page.reload();
    await page.getByPlaceholder("Token").waitFor();
  });
});

describe("a secured cluster with three replicas", () => {
  /** @type {ReplicatedCluster} */
  let cluster;
  before(async () => {
    [browser, cluster] = [await launchBrowser(), await startReplicatedCluster()];
  });
  after(() => Promise.all([browser?.close(), cluster?.stop()]));

  /**
   * @param {Page} page
   * @param {string} token
   */
  async function signIn(page, token) {
    await page.getByPlaceholder("Token").fill(token);
    await clickButton(page, "Sign in");
  }
  const readToken = () => readFile(path.join(cluster.directory, "private", "read.token"), "utf8");

  it("asks for another token after a restricted one", async (test) => {
    const { stdout: restrictedToken } = await cluster.runCommand("token", "issue", "partner", "--pool-prefix", "partner-");
    const page = await openPage(test, cluster.urls[0]);
    await waitUntil("the node has loaded the token", async () =>
      (await page.request.get(`${cluster.urls[0]}/v1/cluster`, { headers: { Authorization: `Bearer ${restrictedToken.trim()}` } })).ok());
    await signIn(page, restrictedToken);
    await waitForText(page, "#token-error", "The token has no access to the dashboard");
    assert.equal(await page.locator("#connection-error").textContent(), "");
    await signIn(page, await readToken());
    await waitForText(page, "#nodes-scope", "3 of 3 ready");
  });

  it("leads from two lost machines to a settled site", async (test) => {
    await cluster.runCommand("pool", "create", "show", "900");
    await cluster.runCommand("grant", "create", "show", "7", "--id", "order");
    const page = await openPage(test, cluster.urls[0]);
    await signIn(page, await readToken());
    await waitForText(page, '#pools [data-label="Confirmed"]', /^7$/);
    for (const name of ["fra-1", "fra-2"]) {
      await cluster.killNode(name);
      await rm(path.join(cluster.directory, name), { recursive: true });
    }
    await waitForText(page, "#findings li", /no quorum.*escrowd node replace.*and then run escrowd cluster recover --site fra/);

    await assert.rejects(cluster.runCommand("cluster", "recover", "--site", "fra", "--timeout", "5s"));
    await cluster.runCommand("node", "replace", "fra-1", "127.0.0.4");
    cluster.startNode("fra-1");
    await waitForText(page, "#findings li", /stopped.*waiting for voters=\[fra-2\]/);
    assert.doesNotMatch(await page.locator("#findings").textContent() ?? "", /bootstrap|empty disk|not ready|new incarnation/);

    await cluster.runCommand("node", "replace", "fra-2", "127.0.0.5");
    cluster.startNode("fra-2");
    await waitForText(page, "#findings li", /If those are lost, run escrowd cluster recover/);
    await cluster.runCommand("cluster", "recover", "--site", "fra");
    await waitForText(page, "#pools-scope", "A recovery awaits its settlement");
    await waitForText(page, "#pools .state", /^awaits settlementquarantined: 893$/);
    await waitForText(page, '#pools [data-label="Confirmed"]', /^~7$/);

    // No shard has survived, so a close may be lost, and the settlement closes the pool.
    const { stderr } = await cluster.runCommand("cluster", "settle", "--assume-sold");
    assert.match(stderr, /No shard has survived.*escrowd pool open/);
    await waitForText(page, "#pools .state", /^closed$/);
    await cluster.runCommand("pool", "open", "show");
    await waitForText(page, "#pools .state", /^sold out$/);
    await waitForText(page, "#findings .good", "3 of 3 shards selling");
  });
});
