import { checkResult, createVolume, isEqual, openTab, stopBrowser } from "./support_browser.mjs";

const tab = await openTab(createVolume("CREATE TABLE reading(value)"));
for (const literal of ["1e20", "1e19"]) {
  const [[value]] = await tab.readRows(`SELECT ${literal}`);
  const rows = await tab.readRows("SELECT typeof(?1), ?1", value);
  checkResult(literal === "1e20" ? "control: 1e20" : literal, isEqual(rows, [["real", value]]), rows);
}
await stopBrowser();
