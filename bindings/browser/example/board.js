// A technician's jobs. Edits are `checked` writes, based on the row that the screen shows.

import { openReplica } from "../js/index.js";

const STATUSES = ["scheduled", "en route", "on site", "done", "cancelled"];
const LIST_JOBS = "SELECT id FROM job WHERE technician_id = ? ORDER BY id";
const READ_JOB = "SELECT substr(note, 1, 24), status FROM job WHERE id = ?";
const PINNED_JOBS = "SELECT * FROM job WHERE technician_id = ?";
const SYNC_INTERVAL_MS = 15_000;

const getElement = (id) => document.getElementById(id);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// The service worker lets the page load offline.
navigator.serviceWorker.register("../service-worker.js");
const config = await (await fetch("config.json")).json();
// A real application should tell its user if `navigator.storage.persisted()` is false.
const replica = await openReplica({ ...config, allowEvictableOutbox: true });

/** Returns an event handler that runs `action`, shows its error, and renders the page. */
const createHandler = (action) => async () => {
  let message = "";
  for (const step of [action, renderPage]) await step().catch((error) => (message ||= error.message));
  getElement("message").textContent = message;
};

async function renderJob(id) {
  const { rows: [[note, status]], readToken } = await replica.query(READ_JOB, [id]);
  const options = [...new Set([...STATUSES, status])].map((name) => new Option(name, name, false, name === status));
  const select = createElement("select", { id: `status-${id}`, ariaLabel: `Status of job ${id}` }, ...options);
  select.onchange = createHandler(() =>
    replica.execute("UPDATE job SET status = ? WHERE id = ?", [select.value, id], { mode: "checked", basedOn: readToken }),
  );
  return createElement("tr", {}, ...[`#${id}`, note, select].map((cell) => createElement("td", {}, cell)));
}

function renderWrite({ transactionId, state, script, conflict, message }) {
  const [status, id] = script.statements[0].parameters;
  const item = createElement("li", {}, `Job #${id} to "${status}": ${state}.`);
  if (state === "queued") return item;
  const foundStatus = conflict?.found.rows[0]?.[conflict.found.columns.indexOf("status")];
  const overwrite = () => replica.retryWrite(transactionId, { force: true }).then(syncReplica);
  item.className = "failed";
  item.append(
    foundStatus ? ` Someone else set it to "${foundStatus}".` : ` ${message}`,
    createElement("button", { onclick: createHandler(overwrite) }, "Overwrite"),
    createElement("button", { onclick: createHandler(() => replica.discardWrite(transactionId)) }, "Discard"),
  );
  return item;
}

async function renderPage() {
  getElement("outbox").replaceChildren(...(await replica.listOutbox()).map(renderWrite));
  let rows = [];
  try {
    const jobs = await replica.query(LIST_JOBS, [getElement("technician").valueAsNumber]);
    rows = await Promise.all(jobs.rows.map(([id]) => renderJob(id)));
  } finally {
    getElement("jobs").replaceChildren(...rows);
    renderStatus(await replica.getStatus());
  }
}

function renderStatus(status) {
  getElement("lsn").textContent = status.lsn ?? "-";
  getElement("pages").textContent = `${status.pagesFetched} of ${status.pageCount ?? "-"}`;
  getElement("queued").textContent = status.queuedWriteCount;
  getElement("conflicts").textContent = status.refusedWriteCount;
  getElement("offline").checked = status.isOffline;
}

async function syncReplica() {
  if ((await replica.getStatus()).isOffline) return;
  const parameters = [getElement("technician").valueAsNumber];
  await replica.sync({ prefetch: [{ sql: PINNED_JOBS, parameters }] });
  await replica.pinQuery("jobs", PINNED_JOBS, parameters);
}

const refreshPage = createHandler(syncReplica);
getElement("sync").onclick = getElement("technician").onchange = window.ononline = refreshPage;
getElement("offline").onchange = createHandler(() => replica.setOffline(getElement("offline").checked).then(syncReplica));
// Shows the syncs and edits of other tabs.
let renderedState;
replica.addEventListener("change", ({ detail: status }) => {
  const state = [status.lsn, status.queuedWriteCount, status.refusedWriteCount, status.isOffline].join();
  if (state !== renderedState) renderPage().catch(() => {});
  renderedState = state;
});
setInterval(() => syncReplica().catch(() => {}), SYNC_INTERVAL_MS);
await refreshPage();
