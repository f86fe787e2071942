import { checkResult, context, createVolume, isEqual, openTab, origin, runSql, server, sleep, stopBrowser } from "./support_browser.mjs";

const session = await context.newCDPSession(context.pages()[0]);
await session.send("Browser.grantPermissions", { origin, permissions: ["durableStorage"] });
const triggers = {
  control: async () => {},
  "the user clears the data": () => session.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" }),
  "a response has Clear-Site-Data": (tab) => {
    server.prependOnceListener("request", (_, response) => response.setHeader("Clear-Site-Data", '"storage"'));
    return tab.page.evaluate(() => fetch("/sign-out").then((response) => response.text()));
  },
};
for (const [name, clearSiteData] of Object.entries(triggers)) {
  const volume = createVolume("CREATE TABLE note(id INTEGER PRIMARY KEY, text)");
  const tab = await openTab(volume, { allowEvictableOutbox: false });
  await tab.callMethod("sync");
  await tab.readRows("SELECT * FROM note");
  await clearSiteData(tab);
  await sleep(1000);
  await tab.callMethod("setOffline", true);
  const confirmedTexts = [];
  for (const text of ["a", "b", "c"]) {
    const { status } = await tab.callMethod("queue", "INSERT INTO note(text) VALUES (?)", [text]);
    if (status === "queued") confirmedTexts.push(text);
  }
  await tab.page.reload();
  await tab.openReplica();
  await tab.callMethod("sync");
  const committedTexts = runSql(volume, "SELECT text FROM note ORDER BY text").flat();
  const isCorrect = isEqual(committedTexts, confirmedTexts) && (name !== "control" || confirmedTexts.length === 3);
  checkResult(name, isCorrect, { confirmedTexts, committedTexts });
  await tab.callMethod("close");
  await tab.page.close();
}
await stopBrowser();
