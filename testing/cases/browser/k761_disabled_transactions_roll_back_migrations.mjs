import { kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { Migrator, sql } from "../../../bindings/browser/node_modules/kysely/dist/esm/index.js";
import { checkResult, createVolume, openSyncedReplica, readCommittedRows, runLazypage, sleep } from "./support_node.mjs";

const SCHEMA = `CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT); INSERT INTO job VALUES (1, 0);
  CREATE TABLE note(job_id REFERENCES job DEFERRABLE INITIALLY DEFERRED)`;
const createStep = (text) => (database) => sql.raw(text).execute(database);

async function runSlowBackfill(database, volume) {
  await sql`UPDATE job SET hours = hours + 1`.execute(database);
  const other = await openSyncedReplica(volume);
  await Promise.all([other.execute("UPDATE job SET hours = 50", [], { mode: "script" }), sleep(4000)]);
}

for (const [name, runSecondMigration] of [
  ["control: a plain constraint", createStep("INSERT INTO job VALUES (1, 0)")],
  ["a deferred foreign key", createStep("INSERT INTO note VALUES (99)")],
  ["OR ROLLBACK", createStep("INSERT OR ROLLBACK INTO job VALUES (1, 0)")],
  ["a slow migration beside another commit", runSlowBackfill],
]) {
  const volume = await createVolume(SCHEMA);
  const replica = await openSyncedReplica(volume, { token: runLazypage("token", "create", "--volume", volume, "--access", "write").token });
  const migrations = { first: { up: createStep("CREATE TABLE fee(amount)") }, second: { up: (database) => runSecondMigration(database, volume) } };
  const migrator = new Migrator({ db: kysely(replica), disableTransactions: true, provider: { getMigrations: async () => migrations } });
  const { error, results } = await migrator.migrateToLatest();
  const recordedNames = (await readCommittedRows(volume, "SELECT name FROM kysely_migration")).flat();
  const statuses = results?.map(({ status }) => status);
  checkResult(name, recordedNames.includes("first") && statuses?.[0] === "Success", { recordedNames, statuses, error: error?.message });
}
