// The public API in both environments. `index.d.ts` documents it.

import { Edit } from "./edit.js";
import { encodeJson } from "./encoding.js";
import { startFollowing } from "./following.js";
import { applyMigrations, parseMigrations } from "./drizzle-migrations.js";
import { HIDE_RETRY, ISOLATE, ON_READ_TOKENS, REBASE_READ_TOKENS, RESERVE, RETURN_READ_TOKEN, SYNC_WITHOUT_REPORT } from "./internal.js";
import { checkDefinedValues, checkFunction, checkOptions, checkString, createSource, listReadTokens } from "./options.js";
import { runTransaction } from "./transaction.js";

/** The options of `openReplica` in both environments. */
export const OPEN_OPTIONS = [
  "volume", "endpoints", "token", "refreshToken", "offline", "cacheBytes", "timeoutMs", "callTimeoutMs", "userVersion", "pragmas",
];
const WRITE_OPTIONS = ["mode", "basedOn", "transactionId", "background"];
const WRITE_KINDS = ["write", "queue", "commit"];
const CHECK_SETTINGS = Symbol();
const TRANSIENT_ERROR_KINDS = ["Unavailable", "Overloaded"];
/** How long `close` waits for an owner to note that refusals were reported. */
const REPORT_TIMEOUT_MS = 5000;

/**
 * Resolves to a replica. `createChannel` receives the parsed `options`, and returns the channel that runs the calls:
 * `channel.js` in a browser, and `node/channel.js` in Node.js.
 */
export async function createReplica(options, createChannel) {
  const replica = new Replica(options, createChannel);
  try {
    await replica[CHECK_SETTINGS]();
  } catch (error) {
    await replica.close();
    throw error;
  }
  return replica;
}

class Replica extends EventTarget {
  #channel;
  /** The settings of this handle, which each call carries. */
  #settings;
  /** The last unfinished `pinQuery` or `unpinQuery` call, by pin name. */
  #lastPinCalls = new Map();
  /** The last `markRefusalsReported` call, until it ends. */
  #pendingReport;

