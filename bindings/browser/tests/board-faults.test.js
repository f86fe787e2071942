// The job board keeps the user's text and its own files through conflicts, reloads and faulty proxies.

import assert from "node:assert/strict";
import test from "node:test";
import { Board } from "./board-support.js";
import { Browser, runSql, waitUntil } from "./support.js";

const ALL_PATHS = /^/;
const OPTIONS = { timeout: 240_000 };
const NOTE_CONFLICT = "Job #7: you set the note to “mine”, but someone else set it to “theirs”.";

/** Commits another note for job 7, and waits until the board has synced. */
async function commitOtherNote(board) {
  board.dispatch("note = 'theirs', status = 'on site'", 7);
  await board.waitForValue("status", 7, "on site");
}

async function saveNote(board, text) {
  await board.findControl("note", 7).fill(text);
  await board.page.keyboard.press("Enter");
}

const waitForCommit = (board, column, value) => waitUntil(() => board.readCommitted(column, 7)[0] === value);

test("the conflict of an edit that was never queued survives a reload", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-unqueued");
  await board.findControl("note", 7).fill("mine");
  await commitOtherNote(board);
  await board.page.keyboard.press("Enter");
  await board.waitForText("#conflicts", NOTE_CONFLICT);
  await board.page.reload();
  await board.waitForText("#conflicts", NOTE_CONFLICT);
  await board.waitForValue("note", 7, "mine");
  await board.page.getByText("Keep mine").click();
  await waitForCommit(board, "note", "mine");
});

test("a card has the user's value after their change is undone, or the job is deleted", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-undone");
  await board.setOffline(true);
  await board.queueStatus(7, "done");
  board.dispatch("status = 'cancelled'", 7);
  await board.setOffline(false);
  await board.waitForText("#conflicts", "“cancelled”");
  board.dispatch("status = 'scheduled'", 7);
  await board.waitForText("#conflicts", "Job #7: you set the status to “done”, but someone else set it to “scheduled”.");
  await board.page.getByText("Keep mine").click();
  await waitForCommit(board, "status", "done");

  await board.findControl("note", 2507).fill("half a sentence");
  runSql(board.volume, "DELETE FROM job WHERE id = 2507");
  await board.waitForText("#conflicts", "Job #2507 was deleted, so your note “half a sentence” was not saved.");
  await board.page.getByText("Discard my edit").click();
  await waitUntil(async () => (await board.page.locator("#conflicts li").count()) === 0);
});

test("a newer edit of a field replaces the text of its conflict", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-newer");
  await board.setOffline(true);
  await saveNote(board, "mine");
  await board.waitForMark(7, "queued");
  board.dispatch("note = 'theirs'", 7);
  await board.setOffline(false);
  await board.waitForText("#conflicts", NOTE_CONFLICT);
  await board.waitForValue("note", 7, "mine");
  await saveNote(board, "theirs + mine");
  await board.waitForText("#conflicts", "“theirs + mine”");
  assert.deepEqual(board.readCommitted("note", 7), ["theirs"]);
  await board.page.getByText("Keep mine").click();
  await waitForCommit(board, "note", "theirs + mine");
  await board.waitForMark(7, "");
  await waitUntil(async () => (await board.page.locator("#conflicts li").count()) === 0);
});

test("a reload saves the text of the focused note", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-typing");
  await board.findControl("note", 7).fill("half a sentence");
  await board.page.reload();
  await board.waitForValue("note", 7, "half a sentence");
  await waitForCommit(board, "note", "half a sentence");
});

test("a note that is left unchanged shows another device's text", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-unchanged");
  await board.findControl("note", 7).press("x");
  await board.page.keyboard.press("Backspace");
  await commitOtherNote(board);
  await board.page.locator("h1").click();
  await board.waitForValue("note", 7, "theirs");
});

test("a note keeps its line breaks", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-lines");
  for (const lineBreak of ["\n", "\r\n"]) {
    board.dispatch(`note = 'one${lineBreak}two'`, 7);
    await board.waitForValue("note", 7, "one\ntwo");
    await board.findControl("note", 7).focus();
    for (const key of ["Control+End", "Shift+Enter", "!", "Enter"]) await board.page.keyboard.press(key);
    await waitForCommit(board, "note", ["one", "two", "!"].join(lineBreak));
  }
});

