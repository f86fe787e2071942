//! One process of a device's application: its calls into the client library.

use std::sync::Arc;
use std::time::Duration;

use crate::link::Link;
use lazypage_client::{
    Client, EarlyRows, Error, ErrorKind, Outcome, PendingWrite, Platform, QueryResult, ReadOptions,
    Result, Script, SnapshotInfo, Statement, SystemPlatform, TransactionId, Value, WriteMode,
    WriteOptions, WriteResult, WriteStatus,
};
use lazypage_core::bail;
use lazypage_history::read_clock;

use super::Device;
use crate::driver::{DeviceDriver, DriverOptions, SimulatedStore, StoreImage};
use crate::faults::messages::DeviceTransport;
use crate::options::Mode;
use crate::transaction::DrawnTransaction;
use crate::workload::TransactionKind;

const FIRST_BACKOFF_MS: u32 = 100;

/// How a transaction is started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Without the network.
    Queue,
    /// Sent at once, without waiting for the outcome.
    Submit,
    /// Run again by the library until it commits, with a reservation if need be.
    Retry,
}

/// A blocking call.
pub enum Call {
    /// Serves all wakes below `wake_count`, and a `read` that waits for it, with its step index.
    Sync { wake_count: usize, read: Option<(usize, Arc<DrawnTransaction>)> },
    Run {
        step_index: usize,
        transaction: Arc<DrawnTransaction>,
        method: Method,
        transaction_id: Option<TransactionId>,
    },
    /// Waits for the outcome of a write. `handle` is absent after a restart.
    Wait { step_index: usize, transaction_id: TransactionId, handle: Option<Arc<PendingWrite>> },
}

/// The result of a [`Call`].
pub enum Reply {
    /// The sync or read has finished, or the write is acknowledged.
    Finished {
        attempt_count: u32,
    },
    /// The sync has finished, and its read has this result.
    SyncedAndRead(Result<()>),
    /// The write is in the outbox.
    Submitted {
        transaction_id: TransactionId,
        handle: Option<Arc<PendingWrite>>,
    },
    /// The write is neither in the outbox nor known to the cluster.
    Missing,
    /// The write was not applied, and is no longer in the outbox.
    Refused(Error),
    Failed(Error),
}

impl Reply {
    /// Returns whether the same call may succeed later.
    pub fn is_transient_failure(&self) -> bool {
        matches!(self, Self::Failed(error) if error.kind.is_transient())
    }
}

/// The system's clocks, with the wall clock off by `offset_ms`.
struct SkewedPlatform {
    system: SystemPlatform,
    offset_ms: i64,
}

impl Platform for SkewedPlatform {
    fn get_unix_time_ms(&self) -> u64 {
        self.system.get_unix_time_ms().saturating_add_signed(self.offset_ms)
    }

    fn get_monotonic_time(&self) -> Duration {
        self.system.get_monotonic_time()
    }

    fn generate_random_bytes(&self) -> [u8; 16] {
        self.system.generate_random_bytes()
    }
}

/// What a process starts from.
#[derive(Default)]
pub struct ProcessStart {
    pub image: StoreImage,
    /// The replica's name in the history, if it is not the device's own replica.
    pub copy_name: Option<String>,
    /// Whether `image` is a backup, which may lack later writes.
    pub is_restored: bool,
    pub clock_offset_ms: i64,
}

/// An open replica with its transport and store.
pub struct Process {
    pub client: Client,
    pub driver: DeviceDriver,
    transport: Arc<DeviceTransport>,
    pub mode: WriteMode,
    max_backoff_ms: Option<u32>,
}

/// Runs the statements of `transaction` one by one, after their delays if `has_delays`.
fn run_statements<T>(
    transaction: &DrawnTransaction,
    has_delays: bool,
    mut run_statement: impl FnMut(&Statement, &[(String, Value)]) -> Result<T>,
) -> Result<()> {
    for (statement, delay_ms) in transaction.script.statements.iter().zip(&transaction.delays_ms) {
        if has_delays {
            std::thread::sleep(Duration::from_millis(*delay_ms));
        }
        run_statement(statement, &transaction.script.parameters)?;
    }
    Ok(())
}

