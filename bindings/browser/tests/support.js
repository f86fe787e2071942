// Headless Chromium, on the cluster of bindings/conformance/with-cluster.

import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { build, transform } from "esbuild";
import { chromium } from "playwright-core";
import { readClusterConfig, runLazypage, startServer } from "../example/serve.js";

export { runLazypage };
export const { endpoints } = await readClusterConfig();

/** Makes the package use its Asyncify build, as in a browser without JSPI. */
export const WITHOUT_JSPI = "delete WebAssembly.Suspending;";
const PACKAGE_DIRECTORY = process.env.LAZYPAGE_PACKAGE_DIRECTORY ?? fileURLToPath(new URL("..", import.meta.url));
const WAIT_TIMEOUT_MS = 120_000;

const CHROMIUM_ARGUMENTS = [
  "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
  "--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  // The nodes' certificates come from the temporary cluster's own root.
  "--ignore-certificate-errors",
];

/** The tokens of one volume name one device, unless `flags` name another. */
export const createToken = (volume, ...flags) =>
  runLazypage("token", "create", "--volume", volume, "--access", "write", ...(flags.includes("--device") ? [] : ["--device", `tab-${volume}`]), ...flags).token;

/** Runs `sql` from a device outside the browser, and returns the rows. */
export function runSql(volume, sql) {
  const result = runLazypage("sql", volume, sql, "--replica", `office-${volume}`, "--timeout", "2m");
  if (result.error) throw new Error(result.message);
  return result.rows;
}

export async function waitUntil(isDone) {
  for (const deadline = performance.now() + WAIT_TIMEOUT_MS; !(await isDone()); await setTimeout(20)) {
    if (performance.now() > deadline) throw new Error(`${isDone} is still false after ${WAIT_TIMEOUT_MS} ms`);
  }
}

export function createVolume(volume, sql) {
  runLazypage("volume", "create", volume);
  runSql(volume, sql);
}

export const removeTypes = async (source) => (await transform(source, { loader: "ts" })).code;

/** Resolves to a script that puts the exports of the module `url`, with its imports, in the global `bundle`. */
export async function bundleModule(url) {
  const { outputFiles } = await build({ entryPoints: [fileURLToPath(url)], bundle: true, write: false, define: { "process.env.NODE_ENV": '"development"' }, globalName: "bundle" });
  return outputFiles[0].text;
}

/** A browser profile, and a server for the package in LAZYPAGE_PACKAGE_DIRECTORY or the checkout. */
export class Browser {
  #profile = mkdtempSync(path.join(os.tmpdir(), "lazypage-browser-"));

  /** How the server treats requests: "working", "stalled" (no reply), "failing" (status 502), or "intercepted" (a page of HTML). */
  #network = "working";
  #affectedPaths;
  #stalledRequests = [];
  #remainingUploadBytes = Infinity;
  /** Code that the server puts before a script of the package, by path. */
  scriptPrefixes = {};

  /** `test`, if given, stops the browser when it ends. `volume` is that of the example. */
  static async start(test, volume = "jobs", contextOptions = {}) {
    const browser = Object.assign(new Browser(), { contextOptions });
    browser.server = await startServer(0, PACKAGE_DIRECTORY, volume);
    browser.#interceptRequests();
    browser.origin = `http://127.0.0.1:${browser.server.address().port}`;
    test?.after(() => browser.stop());
    await browser.restart();
    return browser;
  }

