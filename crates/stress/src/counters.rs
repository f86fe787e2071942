//! Counters that the application increments by reading a value and writing its successor (P8).
//!
//! Each write also appends a row with its own key and the value that it wrote. No constraint
//! guards either, so a lost update repeats a value, and a write that is applied twice repeats a key.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use lazypage_client::{
    PendingWrite, Result, Rows, Script, Statement, TransactionId, Value, WriteMode, WriteOptions,
    params,
};
use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};

use crate::{
    device::{Device, Workload, open_new_replica},
    run::Context,
};

const COUNTER_COUNT: i64 = 6;
const SCHEMA: &str = "
    CREATE TABLE counter (id INTEGER PRIMARY KEY, value INTEGER, padding BLOB);
    CREATE TABLE increment (key INTEGER, counter_id INTEGER, value INTEGER, padding BLOB);
    CREATE INDEX increment_by_counter ON increment (counter_id, value);
    WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 5)
    INSERT INTO counter SELECT id, 0, zeroblob(1500) FROM ids";
const READ_VALUE: &str = "SELECT value FROM counter WHERE id = ?";
const SET_VALUE: &str = "UPDATE counter SET value = ?2 WHERE id = ?1";
const INSERT_ROW: &str = "INSERT INTO increment VALUES (?3, ?1, ?2, randomblob(40))";
const READ_LAST_VALUES: &str = "
    SELECT value, coalesce((SELECT max(value) FROM increment WHERE counter_id = counter.id), 0)
    FROM counter";

#[derive(Default)]
pub struct Counters {
    keys: Mutex<HashMap<TransactionId, i64>>,
    /// Each id, and whether a device was told that it was applied.
    reports: Mutex<HashSet<(TransactionId, bool)>>,
}

fn read_integer(row: &[Value], column: usize) -> i64 {
    match row.get(column) {
        Some(&Value::Integer(value)) => value,
        _ => -1,
    }
}

fn read_scalar(rows: &Rows) -> i64 {
    rows.rows.first().map_or(-1, |row| read_integer(row, 0))
}

fn create_script(statements: &[(&str, &[Value])]) -> Script {
    let create_statement = |(sql, parameters): &(&str, &[Value])| Statement {
        parameters: parameters.to_vec(),
        ..Statement::new(*sql)
    };
    Script { statements: statements.iter().map(create_statement).collect(), ..Script::default() }
}

fn submit_script(device: &Device, script: &Script, options: &WriteOptions) -> Result<PendingWrite> {
    match device.replica.get_status().is_offline {
        true => device.replica.queue_script(script, options),
        false => device.replica.submit_script(script, options),
    }
}

/// Reads a screen, perhaps syncs, and saves. Only the read token guards the write.
fn increment_from_screen(
    device: &mut Device,
    counter_id: i64,
    key: i64,
    options: WriteOptions,
) -> Result<PendingWrite> {
    let screen = device.replica.query(READ_VALUE, params![counter_id])?;
    if device.random.random_bool(0.2) {
        device.sync_replica()?;
    }
    let parameters = params![counter_id, read_scalar(&screen.rows) + 1, key];
    let script = create_script(&[(SET_VALUE, &parameters[..2]), (INSERT_ROW, parameters)]);
    submit_script(device, &script, &WriteOptions { based_on: Some(screen.read_token), ..options })
}

/// Reads and writes in one transaction. Only the write mode guards the write.
fn increment_in_transaction(
    device: &Device,
    counter_id: i64,
    key: i64,
    options: WriteOptions,
) -> Result<PendingWrite> {
    let mut transaction = device.replica.begin_write(&options)?;
    let value = read_scalar(&transaction.execute(READ_VALUE, params![counter_id])?) + 1;
    transaction.execute(SET_VALUE, params![counter_id, value])?;
    transaction.execute(INSERT_ROW, params![counter_id, value, key])?;
    transaction.submit()
}