  constructor({ volume, endpoints, token, offline = false, timeoutMs = 30_000, ...options }, createChannel) {
    super();
    const pragmas = Object.entries(options.pragmas ?? {}).map(([pragma, value]) => `${pragma} = ${value}`);
    this.#settings = { pragmas, userVersion: options.userVersion };
    this.#channel = createChannel({
      settings: { volume, endpoints, timeoutMs, cacheBytes: options.cacheBytes },
      handleSettings: this.#settings,
      state: { token, isOffline: Boolean(offline) },
      callTimeoutMs: options.callTimeoutMs ?? 4 * timeoutMs,
      refreshToken: options.refreshToken && (async () => this.setToken(await options.refreshToken())),
      onChange: (status) => this.dispatchEvent(new CustomEvent("change", { detail: status })),
      eventTarget: this,
    });
  }

  /** `kind` tells the owner how to schedule the call. `encodedSource` is the JSON text of the call's `source`. */
  async #call(fields, kind = "other") {
    const { encodedSource, ...call } = fields;
    let request = encodeJson({ ...call, ...this.#settings });
    if (encodedSource) request = `${request.slice(0, -1)},"source":${encodedSource}}`;
    return this.#channel.sendCall({ request, kind, method: call.method, handle: call.handle, transactionId: WRITE_KINDS.includes(kind) ? call.transactionId : undefined });
  }

  /**
   * Tells the owner that the application receives `refusals`, which until then block the writes that are built on them.
   * With `wasReset`, it also receives the report of a reset, which later reports then do not repeat.
   * The application's calls follow this one. It is not awaited, since the tab could close during that wait.
   */
  #markRefusalsReported(refusals, wasReset = false) {
    const transactionIds = refusals.flatMap(({ transactionId, blockedIds = [] }) => [transactionId, ...blockedIds]);
    if (transactionIds.length === 0 && !wasReset) return;
    const reply = this.#call({ method: "markRefusalsReported", transactionIds, ...(wasReset && { wasReset }) })
      .catch(() => {})
      .then(() => {
        if (this.#pendingReport === reply) this.#pendingReport = undefined;
      });
    this.#pendingReport = reply;
  }

  /** Waits for an owner, and fails if this handle's settings are invalid. */
  [CHECK_SETTINGS]() {
    return this.#call({ method: "checkSettings" });
  }

  async sync(options = {}) {
    checkOptions(options, ["prefetch"]);
    const report = await this.#call({ method: "sync", prefetch: options.prefetch ?? [] });
    this.#markRefusalsReported(report.conflicts, report.wasReset);
    return report;
  }

  async [SYNC_WITHOUT_REPORT]() {
    await this.#call({ method: "sync", prefetch: [] });
  }

  [REBASE_READ_TOKENS](readTokens) {
    return this.#call({ method: "rebaseReadTokens", readTokens });
  }

  subscribe(options = {}) {
    checkOptions(options, ["onSync", "onError"]);
    const { onSync, onError = () => {} } = options;
    const onEvent = ({ report, error }) => {
      // The status reports an outage.
      if (error && !TRANSIENT_ERROR_KINDS.includes(error.kind)) onError(error);
      if (!report || !onSync) return;
      this.#markRefusalsReported(report.conflicts);
      onSync(report);
    };
    return this.#follow({ confirmedOnly: false }, onEvent, onError);
  }

  watch(sql, parameters, callback, options = {}) {
    checkOptions(options, ["confirmedOnly", "onError"]);
    checkFunction("callback", callback);
    const { confirmedOnly = false, onError = (error) => console.error(`lazypage: a watch has failed: ${error.message}`) } = options;
    const onEvent = ({ type, result, error }) => {
      if (type === "rows") return error ? onError(error) : callback(result);
    };
    return this.#follow({ source: createSource(sql, parameters), confirmedOnly }, onEvent, onError);
  }

  #follow(fields, onEvent, onError) {
    const createRequest = (handle) => encodeJson({ method: "follow", handle, ...fields, ...this.#settings });
    return startFollowing(this.#channel, { isWatch: "source" in fields, createRequest, onEvent, onError });
  }

  async query(sql, parameters = [], options = {}) {
    checkOptions(options, ["confirmedOnly", "readToken"]);
    const source = createSource(sql, parameters);
    const [confirmedOnly, needsReadToken, isIsolated] = [options.confirmedOnly ?? false, options.readToken !== false, Boolean(options[ISOLATE])];
    const inlineResult = this.#channel.tryQuery?.(sql, parameters, confirmedOnly, needsReadToken, isIsolated);
    if (inlineResult) return inlineResult;
    const result = await this.#call({ method: "query", source, confirmedOnly, isIsolated }, "read");
    return needsReadToken ? result : { ...result, readToken: null };
  }

  async execute(sql, parameters = [], options = {}) {
    checkOptions(options, [...WRITE_OPTIONS, "retry"]);
    const runWrite = (script, writeOptions) => this.#write("write", createSource(script, parameters), writeOptions);
    const migrations = parseMigrations(sql);
    return migrations ? applyMigrations(this, migrations, { retry: true, ...options }, runWrite) : runWrite(sql, options);
  }

  async queue(sql, parameters = [], options = {}) {
    checkOptions(options, WRITE_OPTIONS);
    const runWrite = (script, writeOptions) => this.#write("queue", createSource(script, parameters), writeOptions);
    const migrations = parseMigrations(sql);
    return migrations ? applyMigrations(this, migrations, options, runWrite) : runWrite(sql, options);
  }

  async #write(kind, source, options) {
    // The id makes it safe to send the call again, to the next owner.
    const { mode, retry = false, background = false, transactionId = crypto.randomUUID() } = options;
    checkString("transactionId", transactionId);
    const call = { method: "write", source, mode, basedOn: listReadTokens(options), retry, background, hidesRetry: options[HIDE_RETRY], needsReadToken: options[RETURN_READ_TOKEN], transactionId };
    try {
      return await this.#call({ ...call, isQueued: kind === "queue" }, kind);
    } catch (error) {
      error.transactionId ??= transactionId;
      throw error;
    }
  }

  async transaction(callback, options = {}) {
    checkOptions(options, ["mode", "basedOn"]);
    const runCallback = (transaction) => this.#channel.runCallback?.(() => callback(transaction)) ?? callback(transaction);
    return runTransaction(runCallback, { mode: options.mode, basedOn: listReadTokens(options), reserve: options[RESERVE] }, {
      onReadTokens: options[ON_READ_TOKENS],
      sendCall: (call, kind) => this.#call(call, kind),
      createSource: (sql, parameters) => {
        checkString("sql", sql);
        return createSource(sql, parameters);
      },
    });
  }

  beginEdit(options = {}) {
    checkOptions(options, ["basedOn"]);
    return new Edit(this, listReadTokens(options));
  }

  async pinQuery(name, sql, parameters = []) {
    await this.#updatePin({ method: "pinQuery", name, source: createSource(sql, parameters) });
  }

  async unpinQuery(name) {
    await this.#updatePin({ method: "unpinQuery", name });
  }

  /** The owner stores a pin after fetching its pages, so `call` waits for the earlier calls with its name. */
  async #updatePin(call) {
    const request = encodeJson({ ...call, ...this.#settings });
    const sendCall = () => this.#channel.sendCall({ request, kind: "other" });
    const reply = this.#lastPinCalls.get(call.name)?.then(sendCall, sendCall) ?? sendCall();
    this.#lastPinCalls.set(call.name, reply);
    try {
      await reply;
    } finally {
      if (this.#lastPinCalls.get(call.name) === reply) this.#lastPinCalls.delete(call.name);
    }
  }

  async listOutbox() {
    const writes = await this.#call({ method: "listOutbox" });
    this.#markRefusalsReported(writes.filter(({ error }) => error));
    return writes;
  }

  async listConflicts() {
    // A "read" first runs without the network, and this one would then omit the rows of missing pages.
    const conflicts = await this.#call({ method: "listConflicts" });
    this.#markRefusalsReported(conflicts);
    return conflicts;
  }

  async resolveConflict(token, resolution) {
    [resolution].flat().forEach(checkDefinedValues);
    await this.#call({ method: "resolveConflict", token, resolution }, "edit");
  }

  async retryWrite(transactionId, options = {}) {
    checkOptions(options, ["force"]);
    return this.#call({ method: "retryWrite", transactionId, force: options.force ?? false }, "edit");
  }

  async discardWrite(transactionId) {
    await this.#call({ method: "discardWrite", transactionId }, "edit");
  }

  getStatus() {
    return this.#call({ method: "getStatus" }, "status");
  }

  async setOffline(isOffline) {
    this.#channel.updateState({ isOffline: Boolean(isOffline) });
    await this.getStatus();
  }

  setToken(token) {
    checkString("token", token);
    this.#channel.updateState({ token });
  }

  async delete(options = {}) {
    checkOptions(options, ["discardWrites"]);
    const { discardWrites = false } = options;
    await this.#call({ method: "checkDeletable", discardWrites });
    await this.#channel.deleteReplica(discardWrites);
  }

  async close() {
    if (this.#pendingReport) {
      let timer;
      await Promise.race([this.#pendingReport, new Promise((resolve) => (timer = setTimeout(resolve, REPORT_TIMEOUT_MS)))]);
      clearTimeout(timer);
    }
    return this.#channel.close();
  }
}
