// Starts real clusters and Chromium on loopback.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import path from "node:path";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

/** @import {ChildProcess} from "node:child_process" */
/** @import {Browser} from "playwright-core" */
/** @typedef {{directory: string, urls: string[], stop: () => Promise<void>}} Cluster */
/**
 * @typedef {Cluster & {
 *   runCommand: (...command: string[]) => Promise<{stdout: string, stderr: string}>,
 *   startNode: (name: string) => void,
 *   killNode: (name: string) => Promise<void>,
 * }} ReplicatedCluster
 */

export const timeoutMillis = 30_000;
const firstPort = Number(process.env.ESCROWD_TEST_BASE_PORT ?? 28_500);
export const runFile = promisify(execFile);
export const executable = path.resolve(process.env.ESCROWD_BINARY ?? "bin/escrowd");

/**
 * @param {string} description
 * @param {() => boolean | Promise<boolean>} condition
 */
export async function waitUntil(description, condition) {
  const deadline = Date.now() + timeoutMillis;
  while (!await condition()) {
    if (Date.now() > deadline) throw new Error(`timeout expired waiting until ${description}`);
    await sleep(100);
  }
}

/** @returns {Promise<Browser>} */
export function launchBrowser() {
  const candidates = (process.env.PATH ?? "").split(path.delimiter).map((directory) => path.join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find(existsSync);
  if (!executablePath) throw new Error("chromium is not on PATH, and CHROMIUM is not set");
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/**
 * @param {number} port
 * @returns {Promise<boolean>}
 */
function isPortFree(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

/**
 * Searches below the ephemeral range, where no outgoing connection can take a port meanwhile.
 * @param {number} portCount
 * @returns {Promise<number>}
 */
async function findBasePort(portCount) {
  for (let basePort = firstPort; basePort < firstPort + 500; basePort += portCount) {
    const results = await Promise.all(Array.from({ length: portCount }, (_, offset) => isPortFree(basePort + offset)));
    if (!results.includes(false)) return basePort;
  }
  throw new Error(`found no range of portCount=${portCount} free ports`);
}

/**
 * @param {string} directory
 * @param {string[][]} commands
 * @param {string[]} urls
 * @param {() => boolean | Promise<boolean>} isReady
 * @returns {Promise<Cluster>}
 */
async function startCluster(directory, commands, urls, isReady) {
  const children = commands.map((command) => spawn(executable, command, { cwd: directory, stdio: "ignore" }));
  const exits = children.map((child) => once(child, "exit"));
  const stop = async () => {
    for (const child of children) child.kill();
    await Promise.all(exits);
    await rm(directory, { recursive: true });
  };
  await waitUntil("the cluster is ready", isReady).catch(async (error) => {
    await stop();
    throw error;
  });
  return { directory, urls, stop };
}

/** @returns {Promise<Cluster>} The sites fra, iad and sfo, of three nodes each. */
export async function startDevCluster() {
  const directory = await mkdtemp(path.join(tmpdir(), "escrowd-dashboard-"));
  const basePort = await findBasePort(18);
  const urls = Array.from({ length: 9 }, (_, index) => `http://127.0.0.1:${basePort + index}`);
  return startCluster(directory, [["dev", "--temporary", "--dir", ".", "--sites", "3", "--rtt", "20ms", "--base-port", String(basePort)]], urls,
    () => existsSync(path.join(directory, "manifest.json")));
}

/**
 * @returns {Promise<ReplicatedCluster>} One site of three hosts, with three replicas, TLS and tokens.
 */
export async function startReplicatedCluster() {
  const directory = await mkdtemp(path.join(tmpdir(), "escrowd-dashboard-"));
  const basePort = await findBasePort(2);
  await runFile(executable, ["init", "--dir", directory, "--base-port", String(basePort), "fra=127.0.0.1,127.0.0.2,127.0.0.3"]);
  const adminToken = (await readFile(path.join(directory, "private", "admin.token"), "utf8")).trim();
  const url = `https://127.0.0.1:${basePort}`;
  /** @type {Map<string, {child: ChildProcess, exit: Promise<unknown>}>} */
  const nodes = new Map();
  /** @type {ReplicatedCluster} */
  const cluster = {
    directory,
    urls: [url],
    runCommand: (...command) => runFile(executable, command, {
      cwd: directory, env: { ESCROWD_URL: url, ESCROWD_TOKEN: adminToken, ESCROWD_CA_FILE: "credentials/ca.pem" },
    }),
    startNode(name) {
      const child = spawn(executable, ["serve", "--config", "cluster.toml", "--node", name, "--data-dir", name, "--watermark-dir", "."], { cwd: directory, stdio: "ignore" });
      nodes.set(name, { child, exit: once(child, "exit") });
    },
    async killNode(name) {
      nodes.get(name)?.child.kill("SIGKILL");
      await nodes.get(name)?.exit;
      nodes.delete(name);
    },
    async stop() {
      await Promise.all([...nodes.keys()].map(cluster.killNode));
      await rm(directory, { recursive: true });
    },
  };
  for (const name of ["fra-0", "fra-1", "fra-2"]) cluster.startNode(name);
  await waitUntil("the cluster is ready", () => cluster.runCommand("cluster", "bootstrap").then(() => true, () => false)).catch(async (error) => {
    await cluster.stop();
    throw error;
  });
  return cluster;
}

/** @returns {Promise<Cluster & {readToken: (role: string) => Promise<string>}>} One site of two nodes, with TLS and tokens. */
export async function startSecuredCluster() {
  const directory = await mkdtemp(path.join(tmpdir(), "escrowd-dashboard-"));
  const basePort = await findBasePort(4);
  await runFile(executable, ["init", "--dir", directory, "--replicas", "1", "--nodes-per-host", "2", "--base-port", String(basePort), "fra=127.0.0.1"]);
  const url = `https://127.0.0.1:${basePort}`;
  const runAdminCommand = (/** @type {string[]} */ ...command) =>
    runFile(executable, [...command, "--url", url, "--token-file", "private/admin.token", "--ca-file", "credentials/ca.pem"], { cwd: directory });
  const cluster = await startCluster(directory,
    ["fra-0", "fra-1"].map((node) => ["serve", "--config", "cluster.toml", "--node", node, "--data-dir", node, "--watermark-dir", "."]), [url],
    () => runAdminCommand("cluster", "bootstrap").then(() => runAdminCommand("pool", "create", "secured-show", "10")).then(() => true, () => false));
  return { ...cluster, readToken: (role) => readFile(path.join(directory, "private", `${role}.token`), "utf8") };
}
