// Sells tickets through a checkout: it holds a cart, extends the hold for the payment, and confirms it.
// A sweeper returns the carts of abandoned orders. It needs only Node.js 20.
//
// Start `escrowd dev` and `escrowd proxy`, then run:
//
//     ESCROWD_URL=http://127.0.0.1:7399 node examples/checkout-node/checkout.js
//
// For a secured cluster, also set ESCROWD_TOKEN (role admin). Without ESCROWD_URL it calls the dev cluster's first
// node, and no longer avoids slow nodes. A secured node needs NODE_EXTRA_CA_CERTS (the cluster's CA).

import { randomUUID } from "node:crypto";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";

const baseUrl = process.env.ESCROWD_URL ?? "http://127.0.0.1:7400";
const token = process.env.ESCROWD_TOKEN;
const cartMillis = 2 * 60 * 1000;
const paymentMillis = 10 * 60 * 1000;
const attemptTimeoutMillis = 6000;
const maxAttemptCount = 6;

/** @typedef {{status: number, code: string, reason?: string, pool?: string, detail: string}} Problem */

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
 * @param {string | null} member A member that the body of a success has, or null for a deletion.
 * @returns {Promise<unknown>}
 */
async function readResponse(method, response, member) {
  const { status, url } = response;
  // A repeated deletion gets a replayed 404 if an earlier attempt has deleted the pool.
  if (member === null && (status === 204 || (status === 404 && response.headers.has("Idempotent-Replayed")))) return undefined;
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
      const isFinal = error instanceof ProblemError && error.problem.status < 500 && error.problem.status !== 408;
      if (isFinal || attemptCount === maxAttemptCount) throw error;
      await sleep(Math.random() * 25 * 2 ** attemptCount);
    }
  }
}

/**
 * Posts a call on a grant.
 * @param {string} id
 * @param {"extensions" | "confirm" | "cancel"} action
 * @param {object} [body]
 * @returns {Promise<{state: string}>}
 */
async function changeGrant(id, action, body) {
  return /** @type {{state: string}} */ (await callApi("POST", `/v1/grants/${encodeURIComponent(id)}/${action}`, "state", body));
}

/**
 * Returns the problem of an error that has the expected code, and throws any other error.
 * @param {unknown} error
 * @param {string} expectedCode
 * @returns {Problem}
 */
function expectProblem(error, expectedCode) {
  if (error instanceof ProblemError && error.problem.code === expectedCode) return error.problem;
  throw error;
}

/**
 * Extends the hold first, so that no card is charged for a cart that has expired or is about to.
 * @param {string} id
 * @param {() => Promise<void>} chargeCard
 * @returns {Promise<void>}
 */
async function payOrder(id, chargeCard) {
  // Another payment attempt needs another extension id.
  await changeGrant(id, "extensions", { id: "payment-1", ttl_ms: paymentMillis });
  await chargeCard();
  // After the code "expired" or "cancelled" the payment must be refunded.
  await changeGrant(id, "confirm");
}

/**
 * Ends orders that look abandoned. It is safe while a payment completes, and for a grant whose outcome is unknown.
 * @param {string[]} ids
 * @returns {Promise<void>}
 */
async function sweepOrders(ids) {
  for (const id of ids) {
    try {
      const { state } = await changeGrant(id, "cancel", { if_state: "held" });
      if (state === "released") console.log(`${id}: abandoned, so the sweeper returns its cart`);
    } catch (error) {
      expectProblem(error, "confirmed");
      console.log(`${id}: paid, so the sweeper keeps it`);
    }
  }
}

const show = `example-${randomUUID()}`;
const [seats, parking] = [`${show}-seats`, `${show}-parking`];
await callApi("PUT", `/v1/pools/${seats}`, "limit", { limit: 6 });
await callApi("PUT", `/v1/pools/${parking}`, "limit", { limit: 1 });

// The scarcest pool comes first, and the id is chosen for it.
const items = [
  { pool: parking, quantity: 1 },
  { pool: seats, quantity: 2 },
];
// In each round, the second order finds the parking pass taken. Only in the last does the first order pay.
for (const isPaid of [false, true]) {
  // Store an id with its order before the grant, so that a retry after a crash cannot buy twice.
  const { ids } = /** @type {{ids: string[]}} */ (await callApi("POST", "/v1/ids", "ids", { pool: parking, count: 2 }));
  for (const id of ids) {
    try {
      // This holds all the items or none. If the process dies, the hold expires by itself.
      await callApi("POST", "/v1/grants", "outcome", { id, items, ttl_ms: cartMillis });
      if (isPaid) await payOrder(id, () => Promise.resolve());
    } catch (error) {
      console.log(`${id}: ${expectProblem(error, "sold_out").pool} is sold out, so nothing is held`);
    }
  }
  await sweepOrders(ids);
}

const audit = /** @type {{allocated: number, limit: number}} */ (await callApi("GET", `/v1/pools/${seats}/audit`, "allocated"));
console.log(`sold ${audit.allocated} of ${audit.limit} seats`);
for (const pool of [seats, parking]) await callApi("DELETE", `/v1/pools/${pool}?force=true`, null);
