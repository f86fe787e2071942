// The token and the offline switch. Every tab and worker has a copy, and keeps the newest value of each
// field, so messages may be repeated or arrive in any order.

export class SharedState {
  /** By field. A version is a time in milliseconds, or one more than the version that it replaces. */
  #versions = { token: 0, isOffline: 0 };

  /** Any change replaces the initial `values`. */
  constructor(values) {
    this.values = { ...values };
  }

  setValues(values) {
    for (const [name, value] of Object.entries(values)) {
      this.values[name] = value;
      this.#versions[name] = Math.max(Date.now(), this.#versions[name] + 1);
    }
  }

  createMessage() {
    return { type: "state", state: this.values, versions: this.#versions };
  }

  applyMessage({ state, versions }) {
    // A tab of release 0.2.0 sends only the changed fields.
    if (!versions) return this.setValues(state);
    for (const [name, version] of Object.entries(versions)) {
      if (version > this.#versions[name]) [this.values[name], this.#versions[name]] = [state[name], version];
    }
  }
}
