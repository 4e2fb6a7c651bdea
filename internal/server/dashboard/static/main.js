// Polls the serving node, and handles the token and the fault buttons.

import { RefusalError, UnauthorizedError, hasToken, sendFault, sendRequest, setToken } from "./api.js";
import { renderCharts } from "./charts.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { renderFindings, renderUnknownFindings } from "./findings.js";
import { isReporting, renderHealth } from "./health.js";
import { renderPools } from "./pools.js";

/** @import {ClusterNode, Fault, Overview} from "./documents.js" */

const pollIntervalMillis = 1000;
// A status asks every node of the cluster.
const statusIntervalMillis = 2000;
// A longer token could exceed the header limit of a node or a load balancer.
const maxTokenLength = 1024;
const faultErrorDurationMillis = 5000;
const maxAlternativeCount = 5;
// The overview can show a paused node as ready for this long.
const reportLifetimeMillis = 5000;
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));

/** @type {Overview | undefined} */
let latestOverview;
let pageIndex = 0;
let faultErrorTime = 0;
/**
 * The time at which this page paused each node. The page that it replaces lists its own in the URL's fragment.
 * @type {Map<string, number>}
 */
const pauseTimes = new Map(new URLSearchParams(location.hash.slice(1)).getAll("paused").map((name) => [name, performance.now()]));
if (pauseTimes.size > 0) history.replaceState(null, "", location.pathname);

/** @returns {string[]} The paused nodes that the overview may still show as ready. */
function listRecentlyPausedNodes() {
  return [...pauseTimes].filter(([, pauseTime]) => performance.now() - pauseTime < reportLifetimeMillis).map(([name]) => name);
}

async function refreshOverview() {
  const overview = /** @type {Overview} */ (await (await sendRequest("/dashboard/overview")).json());
  const isFirst = !latestOverview;
  latestOverview = overview;
  if (isFirst) selectPage(0);
  renderCharts(overview);
  renderHealth(overview);
  renderChildren("connection-error");
  if (performance.now() - faultErrorTime > faultErrorDurationMillis) renderChildren("fault-error");
  setStale(false);
  getElement("content").hidden = !getElement("sign-in").hidden;
}

async function refreshPools() {
  if (!latestOverview) return;
  const query = formatPoolQuery();
  const listing = await (await sendRequest(`/dashboard/pools?${query}`)).json();
  if (query !== formatPoolQuery()) return;
  pageIndex = listing.page;
  renderPools(listing, latestOverview);
  renderChildren("pools-error");
  getElement("pools").classList.remove("stale");
}

/** @returns {string} */
function formatPoolQuery() {
  return String(new URLSearchParams({ filter: filterInput.value, page: String(pageIndex) }));
}

/** @param {number} index */
function selectPage(index) {
  pageIndex = index;
  refreshPools().catch(showPoolsError);
}

/** @param {Error} error */
function showPoolsError(error) {
  getElement("pools").classList.add("stale");
  renderChildren("pools-error", `Cannot read the pools (${error.message}). Their figures are frozen.`);
}

async function refreshFindings() {
  renderFindings(await (await sendRequest("/v1/cluster/status")).json());
}

/**
 * Keeps at most one request in flight, and sends none from a background tab.
 * @param {() => Promise<void>} refresh
 * @param {(error: Error) => void} showError
 * @param {number} intervalMillis
 */
async function pollForever(refresh, showError, intervalMillis) {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, intervalMillis));
    if (!document.hidden && getElement("sign-in").hidden) {
      await refresh().catch((error) => error instanceof UnauthorizedError ? requestToken(hasToken() ? error.message : "") : showError(error));
    }
    await interval;
  }
}

/**
 * A fault that is sent to a paused node would be applied whenever it resumes.
 * @param {boolean} isStale
 */
function setStale(isStale) {
  getElement("content").classList.toggle("stale", isStale);
  for (const button of document.querySelectorAll("[data-fault], #heal-all")) button.toggleAttribute("disabled", isStale);
  getElement("sign-out").hidden = !hasToken();
}

