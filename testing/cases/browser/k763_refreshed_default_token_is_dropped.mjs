import { checkResult, createVolume, isEqual, openTab, runLazypage, runSql, sleep, stopBrowser } from "./support_browser.mjs";

const TOKEN_LIFETIME_S = 10;

for (const [name, deviceFlags] of [["control: --device", ["--device", "tablet"]], ["default tokens", []]]) {
  const volume = createVolume("CREATE TABLE note(text)");
  const createToken = (...flags) => runLazypage("token", "create", "--volume", volume, "--access", "write", ...deviceFlags, ...flags).token;
  const freshToken = createToken();
  const token = createToken("--expires", `${TOKEN_LIFETIME_S}s`);
  const expiry = sleep((TOKEN_LIFETIME_S + 2) * 1000);
  const tab = await openTab(volume, { token, freshToken });
  await tab.readRows("SELECT * FROM note");
  await expiry;
  const { status, errorKind } = await tab.callMethod("execute", "INSERT INTO note VALUES ('done')");
  await tab.page.close();
  const syncAfterReload = async () => (await (await openTab(volume, { token: freshToken })).callMethod("sync")).errorKind;
  const reloadError = await syncAfterReload().catch(({ message }) => message.match(/LazypageError: (\w+)/)?.[1] ?? message);
  const rows = runSql(volume, "SELECT * FROM note");
  checkResult(name, isEqual(rows, [["done"]]), { outcome: status ?? errorKind, reloadError, rows });
}
await stopBrowser();
