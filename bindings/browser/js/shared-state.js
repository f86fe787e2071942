// The token and the offline switch. Every tab and worker has a copy, and keeps the newest value of each
// field, so messages may be repeated or arrive in any order.
//
// Invariant: two copies exchange values only if they have had a token of the same principal. So no tab
// acts with the token of another user.

import { LazypageError } from "./encoding.js";

export const RENEWAL_ADVICE = "A renewed token must keep its device name: use `token create --renew OLD_TOKEN` or `--device NAME`";

/** Returns the device and the rights that `token` states, as JSON text, or `undefined` if it is no JWT. Only the servers verify it. */
function parsePrincipal(token) {
  try {
    const payload = atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
    const { sub, acc, tbl } = JSON.parse(new TextDecoder().decode(Uint8Array.from(payload, (character) => character.charCodeAt(0))));
    const listTables = (action) => [...new Set((tbl[action] ?? []).map((name) => name.toLowerCase()))].sort();
    return JSON.stringify({ device: sub, access: acc, ...(tbl && { insert: listTables("insert"), update: listTables("update"), delete: listTables("delete") }) });
  } catch {
    return undefined;
  }
}

export class SharedState {
  /** By field. A version is a time in milliseconds, or one more than the version that it replaces. */
  #versions = { token: 0, isOffline: 0 };
  /** The principals of its tokens so far. They have one device, whose rights `setToken` may have changed. */
  principals = [];

  /** Any change replaces the initial `values`. */
  constructor(values) {
    this.values = { ...values };
    this.#addPrincipals([parsePrincipal(values.token)]);
  }

  #addPrincipals(principals) {
    this.principals = [...new Set([...this.principals, ...principals])].filter(Boolean);
  }

  getCurrentPrincipal() {
    return parsePrincipal(this.values.token);
  }

  /** Returns whether `principals` are those of another user. A copy without a valid token has no user yet. */
  isOtherUser(principals = []) {
    return principals.length > 0 && this.principals.length > 0 && !principals.some((principal) => this.principals.includes(principal));
  }

  setValues(values) {
    const principal = parsePrincipal(values.token);
    const [device, previousDevice] = [principal, this.principals[0]].map((text) => text && JSON.parse(text).device);
    if (principal && this.principals.length > 0 && device !== previousDevice) {
      const message = `the token names the device ${device}, but the replica was opened for ${previousDevice}; close it, and open it with that token. ${RENEWAL_ADVICE}`;
      throw new LazypageError({ error: "InvalidArgument", message });
    }
    this.#addPrincipals([principal]);
    for (const [name, value] of Object.entries(values)) {
      this.values[name] = value;
      this.#versions[name] = Math.max(Date.now(), this.#versions[name] + 1);
    }
  }

  createMessage() {
    return { type: "state", state: this.values, versions: this.#versions, principals: this.principals };
  }

  /** A tab of release 0.4.0 or earlier sends no `principals`. */
  applyMessage({ state, versions, principals = [parsePrincipal(state.token)].filter(Boolean) }) {
    if (this.isOtherUser(principals)) return;
    this.#addPrincipals(principals);
    // A tab of release 0.2.0 sends only the changed fields.
    if (!versions) return this.setValues(state);
    for (const [name, version] of Object.entries(versions)) {
      if (version > this.#versions[name]) [this.values[name], this.#versions[name]] = [state[name], version];
    }
  }
}
