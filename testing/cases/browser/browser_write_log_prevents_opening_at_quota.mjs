/* global photoResult */
import { JOBS_SQL, checkResult, context, createVolume, network, openTab, origin, runSql, server, sleep, stopBrowser } from "./support_browser.mjs";

const session = await context.newCDPSession(context.pages()[0]);
for (const isReloaded of [false, true]) {
  await session.send("Storage.clearDataForOrigin", { origin, storageTypes: "file_systems" });
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 40_000_000 });
  const volume = createVolume(JOBS_SQL);
  const tab = await openTab(volume);
  await tab.readRows("SELECT * FROM counter LEFT JOIN note");
  const { status } = await tab.callMethod("queue", "UPDATE counter SET value = 1");
  network.isHoldingRequests = true;
  await tab.page.evaluate(() => {
    const photo = new Uint8Array(15_000_000).map(() => 256 * Math.random());
    replica.execute("UPDATE job SET status = 'done' WHERE id = 2500").catch(() => {});
    globalThis.photoResult = replica.queue("INSERT INTO note(text) VALUES (?)", [photo]).then(({ status }) => status, ({ kind }) => kind);
    return replica.getStatus();
  });
  if (isReloaded) await tab.page.reload();
  server.closeAllConnections();
  network.isHoldingRequests = false;
  const outcomes = isReloaded ? [] : [await tab.page.evaluate(() => photoResult)];
  while (isReloaded && outcomes.length < 3 && !outcomes.includes("opened")) {
    await sleep(2000);
    outcomes.push(await tab.openReplica().then(() => "opened", ({ message }) => message.slice(15, 70)));
  }
  await tab.callMethod("sync");
  const [[committedValue]] = runSql(volume, "SELECT value FROM counter");
  checkResult(isReloaded ? "reloaded" : "control", status === "queued" && committedValue === 1, { status, committedValue, outcomes });
  await tab.callMethod("close");
  await tab.page.close();
}
await stopBrowser();
