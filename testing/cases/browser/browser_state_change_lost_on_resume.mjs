/* global stateChange */
import { checkResult, createToken, createVolume, openTab, sleep, stopBrowser } from "./support_browser.mjs";

for (const delayMs of [2000, 0]) {
  for (const method of ["setOffline", "setToken"]) {
    const volume = createVolume("CREATE TABLE note(text)");
    const tab = await openTab(volume, method === "setOffline" ? { offline: true } : { token: createToken("other-volume", "--device", `tab-${volume}`) });
    await tab.page.evaluate(([method, value, delayMs]) => {
      const changeState = async () => {
        if (delayMs) await new Promise((resolve) => setTimeout(resolve, delayMs)).then(() => replica.getStatus());
        await replica[method](value);
      };
      document.addEventListener("resume", () => (globalThis.stateChange = changeState()));
    }, [method, method === "setOffline" ? false : createToken(volume), delayMs]);
    await tab.setLifecycleState("frozen");
    await sleep(300);
    await tab.setLifecycleState("active");
    await tab.page.evaluate(() => stateChange);
    const { errorKind, message } = await tab.callMethod("sync");
    checkResult(`${delayMs ? "control: " : ""}sync after ${method}, called ${delayMs} ms after resume`, !errorKind, { message });
  }
}
await stopBrowser();
