import { checkResult, createVolume, openTab, runSql, stopBrowser } from "./support_browser.mjs";

const SETUP_SQL = `CREATE TABLE site(id INTEGER PRIMARY KEY); INSERT INTO site VALUES (1);
  CREATE TABLE job(id INTEGER PRIMARY KEY, site_id REFERENCES site ON DELETE CASCADE);
  CREATE TABLE photo(content); INSERT INTO photo VALUES (zeroblob(2000000))`;

for (const isResident of [true, false]) {
  const volume = createVolume(SETUP_SQL);
  const tab = await openTab(volume);
  await tab.callMethod("pinQuery", "screen", "SELECT * FROM site");
  // It fetches every page, and is too large for the working set.
  await tab.readRows("PRAGMA integrity_check");
  await tab.callMethod("queue", "DELETE FROM site WHERE id = 1");
  runSql(volume, "INSERT INTO job VALUES (7, 1)");
  await tab.callMethod("sync");
  if (isResident) await tab.readRows("SELECT * FROM job");
  const [conflict] = await tab.callMethod("listConflicts");
  const rows = conflict.rows.map(({ table, cause }) => `${table} ${cause}`);
  const error = await tab.callMethod("resolveConflict", conflict.token, "theirs");
  const name = isResident ? "control: resident page" : "missing page";
  checkResult(`${name}: listed rows`, rows.includes("job side_effect"), rows);
  checkResult(`${name}: resolution`, !error, error ?? null);
}
await stopBrowser();
