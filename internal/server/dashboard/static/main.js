// Polls the serving node, and handles the token and the fault buttons.

import { UnauthorizedError, hasToken, sendFault, sendRequest, setToken } from "./api.js";
import { renderCharts } from "./charts.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { renderHealth } from "./health.js";
import { renderPools } from "./pools.js";

/** @import {ClusterNode, Fault, Overview} from "./documents.js" */

const pollIntervalMillis = 1000;
const maxAlternativeCount = 5;
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));

/** @type {Overview | undefined} */
let latestOverview;
/**
 * The nodes that this page has paused. The overview shows them as ready for a second longer.
 * @type {Set<string>}
 */
const pausedNodes = new Set();

async function refreshOverview() {
  const overview = /** @type {Overview} */ (await (await sendRequest("/dashboard/overview")).json());
  latestOverview = overview;
  renderCharts(overview);
  renderHealth(overview);
  renderChildren("connection-error");
  getElement("content").classList.remove("stale");
  getElement("content").hidden = !getElement("sign-in").hidden;
  getElement("sign-out").hidden = !hasToken();
}

async function refreshPools() {
  if (!latestOverview) return;
  const response = await sendRequest(`/dashboard/pools?${new URLSearchParams({ filter: filterInput.value })}`);
  renderPools(await response.json(), latestOverview);
}

/**
 * Keeps at most one request in flight, and sends none from a background tab.
 * @param {() => Promise<void>} refresh
 */
async function pollForever(refresh) {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, pollIntervalMillis));
    if (!document.hidden && getElement("sign-in").hidden) await refresh().catch(showPollError);
    await interval;
  }
}

/** @param {Error} error */
function showPollError(error) {
  if (error instanceof UnauthorizedError) {
    requestToken(hasToken() ? error.message : "");
    return;
  }
  const links = listAlternativeNodes().slice(0, maxAlternativeCount).map((node) => createElement("a", { href: node.url }, node.name));
  getElement("content").classList.add("stale");
  renderChildren("connection-error", `Cannot read from ${latestOverview?.node ?? "this node"} (${error.message}). `,
    links.length > 0 ? "The figures are frozen. Try " : "", ...links);
}

/** @returns {ClusterNode[]} The other nodes that can serve this page. */
function listAlternativeNodes() {
  return (latestOverview?.sites ?? []).flatMap((site) => site.nodes).filter(({ name, state }) =>
    (state === "ready" || state === "not_ready") && name !== latestOverview?.node && !pausedNodes.has(name));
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

/** @param {Fault} fault */
async function applyFault(fault) {
  renderChildren("fault-error");
  const [nodeName] = fault.nodes ?? [];
  if (fault.action === "pause" && nodeName === latestOverview?.node) {
    pauseServingNode(fault);
    return;
  }
  if (fault.action === "pause") pausedNodes.add(nodeName);
  if (fault.action === "resume") pausedNodes.delete(nodeName);
  await sendFault(fault).catch((error) => renderChildren("fault-error", `Cannot ${fault.action}: ${error.message}`));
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

pollForever(refreshOverview);
pollForever(refreshPools);
