//! What the SQL workloads share: starting a write, and reading the final snapshot.

use anyhow::ensure;
use lazypage_client::{
    Replica, Result, Rows, Script, Statement, Value, WriteMode, WriteOptions, WriteResult,
};
use rand::{Rng, seq::IndexedRandom};

use crate::stress::{
    device::{Device, open_new_replica},
    ledger::find_key,
    run::Context,
};

const LIBRARY_RETRY_PROBABILITY: f64 = 0.1;

/// Returns the first value of `rows`, if it is an integer.
pub fn read_scalar(rows: &Rows) -> Option<i64> {
    match rows.rows.first()?.first()? {
        Value::Integer(value) => Some(*value),
        _ => None,
    }
}

pub fn create_script(statements: &[(&str, &[Value])]) -> Script {
    let create_statement = |(sql, parameters): &(&str, &[Value])| Statement {
        parameters: parameters.to_vec(),
        ..Statement::new(*sql)
    };
    Script { statements: statements.iter().map(create_statement).collect(), ..Script::default() }
}

impl Device<'_> {
    /// Returns options with a random mode.
    pub fn draw_sql_options(&mut self) -> WriteOptions {
        let modes = [WriteMode::Strict, WriteMode::Checked, WriteMode::Script];
        let mode = *modes.choose(&mut self.random).expect("there are modes");
        self.context.increment_count(format!("{mode:?}_writes").to_lowercase());
        let requires_earlier_writes = self.random.random_bool(0.3);
        WriteOptions { requires_earlier_writes, ..self.draw_write_options().with_mode(mode) }
    }

    /// Queues or submits `script`, or has the library retry it until it commits.
    pub fn start_script(&mut self, script: &Script, options: WriteOptions) -> Result<()> {
        let write = if self.driver.replica.get_status().is_offline {
            self.driver.replica.queue_script(script, &options)
        } else if self.random.random_bool(LIBRARY_RETRY_PROBABILITY) {
            return self.execute_script(script, &WriteOptions { retry: true, ..options });
        } else {
            self.driver.replica.submit_script(script, &options)
        };
        self.track_write(find_key(script), write)
    }

    /// Runs `script` to its outcome. After an error, the outbox has the write if it is undecided.
    pub fn execute_script(&mut self, script: &Script, options: &WriteOptions) -> Result<()> {
        self.report_result(find_key(script), self.driver.replica.execute_script(script, options))
    }

    /// Records the `result` of a call that has waited for the outcome of the write with `key`.
    pub fn report_result(&self, key: Option<i64>, result: Result<WriteResult>) -> Result<()> {
        match &result {
            Ok(result) => self.report_success(key, result),
            Err(error) if error.transaction_id.is_none() => self.ledger.record_refused(key),
            Err(_) => {}
        }
        result.map(drop)
    }
}

/// The head of a volume, as a new replica and as an exported file in plain SQLite.
pub struct FinalSnapshot {
    replica: Replica,
    connection: rusqlite::Connection,
    _directory: tempfile::TempDir,
}

impl FinalSnapshot {
    /// Opens the head of `volume`, and checks its integrity.
    pub fn open_head(context: &Context, volume: &str) -> anyhow::Result<Self> {
        let (replica, directory) = (open_new_replica(context, volume)?, tempfile::tempdir()?);
        let lsn = replica.get_status().snapshot.map(|snapshot| snapshot.id.lsn);
        let path = directory.path().join("head.db");
        context.create_client()?.get_admin().export_file(volume, lsn, &path, drop)?;
        let connection = rusqlite::Connection::open(path)?;
        let snapshot = Self { replica, connection, _directory: directory };
        let sql = "SELECT count(*) FROM pragma_integrity_check WHERE integrity_check != 'ok'";
        let [[error_count]] = snapshot.query_integers(sql)?[..] else { unreachable!() };
        ensure!(error_count == 0, "integrity_check found {error_count} errors");
        Ok(snapshot)
    }

    /// Returns the rows of `sql`, which must be the same in the replica and in the file.
    pub fn query_integers<const N: usize>(&self, sql: &str) -> anyhow::Result<Vec<[i64; N]>> {
        let read_row = |row: &rusqlite::Row| {
            let mut values = [0; N];
            for (index, value) in values.iter_mut().enumerate() {
                *value = row.get(index)?;
            }
            Ok(values)
        };
        let rows: Vec<_> =
            self.connection.prepare(sql)?.query_map([], read_row)?.collect::<Result<_, _>>()?;
        let expected = rows.iter().map(|row| row.map(Value::Integer).to_vec());
        let is_equal = self.replica.query(sql, &[])?.rows.rows.into_iter().eq(expected);
        ensure!(is_equal, "a new replica and the exported file differ in {sql:?}");
        Ok(rows)
    }
}
