// Runs the scenarios of the ORMs and of watches in Node.js and in Chromium, and a React page in Chromium.

import assert from "node:assert/strict";
import test from "node:test";
import { Browser, bundleModule } from "../../browser/tests/support.js";
import { SCHEMA } from "./orm-scenarios.js";
import { createVolume, openTestReplica, runSql, waitUntil } from "./support.js";

/** Opens a tab on a new volume, with the exports of `module` in the global `bundle`. */
async function openBundleTab(browser, volume, module) {
  createVolume(volume, SCHEMA);
  const tab = await browser.openTab(volume);
  await tab.page.addScriptTag({ content: await bundleModule(new URL(module, import.meta.url)) });
  return tab;
}

for (const module of ["./orm-scenarios.js", "./watch-scenarios.js"]) {
  const { SCENARIOS } = await import(module);
  for (const [name, runScenario] of Object.entries(SCENARIOS)) {
    test(`${name} in Node.js`, async (context) => {
      createVolume(`node-${name}`, SCHEMA);
      await runScenario([await openTestReplica(context, `node-${name}`), await openTestReplica(context, `node-${name}`)], assert.deepEqual);
    });
  }

  test(`${module} in Chromium`, async (context) => {
    const browser = await Browser.start(context);
    for (const name of Object.keys(SCENARIOS)) {
      const tab = await openBundleTab(browser, `browser-${name}`, module);
      const expectations = await tab.page.evaluate(async ([name, options]) => {
        const { openReplica } = await import("/js/index.js");
        const [replicas, expectations] = [[globalThis.replica, await openReplica({ ...options, name: "other" })], []];
        await globalThis.bundle.SCENARIOS[name](replicas, (actual, expected) => expectations.push(structuredClone({ actual, expected })));
        return expectations;
      }, [name, tab.options]);
      assert.notEqual(expectations.length, 0);
      for (const { actual, expected } of expectations) assert.deepEqual({ name, result: actual }, { name, result: expected });
      await tab.page.close();
    }
  });
}

test("useQuery renders each change, never the rows of earlier parameters, and ends its watches", async (context) => {
  const { page } = await openBundleTab(await Browser.start(context), "react", "./react-page.js");
  const waitForText = (text) => page.getByText(text).waitFor();
  await page.evaluate(() => void (globalThis.root = globalThis.bundle.renderPage(globalThis.replica)));
  await waitForText("1,scheduled");
  await page.getByText("InvalidArgument", { exact: true }).waitFor();
  runSql("react", "UPDATE job SET status = 'on site' WHERE id = 1");
  await waitForText("1,on site");
  await page.getByRole("button", { name: "Finish" }).click();
  await waitForText("1,done");
  await page.getByRole("button", { name: "Next" }).click();
  await waitForText("2,scheduled");
  await waitUntil(() => runSql("react", "SELECT status FROM job WHERE id = 1")[0][0] === "done");
  const expectedTexts = ["1: loading", "1: 1,scheduled", "1: 1,on site", "1: 1,done", "2: loading", "2: 2,scheduled"];
  assert.deepEqual(await page.evaluate(() => [globalThis.bundle.renderedTexts, globalThis.bundle.openWatchCount]), [expectedTexts, 1]);
  assert.equal(await page.evaluate(() => (globalThis.root.unmount(), globalThis.bundle.openWatchCount)), 0);
});
