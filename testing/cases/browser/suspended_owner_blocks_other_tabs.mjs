import { checkResult, createVolume, isEqual, network, openTab, stopBrowser, waitUntil } from "./support_browser.mjs";

/** Blocks the calling thread for as long as the server holds the request. */
function sendSynchronousRequest() {
  const request = new XMLHttpRequest();
  request.open("POST", "/node/0/lazypage/v0", false);
  request.send();
}

for (const hasFreezeEvent of [true, false]) {
  const volume = createVolume("CREATE TABLE note(text); INSERT INTO note VALUES ('stored')");
  const owner = await openTab(volume);
  await owner.callMethod("sync");
  await owner.readRows("SELECT text FROM note");
  const tab = await openTab(volume, hasFreezeEvent ? {} : { callTimeoutMs: 30_000 });
  if (hasFreezeEvent) {
    await owner.setLifecycleState("frozen");
  } else {
    network.isHoldingRequests = true;
    owner.page.workers()[0].evaluate(sendSynchronousRequest).catch(() => {});
    checkResult("control: the worker is blocked", await waitUntil(() => network.heldRequestCount > 0, 45_000), network.heldRequestCount);
  }
  const rows = await tab.readRows("SELECT text FROM note");
  checkResult(hasFreezeEvent ? "control: frozen owner" : "suspended owner", isEqual(rows, [["stored"]]), rows);
}
await stopBrowser();
