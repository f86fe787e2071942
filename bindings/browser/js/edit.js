// `replica.beginEdit`: a handle that bases each write on all of its earlier reads.

import { checkString, listReadTokens } from "./options.js";

export class Edit {
  #replica;
  #readTokens;

  constructor(replica, readTokens) {
    for (const token of readTokens) checkString("basedOn", token);
    this.#replica = replica;
    this.#readTokens = [...readTokens];
  }

  get readTokens() {
    return [...this.#readTokens];
  }

  async query(sql, parameters, options) {
    return this.#recordRead(await this.#replica.query(sql, parameters, { ...options, readToken: true }));
  }

  async execute(sql, parameters, options) {
    return this.#recordRead(await this.#replica.execute(sql, parameters, this.#addReadTokens(options)));
  }

  async queue(sql, parameters, options) {
    return this.#recordRead(await this.#replica.queue(sql, parameters, this.#addReadTokens(options)));
  }

  async transaction(callback, options) {
    return this.#replica.transaction(callback, this.#addReadTokens(options));
  }

  /** A repeated query keeps its earlier token too, since the user may have seen only that result. */
  #recordRead(result) {
    if (result.readToken) this.#readTokens.push(result.readToken);
    return result;
  }

  #addReadTokens(options = {}) {
    return { ...options, basedOn: [...this.#readTokens, ...listReadTokens(options)] };
  }
}
