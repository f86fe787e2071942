// `connectRemote`: SQL that runs on the servers, without a replica.

import { LazypageError, decodeJson, encodeJson } from "../encoding.js";
import { checkOptions, checkString, createSource, listReadTokens } from "../options.js";
import { Semaphore } from "../semaphore.js";
import { AddonCalls } from "./addon.js";

/** Each running call holds a thread. */
const MAX_CALL_COUNT = 64;

export class Remote {
  #calls;
  #permits = new Semaphore(MAX_CALL_COUNT);
  #closing;

  static async connect({ refreshToken, timeoutMs = 30_000, ...settings }) {
    const remote = new Remote();
    remote.#calls = new AddonCalls(refreshToken && (async () => remote.setToken(await refreshToken())));
    try {
      remote.#decodeReply(await remote.#calls.open({ ...settings, timeoutMs }));
    } catch (error) {
      await remote.close();
      throw error;
    }
    return remote;
  }

  #decodeReply({ result, error }) {
    if (error) throw this.#calls.createError(decodeJson(error));
    return decodeJson(result);
  }

  async #call(call) {
    const request = encodeJson(call);
    return this.#decodeReply(await this.#permits.runTask(() => {
      if (this.#closing) throw new LazypageError({ error: "Unavailable", message: "the connection is closed" });
      return this.#calls.startCall("startRemoteCall", request);
    }));
  }

  async query(sql, parameters = []) {
    return this.#call({ method: "query", source: createSource(sql, parameters) });
  }

  async execute(sql, parameters = [], options = {}) {
    checkOptions(options, ["mode", "basedOn", "transactionId"]);
    const { mode, transactionId = crypto.randomUUID() } = options;
    checkString("transactionId", transactionId);
    return this.#call({ method: "execute", source: createSource(sql, parameters), mode, basedOn: listReadTokens(options), transactionId });
  }

  setToken(token) {
    checkString("token", token);
    this.#calls.setToken(token);
  }

  close() {
    return (this.#closing ??= this.#calls.close().then(() => {}));
  }
}
