// What an application does with Drizzle and Kysely. `scenarios.test.js` runs each scenario in Node.js and in Chromium.
//
// A scenario gets two replicas of a volume with `SCHEMA`, and reports each result with its expected value to `expect`.

import { count, eq, relations, sql } from "drizzle-orm";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { Kysely, Migrator, sql as kyselySql } from "kysely";
import { drizzle } from "lazypage/drizzle";
import { LazypageDialect, kysely } from "lazypage/kysely";

export const SCHEMA = `
  CREATE TABLE job (id INTEGER PRIMARY KEY, status TEXT NOT NULL, hours INTEGER NOT NULL DEFAULT 0);
  CREATE TABLE note (id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job, body TEXT UNIQUE);
  INSERT INTO job (id, status) VALUES (1, 'scheduled'), (2, 'scheduled'), (3, 'scheduled')`;

const job = sqliteTable("job", { id: integer().primaryKey(), status: text().notNull(), hours: integer().notNull().default(0) });
const note = sqliteTable("note", { id: integer().primaryKey(), jobId: integer("job_id"), body: text() });
const schema = {
  job,
  note,
  jobRelations: relations(job, ({ many }) => ({ notes: many(note) })),
  noteRelations: relations(note, ({ one }) => ({ job: one(job, { fields: [note.jobId], references: [job.id] }) })),
};

/** Drizzle wraps the errors of statements. */
const getFailure = (promise) => promise.then(() => "no error", (error) => (error.cause ?? error).kind ?? error.message);

/** The same operations in each ORM. `database` may be a transaction. */
const ORMS = {
  drizzle: {
    open: (source, options) => drizzle(source, { schema, ...options }),
    runTransaction: (database, callback) => database.transaction(callback),
    readJob: (database, id) => database.select().from(job).where(eq(job.id, id)).get(),
    updateJob: async (database, id, values) => (await database.update(job).set(values).where(eq(job.id, id))).changedRowCount,
    addHour: async (database, id) => database.update(job).set({ hours: sql`${job.hours} + 1` }).where(eq(job.id, id)),
    insertNote: async (database, body) => (await database.insert(note).values({ jobId: 1, body })).lastInsertRowid,
    listNotes: (database) => database.select({ id: note.id, body: note.body }).from(note).orderBy(note.body),
  },
  kysely: {
    open: kysely,
    runTransaction: (database, callback) => database.transaction().execute(callback),
    readJob: (database, id) => database.selectFrom("job").selectAll().where("id", "=", id).executeTakeFirst(),
    updateJob: async (database, id, values) => Number((await database.updateTable("job").set(values).where("id", "=", id).executeTakeFirst()).numUpdatedRows),
    addHour: (database, id) => database.updateTable("job").set((builder) => ({ hours: builder("hours", "+", 1) })).where("id", "=", id).execute(),
    insertNote: async (database, body) => Number((await database.insertInto("note").values({ job_id: 1, body }).executeTakeFirst()).insertId),
    listNotes: (database) => database.selectFrom("note").select(["id", "body"]).orderBy("body").execute(),
  },
};

