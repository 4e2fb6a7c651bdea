// The sales and waits of the last minute. The history exists only in this page.

import { createElement, formatCount, formatInteger, formatMillis, renderChildren } from "./dom.js";

/** @import {Overview, Wait} from "./documents.js" */
/** @typedef {{label: string, tone: string, getValue: (overview: Overview) => number | undefined}} Series */
/** @typedef {{labels: string[], getFraction: (value: number) => number}} Axis Its labels run upward. */

const windowMillis = 60_000;
// A longer pause between samples is drawn as a gap.
const maxSampleGapMillis = 3000;

/** @type {{time: number, overview: Overview}[]} */
let samples = [];

/** @type {Series[]} */
const salesSeries = [
  { label: "granted", tone: "good", getValue: ({ rates }) => rates.granted },
  { label: "sold out", tone: "warning", getValue: ({ rates }) => rates.sold_out },
  { label: "closed", tone: "accent", getValue: ({ rates }) => rates.closed },
  { label: "unavailable", tone: "bad", getValue: ({ rates }) => rates.unavailable },
];

/** @type {Series[]} */
const waitSeries = [
  { label: "p50", tone: "accent", getValue: ({ p50 }) => p50?.bound_ms },
  { label: "p99", tone: "tail", getValue: ({ p99 }) => p99?.bound_ms },
];

/** @type {Axis} */
const waitAxis = {
  labels: [0.1, 1, 10, 100, 1000, 10_000].map(formatMillis),
  getFraction: (millis) => (Math.log10(millis) + 1) / 5,
};

/** @param {Overview} overview */
export function renderCharts(overview) {
  const now = performance.now();
  const isMeasured = overview.measured_node_count > 0;
  samples = samples.filter(({ time }) => now - time <= windowMillis);
  if (isMeasured) samples.push({ time: now, overview });

  const nodeCount = overview.sites.flatMap((site) => site.nodes).length;
  renderChildren("sales-scope", `Sum of ${overview.measured_node_count} of ${formatCount(nodeCount, "node")}, replays included`);
  renderChildren("sales-figures", ...salesSeries.map((series) =>
    createFigure(series, isMeasured ? formatInteger(series.getValue(overview) ?? 0) : "–")));
  renderChildren("waits-figures", createFigure(waitSeries[0], formatWait(overview.p50)), createFigure(waitSeries[1], formatWait(overview.p99)));
  renderChart("sales-chart", salesSeries, makeSalesAxis(), now);
  renderChart("waits-chart", waitSeries, waitAxis, now);
}

/**
 * @param {Wait | null} wait
 * @returns {string}
 */
function formatWait(wait) {
  return wait ? `${wait.exceeds_bound ? ">" : "≤"} ${formatMillis(wait.bound_ms)}` : "–";
}

/**
 * @param {Series} series
 * @param {string} value
 * @returns {Element}
 */
function createFigure({ label, tone }, value) {
  return createElement("div", { class: tone }, createElement("dt", {}, label), createElement("dd", {}, value));
}

/** @returns {Axis} */
function makeSalesAxis() {
  const stepCount = 4;
  const minStep = Math.max(stepCount, ...samples.flatMap(({ overview }) => Object.values(overview.rates))) / stepCount;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = magnitude * ([1, 2, 3, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  return {
    labels: Array.from({ length: stepCount + 1 }, (_, index) => formatInteger(index * step)),
    getFraction: (rate) => rate / (stepCount * step),
  };
}

/**
 * @param {string} id
 * @param {Series[]} allSeries
 * @param {Axis} axis
 * @param {number} now
 */
function renderChart(id, allSeries, axis, now) {
  const gridLines = axis.labels.map((_, index) => {
    const y = 100 * index / (axis.labels.length - 1);
    return createElement("line", { x1: 0, x2: 100, y1: y, y2: y });
  });
  const paths = allSeries.map((series) => createElement("path", { class: series.tone, d: formatPath(series, axis, now) }));
  renderChildren(id,
    createElement("div", { class: "y-axis" }, ...axis.labels.map((label) => createElement("span", {}, label))),
    createElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" }, ...gridLines, ...paths.reverse()),
    createElement("div", { class: "x-axis" }, createElement("span", {}, `${windowMillis / 1000} s ago`), createElement("span", {}, "now")));
}

/**
 * @param {Series} series
 * @param {Axis} axis
 * @param {number} now
 * @returns {string}
 */
function formatPath(series, axis, now) {
  let path = "";
  let previousTime = -Infinity;
  for (const { time, overview } of samples) {
    const value = series.getValue(overview);
    if (value === undefined) continue;
    const x = 100 * (1 - (now - time) / windowMillis);
    const y = 100 * (1 - axis.getFraction(value));
    path += `${time - previousTime > maxSampleGapMillis ? "M" : "L"}${x.toFixed(2)} ${y.toFixed(2)}h0`;
    previousTime = time;
  }
  return path;
}
