// A technician's jobs. The page reads and writes only the replica, and a watch does all the
// network traffic, so nothing on the screen waits for the network.

import { openReplica } from "../js/index.js";
import {
  EditStore, FIELDS, collectFailedEdits, findUnsavedEdit, getEditKey, listDrafts, listUnsavedEdits, parseEdit, removeDraft, storeDraft,
} from "./edits.js";
import { cloneTemplate, getElement, showText, updateList } from "./view.js";

const STATUSES = ["scheduled", "en route", "on site", "done", "cancelled"];
const LIST_JOBS = "SELECT id, note, status FROM job WHERE technician_id = ? ORDER BY id";
/** A browser has six connections to an HTTP/1.1 server, so every request needs a timeout. */
const CONFIG_TIMEOUT_MS = 10_000;
const RETRY_DELAY_MS = 2000;
const MISSING_PAGE_ERRORS = ["NotResident", "Unavailable", "Overloaded"];

const getTechnicianId = () => Number(localStorage.technician ?? 7);
const isSwitchedOffline = () => localStorage.offline === "true";
const waitBeforeRetry = () => new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));

/** An application fetches its user's token from its own server. */
async function fetchConfig() {
  const response = await fetch("config.json", { signal: AbortSignal.timeout(CONFIG_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`config.json has the HTTP status ${response.status}`);
  const config = await response.json();
  localStorage.config = JSON.stringify(config);
  return config;
}

/** The first visit has no stored configuration. */
async function waitForConfig() {
  for (;;) {
    const config = await fetchConfig().catch(() => null);
    showText("connection", !config && "The server cannot be reached. Trying again…");
    if (config) return config;
    await waitBeforeRetry();
  }
}

/**
 * The service worker serves the page's files from its cache, and refreshes them for the next load.
 * A browser does not repeat an installation in which one request has failed.
 */
async function installServiceWorker() {
  for (;;) {
    const registration = await navigator.serviceWorker.register("../service-worker.js").catch(() => null);
    const worker = registration?.active ?? registration?.waiting ?? registration?.installing;
    if (worker?.state === "installing") await new Promise((resolve) => (worker.onstatechange = resolve));
    if (worker && worker.state !== "redundant") return navigator.serviceWorker.controller?.postMessage("refresh");
    await waitBeforeRetry();
  }
}

window.onunhandledrejection = ({ reason }) => showText("error", reason.message);
window.onerror = (message) => showText("error", message);

const replica = await openReplica({
  ...(localStorage.config ? JSON.parse(localStorage.config) : await waitForConfig()),
  refreshToken: async () => (await fetchConfig()).token,
  offline: isSwitchedOffline(),
  timeoutMs: 15_000,
  // An application should warn its user if `navigator.storage.persisted()` is false.
  allowEvictableOutbox: true,
});
fetchConfig().then(({ token }) => replica.setToken(token), () => {});
installServiceWorker();

// Editing

const edits = new EditStore(replica);
/**
 * By form control: its job's `id`, the `value` that it was given with its `readToken`, and whether it `isEdited` since.
 * `replacedId` names the unsaved edit that has given it that value.
 * A status also has `opened`, with the `readToken` of the value that it showed when the user opened its list.
 */
const controlStates = new WeakMap();

function readDraft(control) {
  const state = controlStates.get(control);
  const { id, value, replacedId } = state;
  const { readToken } = state.opened ?? state;
  // A text area reports every line break as LF.
  return { id, name: control.name, readToken, replacedId, value: value.includes("\r\n") ? control.value.replaceAll("\n", "\r\n") : control.value };
}

async function saveControl(control) {
  const state = controlStates.get(control);
  if (!state.isEdited) return;
  showText("error", null);
  const draft = readDraft(control);
  const transactionId = crypto.randomUUID();
  const saving = draft.value !== state.value && edits.saveEdit({ ...draft, transactionId });
  if (saving) state.replacedId = transactionId;
  removeDraft(draft);
  Object.assign(state, { value: draft.value, isEdited: false, opened: null });
  await saving;
  await renderPage();
}

const saveControls = (element) => element.querySelectorAll("[name]").forEach(saveControl);

// A hidden page may be closed without any further event.
document.onvisibilitychange = window.onpagehide = () => saveControls(getElement("jobs"));

// Conflicts. Each card has a key, a text, and a function for each button.

const describeValues = (id, name, mine, theirs) =>
  `Job #${id}: you set the ${name} to “${mine}”,\nbut someone else set it to “${theirs}”.`;

const describeDeletion = (id, name, mine) => `Job #${id} was deleted, so your ${name} “${mine}” was not saved.`;

function describeRefusal({ transactionId, message, script }) {
  const values = script.statements.flatMap(({ parameters }) => parameters ?? []).join(", ");
  return { key: transactionId, text: `An edit (${values}) was not saved: ${message}`, discard: () => replica.discardWrite(transactionId) };
}

/** Returns null if both values are equal, and discards the edit. */
async function describeFailedEdit(edit) {
  const { id, name, value, error, message } = edit;
  const field = await edits.readField(edit).catch((error) => {
    if (!MISSING_PAGE_ERRORS.includes(error.kind)) throw error;
  });
  if (!field) return { key: getEditKey(edit), id, text: `Job #${id}: your ${name} “${value}” was not saved. Connect to see the other value.` };
  const { value: currentValue, readToken } = field;
  // The click on a button first saves what the user has typed since the card was rendered.
  const getLatestValue = () => (findUnsavedEdit(edit) ?? edit).value;
  if (currentValue === getLatestValue()) {
    // Another tab may discard it first.
    edits.discardEdits(edit).then(renderPage, () => {});
    return null;
  }
  const card = { key: JSON.stringify([id, name, currentValue]), id };
  const discard = () => edits.discardEdits(edit);
  if (currentValue === null) return { ...card, text: describeDeletion(id, name, value), discard };
  const text = ["Conflict", "Blocked"].includes(error)
    ? describeValues(id, name, value, currentValue)
    : `Job #${id}: your ${name} “${value}” was not saved, and it is “${currentValue}”. ${message}`;
  const keepMine = () =>
    edits.saveEdit({ id, name, value: getLatestValue(), readToken, replacedId: findUnsavedEdit(edit)?.transactionId, isChosen: true });
  return { ...card, text, theirs: discard, mine: keepMine };
}

async function listConflictCards(outbox) {
  const cards = await Promise.all([...collectFailedEdits(outbox).values()].map(describeFailedEdit));
  const otherWrites = outbox.filter((write) => write.state !== "queued" && !parseEdit(write));
  return [...cards.filter(Boolean), ...otherWrites.map(describeRefusal)];
}

function updateConflictCard(card, conflict) {
  card.dataset.job = conflict.id ?? "";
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
      } finally {
        await renderPage().finally(() => buttons.forEach((each) => (each.disabled = false)));
      }
    };
  }
}

