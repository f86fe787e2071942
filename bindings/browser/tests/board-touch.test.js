// The job board with touch events, at the width of a phone.

import assert from "node:assert/strict";
import test from "node:test";
import { Board } from "./board-support.js";
import { waitUntil } from "./support.js";

const OPTIONS = { timeout: 240_000 };
const PHONE = { viewport: { width: 390, height: 600 }, hasTouch: true, isMobile: true };
const JOB_IDS = [7, 2507, 5007, 7507, 10007];
const LONG_NOTE = "Replace the valve. ".repeat(30);

const openBoard = (context, volume) => Board.open(context, volume, undefined, PHONE);
const countCards = (board) => board.page.locator("#conflicts li").count();

async function queueNote(board, id, text) {
  await board.findControl("note", id).fill(text);
  await board.page.keyboard.press("Enter");
  await board.waitForMark(id, "queued");
}

/** Queues `mine` offline, and reconnects after another device has committed `theirs`. */
async function createConflict(board, id, mine, theirs) {
  await board.setOffline(true);
  await queueNote(board, id, mine);
  board.dispatch(`note = '${theirs}'`, id);
  await board.setOffline(false);
  await board.waitForText("#conflicts", `“${theirs}”`);
}

async function swipeFrom(board, control) {
  const { x, y } = await control.boundingBox();
  const session = await board.browser.context.newCDPSession(board.page);
  const sendTouch = (type, touchPoints) => session.send("Input.dispatchTouchEvent", { type, touchPoints });
  await sendTouch("touchStart", [{ x: x + 10, y: y + 10 }]);
  for (let distance = 10; distance <= 60; distance += 10) await sendTouch("touchMove", [{ x: x + 10, y: y + 10 - distance }]);
  await sendTouch("touchEnd", []);
}

for (const isSaved of [true, false]) {
  test(`"Keep theirs" discards ${isSaved ? "saved" : "typed"} text that contains the other value`, OPTIONS, async (context) => {
    const board = await openBoard(context, `touch-contained-${isSaved}`);
    await createConflict(board, 7, "Not safe to enter", "safe to enter");
    await board.findControl("note", 7).tap();
    await board.findControl("note", 7).fill("Not safe to enter!");
    if (isSaved) {
      await board.page.keyboard.press("Enter");
      await board.waitForText("#conflicts", "“Not safe to enter!”");
    }
    await board.page.getByText("Keep theirs").tap();
    await board.waitForMark(7, "");
    assert.deepEqual(board.readCommitted("note", 7), ["safe to enter"]);
    await board.waitForValue("note", 7, "safe to enter");
  });
}

for (const gesture of ["swipe", "dismissed list"]) {
  test(`a status follows other devices after a ${gesture}`, OPTIONS, async (context) => {
    const board = await openBoard(context, `touch-status-${gesture.length}`);
    const status = board.findControl("status", 7);
    if (gesture === "swipe") await swipeFrom(board, status);
    else await status.tap().then(() => board.page.keyboard.press("Escape"));
    board.dispatch("status = 'cancelled'", 7, 2507);
    await board.waitForValue("status", 2507, "cancelled");
    assert.equal(await status.inputValue(), "cancelled");
    await status.tap();
    await status.selectOption("done");
    await waitUntil(() => board.readCommitted("status", 7)[0] === "done");
  });
}

test("an update keeps the scroll position, and a conflict's mark leads to its card", OPTIONS, async (context) => {
  const board = await openBoard(context, "touch-scroll");
  board.dispatch(`note = '${LONG_NOTE}'`, ...JOB_IDS);
  await board.waitForValue("note", 10007, LONG_NOTE);
  await createConflict(board, 10007, `${LONG_NOTE}mine`, "theirs");
  await board.findControl("status", 10007).evaluate((control) => control.scrollIntoView({ block: "center" }));
  const getPosition = async () => (await board.findControl("status", 10007).boundingBox()).y;
  const position = await getPosition();
  board.dispatch("status = 'on site'", 7);
  await board.waitForValue("status", 7, "on site");
  assert.equal(await getPosition(), position);

  const getButtonPosition = async () => (await board.page.getByText("Keep mine").boundingBox()).y;
  assert.ok((await getButtonPosition()) < 0);
  await board.page.locator('#jobs [data-key="10007"] .mark').tap();
  await waitUntil(async () => (await getButtonPosition()) > 0);
});

/** Runs in the page. Makes each read of a field of job 2507 fail as if its page were missing. */
async function hideJob() {
  const { EditStore } = await import("/example/edits.js");
  const { readField } = EditStore.prototype;
  EditStore.prototype.readField = function (field) {
    if (field.id !== 2507) return readField.call(this, field);
    return Promise.reject(Object.assign(new Error("the page is not on this device"), { kind: "NotResident" }));
  };
}

test("a conflict that cannot be read hides no other", OPTIONS, async (context) => {
  const board = await openBoard(context, "touch-unreadable");
  await board.setOffline(true);
  for (const id of [7, 2507]) await queueNote(board, id, "mine");
  board.dispatch("technician_id = 8", 2507);
  board.dispatch("note = 'theirs'", 7, 2507);
  await board.page.evaluate(hideJob);
  await board.setOffline(false);
  await board.waitForText("#conflicts", "Job #2507: your note “mine” was not saved.");
  assert.equal(await countCards(board), 2);
  await board.page.getByRole("button", { name: "Keep mine" }).tap();
  await waitUntil(() => board.readCommitted("note", 7)[0] === "mine");
  assert.equal(await countCards(board), 1);
});

test("two tabs that save one note keep both texts", OPTIONS, async (context) => {
  const board = await openBoard(context, "touch-two-tabs");
  const other = Object.assign(new Board(), { page: await board.browser.context.newPage() });
  await other.page.goto(board.browser.origin);
  await board.findControl("note", 7).fill("first tab");
  await other.findControl("note", 7).fill("second tab");
  board.dispatch("note = 'theirs', status = 'on site'", 7);
  for (const tab of [board, other]) await tab.waitForValue("status", 7, "on site");
  for (const [tab, text] of [[board, "“first tab”"], [other, "“second tab”"]]) {
    await tab.findControl("note", 7).press("Enter");
    await tab.waitForText("#conflicts", text);
  }
  await other.page.getByText("Keep theirs").tap();
  await other.waitForText("#conflicts", "“first tab”");
  await other.page.getByText("Keep mine").tap();
  await waitUntil(() => board.readCommitted("note", 7)[0] === "first tab");
  await board.waitForMark(7, "");
});