test("requests that are never answered do not block the upload", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-connections");
  board.browser.setNetwork("stalled", ALL_PATHS);
  await board.page.reload();
  await board.queueStatus(7, "done");
  await board.waitForText("#connection", "cannot be reached");
  board.browser.serveNewRequests();
  await waitForCommit(board, "status", "done");
});

test("a proxy's page does not replace the board in the cache", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-portal");
  board.browser.setNetwork("intercepted", ALL_PATHS);
  const refresh = new Promise((resolve) => board.browser.server.on("request", ({ url }) => url === "/example/" && resolve()));
  await board.page.reload();
  await refresh;
  await board.page.waitForTimeout(3000);
  board.browser.setNetwork("working");
  await board.page.reload();
  await board.waitForValue("status", 7, "scheduled");
});

test("the first visit waits for config.json", OPTIONS, async (context) => {
  const browser = await Browser.start(context);
  browser.setNetwork("failing", /config\.json/);
  const board = Object.assign(new Board(), { page: await browser.context.newPage() });
  await board.page.goto(browser.origin);
  await board.waitForText("#connection", "Trying again");
  browser.setNetwork("working");
  await board.waitForValue("status", 7, "scheduled");
});

for (const [name, path] of [["its script", "/service-worker.js"], ["a cached file", "/example/"]]) {
  test(`the service worker is installed after a failed request for ${name}`, OPTIONS, async (context) => {
    const browser = await Browser.start(context);
    browser.setNetwork("failing", new RegExp(`^${path}$`));
    const failure = new Promise((resolve) => browser.server.on("request", ({ url }) => url === path && resolve()));
    const page = await browser.context.newPage();
    await page.goto(`${browser.origin}/example/index.html`);
    await failure;
    browser.serveNewRequests();
    await waitUntil(() => page.evaluate(async () => Boolean((await navigator.serviceWorker.getRegistration())?.active)));
  });
}

/** Runs in the page. Holds back each call of `queue` until `releaseWrites()`. */
function holdWrites() {
  const { postMessage } = BroadcastChannel.prototype;
  const released = new Promise((resolve) => (globalThis.releaseWrites = resolve));
  BroadcastChannel.prototype.postMessage = function (message) {
    if (message.kind === "queue") released.then(() => postMessage.call(this, message));
    else postMessage.call(this, message);
  };
}

test("an edit that is not queued yet has a mark, and the next one does not conflict with it", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-saving", holdWrites);
  await saveNote(board, "one");
  await board.page.keyboard.type(" two");
  board.dispatch("status = 'on site'", 7);
  await board.waitForValue("status", 7, "on site");
  await board.waitForMark(7, "saving");
  await board.page.evaluate(() => globalThis.releaseWrites());
  await board.waitForMark(7, "unsaved");
  assert.deepEqual(board.readCommitted("note", 7), ["one"]);
  await board.page.keyboard.press("Enter");
  await waitForCommit(board, "note", "one two");
});

/** Saves "mine" offline, and reconnects after another device has committed "theirs". */
async function createNoteConflict(board) {
  await board.setOffline(true);
  await saveNote(board, "mine");
  await board.waitForMark(7, "queued");
  board.dispatch("note = 'theirs'", 7);
  await board.setOffline(false);
  await board.waitForText("#conflicts", NOTE_CONFLICT);
}

const waitForCardCount = (board, count) => waitUntil(async () => (await board.page.locator("#conflicts li").count()) === count);

for (const keys of [["!"], ["!", "Enter"]]) {
  test(`a note in conflict stays until its user chooses, after the keys ${keys}`, OPTIONS, async (context) => {
    const board = await Board.open(context, `board-typed-conflict-${keys.length}`);
    await createNoteConflict(board);
    for (const key of ["End", ...keys]) await board.findControl("note", 7).press(key);
    if (keys.includes("Enter")) await board.waitForText("#conflicts", "“mine!”");
    assert.deepEqual(board.readCommitted("note", 7), ["theirs"]);
    await board.page.getByText("Keep mine").click({ delay: 300 });
    await waitForCommit(board, "note", "mine!");
    await waitForCardCount(board, 0);
  });
}

