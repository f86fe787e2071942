// Refuses a write that a transaction's callback makes through its replica, and not through its argument.
// That write would wait for the transaction, make it run again, and so be committed several times.

import { AsyncLocalStorage } from "node:async_hooks";
import { LazypageError } from "../encoding.js";

/** Holds the innermost callback's `channel`, whether it `isRunning`, and the `outerScope`. */
const storage = new AsyncLocalStorage();
let runningCount = 0;

/** Resolves to the result of `callback`, which belongs to a transaction on `channel`. */
export async function runInCallbackScope(channel, callback) {
  let outerScope = storage.getStore();
  while (outerScope && !outerScope.isRunning) outerScope = outerScope.outerScope;
  const scope = { channel, isRunning: true, outerScope };
  runningCount += 1;
  try {
    return await storage.run(scope, callback);
  } finally {
    scope.isRunning = false;
    // While it is enabled, every promise of the process is slower.
    if (--runningCount === 0) storage.disable();
  }
}

export function checkOutsideCallback(channel) {
  for (let scope = storage.getStore(); scope; scope = scope.outerScope) {
    if (scope.isRunning && scope.channel === channel) {
      throw new LazypageError({ error: "InvalidArgument", message: "within a transaction's callback, write through its argument, not through the replica" });
    }
  }
}
