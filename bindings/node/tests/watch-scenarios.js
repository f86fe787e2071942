// Live queries. `scenarios.test.js` runs each scenario in Node.js and in Chromium, on the schema of `orm-scenarios.js`.

const READ_STATUS = "SELECT status FROM job WHERE id = ?";

/** Returns a watch whose `next()` resolves to its next result or error. */
function openWatch(replica, sql, parameters = [], options = {}) {
  const reports = [];
  let wakeReader;
  const addReport = (report) => (reports.push(report), wakeReader?.());
  const watch = replica.watch(sql, parameters, addReport, { ...options, onError: addReport });
  const next = async () => {
    if (reports.length === 0) await new Promise((resolve) => (wakeReader = resolve));
    return reports.shift();
  };
  return { ...watch, reports, next, nextRows: async () => (await next()).rows };
}

const setStatus = (replica, id, status) => replica.execute("UPDATE job SET status = ? WHERE id = ?", [status, id], { retry: true });

export const SCENARIOS = {
  async "watch-changes"([replica, other], expect) {
    const [first, second] = [openWatch(replica, READ_STATUS, [1]), openWatch(replica, READ_STATUS, [2])];
    const { rows, readToken } = await first.next();
    expect([rows, await second.nextRows()], [[["scheduled"]], [["scheduled"]]]);
    await other.execute("UPDATE job SET hours = 3");
    await setStatus(other, 1, "cancelled");
    const changed = await first.next();
    expect([changed.rows, second.reports], [[["cancelled"]], []]);
    const saveStatus = (basedOn) => replica.execute("UPDATE job SET status = 'done' WHERE id = 1", [], { mode: "checked", basedOn });
    expect(await saveStatus(readToken).catch((error) => error.kind), "Conflict");
    await saveStatus(changed.readToken);
    expect(await first.nextRows(), [["done"]]);
    first.close();
    await other.sync();
    await other.execute("UPDATE job SET status = 'closed'");
    expect([await second.nextRows(), first.reports], [[["closed"]], []]);
  },

  async "watch-offline"([replica, other], expect) {
    const [own, confirmed] = [openWatch(replica, READ_STATUS, [1]), openWatch(replica, READ_STATUS, [1], { confirmedOnly: true })];
    await Promise.all([own.next(), confirmed.next()]);
    await replica.setOffline(true);
    await replica.queue("UPDATE job SET status = 'done' WHERE id = 1");
    expect([await own.nextRows(), confirmed.reports], [[["done"]], []]);
    const missing = openWatch(replica, "SELECT body FROM note");
    expect((await missing.next()).kind, "NotResident");
    await replica.setOffline(false);
    expect([await confirmed.nextRows(), await missing.nextRows()], [[["done"]], []]);
    await other.sync();
    expect((await other.query(READ_STATUS, [1])).rows, [["done"]]);
  },

  async "watch-errors"([replica, other], expect) {
    expect((await openWatch(replica, READ_STATUS, [2n ** 70n]).next()).kind, "InvalidArgument");
    const watch = openWatch(replica, "SELECT id, x'00ff' FROM part");
    expect((await watch.next()).kind, "SqlError");
    await other.execute("CREATE TABLE part (id); INSERT INTO part VALUES (9007199254740993)");
    expect(await watch.nextRows(), [[9007199254740993n, Uint8Array.of(0, 255)]]);
  },
};
