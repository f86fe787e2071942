import { checkResult, createVolume, isEqual, openTab, runSql, stopBrowser } from "./support_browser.mjs";

for (const [source, isValid] of [
  ["{ text: 'merged' }", true],
  ["undefined", false],
  ["new Map([['text', 'merged']])", false],
  ["Promise.resolve('theirs')", false],
  ["{ text: undefined }", false],
  ["[{ text: undefined }]", false],
]) {
  const volume = createVolume("CREATE TABLE note(id INTEGER PRIMARY KEY, text); INSERT INTO note VALUES (1, 'old')");
  const tab = await openTab(volume);
  await tab.callMethod("sync");
  await tab.readRows("SELECT * FROM note");
  await tab.callMethod("queue", "UPDATE note SET text = 'mine'");
  runSql(volume, "UPDATE note SET text = 'theirs'");
  await tab.callMethod("sync");
  const [{ token }] = await tab.callMethod("listConflicts");
  const errorKind = await tab.page.evaluate(`replica.resolveConflict("${token}", ${source}).then(() => null, ({ kind }) => kind)`);
  await tab.callMethod("sync");
  const actual = [errorKind, runSql(volume, "SELECT text FROM note")[0][0]];
  checkResult(`${isValid ? "control: " : ""}${source}`, isEqual(actual, isValid ? [null, "merged"] : ["InvalidArgument", "theirs"]), actual);
  await tab.page.close();
}
await stopBrowser();
