//! Inserts that depend on rowids and on the absence of rows, while the schema changes (P8).
//!
//! A note names its job by rowid and by key, without a foreign key, so a rowid that has come to
//! mean another row shows as a mismatch. A ticket is numbered by counting its queue, and changes no
//! existing row, so only the comparison of a query's result can detect the phantom.

use anyhow::ensure;
use lazypage_client::{
    PendingWrite, Replica, Result, Script, Value, WriteMode, WriteOptions, params,
};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::stress::{
    device::{Device, Workload, open_new_replica},
    ledger::generate_key,
    run::Context,
    sql::{FinalSnapshot, create_script, read_scalar},
    submissions::WriteTarget,
};

const QUEUE_COUNT: i64 = 4;
const SCHEMA: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, key INTEGER);
    CREATE TABLE note (job_id INTEGER, job_key INTEGER, key INTEGER);
    CREATE TABLE ticket (queue_id INTEGER, number INTEGER, key INTEGER);
    CREATE INDEX ticket_by_queue ON ticket (queue_id)";
const INSERT_JOB: &str = "INSERT INTO job (key) VALUES (?)";
const READ_NEWEST_JOBS: &str = "SELECT id, key FROM job ORDER BY id DESC LIMIT 2";
const INSERT_NOTE: &str = "INSERT INTO note (job_id, job_key, key) VALUES (?, ?, ?)";
const COUNT_TICKETS: &str = "SELECT count(*) FROM ticket WHERE queue_id = ?";
const INSERT_TICKET: &str = "INSERT INTO ticket (queue_id, number, key) VALUES (?, ?, ?)";
const FIND_WRONG_NOTES: &str = "
    SELECT note.key, job_id, job_key FROM note LEFT JOIN job ON job.id = job_id
    WHERE job.key IS NOT job_key ORDER BY 1";
const FIND_WRONG_QUEUES: &str = "
    SELECT queue_id FROM ticket GROUP BY 1
    HAVING count(DISTINCT number) != count(*) OR max(number) + 1 != count(*) ORDER BY 1";
const READ_KEYS: &str = "SELECT key FROM job UNION ALL SELECT key FROM note UNION ALL SELECT key FROM ticket ORDER BY 1";

pub struct References;

/// Reads the rowid of a job that may still be queued, and names it in a later write.
fn add_note(device: &mut Device, key: i64, options: WriteOptions) -> Result<()> {
    let rows = device.driver.replica.query(READ_NEWEST_JOBS, &[])?.rows.rows;
    let Some(job) = rows.choose(&mut device.random) else { return Ok(()) };
    let parameters = [job[0].clone(), job[1].clone(), Value::Integer(key)];
    device.start_script(&create_script(&[(INSERT_NOTE, &parameters)]), options)
}

fn add_ticket_from_screen(device: &mut Device, key: i64, options: WriteOptions) -> Result<()> {
    let queue_id = device.random.random_range(0..QUEUE_COUNT);
    let screen = device.driver.replica.query(COUNT_TICKETS, params![queue_id])?;
    let number = read_scalar(&screen.rows).unwrap_or(-1);
    let script = create_script(&[(INSERT_TICKET, params![queue_id, number, key])]);
    device.start_script(&script, WriteOptions { based_on: Some(screen.read_token), ..options })
}

fn add_ticket_in_transaction(
    device: &mut Device,
    key: i64,
    options: WriteOptions,
) -> Result<PendingWrite> {
    let queue_id = device.random.random_range(0..QUEUE_COUNT);
    let mut transaction = device.driver.replica.begin_write(&options)?;
    let rows = transaction.execute(COUNT_TICKETS, params![queue_id])?;
    transaction.execute(INSERT_TICKET, params![queue_id, read_scalar(&rows).unwrap_or(-1), key])?;
    transaction.submit()
}

/// Runs a migration under a reservation.
fn change_schema(device: &mut Device) -> Result<()> {
    let sql = match device.random.random_range(0..4) {
        0 => "CREATE INDEX IF NOT EXISTS job_by_key ON job (key)".to_owned(),
        1 => "DROP INDEX IF EXISTS job_by_key".to_owned(),
        2 => format!("ALTER TABLE job ADD COLUMN column_{}", generate_key()),
        _ => "VACUUM".to_owned(),
    };
    device.context.increment_count("migrations");
    let options = WriteOptions { reserve: true, ..WriteOptions::default() };
    device.execute_script(&create_script(&[(&sql, &[])]), &options)
}

impl Workload for References {
    fn prepare_volume(&self, context: &Context, volume: &str) -> anyhow::Result<()> {
        open_new_replica(context, volume)?.execute(SCHEMA, &[], &WriteOptions::default())?;
        Ok(())
    }

    fn run_step(&self, device: &mut Device) -> Result<()> {
        let (options, key) = (device.draw_sql_options(), generate_key());
        device.submissions.add_write(key, WriteTarget::NoCell);
        match device.random.random_range(0..200) {
            0 if !device.driver.replica.get_status().is_offline => change_schema(device),
            0..70 => device.start_script(&create_script(&[(INSERT_JOB, params![key])]), options),
            70..140 => add_note(device, key, options),
            140..170 if options.mode != Some(WriteMode::Script) => {
                let write = add_ticket_in_transaction(device, key, options);
                device.track_write(Some(key), write)
            }
            _ => add_ticket_from_screen(device, key, options),
        }
    }

    /// Reads the rowids of queued inserts, at any moment of their upload.
    fn check_read(&self, replica: &Replica, _: &mut StdRng) -> Result<()> {
        replica.query(READ_NEWEST_JOBS, &[]).map(drop)
    }

    fn permits_force(&self, script: &Script) -> bool {
        script.statements.first().is_some_and(|statement| statement.sql == INSERT_JOB)
    }

    fn check_volume(&self, context: &Context, volume: &str) -> anyhow::Result<Vec<i64>> {
        let snapshot = FinalSnapshot::open_head(context, volume)?;
        let notes = snapshot.query_integers::<3>(FIND_WRONG_NOTES)?;
        ensure!(
            notes.is_empty(),
            "{} notes name another job; the first (key, job_id, job_key) is {:?}",
            notes.len(),
            notes[0]
        );
        let queue_ids = snapshot.query_integers::<1>(FIND_WRONG_QUEUES)?;
        ensure!(queue_ids.is_empty(), "the queues {queue_ids:?} repeat or skip a ticket number");
        Ok(snapshot.query_integers::<1>(READ_KEYS)?.into_flattened())
    }
}
