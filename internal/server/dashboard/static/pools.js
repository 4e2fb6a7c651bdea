// The table of pools and their rights by site.

import { createElement, formatCount, formatInteger, getSiteClass, renderChildren } from "./dom.js";

/** @import {Overview, Pool, Pools} from "./documents.js" */

/**
 * @param {Pools} listing
 * @param {Overview} overview
 */
export function renderPools(listing, overview) {
  const scope = listing.total_count === 0 ? ["No pools"] :
    [`Busiest ${listing.pools.length} of ${formatCount(listing.match_count, "pool")}, ranked ${formatInteger(listing.scan_age_s)} s ago`];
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
  return createElement("tr", {},
    createElement("th", { scope: "row", title: pool.name }, createElement("bdi", {}, pool.name)),
    createElement("td", {}, createBar(pool)),
    ...[pool.limit, pool.allocated, pool.held].map((value) => createCell(value, pool.complete)),
    ...pool.sites.map((site) => createCell(site.free, site.complete)));
}

/**
 * @param {number} value
 * @param {boolean} isComplete
 * @returns {Element}
 */
function createCell(value, isComplete) {
  return createElement("td", { class: !isComplete && "incomplete" }, `${isComplete ? "" : "~"}${formatInteger(value)}`);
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
