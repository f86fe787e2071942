import { checkResult, createVolume, network, openTab, stopBrowser } from "./support_browser.mjs";

for (const [name, volumeCount, unresponsiveCount] of [
  ["control: one volume", 1, 2],
  ["three volumes, two unresponsive endpoints", 3, 2],
  ["six volumes, one unresponsive endpoint", 6, 1],
]) {
  const tabs = [];
  while (tabs.length < volumeCount) tabs.push(await openTab(createVolume("CREATE TABLE note(text)")));
  network.answerRequest = (nodeIndex) => nodeIndex < unresponsiveCount;
  const results = await Promise.all(tabs.map((tab) => tab.callMethod("sync")));
  const errorKinds = results.flatMap(({ errorKind }) => errorKind ?? []);
  checkResult(name, errorKinds.length === 0, errorKinds);
  network.answerRequest = undefined;
  for (const tab of tabs) await tab.page.close();
}
await stopBrowser();
