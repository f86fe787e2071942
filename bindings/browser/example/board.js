// A technician's jobs. The page reads and writes only the replica, and a subscription does all the
// network traffic, so nothing on the screen waits for the network.

import { openReplica } from "../js/index.js";
import { cloneTemplate, getElement, showText, updateList } from "./view.js";

const STATUSES = ["scheduled", "en route", "on site", "done", "cancelled"];
const LIST_JOBS = "SELECT id, note, status FROM job WHERE technician_id = ? ORDER BY id";
/** Each field has its own read token, so that a change of the other one is no conflict. */
const FIELDS = {
  note: { read: "SELECT note FROM job WHERE id = ?", write: "UPDATE job SET note = ? WHERE id = ?" },
  status: { read: "SELECT status FROM job WHERE id = ?", write: "UPDATE job SET status = ? WHERE id = ?" },
};

const getTechnicianId = () => Number(localStorage.technician ?? 7);
const isSwitchedOffline = () => localStorage.offline === "true";

/** An application fetches its user's token from its own server. */
async function fetchConfig() {
  const response = await fetch("config.json");
  if (!response.ok) throw new Error(`config.json has the HTTP status ${response.status}`);
  const config = await response.json();
  localStorage.config = JSON.stringify(config);
  return config;
}

window.onunhandledrejection = ({ reason }) => showText("error", reason.message);
window.onerror = (message) => showText("error", message);

const replica = await openReplica({
  ...(localStorage.config ? JSON.parse(localStorage.config) : await fetchConfig()),
  refreshToken: async () => (await fetchConfig()).token,
  offline: isSwitchedOffline(),
  timeoutMs: 15_000,
  // An application should warn its user if `navigator.storage.persisted()` is false.
  allowEvictableOutbox: true,
});
fetchConfig().then(({ token }) => replica.setToken(token), () => {});
// The service worker serves the page's files from its cache, and refreshes them for the next load.
navigator.serviceWorker.register("../service-worker.js").then(() => navigator.serviceWorker.controller?.postMessage("refresh"), () => {});

// Editing

/** By form control: the read token of the value that it shows, and whether it has an unsaved edit. */
const controlStates = new WeakMap();
/** Edits of a value that a sync replaced while the user was typing, by control. */
const overtakenEdits = new Map();

async function saveEdit(id, control, readToken) {
  const { value } = control;
  showText("error", null);
  overtakenEdits.delete(control);
  try {
    await replica.queue(FIELDS[control.name].write, [value, id], { basedOn: readToken });
    if (control.value === value) controlStates.get(control).isEdited = false;
  } catch (error) {
    if (error.kind !== "Conflict") throw error;
    overtakenEdits.set(control, { id, mine: value });
  }
  await renderPage();
}

// Conflicts. Each card has a key, a text, and a function for each button.

const describeValues = (id, name, mine, theirs) =>
  `Job #${id}: you set the ${name} to “${mine}”, but someone else set it to “${theirs}”.`;

function describeConflict(conflict) {
  const { token } = conflict;
  const rows = conflict.rows.filter(({ cause }) => cause === "assigned");
  const describeRow = ({ key: { id }, columns, isDeletedByThem }) =>
    isDeletedByThem
      ? columns.map(({ name, mine }) => `Job #${id} was deleted, so your ${name} “${mine}” was not saved.`)
      : columns.map(({ name, mine, theirs }) => describeValues(id, name, mine, theirs));
  return {
    key: token,
    text: rows.flatMap(describeRow).join("\n") || "A job was changed while one of your edits was queued.",
    mine: rows.some((row) => row.isDeletedByThem) ? null : () => replica.resolveConflict(token, "mine"),
    theirs: () => replica.resolveConflict(token, "theirs"),
  };
}

function describeRefusal({ transactionId, message }) {
  return { key: transactionId, text: `An edit was not saved: ${message}`, theirs: () => replica.discardWrite(transactionId) };
}

async function describeOvertakenEdit([control, { id, mine }]) {
  const { rows, readToken } = await replica.query(FIELDS[control.name].read, [id]);
  const dropEdit = () => {
    overtakenEdits.delete(control);
    controlStates.get(control).isEdited = false;
  };
  const key = JSON.stringify([id, mine, readToken]);
  if (rows.length === 0) return { key, text: `Job #${id} was deleted, so your ${control.name} “${mine}” was not saved.`, theirs: dropEdit };
  return { key, text: describeValues(id, control.name, mine, rows[0][0]), mine: () => saveEdit(id, control, readToken), theirs: dropEdit };
}

function createConflictCard(conflict) {
  const card = cloneTemplate("conflict");
  card.querySelector("p").textContent = conflict.text;
  const buttons = [...card.querySelectorAll("button")];
  for (const button of buttons) {
    button.hidden = !conflict[button.name];
    button.onclick = async (event) => {
      // The second click of a double click lands on the card that has moved up.
      if (event.detail > 1) return;
      buttons.forEach((each) => (each.disabled = true));
      try {
        await conflict[button.name]();
      } catch (error) {
        // `Conflict` means that their value has changed again. The next card shows it.
        if (error.kind !== "Conflict") throw error;
      } finally {
        await renderPage().finally(() => buttons.forEach((each) => (each.disabled = false)));
      }
    };
  }
  return card;
}

// Jobs

