// Saves edits of one field of a job.
//
// Typed text is always stored: as a draft in `localStorage` from the first key, then as an unsaved edit
// there, and then in the replica's outbox. It is dropped only when it commits or the user discards it.

/** Each field has its own read token, so that a change of the other one is no conflict. */
export const FIELDS = {
  note: { read: "SELECT note FROM job WHERE id = ?", write: "UPDATE job SET note = ? WHERE id = ?" },
  status: { read: "SELECT status FROM job WHERE id = ?", write: "UPDATE job SET status = ? WHERE id = ?" },
};

/** A tab holds the lock with this name until it closes or crashes. */
const TAB_ID = `board-tab:${crypto.randomUUID()}`;
await new Promise((resolve) => navigator.locks.request(TAB_ID, () => new Promise(() => resolve())));

export const getEditKey = ({ id, name }) => `edit:${id}:${name}`;
const getDraftKey = ({ id, name, tabId = TAB_ID }) => `draft:${tabId}:${id}:${name}`;
const listRecords = (prefix) =>
  Object.entries(localStorage).filter(([key]) => key.startsWith(prefix)).sort().map(([, text]) => JSON.parse(text));

/** A draft has `id`, `name`, `value`, `readToken` and `tabId`. `replacedId` names the unsaved edit that it continues. */
export const storeDraft = (draft) => localStorage.setItem(getDraftKey(draft), JSON.stringify({ ...draft, tabId: TAB_ID }));
export const removeDraft = (draft) => localStorage.removeItem(getDraftKey(draft));
export const listDrafts = () => listRecords("draft:");

/** An edit also has a `transactionId` and `savedAt`. One that has failed has `error` and `message`. The oldest comes first. */
export const listUnsavedEdits = () => listRecords("edit:").sort((left, right) => (left.savedAt ?? 0) - (right.savedAt ?? 0));
/** Returns the latest edit of `field`. Several tabs can each have saved one. */
export const findUnsavedEdit = (field) => listUnsavedEdits().findLast((edit) => getEditKey(edit) === getEditKey(field));

/** Returns the key in `localStorage` of the edit `transactionId`. The page of release 0.4.0 used `getEditKey`. */
const findStorageKey = (transactionId) =>
  transactionId && Object.keys(localStorage).find((key) => key.startsWith("edit:") && JSON.parse(localStorage.getItem(key))?.transactionId === transactionId);

/** Returns the edit that `write` of the outbox makes, or null if this page has not queued it. */
export function parseEdit({ script, transactionId, state, error, message }) {
  const name = Object.keys(FIELDS).find((key) => FIELDS[key].write === script?.statements[0].sql);
  if (!name) return null;
  const [value, id] = script.statements[0].parameters;
  return { id, name, value, transactionId, state, error, message };
}

/** Returns the latest edit of each field that has a failed one, by its key. */
export function collectFailedEdits(outbox) {
  const failedEdits = new Map();
  for (const edit of outbox.map(parseEdit).filter(Boolean)) {
    const error = edit.error ?? failedEdits.get(getEditKey(edit))?.error;
    if (error) failedEdits.set(getEditKey(edit), { ...edit, error });
  }
  for (const edit of listUnsavedEdits()) {
    if (edit.error || !edit.readToken) failedEdits.set(getEditKey(edit), { error: "Conflict", ...edit });
  }
  return failedEdits;
}

export class EditStore {
  #lastSave = Promise.resolve();
  #watchedTabIds = new Set([TAB_ID]);

  constructor(replica) {
    this.replica = replica;
  }

  /** Returns the field's `value` and `readToken`. The value is null if its job is deleted. */
  async readField({ id, name }) {
    const { rows, readToken } = await this.replica.query(FIELDS[name].read, [id]);
    return { id, name, value: rows.length > 0 ? String(rows[0][0] ?? "") : null, readToken };
  }

  /**
   * Queues an edit. With the same `transactionId`, it is applied once. An edit of a field in conflict
   * ends that conflict only if it `isChosen` over the other value.
   */
  saveEdit({ id, name, value, readToken, replacedId, isChosen = false, transactionId = crypto.randomUUID(), savedAt = Date.now() }) {
    const edit = { id, name, value, readToken, isChosen, transactionId, savedAt, tabId: TAB_ID };
    localStorage.setItem(findStorageKey(transactionId) ?? `edit:${transactionId}`, JSON.stringify(edit));
    replaceUnsavedEdit({ transactionId: replacedId }, null);
    return this.#runInOrder(() => this.#queueEdit(edit));
  }

  /** Saves the drafts and edits of each other tab when that tab has ended, and then calls `onSave`. */
  watchOtherTabs(onSave) {
    // The page of release 0.3.0 stored no `tabId`.
    const getTabId = (edit) => edit.tabId ?? "board-tab:unknown";
    const listPendingEdits = () => [...listUnsavedEdits().filter((edit) => !edit.error), ...listDrafts()];
    for (const tabId of listPendingEdits().map(getTabId)) {
      if (this.#watchedTabIds.has(tabId)) continue;
      this.#watchedTabIds.add(tabId);
      navigator.locks.request(tabId, async () => {
        this.#watchedTabIds.delete(tabId);
        await Promise.all(listPendingEdits().filter((edit) => getTabId(edit) === tabId).map((edit) => {
          const saving = this.saveEdit(edit);
          if (!edit.transactionId) removeDraft(edit);
          return saving;
        }));
        onSave();
      });
    }
  }

  /** Discards the failed edits of `field`. */
  discardEdits(field) {
    const edit = findUnsavedEdit(field);
    return this.#runInOrder(async () => {
      for (const { transactionId } of await this.#listRefusedEdits(field)) await this.replica.discardWrite(transactionId);
      if (edit) replaceUnsavedEdit(edit, null);
    });
  }

  #runInOrder(operation) {
    return (this.#lastSave = this.#lastSave.then(operation, operation));
  }

  async #queueEdit(edit) {
    const { id, name, value, transactionId } = edit;
    try {
      const refusedEdits = await this.#listRefusedEdits(edit);
      if (!edit.isChosen && (refusedEdits.length > 0 || !edit.readToken)) {
        throw Object.assign(new Error("the field has an unresolved conflict"), { kind: "Conflict" });
      }
      for (const refusedEdit of refusedEdits) await this.replica.discardWrite(refusedEdit.transactionId);
      await this.replica.queue(FIELDS[name].write, [value, id], { basedOn: edit.readToken, transactionId });
      replaceUnsavedEdit(edit, null);
    } catch ({ kind, message }) {
      replaceUnsavedEdit(edit, { ...edit, error: kind ?? "Internal", message });
    }
  }

  async #listRefusedEdits(field) {
    const edits = (await this.replica.listOutbox()).map(parseEdit);
    return edits.filter((edit) => edit && edit.state !== "queued" && getEditKey(edit) === getEditKey(field));
  }
}

/** Does nothing if a newer edit has replaced the edit `transactionId`. */
function replaceUnsavedEdit({ transactionId }, replacement) {
  const key = findStorageKey(transactionId);
  if (!key) return;
  if (replacement) localStorage.setItem(key, JSON.stringify(replacement));
  else localStorage.removeItem(key);
}
