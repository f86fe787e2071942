// Headless Chromium, on the cluster of bindings/conformance/with-cluster.

import { mkdtempSync, rmSync } from "node:fs";
import os from "node:os";
import path from "node:path";
import { chromium } from "playwright-core";
import { readClusterConfig, runLazypage, startServer } from "../example/serve.js";

export { runLazypage };
export const { endpoints } = await readClusterConfig();

const CHROMIUM_ARGUMENTS = [
  "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
  "--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  // The nodes' certificates come from the temporary cluster's own root.
  "--ignore-certificate-errors",
];

export const createToken = (volume, ...flags) =>
  runLazypage("token", "create", "--volume", volume, "--access", "write", ...flags).token;

/** Runs `sql` from a device outside the browser, and returns the rows. */
export function runSql(volume, sql) {
  const result = runLazypage("sql", volume, sql, "--replica", `office-${volume}`, "--timeout", "2m");
  if (result.error) throw new Error(result.message);
  return result.rows;
}

export function createVolume(volume, sql) {
  runLazypage("volume", "create", volume);
  runSql(volume, sql);
}

/** A browser profile, and a server for the package in LAZYPAGE_PACKAGE_DIRECTORY or the checkout. */
export class Browser {
  #profile = mkdtempSync(path.join(os.tmpdir(), "lazypage-browser-"));

  /** `test`, if given, stops the browser when it ends. */
  static async start(test) {
    const browser = new Browser();
    browser.server = await startServer(0, process.env.LAZYPAGE_PACKAGE_DIRECTORY);
    browser.origin = `http://127.0.0.1:${browser.server.address().port}`;
    test?.after(() => browser.stop());
    await browser.restart();
    return browser;
  }

  async restart() {
    await this.context?.close();
    const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
    this.context = await chromium.launchPersistentContext(this.#profile, { executablePath, args: CHROMIUM_ARGUMENTS });
    this.context.setDefaultTimeout(120_000);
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
    const session = this.page._connection.toImpl(this.page).delegate._mainFrameSession._client;
    await session.send("Emulation.setFocusEmulationEnabled", { enabled: false });
    await session.send("Page.setWebLifecycleState", { state: "frozen" });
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
