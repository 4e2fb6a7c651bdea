// Polls the serving node, and handles the token and the fault buttons.

import { RefusalError, UnauthorizedError, hasToken, sendFault, sendRequest, setToken } from "./api.js";
import { renderCharts } from "./charts.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { isReporting, renderHealth } from "./health.js";
import { renderPools } from "./pools.js";

/** @import {ClusterNode, Fault, Overview} from "./documents.js" */

const pollIntervalMillis = 1000;
const maxAlternativeCount = 5;
// The overview can show a paused node as ready for this long.
const reportLifetimeMillis = 5000;
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));

/** @type {Overview | undefined} */
let latestOverview;
/**
 * The nodes that this page has paused within reportLifetimeMillis.
 * @type {Set<string>}
 */
const pausedNodes = new Set();
let isFaultUndecided = false;

async function refreshOverview() {
  const overview = /** @type {Overview} */ (await (await sendRequest("/dashboard/overview")).json());
  latestOverview = overview;
  renderCharts(overview);
  renderHealth(overview);
  if (isFaultUndecided && getElement("content").classList.contains("stale")) clearFaultError(); // The page shows the outcome now.
  renderChildren("connection-error");
  getElement("content").classList.remove("stale");
  getElement("content").hidden = !getElement("sign-in").hidden;
  getElement("sign-out").hidden = !hasToken();
}

async function refreshPools() {
  if (!latestOverview) return;
  const response = await sendRequest(`/dashboard/pools?${new URLSearchParams({ filter: filterInput.value })}`);
  renderPools(await response.json(), latestOverview);
  renderChildren("pools-error");
  getElement("pools").classList.remove("stale");
}

/** @param {Error} error */
function showPoolsError(error) {
  getElement("pools").classList.add("stale");
  renderChildren("pools-error", `Cannot read the pools (${error.message}). Their figures are frozen.`);
}

/**
 * Keeps at most one request in flight, and sends none from a background tab.
 * @param {() => Promise<void>} refresh
 * @param {(error: Error) => void} showError
 */
async function pollForever(refresh, showError) {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, pollIntervalMillis));
    if (!document.hidden && getElement("sign-in").hidden) {
      await refresh().catch((error) => error instanceof UnauthorizedError ? requestToken(hasToken() ? error.message : "") : showError(error));
    }
    await interval;
  }
}

/** @param {Error} error */
function showOverviewError(error) {
  const links = listAlternativeNodes().slice(0, maxAlternativeCount).map((node) => createElement("a", { href: node.url }, node.name));
  getElement("content").classList.add("stale");
  renderChildren("connection-error", `Cannot read from ${latestOverview?.node ?? "this node"} (${error.message}). `,
    links.length > 0 ? "The figures are frozen. Try " : "", ...links);
}

/** @returns {ClusterNode[]} The other nodes that can serve this page. */
function listAlternativeNodes() {
  return (latestOverview?.sites ?? []).flatMap((site) => site.nodes).filter((node) =>
    isReporting(node) && node.name !== latestOverview?.node && !pausedNodes.has(node.name));
}

/** @param {string} reason */
function requestToken(reason) {
  if (!getElement("sign-in").hidden) return;
  setToken(null);
  renderChildren("token-error", reason);
  getElement("sign-in").hidden = false;
  getElement("content").hidden = getElement("sign-out").hidden = true;
  tokenInput.focus();
}

function clearFaultError() {
  isFaultUndecided = false;
  renderChildren("fault-error");
}

/** @param {Fault} fault */
async function applyFault(fault) {
  clearFaultError();
  const [nodeName] = fault.nodes ?? [];
  if (fault.action === "pause" && nodeName === latestOverview?.node) {
    pauseServingNode(fault);
    return;
  }
  if (fault.action === "pause") {
    pausedNodes.add(nodeName);
    setTimeout(() => pausedNodes.delete(nodeName), reportLifetimeMillis);
  }
  if (fault.action === "resume") pausedNodes.delete(nodeName);
  await sendFault(fault).catch((error) => {
    isFaultUndecided = !(error instanceof RefusalError);
    renderChildren("fault-error", isFaultUndecided ?
      `Outcome unknown: the ${fault.action} may still take effect (${error.message})` : `Cannot ${fault.action}: ${error.message}`);
  });
}

/**
 * A paused node cannot pass on its own resumption, so the page moves to another node.
 * @param {Fault} fault
 */
function pauseServingNode(fault) {
  const [successor] = listAlternativeNodes();
  if (!successor) {
    renderChildren("fault-error", "Cannot pause the last node that answers: no page would be left to resume it.");
    return;
  }
  sendFault(fault).catch(() => {}); // The node stops before it can answer.
  location.assign(successor.url);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value.trim());
  tokenInput.value = "";
  getElement("sign-in").hidden = true;
});
getElement("sign-out").addEventListener("click", () => requestToken(""));
getElement("heal-all").addEventListener("click", () => applyFault({ action: "heal" }));
getElement("content").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLElement && target.dataset.fault) applyFault(JSON.parse(target.dataset.fault));
});

pollForever(refreshOverview, showOverviewError);
pollForever(refreshPools, showPoolsError);
