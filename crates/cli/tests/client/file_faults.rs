//! Fails the file operations of a replica in turn, and continues on the same handle. After each fault,
//! the replica and a reopened copy must show what plain SQLite does.

mod store;

use std::sync::Arc;

use lazypage_client::{
    Client, ErrorKind, MemoryStore, Replica, ReplicaOptions, Resolution, Result, Value, WriteMode,
    WriteOptions, parse_script,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

use self::store::{FaultPlan, FaultyStore};
use crate::support::*;

const SCHEMA_SQL: &str = "
    CREATE TABLE counter (id INTEGER PRIMARY KEY, value INTEGER);
    CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);
    CREATE TABLE recording (id INTEGER PRIMARY KEY, samples TEXT);
    INSERT INTO counter VALUES (1, 0), (2, 0);
    INSERT INTO note VALUES (1, ''), (2, '');";
const STATE_QUERY: &str = "SELECT concat_ws(' ',
    (SELECT group_concat(value) FROM counter),
    (SELECT group_concat(length(body) || substr(body, -12)) FROM note),
    (SELECT count(*) || '/' || total(length(samples)) FROM recording))";
const INCREMENT_SQL: &str = "UPDATE counter SET value = value + 1 WHERE id = 1";
/// Changes more pages than a view or an overlay keeps in memory.
const LARGE_INSERT_SQL: &str = "
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 45)
    INSERT INTO recording SELECT n, printf('%.100000c', 'x') FROM series";
/// Up to this index, every operation of a step fails once. Of the later ones, which are mostly reads
/// and writes of single pages, a seeded sample fails.
const MAX_EXHAUSTIVE_INDEX: usize = 48;

#[derive(Clone, Copy, Debug)]
enum WriteKind {
    Increment,
    /// An increment with a read token.
    Edit,
    /// Its script is stored in the file `outbox`.
    LongLiteral,
    /// Its parameter is staged.
    LargeParameter,
    LargeInsert,
    LargeDelete,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Execute(WriteKind, WriteMode),
    Queue(WriteKind, WriteMode),
    /// Replays a queued write after a reopening.
    Replay(WriteKind),
    /// Uploads a queued write, and receives another device's commit.
    Sync(WriteKind),
    Force,
    Resolve,
    Discard,
}