  #interceptRequests() {
    const [serveRequest] = this.server.listeners("request");
    this.server.removeAllListeners("request").on("request", (request, response) => {
      const network = this.#affectedPaths?.test(request.url) ? this.#network : "working";
      this.#remainingUploadBytes -= Number(request.headers["content-length"] ?? 0);
      if (network === "stalled" || (this.#remainingUploadBytes < 0 && request.method === "POST")) return this.#stalledRequests.push(request);
      if (network === "failing") return response.writeHead(502).end("Bad Gateway");
      if (network === "intercepted") return response.writeHead(200, { "content-type": "text/html" }).end("<h1>Sign in</h1>");
      const prefix = this.scriptPrefixes[request.url];
      if (!prefix) return serveRequest(request, response);
      response.writeHead(200, { "content-type": "text/javascript" }).end(prefix + readFileSync(PACKAGE_DIRECTORY + request.url));
    });
  }

  /** Drops the open connections, and treats later requests for `paths` as `network` says. */
  setNetwork(network, paths = /^\/node\//) {
    this.#network = network;
    this.#affectedPaths = paths;
    this.#stalledRequests = [];
    this.#remainingUploadBytes = Infinity;
    this.server.closeAllConnections();
  }

  /** Serves later requests, and leaves the stalled ones open. */
  serveNewRequests() {
    this.#network = "working";
  }

  stallAfterUpload(byteCount) {
    this.#remainingUploadBytes = byteCount;
  }

  waitForStalledRequest() {
    return waitUntil(() => this.#stalledRequests.length > 0);
  }

  /** Like `openTab`, through the server, so that `setNetwork` applies. A request times out only after 20 minutes. */
  openRelayedTab(volume, options = {}) {
    const relays = endpoints.map((_, index) => `${this.origin}/node/${index}`);
    return this.openTab(volume, { endpoints: relays, timeoutMs: 3_600_000, ...options });
  }

  async restart() {
    await this.context?.close();
    const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
    this.context = await chromium.launchPersistentContext(this.#profile, { executablePath, args: CHROMIUM_ARGUMENTS, ...this.contextOptions });
    this.context.setDefaultTimeout(WAIT_TIMEOUT_MS);
    this.context.on("weberror", (error) => console.error(error.error()));
  }

  async stop() {
    await this.context?.close();
    this.server.close().closeAllConnections();
    rmSync(this.#profile, { recursive: true, force: true });
  }

  /** Opens a tab whose global `replica` talks to the nodes directly, across origins. */
  async openTab(volume, options = {}) {
    const page = await this.context.newPage();
    await page.goto(`${this.origin}/js/encoding.js`);
    const tab = new Tab(page, { volume, endpoints, token: createToken(volume), allowEvictableOutbox: true, ...options });
    await tab.openReplica();
    return tab;
  }
}

class Tab {
  constructor(page, options) {
    Object.assign(this, { page, options });
  }

  openReplica() {
    return this.page.evaluate(async (options) => {
      const { openReplica } = await import("/js/index.js");
      globalThis.replica = await openReplica({ ...options, refreshToken: () => globalThis.freshToken });
    }, this.options);
  }

  /** Playwright keeps each page visible, which prevents freezing, through its own session only. */
  async freezePage() {
    const session = this.#getOwnSession();
    await session.send("Emulation.setFocusEmulationEnabled", { enabled: false });
    await session.send("Page.setWebLifecycleState", { state: "frozen" });
  }

  async resumePage() {
    await this.#getOwnSession().send("Page.setWebLifecycleState", { state: "active" });
  }

  #getOwnSession() {
    return this.page._connection.toImpl(this.page).delegate._mainFrameSession._client;
  }

  /** Kills the tab's process, without any event in the page. */
  async crashPage() {
    const session = await this.page.context().newCDPSession(this.page);
    const crash = this.page.waitForEvent("crash");
    session.send("Page.crash").catch(() => {});
    await crash;
    await this.page.close();
  }

  /** Blocks the page's main thread, and resolves to a function that unblocks it. */
  async blockPage() {
    const pendingDialog = this.page.waitForEvent("dialog");
    this.page.evaluate(() => alert("blocked")).catch(() => {});
    const dialog = await pendingDialog;
    return () => dialog.accept();
  }

  /** Starts a call, and returns once the owner has received it. */
  async startCall(method, ...callArguments) {
    await this.page.evaluate(([method, callArguments]) => void replica[method](...callArguments).catch(() => {}), [method, callArguments]);
    await this.call("getStatus");
  }

  /** Calls a method of the replica. A failure is rethrown with its `kind` and details. */
  async call(method, ...callArguments) {
    const { result, error } = await this.page.evaluate(
      ([method, callArguments]) =>
        replica[method](...callArguments).then((result) => ({ result }), (error) => ({ error: { ...error, message: error.message } })),
      [method, callArguments],
    );
    if (error) throw Object.assign(new Error(), error);
    return result;
  }

  async readRows(sql, ...parameters) {
    return (await this.call("query", sql, parameters)).rows;
  }
}