impl Process {
    /// Opens the replica of `device` offline.
    pub fn open_process(device: &Device, link: &Link, start: ProcessStart) -> anyhow::Result<Self> {
        let environment = &device.environment;
        let transport = environment.create_transport(link, device.get_plan())?;
        let transport = Arc::new(DeviceTransport::new(transport, device.calls.clone()));
        let platform =
            SkewedPlatform { system: SystemPlatform::default(), offset_ms: start.clock_offset_ms };
        let mut client =
            Client::with_platform(transport.clone(), &device.token, Arc::new(platform));
        client = client.with_read_prediction(!environment.options.variations.no_read_prediction);
        if environment.options.variations.pages_first {
            client = client.with_early_rows(EarlyRows::Never);
        }
        let options = DriverOptions {
            volume: &device.format_volume_name(),
            name: start.copy_name.as_ref().unwrap_or(&device.name),
            store: SimulatedStore::from_image(start.image, device.has_faults),
            directory: device.replica_directory.as_deref(),
            is_restored: start.is_restored,
            cache_bytes: None,
        };
        let driver = DeviceDriver::open_replica(&client, &environment.recorder, options)?;
        driver.replica.set_offline(true);
        driver.record_snapshot();
        let mode = match environment.options.get_group_mode(&device.get_group().name) {
            Mode::Strict => WriteMode::Strict,
            Mode::Checked => WriteMode::Checked,
            Mode::Script => WriteMode::Script,
        };
        let max_backoff_ms = environment.options.variations.max_backoff_ms;
        Ok(Self { max_backoff_ms, client, driver, transport, mode })
    }

    /// Syncs the replica, and returns its snapshot.
    pub fn sync_replica(&self) -> Result<SnapshotInfo> {
        self.sync_for_read(None)
    }

    fn sync_for_read(&self, read: Option<&DrawnTransaction>) -> Result<SnapshotInfo> {
        self.driver.sync_replica(read.map(|read| read.script.clone()).as_slice())
    }

    fn sync_and_read(&self, read: &DrawnTransaction) -> Result<Reply> {
        let start = read_clock();
        let (report, result) =
            self.driver.replica.sync_and_query(&read.script, ReadOptions::default())?;
        self.driver.history.record_sync(start, &report.snapshot);
        Ok(Reply::SyncedAndRead(result.and_then(|result| self.verify_rows(read, result))))
    }

    /// If a history is recorded, runs `read` again on its pages, which the checker verifies. So the
    /// check also covers rows that the server has computed.
    fn verify_rows(&self, read: &DrawnTransaction, result: QueryResult) -> Result<()> {
        let view = result.view;
        if !self.driver.history.is_enabled()
            || view.included_write_count + view.missing_write_count > 0
        {
            return Ok(());
        }
        let (mut open, mut expected) =
            (self.driver.replica.begin_read(ReadOptions::default())?, Vec::new());
        if open.get_view() != view {
            return Ok(());
        }
        run_statements(read, false, |statement, parameters| {
            open.run_statement(statement, parameters).map(|it| expected.push(it.rows))
        })?;
        let actual = result.earlier_rows.into_iter().chain([result.rows]).map(|it| it.rows);
        let actual = Vec::from_iter(actual);
        if actual != expected {
            let lsn = view.snapshot.id.lsn;
            bail!(
                Corrupt,
                "snapshot {lsn} has the rows {expected:?}; the read returned {actual:?}"
            );
        }
        Ok(())
    }

    fn convert_result(&self, result: WriteResult) -> Reply {
        let finished = Reply::Finished { attempt_count: result.attempt_count };
        let Some(transaction_id) = result.transaction_id else { return finished };
        match result.status {
            WriteStatus::Queued => {
                self.driver.history.record_queued(transaction_id);
                return Reply::Submitted { transaction_id, handle: None };
            }
            WriteStatus::Committed(snapshot) => {
                self.driver.history.record_applied(transaction_id, Some(snapshot.lsn))
            }
            _ => self.driver.history.record_applied(transaction_id, None),
        }
        finished
    }

    /// Returns whether the process has been killed.
    pub fn has_crashed(&self) -> bool {
        self.driver.store.has_crashed()
    }

    /// Returns whether the process may use the network.
    pub fn is_online(&self) -> bool {
        self.transport.is_online()
    }

    /// Going offline closes the connection and fails the blocked calls.
    pub fn set_online(&self, is_online: bool) {
        match (self.is_online(), is_online) {
            (false, true) => {
                self.transport.set_online(true);
                self.driver.replica.set_offline(false);
            }
            (true, false) => {
                // In this order, the replica does not wait for pages on a link that is down.
                self.transport.set_online(false);
                self.driver.replica.set_offline(true);
            }
            _ => {}
        }
    }

    /// Executes `call`, and blocks until it has a result.
    pub fn execute_call(&self, call: &Call) -> Reply {
        let result = match call {
            Call::Sync { read: Some((_, read)), .. } if !read.has_delays() => {
                self.sync_and_read(read)
            }
            Call::Sync { read, .. } => self
                .sync_for_read(read.as_ref().map(|it| &*it.1))
                .map(|_| Reply::Finished { attempt_count: 1 }),
            Call::Run { transaction, .. } if transaction.kind == TransactionKind::Read => {
                self.run_read(transaction, true).map(|()| Reply::Finished { attempt_count: 1 })
            }
            Call::Run { transaction, method, transaction_id, .. } => {
                self.run_write(transaction, *method, *transaction_id)
            }
            Call::Wait { transaction_id, handle, .. } => {
                self.wait_for_write(*transaction_id, handle)
            }
        };
        if let (Call::Wait { transaction_id, .. }, Ok(Reply::Refused(_))) = (call, &result) {
            self.driver.history.record_refused(*transaction_id);
        }
        self.driver.record_snapshot();
        result.unwrap_or_else(Reply::Failed)
    }