struct Trial {
    volume: Volume,
    client: Client,
    store: FaultyStore,
    /// Absent only during a reopening.
    replica: Option<Replica>,
    model: rusqlite::Connection,
    random: StdRng,
    compared_copy_count: usize,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let volume = Volume::create(SCHEMA_SQL);
        let client = Client::connect(&volume.cluster.get_client_config().unwrap()).unwrap();
        let model = rusqlite::Connection::open_in_memory().unwrap();
        model.execute_batch(SCHEMA_SQL).unwrap();
        let (store, random) = (FaultyStore::default(), StdRng::seed_from_u64(seed));
        let mut trial =
            Self { volume, client, store, replica: None, model, random, compared_copy_count: 0 };
        trial.reopen_replica().unwrap();
        trial.get_replica().sync().unwrap();
        trial.pin_state_query();
        trial
    }

    fn get_replica(&self) -> &Replica {
        self.replica.as_ref().unwrap()
    }

    fn reopen_replica(&mut self) -> Result<()> {
        self.replica = None;
        let (store, options) = (Arc::new(self.store.clone()), ReplicaOptions::default());
        self.replica = Some(self.client.open_replica_in(&self.volume.name, store, options)?);
        Ok(())
    }

    /// Also makes every earlier change of the replica durable.
    fn pin_state_query(&self) {
        self.get_replica().pin_query("state", &parse_script(STATE_QUERY, &[])).unwrap();
    }

    fn read_expected_state(&self) -> Value {
        Value::Text(self.model.query_row(STATE_QUERY, [], |row| row.get(0)).unwrap())
    }

    fn generate_write(&mut self, kind: WriteKind) -> (String, Option<String>) {
        // With another length, the write allocates or frees pages.
        let extra_length = self.random.random_range(0..10_000);
        let mut generate_text = |min_length: usize| {
            format!("{:x>1$}", self.random.random::<u32>(), min_length + extra_length)
        };
        match kind {
            WriteKind::Increment | WriteKind::Edit => (INCREMENT_SQL.into(), None),
            WriteKind::LongLiteral => {
                (format!("UPDATE note SET body = '{}' WHERE id = 1", generate_text(5000)), None)
            }
            WriteKind::LargeParameter => {
                ("UPDATE note SET body = ? WHERE id = 2".into(), Some(generate_text(20_000)))
            }
            WriteKind::LargeInsert => (LARGE_INSERT_SQL.into(), None),
            WriteKind::LargeDelete => ("DELETE FROM recording".into(), None),
        }
    }

    /// Commits the opposite of a large write if needed, so that each of its runs has the same operations.
    fn prepare_write(&mut self, kind: WriteKind) {
        let has_rows = self.model.prepare("SELECT 1 FROM recording").unwrap().exists([]).unwrap();
        let opposite = match kind {
            WriteKind::LargeInsert if has_rows => WriteKind::LargeDelete,
            WriteKind::LargeDelete if !has_rows => WriteKind::LargeInsert,
            _ => return,
        };
        self.run_write(opposite, WriteMode::Strict, true).unwrap();
        self.sync_without_refusal().unwrap();
    }

    /// Applies the write to the model unless its error says that it is not queued.
    fn run_write(&mut self, kind: WriteKind, mode: WriteMode, is_online: bool) -> Result<()> {
        let (sql, parameter) = self.generate_write(kind);
        let script = parse_script(&sql, &Vec::from_iter(parameter.clone().map(Value::Text)));
        let (replica, mut options) = (self.get_replica(), create_options(mode));
        if matches!(kind, WriteKind::Edit) {
            let query = replica.query("SELECT value FROM counter WHERE id = 1", &[])?;
            options.based_on = Some(query.read_token);
        }
        let result = match is_online {
            true => replica.execute_script(&script, &options).map(drop),
            false => replica.queue_script(&script, &options).map(drop),
        };
        if result.as_ref().err().is_none_or(|error| error.is_queued) {
            self.model.execute(&sql, rusqlite::params_from_iter(parameter)).unwrap();
        }
        result.inspect_err(|error| assert_eq!(error.may_be_applied, error.is_queued, "{error:?}"))
    }

    fn commit_from_other_device(&self, sql: &str) {
        let (script, options) = (parse_script(sql, &[]), WriteOptions::default());
        self.client.execute_remote(&self.volume.name, &script, &options).unwrap();
        self.model.execute(sql, []).unwrap();
    }

    fn sync_without_refusal(&self) -> Result<()> {
        self.get_replica().sync().map(|report| assert_eq!(report.refused, []))
    }

    /// Runs `step` with the faults of `plan`. Returns whether one of them has occurred.
    fn run_step(&mut self, step: Step, plan: FaultPlan) -> bool {
        let queued_mode = [WriteMode::Checked, WriteMode::Script][self.random.random_range(0..2)];
        let result = match step {
            Step::Execute(kind, mode) | Step::Queue(kind, mode) => {
                self.prepare_write(kind);
                // A queued `strict` write fails without its pages.
                self.get_replica().download_volume(|_, _| true).unwrap();
                self.store.start_faults(plan);
                self.run_write(kind, mode, matches!(step, Step::Execute(..)))
            }
            Step::Replay(kind) => {
                self.run_write(kind, queued_mode, false).unwrap();
                self.store.start_faults(plan);
                let result = self.reopen_replica().and_then(|()| read_state(self.get_replica()));
                result.map(|state| assert_eq!(state, self.read_expected_state()))
            }
            Step::Sync(kind) => {
                self.run_write(kind, queued_mode, false).unwrap();
                self.commit_from_other_device("UPDATE counter SET value = value + 1 WHERE id = 2");
                self.store.start_faults(plan);
                self.sync_without_refusal()
            }
            Step::Force | Step::Resolve | Step::Discard => self.settle_conflict(step, plan),
        };
        let has_failed = self.store.stop_faults();
        if let Err(error) = &result {
            let is_expected = matches!(error.kind, ErrorKind::Io | ErrorKind::NotResident);
            assert!(has_failed && is_expected, "{error:?}");
        }
        if self.replica.is_none() {
            self.reopen_replica().unwrap();
        }
        match (step, &result) {
            // The replica need not have the other device's commit.
            (Step::Sync(_), Err(_)) => self.sync_without_refusal().unwrap(),
            (_, Err(error)) if error.may_be_applied => self.pin_state_query(),
            _ => {}
        }
        self.compare_reads();
        if result.is_err() && matches!(step, Step::Force | Step::Resolve | Step::Discard) {
            let [write] = &self.get_replica().list_outbox()[..] else { panic!("no write is left") };
            self.get_replica().discard_write(write.transaction_id).unwrap();
        }
        // This commit has the pages that the connections of the failed step have cached.
        self.sync_without_refusal().unwrap();
        self.run_write(WriteKind::LongLiteral, WriteMode::Strict, true).unwrap();
        self.sync_without_refusal().unwrap();
        has_failed
    }

    /// Creates a refused write, and forces, resolves or discards it with the faults of `plan`.
    fn settle_conflict(&mut self, step: Step, plan: FaultPlan) -> Result<()> {
        let (sql, _) = self.generate_write(WriteKind::LongLiteral);
        let replica = self.get_replica();
        drop(replica.queue_script(&parse_script(&sql, &[]), &WriteOptions::default()).unwrap());
        self.commit_from_other_device("UPDATE note SET body = body || 'y' WHERE id = 1");
        replica.sync().unwrap();
        let [conflict] = &replica.list_conflicts().unwrap()[..] else { panic!("no conflict") };
        self.store.start_faults(plan);
        match step {
            Step::Force => replica.force_write(conflict.transaction_id).map(drop)?,
            Step::Resolve => replica.resolve_conflict(&conflict.token, &Resolution::KeepMine)?,
            _ => return replica.discard_write(conflict.transaction_id),
        }
        self.model.execute(&sql, []).unwrap();
        Ok(())
    }

    fn compare_reads(&mut self) {
        let expected = self.read_expected_state();
        let files = Arc::new(MemoryStore::from_files(self.store.copy_files()));
        let copy = self.client.open_replica_in(&self.volume.name, files, Default::default());
        let copy = copy.unwrap();
        copy.set_offline(true);
        match read_state(&copy) {
            Err(error) if error.kind == ErrorKind::NotResident => {}
            state => {
                assert_eq!(state.unwrap(), expected, "after a reopening");
                self.compared_copy_count += 1;
            }
        }
        assert_eq!(read_state(self.get_replica()).unwrap(), expected);
    }
}