function createJobRow({ key: id }) {
  const row = cloneTemplate("job");
  row.querySelector("b").textContent = `#${id}`;
  row.querySelector("select").append(...STATUSES.map((status) => new Option(status)));
  for (const control of row.querySelectorAll("[name]")) {
    const state = { readToken: null, isEdited: false };
    controlStates.set(control, state);
    control.ariaLabel = `${control.name} of job ${id}`;
    control.oninput = () => (state.isEdited = true);
    control.onchange = () => saveEdit(id, control, state.readToken);
    // Typing that ends with the old value fires no `change` event.
    control.onblur = () => {
      if (state.isEdited && control.value === state.value && !overtakenEdits.has(control)) state.isEdited = false;
    };
  }
  return row;
}

function updateJobRow(row, { fields, mark }) {
  for (const { name, value, readToken } of fields) {
    const control = row.querySelector(`[name=${name}]`);
    const state = controlStates.get(control);
    if (state.isEdited) continue;
    if (control.options && ![...control.options].some((option) => option.value === value)) control.add(new Option(value));
    if (control.value !== value) control.value = value;
    Object.assign(state, { readToken, value: control.value });
  }
  const markElement = row.querySelector(".mark");
  markElement.textContent = markElement.dataset.state = mark;
}

async function readJob(id, outbox) {
  const readField = async ([name, { read }]) => {
    const { rows, readToken } = await replica.query(read, [id]);
    return { name, value: String(rows[0]?.[0] ?? ""), readToken };
  };
  const writes = outbox.filter((write) => write.changedRows.some(({ table, key }) => table === "job" && key.id === id));
  const hasConflict = writes.some((write) => write.state !== "queued") || [...overtakenEdits.values()].some((edit) => edit.id === id);
  const mark = hasConflict ? "conflict" : writes.length > 0 ? "queued" : "";
  return { key: id, fields: await Promise.all(Object.entries(FIELDS).map(readField)), mark };
}

// The page

let renderCount = 0;

async function renderPage() {
  const renderIndex = ++renderCount;
  const outbox = await replica.listOutbox();
  /** Shows the result of `read`, unless a later render has begun. A sync that brings missing pages renders again. */
  const renderPart = async (read, show, showMissing) => {
    try {
      const result = await read();
      if (renderIndex === renderCount) show(result);
    } catch (error) {
      if (!["NotResident", "Unavailable", "Overloaded"].includes(error.kind)) throw error;
      if (renderIndex === renderCount) showMissing();
    }
  };
  const readJobs = async () => Promise.all((await replica.query(LIST_JOBS, [getTechnicianId()])).rows.map(([id]) => readJob(id, outbox)));
  const showJobs = (jobs, placeholder = "This technician has no jobs.") => {
    updateList(getElement("jobs"), jobs, createJobRow, updateJobRow);
    showText("placeholder", jobs.length === 0 ? placeholder : null);
  };
  const readConflicts = async () => {
    const conflicts = await replica.listConflicts();
    const isOtherRefusal = (write) => ["refused", "unknown"].includes(write.state) && !["Conflict", "StaleSnapshot"].includes(write.error);
    const overtaken = await Promise.all([...overtakenEdits].map(describeOvertakenEdit));
    return [...conflicts.map(describeConflict), ...outbox.filter(isOtherRefusal).map(describeRefusal), ...overtaken];
  };
  await Promise.all([
    renderPart(readJobs, showJobs, () => showJobs([], "These jobs are not on this device yet.")),
    renderPart(readConflicts, (cards) => updateList(getElement("conflicts"), cards, createConflictCard), () => {}),
  ]);
}

let renderedVersion;

function renderStatus({ isOffline, connectionError, dataVersion, lsn, residentPageCount, pageCount, queuedWriteCount }) {
  const cause = isOffline ? "You are offline." : connectionError && "The server cannot be reached.";
  showText("connection", cause && `${cause} Your edits are saved on this device, and will be sent later.`);
  showText("summary", lsn !== null && `Snapshot ${lsn} · ${residentPageCount} of ${pageCount} pages on this device · Queued edits: ${queuedWriteCount}`);
  const version = [dataVersion, queuedWriteCount, isOffline, !connectionError].join();
  if (version !== renderedVersion) renderPage();
  renderedVersion = version;
}

let pinnedTechnicianId;

/** Keeps the technician's jobs current and available offline. After a failure, the next sync tries again. */
async function pinJobs() {
  const technicianId = getTechnicianId();
  if (technicianId === pinnedTechnicianId) return;
  pinnedTechnicianId = technicianId;
  await replica.pinQuery("jobs", LIST_JOBS, [technicianId]).catch(() => (pinnedTechnicianId = undefined));
}

let shownTechnicianId;

/** Applies the stored technician and offline switch, which all tabs share. */
async function applyPreferences() {
  getElement("offline").checked = isSwitchedOffline();
  if (shownTechnicianId !== getTechnicianId()) {
    getElement("technician").value = shownTechnicianId = getTechnicianId();
    getElement("jobs").replaceChildren();
    showText("placeholder", "Loading the jobs…");
  }
  await replica.setOffline(isSwitchedOffline());
  await Promise.all([renderPage(), pinJobs()]);
}

getElement("technician").onchange = ({ target }) => {
  if (target.reportValidity()) localStorage.technician = target.valueAsNumber;
  applyPreferences();
};
getElement("offline").onchange = ({ target }) => {
  localStorage.offline = target.checked;
  applyPreferences();
};
window.onstorage = applyPreferences;
applyPreferences();
replica.addEventListener("change", ({ detail }) => renderStatus(detail));
renderStatus(await replica.getStatus());

let subscriptionError;
replica.subscribe({
  onSync() {
    if (subscriptionError) showText("error", (subscriptionError = null));
    pinJobs();
  },
  onError: (error) => showText("error", (subscriptionError = error.message)),
});
