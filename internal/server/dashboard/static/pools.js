// The table of pools and their rights by site.

import { createElement, formatCount, formatInteger, getElement, getSiteClass, renderChildren } from "./dom.js";

/** @import {Overview, Pool, Pools} from "./documents.js" */

const openingFormat = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", year: "numeric", hour: "2-digit", minute: "2-digit", timeZoneName: "short" });

/**
 * @param {Pools} listing
 * @param {Overview} overview
 */
export function renderPools(listing, overview) {
  const scope = [`${formatCount(listing.match_count, "pool")}, the most requested first`];
  if (listing.pools.some((pool) => !pool.complete)) scope.push(`${overview.node} cannot read every shard: ~ marks old or partial figures`);
  else if (!listing.complete) scope.push("Idle pools may be missing");
  renderChildren("pools-scope", scope.join(". "));
  renderChildren("page", `${formatInteger(listing.page + 1)} of ${formatInteger(listing.page_count)}`);
  getElement("previous-page").toggleAttribute("disabled", listing.page === 0);
  getElement("next-page").toggleAttribute("disabled", listing.page + 1 === listing.page_count);
  renderChildren("pools", createElement("tr", {},
    ...["Pool", "State", "Requests/s", "Left"].map((title) => createElement("th", {}, title)),
    createElement("th", { class: "legend allocated" }, "Confirmed"),
    createElement("th", { class: "legend held" }, "Held"),
    createElement("th", {}, "Limit"),
    createElement("th", { class: "units" }, "Where the units are"),
    ...overview.sites.map((site, index) => createElement("th", { class: `legend ${getSiteClass(index)}` }, `Left\nin ${site.name}`)),
  ), ...listing.pools.map(createRow));
}

/**
 * @param {Pool} pool
 * @returns {Element}
 */
function createRow(pool) {
  const { label, tone } = describeState(pool);
  // A site that has never been read counts as 0, in the sums too.
  const [allocated, held] = pool.sites.every((site) => site.complete || site.free > 0) ? [pool.allocated, pool.held] : [0, 0];
  return createElement("tr", {},
    createElement("th", { scope: "row" }, createElement("bdi", {}, formatName(pool.name))),
    createElement("td", { class: `state ${tone}` }, label, ...createExcessNote(pool)),
    createCell("Requests/s", Math.round(pool.request_rate), pool.complete),
    createCell("Left", pool.available, pool.complete, "≥\u00a0"),
    createCell("Confirmed", allocated - held, pool.complete),
    createCell("Held", held, pool.complete),
    createCell("Limit", pool.limit, pool.complete),
    createElement("td", { class: "units" }, createBar(pool)),
    ...pool.sites.map((site) => createSiteCell(site, pool)));
}

/**
 * @param {Pool["sites"][number]} site
 * @param {Pool} pool
 * @returns {Element}
 */
function createSiteCell(site, pool) {
  const cell = createCell(false, site.free, site.complete);
  if (pool.sites.some(({ weight }) => weight > 0)) {
    cell.append(createElement("small", { title: "This site's weight in the pool's placement" }, `weight ${formatInteger(site.weight)}`));
  }
  return cell;
}

/**
 * @param {Pool} pool
 * @returns {Element[]}
 */
function createExcessNote({ unverified_excess: units }) {
  const title = "The shards report these units beyond Confirmed and Held. An audit shows whether they are oversold or counted twice.";
  return units > 0 ? [createElement("small", { title }, `unverified excess: ${formatInteger(units)}`)] : [];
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
 * @param {Pool} pool
 * @returns {{label: string, tone: string}}
 */
function describeState(pool) {
  if (pool.allocated > pool.limit) return { label: `oversold by ${formatInteger(pool.allocated - pool.limit)}`, tone: "bad" };
  if (pool.closed) return { label: pool.opens_at_ms > 0 ? `opens ${openingFormat.format(pool.opens_at_ms)}` : "closed", tone: "accent" };
  if (pool.available > 0) return { label: "on sale", tone: "good" };
  return pool.complete ? { label: "sold out", tone: "warning" } : { label: "no units reachable", tone: "bad" };
}

/**
 * @param {string | false} label A narrow screen shows only the cells that have one.
 * @param {number} value
 * @param {boolean} isComplete
 * @param {string} mark
 * @returns {Element}
 */
function createCell(label, value, isComplete, mark = "~") {
  const partialText = value === 0 ? "unknown" : mark + formatInteger(value);
  return createElement("td", { class: !isComplete && "incomplete", "data-label": label }, isComplete ? formatInteger(value) : partialText);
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