// Jobs

function createJobRow({ key: id }) {
  const row = cloneTemplate("job");
  row.querySelector("b").textContent = `#${id}`;
  row.querySelector("select").append(...STATUSES.map((status) => new Option(status)));
  for (const control of row.querySelectorAll("[name]")) {
    const state = { id, value: "", readToken: null, isEdited: false, opened: null };
    controlStates.set(control, state);
    control.ariaLabel = `${control.name} of job ${id}`;
    control.oninput = () => {
      state.isEdited = true;
      fitHeight(control);
      if (!row.querySelector(".mark").dataset.state) showMark(row, "unsaved");
      storeDraft(readDraft(control));
    };
    if (control.options) {
      // No event reports that a list has closed, so the value itself stays current.
      control.onpointerdown = control.onkeydown = () => void (state.opened = { readToken: state.readToken });
      control.onpointercancel = () => void (state.opened = null);
    }
    // Typing that ends with the old value fires no `change` event.
    control.onchange = control.onblur = () => saveControl(control);
  }
  row.querySelector(".mark").onclick = () => getElement("conflicts").querySelector(`[data-job="${id}"]`)?.scrollIntoView({ block: "center" });
  // Enter saves a note, and Shift+Enter starts a new line.
  row.querySelector("textarea").onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    saveControl(event.target);
  };
  return row;
}

function fitHeight(control) {
  if (!control.rows) return;
  // The measurement collapses the note, which must not shorten the page and move its scroll position.
  const row = control.parentElement;
  row.style.minHeight = `${row.offsetHeight}px`;
  control.style.height = "auto";
  control.style.height = `${control.scrollHeight + control.offsetHeight - control.clientHeight}px`;
  row.style.minHeight = "";
}

window.onresize = () => getElement("jobs").querySelectorAll("textarea").forEach(fitHeight);

function showMark(row, mark) {
  const element = row.querySelector(".mark");
  element.textContent = element.dataset.state = mark;
}