    /// Runs a read as one script, or statement by statement if the workload gives it delays.
    pub fn run_read(&self, transaction: &DrawnTransaction, has_delays: bool) -> Result<()> {
        if !transaction.has_delays() {
            let result =
                self.driver.replica.query_script(&transaction.script, ReadOptions::default())?;
            return self.verify_rows(transaction, result);
        }
        let mut open = self.driver.replica.begin_read(ReadOptions::default())?;
        run_statements(transaction, has_delays, |it, parameters| {
            open.run_statement(it, parameters)
        })?;
        open.finish().map(drop)
    }

    fn run_write(
        &self,
        transaction: &DrawnTransaction,
        method: Method,
        transaction_id: Option<TransactionId>,
    ) -> Result<Reply> {
        let options = WriteOptions {
            mode: Some(self.mode),
            transaction_id,
            // A skipped script must not block the later ones.
            requires_earlier_writes: self.mode == WriteMode::Checked,
            ..WriteOptions::default()
        };
        let pending = if transaction.has_delays() && self.mode != WriteMode::Script {
            let mut open = self.driver.replica.begin_write(&options)?;
            run_statements(transaction, true, |it, parameters| open.run_statement(it, parameters))?;
            open.submit()?
        } else {
            // A script is never open on the device, so its delays come first.
            run_statements(transaction, transaction.has_delays(), |_, _| Ok(()))?;
            match method {
                Method::Queue => self.driver.replica.queue_script(&transaction.script, &options)?,
                Method::Submit => {
                    self.driver.replica.submit_script(&transaction.script, &options)?
                }
                Method::Retry => return self.run_with_retry(transaction, options),
            }
        };
        Ok(match self.convert_result(pending.get_local_result()) {
            Reply::Submitted { transaction_id, .. } => {
                Reply::Submitted { transaction_id, handle: Some(Arc::new(pending)) }
            }
            reply => reply,
        })
    }

    fn run_with_retry(
        &self,
        transaction: &DrawnTransaction,
        options: WriteOptions,
    ) -> Result<Reply> {
        let script = &transaction.script;
        let result = match self.max_backoff_ms.filter(|_| self.mode == WriteMode::Strict) {
            Some(max_backoff_ms) => self.execute_with_backoff(script, &options, max_backoff_ms),
            None => {
                self.driver.replica.execute_script(script, &WriteOptions { retry: true, ..options })
            }
        };
        // `wait_for_write` looks up what became of such a write.
        let is_undecided = |error: &Error| {
            error.kind.is_transient()
                || matches!(error.kind, ErrorKind::Blocked | ErrorKind::SnapshotExpired)
        };
        result.map(|it| self.convert_result(it)).or_else(|error| {
            match error.transaction_id.filter(|_| is_undecided(&error)) {
                Some(transaction_id) => Ok(Reply::Submitted { transaction_id, handle: None }),
                None => Err(error),
            }
        })
    }

    fn execute_with_backoff(
        &self,
        script: &Script,
        options: &WriteOptions,
        max_backoff_ms: u32,
    ) -> Result<WriteResult> {
        let mut bound_ms = FIRST_BACKOFF_MS.min(max_backoff_ms);
        loop {
            match self.driver.replica.execute_script(script, options) {
                Err(error) if error.kind == ErrorKind::StaleSnapshot => {}
                result => return result,
            }
            std::thread::sleep(Duration::from_millis(rand::random_range(0..=bound_ms).into()));
            bound_ms = bound_ms.saturating_mul(2).min(max_backoff_ms);
            self.sync_replica()?;
        }
    }

    fn wait_for_write(
        &self,
        id: TransactionId,
        handle: &Option<Arc<PendingWrite>>,
    ) -> Result<Reply> {
        let handle = handle.clone().or_else(|| self.driver.replica.watch_write(id).map(Arc::new));
        let Some(handle) = handle else {
            return Ok(match self.driver.replica.find_outcome(id)? {
                Some(Outcome::Refused(error)) => Reply::Refused(error),
                Some(_) => Reply::Finished { attempt_count: 1 },
                None => Reply::Missing,
            });
        };
        // Only a second call shows whether an error is the write's outcome or the network's.
        let result = match handle.wait() {
            Err(error) if !handle.is_decided() => return Err(error),
            Err(_) => handle.wait(),
            result => result,
        };
        result.map(|it| self.convert_result(it)).or_else(|error| {
            let is_in_outbox = self.driver.replica.watch_write(id).is_some();
            match is_in_outbox.then(|| self.driver.replica.discard_write(id)) {
                // A discard that a crash interrupts may be durable, so the refusal is kept.
                Some(Err(discard_error)) if !self.has_crashed() => return Err(discard_error),
                _ => {}
            }
            Ok(Reply::Refused(error))
        })
    }
}
