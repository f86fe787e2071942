// One device of benchmarks/peers/browser_wakes.py. Prints a line for each wake.
//
// Usage: node wakes.js PLAN_FILE DEVICE_INDEX

import { once } from "node:events";
import { readFileSync, rmSync } from "node:fs";
import http from "node:http";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

/** As in morning.toml, one wake in 20 starts with an empty profile. */
const COLD_WAKE_INTERVAL = 20;
/** Lets the previous wake's packets leave the link before the measurement. */
const START_DELAY_MS = 500;

const plan = JSON.parse(readFileSync(process.argv[2], "utf8"));
const deviceIndex = Number(process.argv[3]);
const profile = `profile${deviceIndex}`;

const server = http.createServer((request, response) => {
  if (!/^\/(js|wasm)\/[\w-]+\.\w+$/.test(request.url)) return response.writeHead(404).end();
  const type = request.url.endsWith(".wasm") ? "application/wasm" : "text/javascript";
  response.writeHead(200, { "content-type": type }).end(readFileSync(new URL(`..${request.url}`, import.meta.url)));
});
await once(server.listen(0, "127.0.0.1"), "listening");

/** Runs in the tab: syncs, lists the jobs, reads one, and commits four updates. */
async function runWake({ transactions, mix, technicianId }) {
  const drawInteger = (min, max) => min + Math.floor(Math.random() * (max - min + 1));
  const drawText = (min, max) => Array.from({ length: drawInteger(min, max) / 6 }, () => drawInteger(1e6, 6e7).toString(36)).join(" ");
  const updateNames = Object.entries(mix).flatMap(([name, weight]) => Array(weight).fill(name));
  const buildScript = (name) => {
    const statements = transactions[name].statements.map(({ sql, bind }) => ({ sql, bind }));
    const parameters = {
      technician_id: technicianId,
      job_offset: Math.floor(9 ** Math.random()) - 1,
      next_site_id: drawInteger(1, 5000),
      // Each device has parts of its own, so that no write conflicts.
      part_id: 2 * technicianId - drawInteger(0, 1),
      quantity: drawInteger(1, 4),
      now_ms: Date.now(),
      event_uuid: `browser${crypto.randomUUID()}`,
      note: drawText(40, 220),
      long_text: drawText(150, 500),
    };
    const isUsed = ([name]) => statements.some(({ sql }) => sql.includes(`:${name}`));
    return { statements, parameters: Object.fromEntries(Object.entries(parameters).filter(isUsed)) };
  };
  const result = { acknowledgedCount: 0, steps: [] };
  const startedAt = performance.now();
  const recordStep = ({ roundTrips, bytesDown }) => result.steps.push([Math.round(performance.now() - startedAt), roundTrips, bytesDown]);
  try {
    recordStep(await replica.sync({ prefetch: [{ sql: buildScript("list_jobs") }] }));
    for (const name of ["list_jobs", "read_job"]) {
      const query = await replica.query(buildScript(name));
      if (query.rows[0][0] !== 1) throw new Error(`the assertion of ${name} is false`);
      recordStep(query);
    }
    for (; result.acknowledgedCount < 4; result.acknowledgedCount += 1) {
      const name = updateNames[drawInteger(0, updateNames.length - 1)];
      recordStep(await replica.execute(buildScript(name), undefined, { mode: "checked" }));
      result.firstAckMs ??= performance.now() - startedAt;
    }
  } catch (error) {
    result.error = error.message;
  }
  await replica.close();
  return result;
}

let context;
for (let wakeIndex = 0; wakeIndex < plan.wakeCount; wakeIndex += 1) {
  const isCold = wakeIndex % COLD_WAKE_INTERVAL === 0;
  if (isCold) {
    await context?.close();
    rmSync(profile, { recursive: true, force: true });
    const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
    const args = ["--disable-gpu", "--enable-benchmarking", "--enable-net-benchmarking", ...plan.flags];
    context = await chromium.launchPersistentContext(profile, { executablePath, args });
  }
  const [page] = context.pages();
  await page.goto(`http://127.0.0.1:${server.address().port}/js/encoding.js`);
  await page.evaluate(() => globalThis.chrome.benchmarking.closeConnections());
  await page.evaluate(async (options) => {
    const { openReplica } = await import("/js/index.js");
    globalThis.replica = await openReplica(options);
  }, plan.replicaOptions);
  await setTimeout(START_DELAY_MS);
  const result = await page.evaluate(runWake, { transactions: plan.transactions, mix: plan.mix, technicianId: deviceIndex + 1 });
  console.log("WAKE", JSON.stringify({ isCold, ...result }));
}
await context.close();
server.close().closeAllConnections();
