// Saves edits of one field of a job. An edit is in `localStorage` until the replica has queued it, so
// that neither a conflict nor a reload loses the user's text.

/** Each field has its own read token, so that a change of the other one is no conflict. */
export const FIELDS = {
  note: { read: "SELECT note FROM job WHERE id = ?", write: "UPDATE job SET note = ? WHERE id = ?" },
  status: { read: "SELECT status FROM job WHERE id = ?", write: "UPDATE job SET status = ? WHERE id = ?" },
};

export const getEditKey = ({ id, name }) => `edit:${id}:${name}`;
/** An edit has `id`, `name`, `value`, `readToken` and `transactionId`. One that has failed also has `error` and `message`. */
export const findUnsavedEdit = (field) => JSON.parse(localStorage.getItem(getEditKey(field)));
export const listUnsavedEdits = () =>
  Object.entries(localStorage).filter(([key]) => key.startsWith("edit:")).sort().map(([, text]) => JSON.parse(text));

/** Returns the edits of the writes in `outbox` that will not be applied, oldest first. */
export function listRefusedEdits(outbox) {
  return outbox.flatMap(({ script, transactionId, error, message }) => {
    // A resolution may have quoted the names.
    const name = script?.statements[0].sql.match(/^UPDATE "?job"? SET "?(note|status)"? = \? WHERE/)?.[1];
    if (!error || !name) return [];
    const [value, id] = script.statements[0].parameters;
    return [{ id, name, value, transactionId, error, message }];
  });
}

export class EditStore {
  #lastSave = Promise.resolve();

  constructor(replica) {
    this.replica = replica;
  }

  /** Replaces the field's earlier edits that have failed. With the same `transactionId`, an edit is applied once. */
  saveEdit({ id, name, value, readToken, transactionId = crypto.randomUUID() }) {
    const edit = { id, name, value, readToken, transactionId };
    localStorage.setItem(getEditKey(edit), JSON.stringify(edit));
    const queueEdit = () => this.#queueEdit(edit);
    return (this.#lastSave = this.#lastSave.then(queueEdit, queueEdit));
  }

  /** Saves the edits that a closed page has left. */
  saveInterruptedEdits() {
    return Promise.all(listUnsavedEdits().filter((edit) => !edit.error).map((edit) => this.saveEdit(edit)));
  }

  /** Discards the failed `edit`, and the earlier ones of its field. */
  async discardEdit(edit) {
    await this.#discardRefusedEdits(edit);
    replaceUnsavedEdit(edit, null);
  }

  async #queueEdit(edit) {
    const { id, name, value, readToken, transactionId } = edit;
    try {
      await this.#discardRefusedEdits(edit);
      await this.replica.queue(FIELDS[name].write, [value, id], { basedOn: readToken, transactionId });
      replaceUnsavedEdit(edit, null);
    } catch ({ kind, message }) {
      replaceUnsavedEdit(edit, { ...edit, error: kind ?? "Internal", message });
    }
  }

  async #discardRefusedEdits(field) {
    for (const edit of listRefusedEdits(await this.replica.listOutbox())) {
      if (getEditKey(edit) === getEditKey(field)) await this.replica.discardWrite(edit.transactionId);
    }
  }
}

/** Does nothing if the field has a newer edit than `edit`. */
function replaceUnsavedEdit(edit, replacement) {
  if (findUnsavedEdit(edit)?.transactionId !== edit.transactionId) return;
  if (replacement) localStorage.setItem(getEditKey(edit), JSON.stringify(replacement));
  else localStorage.removeItem(getEditKey(edit));
}