for (const isUndone of [false, true]) {
  test(`a second conflict has the latest text, and ${isUndone ? "both buttons after an undo" : "ends with a merge"}`, OPTIONS, async (context) => {
    const board = await Board.open(context, `board-second-conflict-${isUndone}`);
    await createNoteConflict(board);
    await board.setOffline(true);
    await board.page.getByText("Keep mine").click();
    await board.waitForMark(7, "queued");
    await saveNote(board, "mine, extended");
    await board.waitForText("#summary", "Queued edits: 2");
    board.dispatch("note = 'again'", 7);
    await board.setOffline(false);
    await board.waitForText("#conflicts", "“mine, extended”, but someone else set it to “again”");
    await board.waitForText("#summary", "Queued edits: 0");
    if (isUndone) {
      board.dispatch("note = 'theirs'", 7);
      await board.waitForText("#conflicts", "“mine, extended”, but someone else set it to “theirs”");
    } else {
      await saveNote(board, "again; mine, extended");
      await board.waitForText("#conflicts", "“again; mine, extended”");
    }
    await board.page.getByText("Keep mine").click();
    await waitForCommit(board, "note", isUndone ? "mine, extended" : "again; mine, extended");
    await waitForCardCount(board, 0);
  });
}

test("another tab sends the note of a closed one", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-closed-tab");
  const other = Object.assign(new Board(), { page: await board.browser.context.newPage() });
  await other.page.addInitScript(holdWrites);
  await other.page.goto(board.browser.origin);
  await other.findControl("note", 7).fill("from the closed tab");
  await other.page.close({ runBeforeUnload: true });
  await waitForCommit(board, "note", "from the closed tab");
  board.dispatch("note = 'later'", 7);
  await board.waitForValue("note", 7, "later");
});

test("a draft is marked, and returns after a crash of its tab", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-crash");
  await board.findControl("note", 7).fill("half a sentence");
  await board.waitForMark(7, "unsaved");
  const session = await board.browser.context.newCDPSession(board.page);
  const crash = board.page.waitForEvent("crash");
  session.send("Page.crash").catch(() => {});
  await crash;
  board.page = await board.browser.context.newPage();
  await board.page.goto(board.browser.origin);
  await board.waitForValue("note", 7, "half a sentence");
  await waitForCommit(board, "note", "half a sentence");
});

test("a note stays in its field while localStorage is full", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-full");
  await board.page.evaluate(() => {
    for (let length = 1 << 23; length > 0; length >>= 1) {
      try {
        localStorage.padding = (localStorage.padding ?? "") + "x".repeat(length);
      } catch (error) {
        if (error.name !== "QuotaExceededError") throw error;
      }
    }
  });
  await saveNote(board, "mine");
  await board.waitForText("#error", "quota");
  board.dispatch("status = 'on site'", 7);
  await board.waitForValue("status", 7, "on site");
  await board.page.evaluate(() => localStorage.removeItem("padding"));
  await board.page.keyboard.press("Enter");
  await waitForCommit(board, "note", "mine");
});

test("equal values need no choice, and each field has its own card", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-fields");
  board.dispatch("note = 'first'", 7);
  await board.waitForValue("note", 7, "first");
  await board.setOffline(true);
  for (const id of [7, 2507]) await board.queueStatus(id, "done");
  await saveNote(board, "mine");
  await board.waitForText("#summary", "Queued edits: 3");
  board.dispatch("status = 'cancelled', note = NULL", 7);
  board.dispatch("status = 'done'", 2507);
  await board.setOffline(false);
  await board.waitForText("#conflicts", "“mine”, but someone else set it to “”.");
  await board.waitForMark(2507, "");
  await waitForCardCount(board, 2);
});

test("a status that changes while its list is open gives a conflict", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-open-list");
  await board.findControl("status", 7).click();
  board.dispatch("status = 'cancelled'", 7, 2507);
  await board.waitForValue("status", 2507, "cancelled");
  await board.findControl("status", 7).selectOption("done");
  await board.waitForText("#conflicts", "“done”, but someone else set it to “cancelled”");
});

test("a long note wraps on a phone", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-wrap");
  const text = "replace the valve ".repeat(8);
  board.dispatch(`note = '${text}'`, 7);
  await board.waitForValue("note", 7, text);
  await board.page.setViewportSize({ width: 390, height: 800 });
  const isWhollyVisible = (note) => note.scrollWidth <= note.clientWidth && note.scrollHeight <= note.clientHeight;
  await waitUntil(() => board.findControl("note", 7).evaluate(isWhollyVisible));
  await board.saveScreenshot("board-long-note");
});
