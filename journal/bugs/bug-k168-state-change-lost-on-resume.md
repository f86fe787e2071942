# K168: setOffline and setToken were lost at a resume

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** A call of either in a `resume` listener had no effect.

**Cause.** The change was broadcast once, before the new worker listened.

**Fix.** Each field has a version (`js/shared-state.js`), so messages can be repeated and reordered. A tab sends its
state to each new owner before its calls.

**Cost.** None.

**Tests.** `browser/browser_state_change_lost_on_resume`.