/// Computes the value in SQL, so the write can be queued without any resident page.
fn increment_in_sql(
    device: &Device,
    counter_id: i64,
    key: i64,
    options: WriteOptions,
) -> Result<PendingWrite> {
    let update = "UPDATE counter SET value = value + 1 WHERE id = ?";
    let insert =
        "INSERT INTO increment SELECT ?, id, value, randomblob(40) FROM counter WHERE id = ?";
    let script =
        create_script(&[(update, params![counter_id]), (insert, params![key, counter_id])]);
    submit_script(device, &script, &options)
}

/// Compares pages of the table and of the index, which differ if a read mixes snapshots.
fn check_last_values(device: &Device) -> Result<()> {
    let rows = device.replica.query(READ_LAST_VALUES, &[])?.rows.rows;
    if rows.len() as i64 != COUNTER_COUNT || rows.iter().any(|row| row[0] != row[1]) {
        device
            .context
            .add_violation(format!("{} read the values and last increments {rows:?}", device.name));
    }
    Ok(())
}

impl Workload for Counters {
    fn prepare_volume(&self, context: &Context, volume: &str) -> anyhow::Result<()> {
        open_new_replica(context, volume)?.execute(SCHEMA, &[], &WriteOptions::default())?;
        Ok(())
    }

    fn run_step(&self, device: &mut Device) -> Result<()> {
        let modes = [WriteMode::Strict, WriteMode::Checked, WriteMode::Script];
        let mode = *modes.choose(&mut device.random).expect("there are modes");
        let options = device.draw_write_options().with_mode(mode);
        let (counter_id, key) = (device.random.random_range(0..COUNTER_COUNT), rand::random());
        let write = match device.random.random_range(0..4) {
            0 => return check_last_values(device),
            1 => increment_from_screen(device, counter_id, key, options)?,
            2 if mode != WriteMode::Script => {
                increment_in_transaction(device, counter_id, key, options)?
            }
            _ => increment_in_sql(device, counter_id, key, options)?,
        };
        device.context.increment_count(format!("{mode:?}_increments").to_lowercase());
        self.keys.lock().extend(write.get_transaction_id().map(|id| (id, key)));
        device.track_write(write);
        Ok(())
    }

    fn note_outcome(&self, id: TransactionId, is_applied: bool) {
        self.reports.lock().insert((id, is_applied));
    }

    fn permits_restore(&self) -> bool {
        false
    }

    fn check_volume(&self, context: &Context, volume: &str) -> anyhow::Result<()> {
        let replica = open_new_replica(context, volume)?;
        let query_rows = |sql| replica.query(sql, &[]).map(|result| result.rows.rows);
        let integrity = query_rows("PRAGMA integrity_check")?;
        ensure!(integrity == [[Value::from("ok")]], "integrity_check returned {integrity:?}");
        let (mut applied_keys, mut values) = (HashSet::new(), HashMap::new());
        for row in query_rows("SELECT key, counter_id, value FROM increment ORDER BY 2, 3")? {
            let [key, counter_id, value] = [0, 1, 2].map(|column| read_integer(&row, column));
            ensure!(applied_keys.insert(key), "the write with key {key} was applied twice");
            let expected = values.insert(counter_id, value).unwrap_or(0) + 1;
            ensure!(
                value == expected,
                "counter {counter_id} was set to {value}, expected {expected}"
            );
        }
        for row in query_rows("SELECT id, value FROM counter")? {
            let expected = values.get(&read_integer(&row, 0)).copied().unwrap_or(0);
            ensure!(read_integer(&row, 1) == expected, "counter {row:?} had {expected} increments");
        }
        let keys = self.keys.lock();
        for (id, is_applied) in self.reports.lock().iter() {
            let has_row = keys.get(id).is_some_and(|key| applied_keys.contains(key));
            ensure!(
                has_row == *is_applied,
                "write {id}: is_applied is {is_applied}, has_row is {has_row}"
            );
        }
        Ok(())
    }
}
