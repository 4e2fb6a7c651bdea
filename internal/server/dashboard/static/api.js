// Calls the node that serves the page.

/** @import {Fault} from "./documents.js" */

// sessionStorage is private to this origin and tab, and is never sent by the browser itself.
const tokenKey = "token";
const requestTimeoutMillis = 5000;

/** The node has refused a request. After any other error, the request may still take effect. */
export class RefusalError extends Error {}

/** The node needs a token, or another one. */
export class UnauthorizedError extends RefusalError {}

/** @returns {boolean} */
export function hasToken() {
  return sessionStorage.getItem(tokenKey) !== null;
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(tokenKey);
  else sessionStorage.setItem(tokenKey, token);
}

/**
 * @param {string} path
 * @param {RequestInit} options
 * @returns {Promise<Response>}
 */
export async function sendRequest(path, options = {}) {
  const response = await fetch(path, {
    ...options,
    cache: "no-store",
    redirect: "error",
    headers: hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` } : {},
    signal: AbortSignal.timeout(requestTimeoutMillis),
  });
  if (response.status === 401) throw new UnauthorizedError("The token is not valid.");
  if (response.ok) return response;
  // A load balancer's error page has no detail, and does not say whether a node got the request.
  if (!response.headers.get("Content-Type")?.startsWith("application/problem+json")) throw new Error(`HTTP status ${response.status}`);
  const { detail } = await response.json();
  if (response.status === 403 && hasToken()) throw new UnauthorizedError(`The token has no access to the dashboard: ${detail}`);
  throw new (response.status < 500 ? RefusalError : Error)(detail);
}

/**
 * The request outlives the page, which leaves when it pauses its own node.
 * @param {Fault} fault
 * @returns {Promise<Response>}
 */
export function sendFault(fault) {
  return sendRequest("/dashboard/faults", { method: "POST", body: JSON.stringify(fault), keepalive: true });
}
