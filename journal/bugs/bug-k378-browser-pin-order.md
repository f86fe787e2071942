# K378: overlapping pinQuery calls take effect out of order

Status: fixed

Found by a model tester of the clients. In the browser, a `pinQuery` waited for pages on a slow link, and a later one with the same name finished first. The earlier query ended up pinned, so the later one was `NotResident` offline. An `unpinQuery` was undone in the same way.

**Cause.** A pin is stored after its dry run, and the owner runs calls concurrently.

**Fix.** A handle sends a pin or unpin once its earlier calls with that name have ended. That order also holds when a call is resent after a token refresh or to another owner.

**Cost.** Such a call waits for the fetches of the earlier ones. Reads and other names do not wait.

**Tests.** `browser/browser_pins_apply_out_of_order`.
