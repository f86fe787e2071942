import { LazypageDialect, kysely } from "../../../bindings/browser/js/integrations/kysely.js";
import { Kysely, Migrator, sql } from "../../../bindings/browser/node_modules/kysely/dist/esm/index.js";
import { checkResult, createVolume, openSyncedReplica } from "./support_node.mjs";

for (const [name, createDatabase] of [["control: kysely", kysely], ["LazypageDialect", (replica) => new Kysely({ dialect: new LazypageDialect(replica) })]]) {
  const volume = await createVolume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')");
  const [replica, other] = [await openSyncedReplica(volume), await openSyncedReplica(volume)];
  let insert;
  const up = async (database) => {
    await sql`UPDATE job SET status = upper(status)`.execute(database);
    // This write waits until the reservation ends.
    await (insert ??= other.execute("INSERT INTO job VALUES ('new')", [], { mode: "script" }));
  };
  const provider = { getMigrations: async () => ({ uppercase: { up } }) };
  const { error } = await new Migrator({ db: createDatabase(replica), provider }).migrateToLatest();
  checkResult(name, !error, error?.kind ?? error?.message ?? "committed");
}
