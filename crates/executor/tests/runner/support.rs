//! A server and offline devices, reduced to their use of the runner.

use std::cell::Cell;

use lazypage_core::script::{
    Conflict, KeyHistory, ReadToken, RowidAllocator, Rows, Script, Statement, Value,
};
use lazypage_core::{ErrorKind, Lsn, PageSize, Result};
use lazypage_executor::{
    Connection, ConnectionOptions, Execution, MemorySource, RunMode, RunOptions, Sandbox,
    split_statements,
};

/// 2027-01-15.
pub const TIME_MS: u64 = 1_800_000_000_000;

pub fn create_script(sql: &str) -> Script {
    Script {
        statements: split_statements(sql).into_iter().map(Statement::new).collect(),
        time_ms: TIME_MS,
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
    pub history: KeyHistory,
    lsn: Lsn,
    next_slot: Cell<u32>,
}

impl Volume {
    pub fn open(source: MemorySource, sandbox: Option<Sandbox>) -> Self {
        let options = ConnectionOptions { sandbox, ..ConnectionOptions::default() };
        let connection = Connection::open(source.clone(), &options).unwrap();
        Self { connection, source, history: KeyHistory::default(), lsn: 0, next_slot: Cell::new(0) }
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
            self.lsn += 1;
            self.history.apply_commit(self.lsn, execution.keys.clone());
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
        self.submit_script_from(script, 0)
    }

    /// `base_lsn` is the snapshot that `script` was recorded on.
    fn submit_script_from(&mut self, script: &Script, base_lsn: Lsn) -> Result<Execution> {
        let row_fates = self.history.find_fates(base_lsn);
        let uploaded =
            postcard::from_bytes(&postcard::to_stdvec(&script.to_wire()).unwrap()).unwrap();
        self.run_script(&uploaded, &RunOptions { row_fates, ..RunMode::Verify.into() })
            .map_err(|error| script.explain_conflict(error))
    }

    pub fn create_device(&self) -> Device {
        Device {
            volume: Self::open(self.source.fork_volume(), None),
            outbox: Vec::new(),
            allocator: RowidAllocator::new(self.next_slot.replace(self.next_slot.get() + 1)),
            base_lsn: self.lsn,
        }
    }
}

/// An offline device whose reads include its queued writes.
pub struct Device {
    pub volume: Volume,
    pub outbox: Vec<Script>,
    pub allocator: RowidAllocator,
    base_lsn: Lsn,
}

impl Device {
    pub fn run_script(&mut self, script: &Script, mode: RunMode) -> Result<Execution> {
        let options = RunOptions {
            mode,
            rowid_allocator: Some(self.allocator.clone()),
            create_read_token: true,
            ..RunOptions::default()
        };
        let execution = self.volume.run_script(script, &options)?;
        self.outbox.extend(execution.script.clone());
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
        self.outbox.iter().map(|script| server.submit_script_from(script, self.base_lsn)).collect()
    }

    /// Uploads the outbox, of which every write must commit.
    #[track_caller]
    pub fn commit_outbox(&self, server: &mut Volume) {
        for result in self.upload_outbox(server) {
            result.unwrap();
        }
    }

    /// Returns whether the write at `index` depends on the one at `earlier_index`.
    pub fn has_dependency(&self, index: usize, earlier_index: usize) -> bool {
        self.outbox[index].write_set.depends_on(&self.outbox[earlier_index].write_set)
    }
}
