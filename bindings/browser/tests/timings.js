// The browser's counterpart of crates/cli/examples/client_timings.rs. Needs the volume `timings`.

import { Browser } from "./support.js";

const browser = await Browser.start();
const tab = await browser.openTab("timings");
const line = await tab.page.evaluate(async (options) => {
  const { openReplica } = await import("/js/index.js");
  const measureMedianMs = async (count, run) => {
    const durations = [];
    for (let index = 0; index < count; index += 1) {
      const startedAt = performance.now();
      await run(index);
      durations.push(performance.now() - startedAt);
    }
    return durations.sort((a, b) => a - b)[count >> 1];
  };
  const roundTrips = {};
  const listJobs = async (technicianId) => {
    const result = await replica.query("SELECT id, status, note FROM job WHERE technician_id = ?", [technicianId]);
    if (result.rows.length !== 8) throw new Error(`expected 8 jobs, found ${result.rows.length}`);
    return result.roundTrips;
  };
  const scanJobs = async (index) => {
    const scanned = await openReplica({ ...options, name: `scan${index}` });
    const result = await scanned.query("SELECT count(*), sum(length(note)) FROM job");
    if (String(result.rows) !== "310000,86800000") throw new Error(`wrong scan result ${result.rows}`);
    roundTrips.scan ??= result.roundTrips;
    await scanned.close();
  };
  await replica.sync();
  const durations = [
    await measureMedianMs(200, async (index) => (roundTrips.query = await listJobs(index * 190))),
    1000 * (await measureMedianMs(2000, () => listJobs(0))),
    await measureMedianMs(200, async () => {
      roundTrips.commit = (await replica.execute("UPDATE job SET status = hex(randomblob(4)) WHERE id = 0")).roundTrips;
    }),
    await measureMedianMs(3, scanJobs),
    await measureMedianMs(3, scanJobs),
  ];
  return `browser ${durations.map((duration) => duration.toFixed(1)).join(" ")}; requests: ${JSON.stringify(roundTrips)}`;
}, tab.options);
console.log(line);
await browser.stop();
