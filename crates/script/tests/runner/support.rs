//! A server and offline devices, reduced to their use of the runner.

use lazypage_core::script::{Conflict, ReadToken, RowidUsage, Rows, Script, Statement, Value};
use lazypage_core::{ErrorKind, PageSize, Result};
use lazypage_script::{
    Connection, ConnectionOptions, Execution, MemorySource, RunMode, RunOptions, Sandbox,
    split_statements,
};

pub fn create_script(sql: &str) -> Script {
    Script {
        statements: split_statements(sql).into_iter().map(Statement::new).collect(),
        ..Script::default()
    }
}

/// Formats rows as `1|'a';2|NULL`.
pub fn format_rows(rows: &Rows) -> String {
    let format_row =
        |row: &Vec<Value>| row.iter().map(Value::to_string).collect::<Vec<_>>().join("|");
    rows.rows.iter().map(format_row).collect::<Vec<_>>().join(";")
}

#[track_caller]
pub fn expect_conflict<T: std::fmt::Debug>(result: Result<T>) -> Conflict {
    let error = result.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
    *error.conflict.unwrap()
}

/// A connection that publishes its changes to its own volume.
pub struct Volume {
    pub source: MemorySource,
    pub connection: Connection<MemorySource>,
}

impl Volume {
    pub fn open(source: MemorySource, sandbox: Option<Sandbox>) -> Self {
        let options = ConnectionOptions { sandbox, ..ConnectionOptions::default() };
        Self { connection: Connection::open(source.clone(), &options).unwrap(), source }
    }

    /// Creates an unsandboxed volume by running `sql`.
    pub fn create(sql: &str) -> Self {
        let mut volume = Self::open(MemorySource::new(PageSize::default(), &[]), None);
        volume.query(sql);
        volume
    }

    /// Creates a volume with a sandboxed connection, as the executor has.
    pub fn create_server(sql: &str) -> Self {
        Self::open(Self::create(sql).source, Some(Sandbox::default()))
    }

    pub fn publish_changes(&mut self, execution: &Execution) {
        if let Some(changes) = &execution.changes {
            self.connection.confirm_changes(self.source.apply_pages(changes).unwrap());
        }
    }

    pub fn run_script(&mut self, script: &Script, options: &RunOptions) -> Result<Execution> {
        let execution = self.connection.run_script(script, options)?;
        self.publish_changes(&execution);
        Ok(execution)
    }

    pub fn run_sql(&mut self, sql: &str) -> Result<Execution> {
        self.run_script(&create_script(sql), &RunOptions::default())
    }

    #[track_caller]
    pub fn query(&mut self, sql: &str) -> String {
        format_rows(&self.run_sql(sql).unwrap().rows)
    }

    /// Executes the uploaded form of `script`, and explains a conflict as the device would.
    pub fn submit_script(&mut self, script: &Script) -> Result<Execution> {
        let uploaded =
            postcard::from_bytes(&postcard::to_stdvec(&script.to_wire()).unwrap()).unwrap();
        self.run_script(&uploaded, &RunMode::Verify.into())
            .map_err(|error| script.explain_conflict(error))
    }

    pub fn create_device(&self) -> Device {
        Device { volume: Self::open(self.source.fork_volume(), None), outbox: Vec::new() }
    }
}

/// An offline device whose reads include its queued writes.
pub struct Device {
    pub volume: Volume,
    pub outbox: Vec<Script>,
}

impl Device {
    pub fn run_script(&mut self, script: &Script, mode: RunMode) -> Result<Execution> {
        let provisional_rowids = RowidUsage::collect(&self.outbox);
        let options = RunOptions {
            mode,
            provisional_rowids,
            create_read_token: true,
            ..RunOptions::default()
        };
        let execution = self.volume.run_script(script, &options)?;
        self.outbox.extend(execution.script.clone());
        for script in &mut self.outbox {
            script.pin_rowids(&execution.observed_rowids);
        }
        Ok(execution)
    }

    #[track_caller]
    pub fn queue_write(&mut self, sql: &str, mode: RunMode) -> String {
        format_rows(&self.run_script(&create_script(sql), mode).unwrap().rows)
    }

    #[track_caller]
    pub fn read_rows(&mut self, sql: &str) -> (String, ReadToken) {
        let execution = self.run_script(&create_script(sql), RunMode::Plain).unwrap();
        (format_rows(&execution.rows), execution.read_token.unwrap())
    }

    pub fn upload_outbox(&self, server: &mut Volume) -> Vec<Result<Execution>> {
        self.outbox.iter().map(|script| server.submit_script(script)).collect()
    }
}
