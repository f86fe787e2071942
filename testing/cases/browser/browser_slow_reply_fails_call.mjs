import { checkResult, createVolume, network, openTab, origin, stopBrowser } from "./support_browser.mjs";

for (const [name, delayMs, options] of [
  ["control: no delay", 0, {}],
  ["three endpoints", 11_000, {}],
  ["one endpoint", 11_000, { endpoints: [`${origin}/node/0`] }],
]) {
  const tab = await openTab(createVolume("CREATE TABLE note(text)"), options);
  network.requestDelayMs = delayMs;
  const { lsn, message } = await tab.callMethod("sync");
  const { connectionError } = await tab.callMethod("getStatus");
  checkResult(name, lsn === 1 && !connectionError, { lsn, message, connectionError });
}
await stopBrowser();
