// The process of a Node.js device. It makes the calls that `nodejs_device.py` writes to its standard input.
//
// Usage: node nodejs_device.mjs PACKAGE_DIRECTORY OPTIONS_JSON
// Each line in both directions is JSON with the `id` of its call. A blob is `{"hex": "00ff"}`.

import { EventEmitter, once } from "node:events";
import { createInterface } from "node:readline";
import { pathToFileURL } from "node:url";

const { LazypageError, openReplica } = await import(pathToFileURL(`${process.argv[2]}/js/node/index.js`));
const replica = await openReplica(JSON.parse(process.argv[3]));
/** Emits each further message of a running call under its id. */
const continuations = new EventEmitter();

function sendMessage(message) {
  console.log(JSON.stringify(message, (_, value) => (value instanceof Uint8Array ? { hex: Buffer.from(value).toString("hex") } : value)));
}

function describeError(error) {
  if (!(error instanceof LazypageError)) throw error;
  return { ...error, message: error.message };
}

/** Announces each attempt, and runs its statements until a message has none. A failed statement ends the attempt. */
async function runTransaction(id, options) {
  const attempt = await replica.transaction(async (transaction) => {
    for (let reply = { isAttemptStart: true }; ; ) {
      sendMessage({ id, ...reply });
      const [{ sql }] = await once(continuations, id);
      if (!sql) return transaction;
      reply = { statementRows: (await transaction.execute(sql)).rows };
    }
  }, options);
  return attempt.result;
}

async function runCall({ id, method, callArguments }) {
  if (method === "watch") {
    const onError = (error) => sendMessage({ id, report: { error: describeError(error) } });
    return replica.watch(...callArguments, (result) => sendMessage({ id, report: { result } }), { onError });
  }
  try {
    sendMessage({ id, result: (await (method === "transaction" ? runTransaction(id, ...callArguments) : replica[method](...callArguments))) ?? null });
  } catch (error) {
    sendMessage({ id, error: describeError(error) });
  }
}

// Ends with the checker, also if that is killed.
const parentProcessId = process.ppid;
setInterval(() => process.ppid === parentProcessId || process.exit(1), 1000);

for await (const line of createInterface({ input: process.stdin })) {
  const message = JSON.parse(line, (_, value) => (typeof value?.hex === "string" ? Buffer.from(value.hex, "hex") : value));
  if (message.method) runCall(message);
  else continuations.emit(message.id, message);
}
process.exit(1);
