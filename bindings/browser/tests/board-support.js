// A page with the job board. LAZYPAGE_SCREENSHOT_DIRECTORY, if set, receives screenshots.

import { readFileSync } from "node:fs";
import { Browser, createVolume, runSql, waitUntil } from "./support.js";

const JOBS = readFileSync(new URL("../../conformance/jobs.sql", import.meta.url), "utf8");

export class Board {
  /** Opens the board on a new volume, and waits until it can load offline. `initScript` runs before the page's scripts. */
  static async open(context, volume, initScript = undefined, contextOptions = {}) {
    createVolume(volume, `\n${JOBS}`);
    const browser = await Browser.start(context, volume, contextOptions);
    const page = await browser.context.newPage();
    const board = Object.assign(new Board(), { browser, page, volume });
    if (initScript) await page.addInitScript(initScript);
    await page.goto(browser.origin);
    await board.waitForValue("status", 7, "scheduled");
    await page.evaluate(() => navigator.serviceWorker.ready);
    return board;
  }

  findControl(name, id) {
    return this.page.getByLabel(`${name} of job ${id}`, { exact: true });
  }

  waitForValue(name, id, value) {
    return waitUntil(async () => (await this.findControl(name, id).inputValue()) === value);
  }

  waitForMark(id, mark) {
    return this.page.locator(`#jobs [data-key="${id}"] .mark[data-state="${mark}"]`).waitFor({ state: "attached" });
  }

  waitForText(selector, text) {
    return this.page.locator(selector).filter({ hasText: text }).waitFor();
  }

  async setOffline(isOffline) {
    await this.page.getByLabel("Work offline").setChecked(isOffline);
    await this.page.locator("#connection").waitFor({ state: isOffline ? "visible" : "hidden" });
  }

  async queueStatus(id, status) {
    await this.findControl("status", id).selectOption(status);
    await this.waitForMark(id, "queued");
  }

  dispatch(assignment, ...ids) {
    runSql(this.volume, `UPDATE job SET ${assignment} WHERE id IN (${ids})`);
  }

  readCommitted(column, ...ids) {
    return runSql(this.volume, `SELECT ${column} FROM job WHERE id IN (${ids}) ORDER BY id`).flat();
  }

  async saveScreenshot(name) {
    const directory = process.env.LAZYPAGE_SCREENSHOT_DIRECTORY;
    if (directory) await this.page.screenshot({ path: `${directory}/${name}.png`, fullPage: true });
  }
}