const COMMON_SCENARIOS = {
  async statements({ open, readJob, updateJob, insertNote, listNotes }, [replica, other], expect) {
    const database = open(replica);
    expect([await readJob(database, 1), await readJob(database, 9)], [{ id: 1, status: "scheduled", hours: 0 }, undefined]);
    await other.execute("UPDATE job SET hours = 4 WHERE id = 1");
    expect([await updateJob(database, 1, { status: "done" }), await updateJob(database, 9, { status: "done" })], [1, 0]);
    expect(await readJob(database, 1), { id: 1, status: "done", hours: 4 });
    const id = await insertNote(database, "a");
    const outcomes = await Promise.all(["a", "b", "b", "c"].map((body) => getFailure(insertNote(database, body))));
    expect(outcomes, ["SqlError", "no error", "SqlError", "no error"]);
    expect((await listNotes(database))[0], { id, body: "a" });
  },

  async "stale-writes"({ open, readJob, updateJob, addHour, insertNote }, [replica, other], expect) {
    const database = open(replica);
    const commitUnseen = async (statement) => {
      await replica.sync();
      await readJob(database, 1);
      await other.execute(statement, [], { mode: "script" });
    };
    await commitUnseen("UPDATE job SET status = 'cancelled' WHERE id = 1");
    expect(await getFailure(updateJob(database, 1, { status: "done" })), "Conflict");
    await commitUnseen("UPDATE job SET status = 'scheduled' WHERE id = 1");
    expect(await updateJob(open(replica, { retry: true }), 1, { status: "done" }), 1);
    for (const options of [{}, { mode: "strict" }]) {
      await commitUnseen("UPDATE job SET hours = hours + 10 WHERE id = 1");
      await Promise.all([1, 2, 3].map(() => addHour(open(replica, options), 1)));
    }
    expect(await readJob(database, 1), { id: 1, status: "done", hours: 26 });
    await commitUnseen("UPDATE job SET hours = 0 WHERE id = 1");
    expect(await getFailure(addHour(open(replica, { retry: false }), 1)), "Conflict");
    await commitUnseen("INSERT INTO note (body) VALUES ('taken')");
    expect(await getFailure(insertNote(database, "taken")), "SqlError");
    await commitUnseen("DELETE FROM note");
    expect(await getFailure(insertNote(database, "taken")), "no error");
    // A trigger makes an insert overwrite a value.
    await other.execute("CREATE TRIGGER finish AFTER INSERT ON note BEGIN UPDATE job SET status = 'noted' WHERE id = 1; END", [], { retry: true });
    await commitUnseen("UPDATE job SET status = 'cancelled' WHERE id = 1");
    expect(await getFailure(insertNote(database, "last")), "Conflict");
    expect(await getFailure(insertNote(database, "last")), "no error");
  },

  async "second-runs"({ open, readJob, updateJob, addHour, insertNote }, [replica, other], expect) {
    const writers = [
      (database) => addHour(database, 2),
      (database) => Promise.all([1, 2, 3].map(() => addHour(database, 2))),
      (database) => insertNote(database, "freed"),
      async (database) => expect(await getFailure(insertNote(database, "taken")), "SqlError"),
      (database) => insertNote(database, "new"),
      (database) => updateJob(database, 2, { status: "done" }),
    ];
    for (const [index, write] of writers.entries()) {
      for (const [mode, isChanged] of [["strict", true], ["checked", true], ["checked", false], ["strict", true]]) {
        await other.execute("DELETE FROM note; INSERT INTO note (body) VALUES ('freed'); UPDATE job SET status = 'open'", [], { retry: true });
        await replica.sync();
        await replica.query("PRAGMA integrity_check");
        const database = open(replica, { mode });
        const { hours } = await readJob(database, 2);
        const unseenSql = `UPDATE note SET body = 'taken'; UPDATE job SET hours = hours + 10 WHERE id = 2; UPDATE job SET status = 'cancelled' WHERE id = 1 AND ${isChanged}`;
        await other.execute(unseenSql, [], { retry: true });
        // A `strict` write that does not run again is itself refused.
        if (index === 5 && mode === "strict") continue;
        await write(database);
        const expectedFailure = mode === "strict" ? "StaleSnapshot" : isChanged ? "Conflict" : "no error";
        expect([index, mode, await getFailure(updateJob(database, 1, { status: "done" }))], [index, mode, expectedFailure]);
        expect([index, mode, (await readJob(database, 2)).hours], [index, mode, hours + 10 + ([1, 3][index] ?? 0)]);
      }
    }
    // A read shows the row that has refused an insert.
    await other.execute("INSERT INTO note (body) VALUES ('unseen')", [], { retry: true });
    expect(await getFailure(insertNote(open(replica), "unseen")), "SqlError");
    expect((await replica.query("SELECT count(*) FROM note WHERE body = 'unseen'")).rows, [[1]]);
  },

  async "form-transactions"({ open, runTransaction, readJob, updateJob, insertNote, listNotes }, [replica, other], expect) {
    const rollBack = () => Promise.reject(new Error("rolled back"));
    const loaders = [
      (transaction) => readJob(transaction, 1),
      (transaction) => readJob(transaction, 1).then(rollBack),
      (transaction) => readJob(transaction, 1).then(({ hours }) => updateJob(transaction, 1, { hours: hours + 1 })),
      (transaction) => updateJob(transaction, 1, { status: crypto.randomUUID() }).then(() => readJob(transaction, 1)),
      (transaction) => updateJob(transaction, 1, { status: crypto.randomUUID() }).then(() => readJob(transaction, 1)).then(rollBack),
      (transaction) => insertNote(transaction, crypto.randomUUID()).then(() => listNotes(transaction)).then(() => readJob(transaction, 1)),
    ];
    for (const [index, loadForm] of loaders.entries()) {
      for (const [mode, isChanged] of [["checked", false], ["checked", true], ["strict", false], ["strict", true]]) {
        await replica.sync();
        const edit = replica.beginEdit();
        await getFailure(runTransaction(open(edit, { mode }), loadForm));
        if (isChanged) await other.execute("UPDATE job SET status = ? WHERE id = 1", [crypto.randomUUID()], { mode: "script" });
        // Only a read token connects this write with job 1.
        expect([index, mode, await getFailure(updateJob(open(edit), 2, { status: "done" }))], [index, mode, isChanged ? "Conflict" : "no error"]);
      }
    }
  },

  async transactions({ open, runTransaction, readJob, updateJob, insertNote, listNotes }, replicas, expect) {
    const database = open(replicas[0]);
    const failure = runTransaction(database, async (transaction) => {
      await insertNote(transaction, "rolled back");
      await insertNote(transaction, "rolled back");
    });
    expect([await getFailure(failure), await listNotes(database)], ["SqlError", []]);
    const addHour = async (transaction) => {
      const hours = (await readJob(transaction, 1)).hours + 1;
      expect(await updateJob(transaction, 1, { hours }), 1);
      return { id: await insertNote(transaction, `hour ${hours}`), body: `hour ${hours}` };
    };
    const databases = [database, open(replicas[1], { mode: "strict" })];
    const notes = await Promise.all([0, 1, 0, 1, 0, 1, 0, 1].map((index) => runTransaction(databases[index], addHour)));
    await replicas[0].sync();
    expect([(await readJob(database, 1)).hours, await listNotes(database)], [8, notes.sort((left, right) => left.body.localeCompare(right.body))]);
  },

  async offline({ open, runTransaction, readJob, updateJob, insertNote, listNotes }, [replica, other], expect) {
    const database = open(replica);
    await replica.pinQuery("all", "SELECT * FROM job LEFT JOIN note ON job_id = job.id");
    await replica.sync();
    await replica.setOffline(true);
    expect([await updateJob(database, 1, { status: "done" }), await updateJob(database, 9, { status: "done" })], [1, 0]);
    await runTransaction(database, async (transaction) => insertNote(transaction, (await readJob(transaction, 2)).status));
    await other.execute("UPDATE job SET status = 'cancelled' WHERE id = 2");
    await replica.setOffline(false);
    expect((await replica.sync()).conflicts.map(({ error }) => error), ["Conflict"]);
    expect([(await readJob(database, 1)).status, await listNotes(database)], ["done", []]);
  },

  async form({ open, runTransaction, readJob, updateJob }, [replica, other], expect) {
    const edit = replica.beginEdit();
    const form = open(edit);
    await readJob(form, 1);
    await other.execute("UPDATE job SET status = 'cancelled' WHERE id = 2");
    expect([await updateJob(form, 1, { status: "on site" }), await updateJob(form, 1, { hours: 2 })], [1, 1]);
    await other.execute("UPDATE job SET status = 'cancelled' WHERE id = 1", [], { retry: true });
    await replica.sync();
    // Reading the row again does not hide the change that the user has not seen.
    await readJob(form, 1);
    expect(await getFailure(updateJob(form, 1, { status: "done" })), "Conflict");
    expect(await getFailure(runTransaction(form, (transaction) => updateJob(transaction, 1, { status: "done" }))), "Conflict");

    // One server loads the form, and another, whose replica is older, saves it.
    for (const save of [updateJob, (database, ...rest) => runTransaction(database, (transaction) => updateJob(transaction, ...rest))]) {
      await replica.execute("UPDATE job SET hours = hours + 1 WHERE id = 3", [], { retry: true });
      await replica.sync();
      const loading = replica.beginEdit();
      const { hours } = await readJob(open(loading), 3);
      const saveForm = (target, addedHours) => save(open(target.beginEdit({ basedOn: loading.readTokens })), 3, { hours: hours + addedHours });
      expect([await saveForm(other, 10), await getFailure(saveForm(replica, 20))], [1, "Conflict"]);
    }
    await replica.sync();
    expect((await replica.query("SELECT status, hours FROM job WHERE id IN (1, 3)")).rows, [["cancelled", 2], ["scheduled", 22]]);
  },
};

