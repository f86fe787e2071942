// Runs `orm-scenarios.js` in Node.js and in Chromium.

import assert from "node:assert/strict";
import test from "node:test";
import { Browser, bundleModule } from "../../browser/tests/support.js";
import { SCENARIOS, SCHEMA } from "./orm-scenarios.js";
import { createVolume, openTestReplica } from "./support.js";

for (const [name, runScenario] of Object.entries(SCENARIOS)) {
  test(`${name} in Node.js`, async (context) => {
    createVolume(`node-${name}`, SCHEMA);
    await runScenario([await openTestReplica(context, `node-${name}`), await openTestReplica(context, `node-${name}`)], assert.deepEqual);
  });
}

test("all scenarios in Chromium", async (context) => {
  const browser = await Browser.start(context);
  const code = await bundleModule(new URL("orm-scenarios.js", import.meta.url));
  for (const name of Object.keys(SCENARIOS)) {
    createVolume(`browser-${name}`, SCHEMA);
    const tab = await browser.openTab(`browser-${name}`);
    await tab.page.addScriptTag({ content: code });
    const expectations = await tab.page.evaluate(async ([name, options]) => {
      const { openReplica } = await import("/js/index.js");
      const [replicas, expectations] = [[globalThis.replica, await openReplica({ ...options, name: "other" })], []];
      await globalThis.bundle.SCENARIOS[name](replicas, (actual, expected) => expectations.push({ actual, expected }));
      return expectations;
    }, [name, tab.options]);
    assert.notEqual(expectations.length, 0);
    for (const { actual, expected } of expectations) assert.deepEqual({ name, result: actual }, { name, result: expected });
    await tab.page.close();
  }
});