function updateJobRow(row, { fields, mark }, failedEdits) {
  for (const field of fields) {
    // A field in conflict shows the user's own text, which is based on no current value.
    const failedEdit = failedEdits.get(getEditKey(field));
    const { name, value, transactionId } = findUnsavedEdit(field) ?? failedEdit ?? field;
    const readToken = failedEdit ? null : (findUnsavedEdit(field) ?? field).readToken;
    const control = row.querySelector(`[name=${name}]`);
    const state = controlStates.get(control);
    // The user may type on before the render that follows a save.
    if (value === state.value) state.readToken = readToken;
    if (state.isEdited) continue;
    if (control.options && ![...control.options].some((option) => option.value === value)) control.add(new Option(value, value));
    if (control.value !== value) {
      control.value = value;
      fitHeight(control);
    }
    Object.assign(state, { readToken, value, replacedId: transactionId });
  }
  showMark(row, mark);
}

/** `unsavedEdits` are from before `outbox` was listed, so an edit that is being queued is in one of them. */
async function readJob(id, unsavedEdits, outbox) {
  const writes = outbox.filter((write) => write.changedRows.some(({ table, key }) => table === "job" && key.id === id));
  const ownEdits = unsavedEdits.filter((edit) => edit.id === id);
  const hasConflict = writes.some((write) => write.state !== "queued") || ownEdits.some((edit) => edit.error);
  const fields = await Promise.all(Object.keys(FIELDS).map((name) => edits.readField({ id, name })));
  const marks = { conflict: hasConflict, saving: ownEdits.length > 0, queued: writes.length > 0, unsaved: listDrafts().some((draft) => draft.id === id) };
  return { key: id, fields, mark: Object.keys(marks).find((mark) => marks[mark]) ?? "" };
}

// The page

/** The ids of the technician's jobs, as the watch has reported them. */
let jobIds = [];
let renderCount = 0;

async function renderPage() {
  const renderIndex = ++renderCount;
  edits.watchOtherTabs(renderPage);
  const unsavedEdits = listUnsavedEdits();
  const outbox = await replica.listOutbox();
  try {
    const jobs = await Promise.all(jobIds.map((id) => readJob(id, unsavedEdits, outbox)));
    // An edit that these reads lack because it was refused is in a listing that follows them.
    const failedEdits = collectFailedEdits(await replica.listOutbox());
    if (renderIndex !== renderCount) return;
    for (const row of getElement("jobs").children) if (!jobs.some(({ key }) => String(key) === row.dataset.key)) saveControls(row);
    updateList(getElement("jobs"), jobs, createJobRow, (row, job) => updateJobRow(row, job, failedEdits));
    const cards = await listConflictCards(outbox);
    if (renderIndex === renderCount) updateList(getElement("conflicts"), cards, () => cloneTemplate("conflict"), updateConflictCard);
  } catch (error) {
    // A sync that brings the missing pages renders again.
    if (!MISSING_PAGE_ERRORS.includes(error.kind)) throw error;
  }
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

function showJobs(ids, placeholder) {
  jobIds = ids;
  showText("placeholder", ids.length === 0 && placeholder);
  renderPage();
}

let jobWatch, watchError;

/** Keeps the technician's jobs current and available offline, and uploads the edits. */
function watchJobs(technicianId) {
  jobWatch?.close();
  saveControls(getElement("jobs"));
  getElement("jobs").replaceChildren();
  showJobs([], "Loading the jobs…");
  const onRows = ({ rows }) => {
    if (watchError) showText("error", (watchError = null));
    showJobs(rows.map(([id]) => id), "This technician has no jobs.");
  };
  const onError = ({ kind, message }) =>
    MISSING_PAGE_ERRORS.includes(kind) ? showJobs([], "These jobs are not on this device yet.") : showText("error", (watchError = message));
  jobWatch = { technicianId, ...replica.watch(LIST_JOBS, [technicianId], onRows, { onError }) };
}

/** Applies the stored technician and offline switch, which all tabs share. */
async function applyPreferences() {
  getElement("offline").checked = isSwitchedOffline();
  if (jobWatch?.technicianId !== getTechnicianId()) watchJobs((getElement("technician").value = getTechnicianId()));
  await replica.setOffline(isSwitchedOffline());
  await renderPage();
}

getElement("technician").onchange = ({ target }) => {
  if (target.reportValidity()) localStorage.technician = target.valueAsNumber;
  else target.value = getTechnicianId();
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
