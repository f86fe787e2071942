import { checkResult, createVolume, isEqual, openTab, runLazypage, runSql, sleep, stopBrowser } from "./support_browser.mjs";

const TOKEN_LIFETIME_S = 10;

for (const [name, deviceFlags, renews] of [["control: --device", ["--device", "tablet"]], ["--renew", [], true], ["two generated names", [], false]]) {
  const volume = createVolume("CREATE TABLE note(text)");
  const createToken = (...flags) => runLazypage("token", "create", "--volume", volume, "--access", "write", ...deviceFlags, ...flags).token;
  const token = createToken("--expires", `${TOKEN_LIFETIME_S}s`);
  const freshToken = createToken(...(renews ? ["--renew", token] : []));
  const expiry = sleep((TOKEN_LIFETIME_S + 2) * 1000);
  const tab = await openTab(volume, { token, freshToken });
  await tab.readRows("SELECT * FROM note");
  await expiry;
  const { status, errorKind } = await tab.callMethod("execute", "INSERT INTO note VALUES ('done')");
  await tab.page.close();
  const syncAfterReload = async (token) => (await (await openTab(volume, { token })).callMethod("sync")).errorKind;
  const reloadError = await syncAfterReload(freshToken).catch(({ message }) => message);
  if (renews === false) {
    const device = reloadError?.match(/ReplicaLocked.*has writes of \{"device":"([\w-]+)".*--renew.*--device/)?.[1];
    const earlierRows = runSql(volume, "SELECT * FROM note");
    checkResult(`${name}: an error, and no upload`, errorKind === "TokenExpired" && Boolean(device) && isEqual(earlierRows, []), { errorKind, reloadError, earlierRows });
    if (device) await syncAfterReload(createToken("--device", device));
  }
  const rows = runSql(volume, "SELECT * FROM note");
  checkResult(name, isEqual(rows, [["done"]]), { outcome: status ?? errorKind, reloadError, rows });
}
await stopBrowser();