/** @param {Error} error */
function showOverviewError(error) {
  const links = listAlternativeNodes().slice(0, maxAlternativeCount).map((node) => createElement("a", { href: node.url }, node.name));
  setStale(true);
  renderChildren("connection-error", `Cannot read from ${latestOverview?.node ?? "this node"} (${error.message}). `,
    links.length > 0 ? "The figures are frozen. Try " : "", ...links);
}

/** @returns {ClusterNode[]} The other nodes that can serve this page. */
function listAlternativeNodes() {
  return (latestOverview?.sites ?? []).flatMap((site) => site.nodes).filter((node) =>
    isReporting(node) && node.name !== latestOverview?.node && !listRecentlyPausedNodes().includes(node.name));
}

/** @param {string} reason */
function requestToken(reason) {
  if (!getElement("sign-in").hidden) return;
  setToken(null);
  renderChildren("token-error", reason);
  renderChildren("connection-error");
  getElement("sign-in").hidden = false;
  getElement("content").hidden = getElement("sign-out").hidden = true;
  tokenInput.focus();
}

/** @param {Fault} fault */
async function applyFault(fault) {
  renderChildren("fault-error");
  const [nodeName] = fault.nodes ?? [];
  if (fault.action === "pause" && nodeName === latestOverview?.node) {
    pauseServingNode(fault);
    return;
  }
  if (fault.action === "pause") pauseTimes.set(nodeName, performance.now());
  if (fault.action === "resume") pauseTimes.delete(nodeName);
  await sendFault(fault).catch((error) => showFaultError(error instanceof RefusalError ? `Cannot ${fault.action}: ${error.message}` :
    `Outcome unknown: the ${fault.action} may still happen when ${latestOverview?.node} responds again.`));
}

/** @param {string} text It stays until a later overview shows the true state. */
function showFaultError(text) {
  faultErrorTime = performance.now();
  renderChildren("fault-error", text);
}

/**
 * A paused node cannot pass on its own resumption, so the page moves to another node.
 * @param {Fault} fault
 */
function pauseServingNode(fault) {
  const [successor] = listAlternativeNodes();
  if (!successor) {
    showFaultError("Cannot pause the last node that answers: no page would be left to resume it.");
    return;
  }
  sendFault(fault).catch(() => {}); // The node stops before it can answer.
  const pausedNames = [...listRecentlyPausedNodes(), ...fault.nodes ?? []];
  location.assign(`${successor.url}#${new URLSearchParams(pausedNames.map((name) => ["paused", name]))}`);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = tokenInput.value.trim().replace(/^(Authorization:\s*)?Bearer\s+/i, "");
  tokenInput.value = "";
  if (token.length > maxTokenLength) {
    renderChildren("token-error", `The token has ${token.length} characters: expected at most ${maxTokenLength}.`);
    return;
  }
  if (!/^[!-~]+$/.test(token)) {
    renderChildren("token-error", "A token has only ASCII letters, digits and punctuation, without spaces.");
    return;
  }
  setToken(token);
  getElement("sign-in").hidden = true;
});
getElement("sign-out").addEventListener("click", () => requestToken(""));
getElement("heal-all").addEventListener("click", () => applyFault({ action: "heal" }));
getElement("content").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLElement && target.dataset.fault) applyFault(JSON.parse(target.dataset.fault));
});
filterInput.addEventListener("input", () => selectPage(0));
getElement("previous-page").addEventListener("click", () => selectPage(Math.max(pageIndex - 1, 0)));
getElement("next-page").addEventListener("click", () => selectPage(pageIndex + 1));

pollForever(refreshOverview, showOverviewError, pollIntervalMillis);
pollForever(refreshPools, showPoolsError, pollIntervalMillis);
pollForever(refreshFindings, renderUnknownFindings, statusIntervalMillis);
