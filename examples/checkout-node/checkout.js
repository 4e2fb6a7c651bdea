// Sells tickets through a checkout: hold, pay, then confirm or cancel. It needs only Node.js 20.
//
// Start a cluster with `escrowd dev`, then run `node examples/checkout-node/checkout.js`. For a secured
// cluster, set ESCROWD_URL, ESCROWD_TOKEN (role admin) and NODE_EXTRA_CA_CERTS (the cluster's CA).

import { randomUUID } from "node:crypto";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";

const baseUrl = process.env.ESCROWD_URL ?? "http://127.0.0.1:7400";
const token = process.env.ESCROWD_TOKEN;
const holdMillis = 10 * 60 * 1000;
const attemptTimeoutMillis = 6000;
const maxAttemptCount = 6;

/** @typedef {{status: number, code: string, reason?: string, detail: string}} Problem */

/** An RFC 9457 problem document from escrowd. */
class ProblemError extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    super(`${problem.code}: ${problem.detail}`);
    this.problem = problem;
  }
}

/**
 * Returns the body of a success, or throws. A proxy's redirect or page must not pass for a sale.
 * @param {string} method
 * @param {Response} response
 * @param {string | null} member A member that the body of a success has, or null if success is 204.
 * @returns {Promise<unknown>}
 */
async function readResponse(method, response, member) {
  const { status, url } = response;
  if (member === null && status === 204) return undefined;
  const contentType = response.headers.get("Content-Type")?.split(";")[0];
  if (contentType === "application/problem+json") throw new ProblemError(/** @type {Problem} */ (await response.json()));
  if (member !== null && response.ok && contentType === "application/json") {
    const document = /** @type {object} */ (await response.json());
    if (member in document) return document;
  }
  throw new ProblemError({ status, code: "http_error", detail: `${method} ${url} got status=${status}, but not from escrowd` });
}

/**
 * Calls the API. Every call is idempotent, so one that is not answered is repeated unchanged.
 * @param {string} method
 * @param {string} path
 * @param {string | null} member See readResponse.
 * @param {object} [body]
 * @returns {Promise<unknown>}
 */
async function callApi(method, path, member, body) {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      const response = await fetch(baseUrl + path, {
        method,
        headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
        body: body && JSON.stringify(body),
        redirect: "manual",
        signal: AbortSignal.timeout(attemptTimeoutMillis),
      });
      return await readResponse(method, response, member);
    } catch (error) {
      const isFinal = error instanceof ProblemError && error.problem.status < 500;
      if (isFinal || attemptCount === maxAttemptCount) throw error;
      await sleep(Math.random() * 25 * 2 ** attemptCount);
    }
  }
}

/**
 * Holds the seats while the buyer pays. If the process dies, the hold expires by itself.
 * @param {string} id
 * @param {string} show
 * @param {number} seatCount
 * @param {() => Promise<boolean>} chargeCard
 * @returns {Promise<string>} A message for the buyer.
 */
async function checkOut(id, show, seatCount, chargeCard) {
  const grantPath = `/v1/grants/${encodeURIComponent(id)}`;
  let isPaid;
  try {
    await callApi("POST", "/v1/grants", "outcome", { id, pool: show, quantity: seatCount, ttl_ms: holdMillis });
    isPaid = await chargeCard();
  } catch (error) {
    if (error instanceof ProblemError && error.problem.code === "sold_out") {
      return `fewer than ${seatCount} seats are left`;
    }
    // Cancel is right even if the grant's outcome is unknown: it also defeats a late request.
    await callApi("POST", `${grantPath}/cancel`, "outcome");
    throw error;
  }
  if (!isPaid) {
    await callApi("POST", `${grantPath}/cancel`, "outcome");
    return "card declined, seats returned";
  }
  // On the code "expired" the seats are gone, and the payment must be refunded.
  await callApi("POST", `${grantPath}/confirm`, "outcome");
  return `bought ${seatCount} seats`;
}

/** @returns {Promise<string>} The site of the node at baseUrl. */
async function getSite() {
  const cluster = /** @type {{node: string, nodes: {name: string, site: string}[]}} */ (await callApi("GET", "/v1/cluster", "nodes"));
  const node = cluster.nodes.find(({ name }) => name === cluster.node);
  if (!node) throw new Error(`node=${cluster.node} is not in its own cluster`);
  return node.site;
}

const site = await getSite();
const show = `example-${randomUUID()}`;
await callApi("PUT", `/v1/pools/${show}`, "limit", { limit: 6 });

const orders = [
  { seatCount: 4, isCardValid: false },
  { seatCount: 4, isCardValid: true },
  { seatCount: 4, isCardValid: true },
  { seatCount: 2, isCardValid: true },
];
for (const [index, { seatCount, isCardValid }] of orders.entries()) {
  // The site prefix keeps the decision in this site. Store the id with the order.
  const id = `@${site}:${show}-order-${index}`;
  console.log(`order ${index}: ${await checkOut(id, show, seatCount, () => Promise.resolve(isCardValid))}`);
}

const audit = /** @type {{allocated: number, limit: number}} */ (await callApi("GET", `/v1/pools/${show}/audit`, "allocated"));
console.log(`sold ${audit.allocated} of ${audit.limit} seats`);
await callApi("DELETE", `/v1/pools/${show}?force=true`, null);