export const SCENARIOS = {
  ...Object.fromEntries(Object.entries(ORMS).flatMap(([ormName, orm]) =>
    Object.entries(COMMON_SCENARIOS).map(([name, scenario]) => [`${ormName}-${name}`, (replicas, expect) => scenario(orm, replicas, expect)]))),

  async "drizzle-features"([replica], expect) {
    const database = drizzle(replica, { schema });
    await database.transaction(async (transaction) => {
      await transaction.insert(note).values({ id: 1, jobId: 1, body: "kept" });
      const nested = transaction.transaction(async (inner) => {
        await inner.insert(note).values({ id: 2, jobId: 1, body: "dropped" });
        inner.rollback();
      });
      expect(await getFailure(nested), "Rollback");
    });
    expect(await database.query.job.findFirst({ columns: { id: true }, with: { notes: { columns: { body: true } } } }), { id: 1, notes: [{ body: "kept" }] });
    const addHour = database.update(job).set({ hours: sql`${job.hours} + 1` });
    const [{ changedRowCount }, rows] = await database.batch([addHour, database.select({ jobCount: count() }).from(job).where(eq(job.hours, 1))]);
    expect([changedRowCount, rows], [3, [{ jobCount: 3 }]]);
    expect(await getFailure(database.batch([addHour, database.insert(note).values({ jobId: 9 })])), "SqlError");
    const upsert = database.insert(job).values({ id: 1, status: "new" }).onConflictDoUpdate({ target: job.id, set: { status: "updated" } });
    expect(await upsert.returning(), [{ id: 1, status: "updated", hours: 1 }]);
  },

  async "kysely-features"([replica, other], expect) {
    const database = new Kysely({ dialect: new LazypageDialect(replica) });
    const migrations = {
      1: { up: (migration) => migration.schema.createTable("part").addColumn("id", "integer", (column) => column.primaryKey()).execute() },
      2: { up: (migration) => migration.schema.alterTable("part").addColumn("name", "text").execute() },
    };
    const { error, results } = await new Migrator({ db: database, provider: { getMigrations: async () => migrations } }).migrateToLatest();
    expect([error?.message, results.map(({ status }) => status)], [undefined, ["Success", "Success"]]);
    expect((await database.introspection.getTables()).find(({ name }) => name === "part").columns.map(({ name }) => name), ["id", "name"]);

    const transaction = await database.startTransaction().execute();
    await transaction.insertInto("part").values({ id: 1, name: "kept" }).execute();
    const savepoint = await transaction.savepoint("before").execute();
    await savepoint.insertInto("part").values({ id: 2 }).execute();
    await savepoint.rollbackToSavepoint("before").execute();
    await transaction.commit().execute();
    expect((await kyselySql`WITH all_parts AS (SELECT * FROM part) SELECT * FROM all_parts`.execute(database)).rows, [{ id: 1, name: "kept" }]);

    const lostUpdate = database.transaction().execute(async (attempt) => {
      const { hours } = await ORMS.kysely.readJob(attempt, 1);
      await other.execute("UPDATE job SET hours = 7 WHERE id = 1", [], { retry: true });
      await ORMS.kysely.updateJob(attempt, 1, { hours: hours + 1 });
    });
    expect([await getFailure(lostUpdate), (await ORMS.kysely.readJob(database, 1)).hours], ["Conflict", 7]);
  },

  async "kysely-concurrent-migrators"(replicas, expect) {
    const migrations = {};
    for (const [index, disableTransactions] of [false, true, false, true].entries()) {
      migrations[index] = { up: (migration) => kyselySql`UPDATE job SET hours = hours + 1`.execute(migration) };
      const runMigrator = (replica) => new Migrator({ db: kysely(replica), provider: { getMigrations: async () => migrations }, disableTransactions }).migrateToLatest();
      const outcomes = await Promise.all(replicas.map(runMigrator));
      expect([outcomes.map(({ error }) => error?.message), outcomes.flatMap(({ results }) => results).length], [[undefined, undefined], 1]);
    }
    await replicas[0].sync();
    expect((await replicas[0].query("SELECT DISTINCT hours FROM job")).rows, [[4]]);
  },

  async "kysely-migrator-on-older-snapshot"(replicas, expect) {
    const migrations = {};
    const runMigrator = (replica) => new Migrator({ db: kysely(replica), provider: { getMigrations: async () => migrations } }).migrateToLatest();
    for (const replica of replicas) await runMigrator(replica);
    let callCount = 0;
    migrations[0] = { up: (migration) => kyselySql`UPDATE job SET hours = hours + 1`.execute(migration).then(() => (callCount += 1)) };
    // Without the sync under a reservation, the second replica would run that statement too.
    for (const replica of replicas) expect([(await runMigrator(replica)).error?.message, callCount], [undefined, 1]);
  },

  async "kysely-separate-migrations"([replica, other], expect) {
    const migrations = {};
    const runMigrator = async (method, ...parameters) => {
      const migrator = new Migrator({ db: kysely(replica), provider: { getMigrations: async () => migrations }, disableTransactions: true });
      const { error, results } = await migrator[method](...parameters);
      return [error?.kind, results?.map(({ status }) => status)];
    };
    const createStep = (statement) => (migration) => kyselySql.raw(statement).execute(migration);
    const [addHour, violateKey] = ["UPDATE job SET hours = hours + 1", "INSERT OR ROLLBACK INTO job VALUES (1, '', 0)"].map(createStep);
    Object.assign(migrations, [{ up: addHour, down: addHour }, { up: violateKey }]);
    expect(await runMigrator("migrateToLatest"), ["SqlError", ["Success", "Error"]]);
    // This commit follows the expiry of the reservation, so only the last migration runs again.
    let otherWrite;
    const up = (migration) => addHour(migration).then(() => (otherWrite ??= other.execute("UPDATE job SET hours = hours + 10", [], { mode: "script" })));
    Object.assign(migrations, { 1: { up: addHour, down: violateKey }, 2: { up, down: addHour } });
    expect(await runMigrator("migrateToLatest"), [undefined, ["Success", "Success"]]);
    expect(await runMigrator("migrateTo", "0"), ["SqlError", ["Success", "Error"]]);
    await other.sync();
    expect((await other.query("SELECT DISTINCT hours, (SELECT count(*) FROM kysely_migration) FROM job")).rows, [[14, 2]]);
  },

  async "kysely-slow-migrator"(replicas, expect) {
    const migrations = {};
    const runMigrator = (replica, disableTransactions, mode) =>
      new Migrator({ db: kysely(replica, { mode }), provider: { getMigrations: async () => migrations }, disableTransactions }).migrateToLatest();
    for (const [index, disableTransactions] of [false, true].entries()) {
      let otherRun;
      const up = async (migration) => {
        await kyselySql`UPDATE job SET hours = hours + 1`.execute(migration);
        // The second migrator commits when the reservation of the first has expired.
        if (!otherRun) await (otherRun = runMigrator(replicas[1], disableTransactions));
      };
      migrations[index] = { up };
      const outcomes = [await runMigrator(replicas[0], disableTransactions), await otherRun];
      expect(outcomes.map(({ error, results }) => [error?.message, results?.length]), [[undefined, 0], [undefined, 1]]);
    }
    // The statements before a VACUUM have committed, so this migration must not run again.
    const up = async (migration) => {
      for (const statement of ["UPDATE job SET hours = hours + 1", "VACUUM", "UPDATE job SET status = 'migrated'"]) await kyselySql.raw(statement).execute(migration);
      await replicas[1].execute("UPDATE job SET status = 'cancelled'", [], { mode: "script" });
    };
    migrations[2] = { up };
    expect((await runMigrator(replicas[0], true, "strict")).error?.kind, "Conflict");
    await replicas[0].sync();
    expect((await replicas[0].query("SELECT DISTINCT hours, status FROM job")).rows, [[3, "cancelled"]]);
  },

  async "unknown-result"([replica], expect) {
    await replica.sync();
    await replica.setOffline(true);
    const error = await ORMS.kysely.updateJob(kysely(replica), 1, { hours: 1 }).catch((failure) => failure);
    expect([error.kind, error.isQueued], ["ResultUnknown", true]);
  },
};
