//! Counters that the application increments by reading a value and writing its successor (P8).
//!
//! Each write also appends a row with its own key and the value that it wrote. No constraint
//! guards either, so a lost update repeats a value, and a write that is applied twice repeats a key.

use std::collections::HashMap;

use anyhow::ensure;
use lazypage_client::{Replica, Result, Script, WriteMode, WriteOptions, WriteTransaction, params};
use lazypage_core::bail;
use rand::{Rng, rngs::StdRng};

use crate::stress::{
    device::{Device, Workload, open_new_replica},
    ledger::generate_key,
    run::Context,
    sql::{FinalSnapshot, create_script, read_scalar},
    submissions::WriteTarget,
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
const ADD_ONE: &str = "UPDATE counter SET value = value + 1 WHERE id = ?";

pub struct Counters;

/// Reads a screen, perhaps syncs, and saves. Only the read token guards the write.
fn increment_from_screen(
    device: &mut Device,
    counter_id: i64,
    key: i64,
    options: WriteOptions,
) -> Result<()> {
    let screen = device.driver.replica.query(READ_VALUE, params![counter_id])?;
    if device.random.random_bool(0.2) {
        device.sync_replica()?;
    }
    let parameters = params![counter_id, read_scalar(&screen.rows).unwrap_or(-1) + 1, key];
    let script = create_script(&[(SET_VALUE, &parameters[..2]), (INSERT_ROW, parameters)]);
    device.start_script(&script, WriteOptions { based_on: Some(screen.read_token), ..options })
}

/// Reads and writes in one transaction. Only the write mode guards the write.
fn increment_in_transaction(
    transaction: &mut WriteTransaction,
    counter_id: i64,
    key: i64,
) -> Result<()> {
    let rows = transaction.execute(READ_VALUE, params![counter_id])?;
    let value = read_scalar(&rows).unwrap_or(-1) + 1;
    transaction.execute(SET_VALUE, params![counter_id, value])?;
    transaction.execute(INSERT_ROW, params![counter_id, value, key]).map(drop)
}

/// Has the library run the transaction again until it commits.
fn increment_with_reruns(
    device: &Device,
    counter_id: i64,
    key: i64,
    options: WriteOptions,
) -> Result<()> {
    let (options, mut run_count) = (WriteOptions { transaction_id: None, ..options }, 0);
    let result = device.driver.replica.run_transaction(&options, |transaction| {
        run_count += 1;
        increment_in_transaction(transaction, counter_id, key)
    });
    (1..run_count).for_each(|_| device.context.increment_count("transaction_reruns"));
    device.report_result(Some(key), result.map(|((), result)| result))
}

/// Computes the value in SQL, so the write can be queued without any resident page.
fn create_sql_increment(counter_id: i64, key: i64) -> Script {
    let insert =
        "INSERT INTO increment SELECT ?, id, value, randomblob(40) FROM counter WHERE id = ?";
    create_script(&[(ADD_ONE, params![counter_id]), (insert, params![key, counter_id])])
}

impl Workload for Counters {
    fn prepare_volume(&self, context: &Context, volume: &str) -> anyhow::Result<()> {
        open_new_replica(context, volume)?.execute(SCHEMA, &[], &WriteOptions::default())?;
        Ok(())
    }

    fn run_step(&self, device: &mut Device) -> Result<()> {
        if device.random.random_bool(0.25) {
            return self.check_read(&device.driver.replica, &mut device.random);
        }
        let options = device.draw_sql_options();
        let (counter_id, key) = (device.random.random_range(0..COUNTER_COUNT), generate_key());
        device.submissions.add_write(key, WriteTarget::Counter(counter_id));
        let is_interactive = options.mode != Some(WriteMode::Script);
        match device.random.random_range(0..4) {
            0 => increment_from_screen(device, counter_id, key, options),
            1 if is_interactive => {
                let write =
                    device.driver.replica.begin_write(&options).and_then(|mut transaction| {
                        increment_in_transaction(&mut transaction, counter_id, key)?;
                        transaction.submit()
                    });
                device.track_write(Some(key), write)
            }
            2 if is_interactive && !device.driver.replica.get_status().is_offline => {
                increment_with_reruns(device, counter_id, key, options)
            }
            _ => device.start_script(&create_sql_increment(counter_id, key), options),
        }
    }

    /// Compares pages of the table and of the index, which differ if a read mixes snapshots.
    fn check_read(&self, replica: &Replica, _: &mut StdRng) -> Result<()> {
        let rows = replica.query(READ_LAST_VALUES, &[])?.rows.rows;
        if rows.len() as i64 != COUNTER_COUNT || rows.iter().any(|row| row[0] != row[1]) {
            bail!(Corrupt, "the values and the last increments are {rows:?}");
        }
        Ok(())
    }

    fn get_read_sql(&self) -> Option<&'static str> {
        Some(READ_LAST_VALUES)
    }

    fn permits_force(&self, script: &Script) -> bool {
        script.statements.first().is_some_and(|statement| statement.sql == ADD_ONE)
    }

    fn check_volume(&self, context: &Context, volume: &str) -> anyhow::Result<Vec<i64>> {
        let snapshot = FinalSnapshot::open_head(context, volume)?;
        let rows = snapshot
            .query_integers("SELECT key, counter_id, value FROM increment ORDER BY 2, 3, 1")?;
        let mut values = HashMap::new();
        for &[key, counter_id, value] in &rows {
            let expected = values.insert(counter_id, value).unwrap_or(0) + 1;
            ensure!(
                value == expected,
                "the write with key {key} set counter {counter_id} to {value}, expected {expected}"
            );
        }
        for [id, value] in snapshot.query_integers("SELECT id, value FROM counter")? {
            let expected = values.get(&id).copied().unwrap_or(0);
            ensure!(value == expected, "counter {id} is {value} after {expected} increments");
        }
        Ok(rows.iter().map(|[key, ..]| *key).collect())
    }
}
