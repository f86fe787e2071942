import { readFileSync, writeFileSync } from "node:fs";
import { kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { openReplica } from "../../../bindings/browser/js/node/index.js";
import { Migrator, sql } from "../../../bindings/browser/node_modules/kysely/dist/esm/index.js";
import { CASE_DIRECTORY, checkResult, createVolume, isEqual, openSyncedReplica, runLazypage } from "./support_node.mjs";

const MIGRATIONS = { first: { up: (database) => sql`CREATE TABLE fee(amount)`.execute(database) } };

async function runMigrations(replica) {
  const { error, results } = await new Migrator({ db: kysely(replica), provider: { getMigrations: async () => MIGRATIONS } }).migrateToLatest();
  await replica.close();
  return error?.message ?? results;
}

// The case has reserved this port, and nothing listens on it.
const configFile = `${CASE_DIRECTORY}/unreachable.toml`;
const configText = readFileSync(process.env.LAZYPAGE_CONFIG, "utf8");
writeFileSync(configFile, configText.replace(/^endpoints = \[.*?\]$/ms, `endpoints = ["127.0.0.1:${process.env.CASE_PORT}"]`));

const volume = await createVolume("CREATE TABLE job(id INTEGER PRIMARY KEY)");
await runMigrations(await openSyncedReplica(volume));

for (const [name, access, networkOptions] of [
  ["control: a write token", "write", {}],
  ["a read token", "read", {}],
  ["unreachable servers", "write", { configFile, timeoutMs: 3000 }],
]) {
  const { token } = runLazypage("token", "create", "--volume", volume, "--access", access);
  const options = { volume, token, directory: `${CASE_DIRECTORY}/${name.replace(/\W/g, "-")}` };
  const replica = await openReplica(options);
  await replica.sync();
  await replica.query("PRAGMA integrity_check");
  await replica.close();
  const outcome = await runMigrations(await openReplica({ ...options, ...networkOptions }));
  checkResult(name, isEqual(outcome, []), outcome);
}
