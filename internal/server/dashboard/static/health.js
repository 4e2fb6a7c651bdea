// Nodes and links. In a dev cluster, each button carries its fault in data-fault.

import { createElement, formatCount, formatInteger, formatMillis, getElement, getSiteClass, renderChildren } from "./dom.js";

/** @import {ClusterNode, Fault, LinkSummary, Overview, Site} from "./documents.js" */

const maxNamedNodeCount = 4;
const nodeStates = {
  ready: { label: "ready", tone: "good" },
  not_ready: { label: "not ready", tone: "warning" },
  silent: { label: "silent", tone: "bad" },
  failed: { label: "no report", tone: "bad" },
};

/**
 * @param {ClusterNode} node
 * @returns {boolean}
 */
export function isReporting({ state }) {
  return state === "ready" || state === "not_ready";
}

/** @param {Overview} overview */
export function renderHealth(overview) {
  const nodes = overview.sites.flatMap((site) => site.nodes);
  const unreadyNames = nodes.filter((node) => node.state !== "ready").map((node) => node.name);
  // The list scrolls in a large cluster, which can hide the nodes that matter.
  const exceptions = unreadyNames.length === 0 ? "" :
    `; not ${unreadyNames.slice(0, maxNamedNodeCount).join(", ")}${unreadyNames.length > maxNamedNodeCount ? " and others" : ""}`;
  renderChildren("summary", `${overview.dev_cluster ? "Dev cluster" : "Cluster"} of ${formatCount(overview.sites.length, "site")}, `,
    `served by ${overview.node}`);
  renderChildren("nodes-scope", `${nodes.length - unreadyNames.length} of ${nodes.length} ready${exceptions}`);
  renderChildren("nodes", ...overview.sites.map((site, index) => createElement("div", { class: "site" },
    createElement("h3", { class: `legend ${getSiteClass(index)}` }, site.name),
    createElement("ul", {}, ...site.nodes.map((node) => createNodeItem(node, overview.dev_cluster))))));
  renderLinks(overview);
}

/**
 * @param {Fault} fault
 * @returns {Element}
 */
function createFaultButton(fault) {
  const targets = fault.nodes ?? fault.sites ?? [];
  return createElement("button", { "data-fault": JSON.stringify(fault), "aria-label": `${fault.action} ${targets.join(" and ")}` }, fault.action);
}

/**
 * @param {ClusterNode} node
 * @param {boolean} isDevCluster
 * @returns {Element}
 */
function createNodeItem(node, isDevCluster) {
  const { label, tone } = nodeStates[node.state];
  const detail = node.state === "ready" ? `${formatInteger(node.grant_rate)}/s, leads ${node.led_shard_count}` : label;
  const item = createElement("li", { class: `tile ${tone}`, title: node.error || label, "data-node": node.name },
    createElement("div", {},
      createElement("a", { href: node.url }, node.name),
      createElement("small", {}, node.drained ? `${detail}, drained` : detail)));
  if (isDevCluster && node.state !== "failed") {
    item.append(createFaultButton({ action: node.state === "silent" ? "resume" : "pause", nodes: [node.name] }));
  }
  return item;
}

/** @param {Overview} overview */
function renderLinks({ sites, dev_cluster: isDevCluster }) {
  renderChildren("links-scope", "From row to column; judged only while in use");
  getElement("heal-all").hidden = !sites.some((site) => site.cuts.includes(true));
  renderChildren("links",
    createElement("tr", {}, createElement("td"), ...sites.map((site) => createElement("th", {}, site.name))),
    ...sites.map((source) => createElement("tr", {},
      createElement("th", { scope: "row" }, source.name),
      ...sites.map((destination, index) => createLinkCell(source, destination, index, isDevCluster)))));
}

/**
 * @param {Site} source
 * @param {Site} destination
 * @param {number} destinationIndex
 * @param {boolean} isDevCluster
 * @returns {Element}
 */
function createLinkCell(source, destination, destinationIndex, isDevCluster) {
  const links = source.links[destinationIndex];
  const isCut = source.cuts[destinationIndex];
  const { label, tone } = describeLinks(links, isCut, source.nodes.some(isReporting));
  const tile = createElement("div", {
    class: `tile ${tone}`,
    title: `Paths between nodes: ${links.direct} direct, ${links.relayed} relayed, ${links.unreachable} unreachable`,
    "data-link": `${source.name} ${destination.name}`,
  }, createElement("span", {}, label));
  if (isDevCluster && (isCut || source !== destination)) {
    tile.append(createFaultButton({ action: isCut ? "heal" : "cut", sites: [source.name, destination.name] }));
  }
  return createElement("td", {}, tile);
}

/**
 * @param {LinkSummary} links
 * @param {boolean} isCut
 * @param {boolean} hasReport Whether any node of the source site reports.
 * @returns {{label: string, tone: string}}
 */
function describeLinks({ direct, relayed, unreachable, rtt_ms: roundTripMillis }, isCut, hasReport) {
  if (relayed > 0) return { label: "relayed", tone: "warning" };
  if (isCut) return { label: "blocked", tone: "bad" };
  if (!hasReport) return { label: "no report", tone: "bad" };
  if (unreachable > 0) return direct > 0 ? { label: `${formatCount(unreachable, "path")} down`, tone: "warning" } : { label: "down", tone: "bad" };
  return roundTripMillis > 0 ? { label: formatMillis(roundTripMillis), tone: "good" } : { label: "idle", tone: "neutral" };
}
