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
  if (!listing.pools.every(hasEverySite)) scope.push(`${overview.node} cannot read every shard: ~ marks old or partial figures`);
  else if (listing.pools.some((pool) => pool.awaits_settlement)) scope.push("A recovery awaits its settlement: ~ marks figures that may lack lost writes");
  else if (listing.pools.some((pool) => !pool.complete)) scope.push("~ marks figures that may lack recent writes");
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
  ), ...listing.pools.map((pool) => createRow(pool, overview)));
}

/**
 * @param {Pool} pool
 * @returns {boolean} Whether every shard has been read. The pool's figures can still be incomplete.
 */
function hasEverySite(pool) {
  return pool.sites.every((site) => site.complete);
}

/**
 * @param {Pool} pool
 * @param {Overview} overview
 * @returns {Element}
 */
function createRow(pool, overview) {
  // An unreadable site that held none of the pool hides none of its figures.
  const isRead = pool.sites.every((site) => site.complete || site.free === 0 && pool.adds_up_to_limit);
  /** @type {(label: string, value: number, mark?: string) => Element} */
  const createPoolCell = (label, value, mark = "~") => createCell(label, value, pool.complete, mark, isRead);
  const { label, tone } = describeState(pool);
  // A site that has never been read counts as 0, in the sums too.
  const [allocated, held] = pool.adds_up_to_limit || pool.sites.every((site) => site.complete || site.free > 0) ? [pool.allocated, pool.held] : [0, 0];
  return createElement("tr", {},
    createElement("th", { scope: "row" }, createElement("bdi", {}, formatName(pool.name))),
    createElement("td", { class: `state ${tone}` }, label,
      ...listStateNotes(pool).map((note) => createElement("small", {}, note)), ...createExcessNote(pool), ...createUnreadSiteNote(pool, overview)),
    createCell("Requests/s", Math.round(pool.request_rate), hasEverySite(pool), "~", isRead),
    createPoolCell("Left", pool.available, "≥\u00a0"),
    createPoolCell("Confirmed", allocated - held),
    createPoolCell("Held", held),
    createPoolCell("Limit", pool.limit),
    createElement("td", { class: "units" }, createBar(pool)),
    ...pool.sites.map((_, index) => createSiteCell(pool, index, overview)));
}

/**
 * @param {Pool} pool
 * @param {number} siteIndex
 * @param {Overview} overview
 * @returns {Element}
 */
function createSiteCell(pool, siteIndex, overview) {
  const site = pool.sites[siteIndex];
  const cell = createCell(`Left in ${getSiteName(overview, siteIndex)}`, site.free, site.complete, "~", pool.adds_up_to_limit);
  cell.classList.add(getSiteClass(siteIndex));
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
 * @param {Overview} overview
 * @param {number} siteIndex
 * @returns {string}
 */
function getSiteName(overview, siteIndex) {
  return overview.sites[siteIndex]?.name ?? "a new site";
}

/**
 * @param {Pool} pool
 * @param {Overview} overview
 * @returns {Element[]} A warning if a close or schedule may not have reached every site.
 */
function createUnreadSiteNote(pool, overview) {
  const names = pool.sites.flatMap((site, index) => site.complete ? [] : [getSiteName(overview, index)]);
  const title = "A site that cannot be reached sells until it gets the close or schedule. It has it if that call reported no pending sites.";
  return pool.closed_by_call && names.length > 0 ? [createElement("small", { class: "unread-sites warning", title }, `${names.join(", ")} may still sell`)] : [];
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
  if (isClosedToAll(pool)) return { label: pool.opens_at_ms > 0 ? formatOpening(pool) : "closed", tone: "accent" };
  if (pool.available > 0) return pool.closed ? { label: "presale", tone: "accent" } : { label: "on sale", tone: "good" };
  if (pool.complete) return { label: "sold out", tone: "warning" };
  return { label: pool.awaits_settlement && hasEverySite(pool) ? "awaits settlement" : "no units reachable", tone: "bad" };
}

/**
 * @param {Pool} pool
 * @returns {boolean}
 */
function isClosedToAll(pool) {
  return pool.closed && pool.open_channels.length === 0;
}

/**
 * @param {Pool} pool
 * @returns {string}
 */
function formatOpening({ opens_at_ms: opensAtMillis, opening_channel: channel }) {
  return `opens ${openingFormat.format(opensAtMillis)}${channel === "" ? "" : ` for ${formatName(channel)}`}`;
}

/**
 * @param {Pool} pool
 * @returns {string[]}
 */
function listStateNotes(pool) {
  const notes = [];
  if (pool.open_channels.length > 0) notes.push(`only for ${pool.open_channels.map(formatName).join(", ")}`);
  if (pool.open_channels.length > 0 && pool.opens_at_ms > 0) notes.push(formatOpening(pool));
  if (isClosedToAll(pool) && pool.closed_ancestor !== "") notes.push(`${formatName(pool.closed_ancestor)} is closed`);
  if (pool.limiting_ancestor !== "") notes.push(`limited by ${formatName(pool.limiting_ancestor)}`);
  if (pool.quarantined > 0) notes.push(`quarantined: ${formatInteger(pool.quarantined)}`);
  return notes;
}

/**
 * @param {string} label A narrow screen shows it above the value.
 * @param {number} value
 * @param {boolean} isComplete
 * @param {string} mark
 * @param {boolean} isRead Whether an incomplete 0 is a figure that the shards have reported.
 * @returns {Element}
 */
function createCell(label, value, isComplete, mark = "~", isRead = false) {
  const partialText = value === 0 && !isRead ? "unknown" : mark + formatInteger(value);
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
