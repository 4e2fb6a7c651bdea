// Sells tickets through a checkout: hold, pay, then confirm or cancel. It needs only Node.js 20.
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

/**
 * Returns an unused id at the shard that is responding fastest. Get it just before the grant.
 * @param {string} pool
 * @returns {Promise<string>}
 */
async function fetchId(pool) {
  const { ids } = /** @type {{ids: [string]}} */ (await callApi("POST", "/v1/ids", "ids", { pool }));
  return ids[0];
}

const show = `example-${randomUUID()}`;
await callApi("PUT", `/v1/pools/${show}`, "limit", { limit: 6 });

const orders = [
  { seatCount: 4, isCardValid: false },
  { seatCount: 4, isCardValid: true },
  { seatCount: 4, isCardValid: true },
  { seatCount: 2, isCardValid: true },
];
for (const [index, { seatCount, isCardValid }] of orders.entries()) {
  // Store the id with the order before the grant, so that a retry after a crash cannot buy twice.
  const id = await fetchId(show);
  console.log(`order ${index}: ${await checkOut(id, show, seatCount, () => Promise.resolve(isCardValid))}`);
}

const audit = /** @type {{allocated: number, limit: number}} */ (await callApi("GET", `/v1/pools/${show}/audit`, "allocated"));
console.log(`sold ${audit.allocated} of ${audit.limit} seats`);
await callApi("DELETE", `/v1/pools/${show}?force=true`, null);
