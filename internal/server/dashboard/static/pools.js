// The table of pools and their rights by site.

import { createElement, formatCount, formatInteger, getSiteClass, renderChildren } from "./dom.js";

/** @import {Overview, Pool, Pools} from "./documents.js" */

/**
 * @param {Pools} listing
 * @param {Overview} overview
 */
export function renderPools(listing, overview) {
  const scope = listing.total_count === 0 ? ["No pools"] :
    [`${listing.pools.length} of ${formatCount(listing.match_count, "pool")}, ranked by sales ${formatInteger(listing.scan_age_s)} s ago`];
  if (!listing.scan_complete || listing.pools.some((pool) => !pool.complete)) {
    scope.push(`${overview.node} cannot read every shard: ~ marks old or partial figures`);
  }
  renderChildren("pools-scope", scope.join(". "));
  renderChildren("pools", createElement("tr", {},
    ...["Pool", "Where the units are", "Limit"].map((title) => createElement("th", {}, title)),
    createElement("th", { class: "legend allocated" }, "Allocated"),
    createElement("th", { class: "legend held" }, "of which held"),
    ...overview.sites.map((site, index) => createElement("th", { class: `legend ${getSiteClass(index)}` }, site.name)),
  ), ...listing.pools.map(createRow));
}

/**
 * @param {Pool} pool
 * @returns {Element}
 */
function createRow(pool) {
  // A site that has never been read counts as 0, in the sums too.
  const siteUnits = pool.sites.map((site) => site.complete || site.free > 0 ? site.free : null);
  return createElement("tr", {},
    createElement("th", { scope: "row" }, createElement("bdi", {}, formatName(pool.name))),
    createElement("td", {}, createBar(pool)),
    createCell(pool.complete || pool.limit > 0 ? pool.limit : null, pool.complete),
    ...[pool.allocated, pool.held].map((value) => createCell(siteUnits.includes(null) ? null : value, pool.complete)),
    ...pool.sites.map((site, index) => createCell(siteUnits[index], site.complete)));
}

/**
 * Quotes and escapes a name with spaces or invisible characters that could make it look like another.
 * @param {string} name
 * @returns {string}
 */
function formatName(name) {
  const escaped = JSON.stringify(name).replace(/(?! )[\p{Z}\p{C}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
  return /^[ "]| $| {2}|(?! )[\p{Z}\p{C}]/u.test(name) ? escaped : name;
}

/**
 * @param {number | null} value null if it is unknown.
 * @param {boolean} isComplete
 * @returns {Element}
 */
function createCell(value, isComplete) {
  return createElement("td", { class: !isComplete && "incomplete" }, value === null ? "unknown" : `${isComplete ? "" : "~"}${formatInteger(value)}`);
}

/**
 * The bar's unfilled end is the units in flight between shards.
 * @param {Pool} pool
 * @returns {Element}
 */
function createBar(pool) {
  const segments = [
    { units: pool.allocated - pool.held, className: "allocated" },
    { units: pool.held, className: "held" },
    ...pool.sites.map((site, index) => ({ units: site.free, className: `${getSiteClass(index)}${site.complete ? "" : " incomplete"}` })),
  ];
  // Sites are read at different instants, so their sum can exceed the limit.
  const total = Math.max(1, pool.limit, segments.reduce((sum, { units }) => sum + units, 0));
  let start = 0;
  return createElement("svg", { class: "bar", viewBox: "0 0 100 1", preserveAspectRatio: "none", "aria-hidden": "true" },
    ...segments.map(({ units, className }) => {
      const width = 100 * units / total;
      start += width;
      return createElement("rect", { class: className, x: start - width, width, height: 1 });
    }));
}
