// The job board example.

import assert from "node:assert/strict";
import test from "node:test";
import { Board } from "./board-support.js";
import { waitUntil } from "./support.js";

const ALL_PATHS = /^/;
const OPTIONS = { timeout: 240_000 };

for (const network of ["stalled", "failing"]) {
  test(`stored jobs show on a ${network} connection, whose message comes and goes`, OPTIONS, async (context) => {
    const board = await Board.open(context, `board-${network}`);
    const message = board.page.locator("#connection");
    assert.equal(await message.isVisible(), false);
    board.browser.setNetwork(network, ALL_PATHS);
    await board.waitForText("#connection", "cannot be reached");
    await board.queueStatus(7, "done");

    // The server answers nothing until the jobs are on the screen.
    await board.page.goto(board.browser.origin);
    await board.waitForValue("status", 7, "done");
    await board.waitForMark(7, "queued");
    await board.waitForText("#connection", "cannot be reached");

    board.browser.setNetwork("working");
    await message.waitFor({ state: "hidden" });
    await board.waitForMark(7, "");
    assert.deepEqual(board.readCommitted("status", 7), ["done"]);
    assert.equal(await board.page.locator("#error").isVisible(), false);
  });
}

test("a reload keeps the technician and the offline switch", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-reload");
  const technician = board.page.getByLabel("Technician");
  await technician.fill("9");
  await technician.press("Enter");
  await board.waitForValue("status", 9, "scheduled");
  await board.setOffline(true);
  await board.queueStatus(9, "done");
  await board.page.reload();
  await board.waitForValue("status", 9, "done");
  await board.waitForText("#connection", "You are offline");
  assert.deepEqual([await technician.inputValue(), await board.page.getByLabel("Work offline").isChecked()], ["9", true]);
  assert.deepEqual(board.readCommitted("status", 9), ["scheduled"]);

  await technician.fill("1200");
  await technician.press("Enter");
  await board.waitForText("#placeholder", "not on this device");
  await board.setOffline(false);
  await board.waitForValue("status", 1200, "scheduled");
});

test("another device's change arrives by itself, and keeps the focus and the typed text", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-focus");
  // With the page's timers stopped, only the subscription can deliver the change.
  await board.page.clock.install();
  await board.page.reload();
  await board.waitForValue("status", 7, "scheduled");
  await board.page.clock.pauseAt(Date.now() + 10_000);
  const note = board.findControl("note", 7);
  await note.fill("half a sen");
  board.dispatch("status = 'urgent'", 7, 2507);
  await board.waitForValue("status", 2507, "urgent");
  await board.page.keyboard.type("tence");
  await board.page.keyboard.press("Enter");
  await waitUntil(() => board.readCommitted("note", 7)[0] === "half a sentence");
  await board.waitForMark(7, "");
  assert.ok(await note.evaluate((element) => element === document.activeElement));
  assert.deepEqual(board.readCommitted("status", 7), ["urgent"]);
});

test("conflicts are marked and described, fit a phone, and a double click resolves one", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-conflicts");
  await board.setOffline(true);
  await board.queueStatus(7, "on site");
  for (const id of [7, 2507, 7507]) await board.queueStatus(id, "done");
  await board.findControl("note", 5007).fill("<b>valve</b> replaced");
  await board.page.keyboard.press("Enter");
  await board.waitForText("#summary", "Queued edits: 5");
  board.dispatch("status = 'cancelled'", 7, 2507);
  board.dispatch("note = 'call first'", 5007, 7507);
  await board.setOffline(false);

  const cards = board.page.locator("#conflicts li");
  await waitUntil(async () => (await cards.count()) === 3);
  assert.deepEqual(await cards.locator("p").allTextContents(), [
    "Job #7: you set the status to “done”,\nbut someone else set it to “cancelled”.",
    "Job #2507: you set the status to “done”,\nbut someone else set it to “cancelled”.",
    "Job #5007: you set the note to “<b>valve</b> replaced”,\nbut someone else set it to “call first”.",
  ]);
  for (const id of [7, 2507, 5007]) await board.waitForMark(id, "conflict");
  await board.waitForMark(7507, "");

  await board.setOffline(true);
  await board.queueStatus(10007, "en route");
  for (const width of [1100, 390]) {
    await board.page.setViewportSize({ width, height: 800 });
    await board.saveScreenshot(`board-${width}`);
    const listRightEdges = () => [...document.querySelectorAll("body *")].map((element) => element.getBoundingClientRect().right);
    assert.ok(Math.max(...(await board.page.evaluate(listRightEdges))) <= width);
  }
  await board.setOffline(false);

  // The second click comes after the next card has moved under the pointer.
  const { x, y } = await cards.first().getByText("Keep mine").boundingBox();
  await board.page.mouse.click(x + 5, y + 5);
  await board.waitForMark(7, "");
  await waitUntil(async () => (await cards.count()) === 2);
  assert.equal(await board.page.evaluate(([x, y]) => document.elementFromPoint(x, y).name, [x + 5, y + 5]), "mine");
  await board.page.mouse.down({ clickCount: 2 });
  await board.page.mouse.up({ clickCount: 2 });

  await cards.last().getByText("Keep mine").click();
  await board.waitForMark(5007, "");
  // The cards render apart from the marks.
  await waitUntil(async () => (await cards.count()) === 1);
  await cards.getByText("Keep theirs").click();
  await board.waitForMark(2507, "");
  assert.deepEqual(board.readCommitted("status", 7, 2507, 7507), ["done", "cancelled", "done"]);
  assert.deepEqual(board.readCommitted("note", 5007), ["<b>valve</b> replaced"]);
});

test("an online conflict keeps the user's value", OPTIONS, async (context) => {
  const board = await Board.open(context, "board-online");
  for (const [id, choice, expected] of [[7, "Keep mine", "mine"], [2507, "Keep theirs", "theirs"]]) {
    await board.findControl("note", id).fill("mine");
    board.dispatch("note = 'theirs', status = 'on site'", id);
    await board.waitForValue("status", id, "on site");
    await board.page.keyboard.press("Enter");
    await board.waitForText("#conflicts", `Job #${id}: you set the note to “mine”, but someone else set it to “theirs”.`);
    await board.waitForMark(id, "conflict");
    assert.equal(await board.findControl("note", id).inputValue(), "mine");
    assert.doesNotMatch(await board.page.locator("body").innerText(), /UPDATE|SELECT/);
    await board.page.getByText(choice).click();
    await board.waitForMark(id, "");
    await board.waitForValue("note", id, expected);
    assert.deepEqual(board.readCommitted("note", id), [expected]);
  }
});