fn read_state(replica: &Replica) -> Result<Value> {
    Ok(replica.query(STATE_QUERY, &[])?.rows.rows.swap_remove(0).swap_remove(0))
}

/// Fails each operation of each step: alone, together with the next one, and with all later ones.
fn check_steps(steps: Vec<Step>) {
    check_steps_from_file("", steps);
}

/// Like [`check_steps`], for the faults that begin in the files whose name starts with `file_prefix`.
fn check_steps_from_file(file_prefix: &'static str, mut steps: Vec<Step>) {
    let seed = std::env::var("LAZYPAGE_FIRST_SEED").map_or(1, |text| text.parse().unwrap());
    let mut trial = Trial::new(seed);
    steps.shuffle(&mut trial.random);
    for step in steps {
        trial.compared_copy_count = 0;
        for failure_count in [1, 2, usize::MAX] {
            let mut plan = FaultPlan { file_prefix, first_index: 0, failure_count };
            loop {
                println!("seed {seed}, {step:?}, {plan:?}");
                if !trial.run_step(step, plan) {
                    break;
                }
                plan.first_index += match plan.first_index {
                    ..MAX_EXHAUSTIVE_INDEX => 1,
                    index => trial.random.random_range(1..index),
                };
            }
            assert!(plan.first_index > 0, "{step:?} has no file operation");
        }
        assert!(trial.compared_copy_count > 0, "no copy was readable after {step:?}");
        assert_eq!(trial.volume.read_verified(STATE_QUERY), trial.read_expected_state());
    }
}

const SMALL_KINDS: [WriteKind; 4] =
    [WriteKind::Increment, WriteKind::Edit, WriteKind::LongLiteral, WriteKind::LargeParameter];

fn list_write_steps(create_step: fn(WriteKind, WriteMode) -> Step) -> Vec<Step> {
    SMALL_KINDS.iter().flat_map(|&kind| MODES.map(|mode| create_step(kind, mode))).collect()
}

#[test]
fn online_write_has_its_reported_effect() {
    check_steps(list_write_steps(Step::Execute));
}

#[test]
fn queued_write_has_its_reported_effect() {
    check_steps(list_write_steps(Step::Queue));
}

#[test]
fn large_checked_write_has_its_reported_effect() {
    let kinds = [WriteKind::LargeInsert, WriteKind::LargeDelete];
    check_steps_from_file("view", kinds.map(|kind| Step::Queue(kind, WriteMode::Checked)).into());
}

#[test]
fn large_strict_write_has_its_reported_effect() {
    check_steps_from_file("spill", vec![Step::Execute(WriteKind::LargeInsert, WriteMode::Strict)]);
}

#[test]
fn replay_and_sync_show_each_write_once() {
    check_steps([SMALL_KINDS.map(Step::Replay), SMALL_KINDS.map(Step::Sync)].concat());
}

#[test]
fn failed_resolution_leaves_the_conflict() {
    check_steps(vec![Step::Force, Step::Resolve, Step::Discard]);
}
