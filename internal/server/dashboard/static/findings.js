// What is broken and what to do, as `escrowd cluster status` reports it.

import { createElement, formatCount, renderChildren } from "./dom.js";

/** @import {ClusterStatus, Finding, ShardStatus} from "./documents.js" */

const maxNameCount = 12;

/** @param {ClusterStatus} status */
export function renderFindings({ node, shards, findings }) {
  const countShards = (/** @type {string} */ state) => shards.filter((shard) => shard.state === state).length;
  const total = formatCount(shards.length, "shard");
  const outages = [];
  if (countShards("stopped") > 0) outages.push(`${countShards("stopped")} of ${total} stopped selling`);
  if (countShards("unreachable") > 0) outages.push(`${node} cannot reach ${countShards("unreachable")} of ${total}`);
  const tone = outages.length > 0 ? "bad" : findings.length > 0 ? "warning" : "good";
  const headline = outages.join(". ") || `${shards.length} of ${total} selling${findings.length > 0 ? ", with warnings" : ""}`;
  renderChildren("outage", ...outages.length > 0 ? [`${headline}. `, createElement("a", { href: "#" }, "Show the remedy")] : []);
  renderPanel(tone, headline, findings.map((finding) => createFinding(finding, shards.filter(({ name }) => finding.shards?.includes(name)))));
}

/** @param {Error} error */
export function renderUnknownFindings(error) {
  renderChildren("outage", "The state of the shards is unknown.");
  renderPanel("neutral", `The state of the shards is unknown (${error.message})`, []);
}

/**
 * @param {string} tone
 * @param {string} headline
 * @param {Element[]} items
 */
function renderPanel(tone, headline, items) {
  renderChildren("findings", createElement("div", { class: `card ${tone}` }, createElement("h2", {}, headline), createElement("ul", {}, ...items)));
}

/**
 * @param {Finding} finding
 * @param {ShardStatus[]} shards
 * @returns {Element}
 */
function createFinding(finding, shards) {
  const names = finding.shards ?? finding.nodes ?? [];
  const omission = names.length > maxNameCount ? ` and ${names.length - maxNameCount} more` : "";
  const isOutage = shards.some(({ state }) => state === "stopped" || state === "unreachable");
  const item = createElement("li", { class: isOutage ? "bad" : "warning" },
    createElement("p", {}, createElement("strong", {}, names.slice(0, maxNameCount).join(", ") + omission), ` ${finding.problem}`),
    createElement("p", { class: "action" }, ...markCommands(finding.action), " ",
      createElement("a", { href: `/assets/runbook.md#${finding.runbook}`, target: "_blank" }, "Open the runbook")));
  const problems = shards.flatMap(({ name, positions }) =>
    positions.filter(({ problem }) => problem).map(({ node, problem }) => `${name} on ${node}: ${problem}`));
  if (problems.length > 0) {
    item.append(createElement("details", {}, createElement("summary", {}, "What the replicas report"),
      ...problems.slice(0, maxNameCount).map((text) => createElement("p", {}, ...markCommands(text)))));
  }
  return item;
}

/**
 * @param {string} text
 * @returns {(Element | string)[]} The parts between backticks are code elements.
 */
function markCommands(text) {
  return text.split("`").map((part, index) => index % 2 === 1 ? createElement("code", {}, part) : part);
}
