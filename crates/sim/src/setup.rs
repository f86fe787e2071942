//! The untimed setup of a run: builds and imports the databases, and commits their backlogs.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::executor::block_on_stream;
use lazypage_client::admin::Admin;
use lazypage_core::transport::{CallOptions, Transport};
use lazypage_core::wire::{
    Envelope, Exchange, Frame, Operation, Request, VolumeRef, Write, WriteBody, WriteRef,
};
use lazypage_core::{Lsn, Outcome, TransactionId, limits};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::database::{
    Variables, compute_content_key, generate_database, open_database, read_constants,
};
use crate::plan::Plan;
use crate::random::create_stream;
use crate::results::CommitCounts;
use crate::transaction::{DrawnTransaction, EmptyResult, TransactionSource};

/// How long an untimed phase waits for the cluster to make progress.
pub const UNTIMED_TIMEOUT: Duration = Duration::from_secs(180);
/// Smaller databases are generated in parallel in under a minute, and would only fill the disk.
const MIN_CACHED_ROW_COUNT: u64 = 1_000_000;
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A backlog that is skipped this often in a row will never be complete.
const MAX_CONSECUTIVE_SKIP_COUNT: u64 = 10_000;

/// The databases of a run. With `--reuse-databases`, a run with no violation saves this.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// Identifies the generated content of all databases.
    pub content_key: String,
    /// Makes the volume names unique in the cluster.
    pub volume_prefix: String,
    /// The number of earlier runs on these databases. Each run has other random streams.
    pub run_index: u64,
    /// By database index.
    pub constants: BTreeMap<usize, Variables>,
    /// All commits since the import.
    pub commit_counts: CommitCounts,
}

impl Catalog {
    /// Returns the name of the volume of database `database_index`.
    pub fn format_volume_name(&self, plan: &Plan, database_index: usize) -> String {
        format!("{}{}", self.volume_prefix, plan.format_database_name(database_index))
    }

    /// Returns the seed of this run's transactions, links and schedules.
    pub fn get_seed(&self, plan: &Plan) -> u64 {
        plan.workload.seed.wrapping_add(self.run_index << 32)
    }
}

/// An administrator's connection, without an emulated link.
#[derive(Clone)]
pub struct AdminConnection {
    pub transport: Arc<dyn Transport>,
    pub token: String,
}

impl AdminConnection {
    /// Returns the library's handle, with `timeout`.
    pub fn create_admin(&self, timeout: Duration) -> Admin {
        Admin::new(self.transport.clone(), self.token.clone(), timeout)
    }
}

/// What the setup and the check of one database need.
pub struct DatabaseContext<'a> {
    pub plan: &'a Plan,
    pub catalog: &'a Catalog,
    pub connection: &'a AdminConnection,
    pub scratch_directory: &'a Path,
    pub database_index: usize,
}

impl DatabaseContext<'_> {
    /// Returns the name of the database's volume.
    pub fn format_volume_name(&self) -> String {
        self.catalog.format_volume_name(self.plan, self.database_index)
    }

    /// Builds the database, or takes it from `cache_directory`, imports it and returns its constants.
    pub fn import_database(&self, cache_directory: Option<&Path>) -> Result<Variables> {
        let (plan, index) = (self.plan, self.database_index);
        let cache_directory =
            cache_directory.filter(|_| plan.databases[index].row_count >= MIN_CACHED_ROW_COUNT);
        let directory = tempfile::tempdir_in(cache_directory.unwrap_or(self.scratch_directory))?;
        let path: PathBuf = match &plan.get_database_group(index).file {
            Some(file) => file.clone(),
            None => {
                let new_path = directory.path().join("generated.sqlite");
                let file_name = format!("{}.sqlite", compute_content_key(plan, index));
                let path = cache_directory.unwrap_or(directory.path()).join(file_name);
                if !path.exists() {
                    generate_database(plan, index, &new_path)?;
                    fs::rename(&new_path, &path)?;
                }
                path
            }
        };
        let constants = read_constants(&open_database(&path)?, plan.get_schema(index))?;
        let admin = self.connection.create_admin(UNTIMED_TIMEOUT);
        admin.import_file(&path, &self.format_volume_name(), |_| {})?;
        Ok(constants)
    }

    /// Commits the backlog transactions `first_index..end_index`, one commit each and in order.
    /// Whatever the run's mode, they are sent as scripts, a full exchange at a time.
    pub fn commit_backlog(&self, first_index: u64, end_index: u64) -> Result<CommitCounts> {
        let (plan, index) = (self.plan, self.database_index);
        let mut counts = CommitCounts::default();
        let step = plan.get_database_group(index).backlog.as_ref();
        let Some(step) = step.filter(|_| first_index < end_index) else { return Ok(counts) };
        let (seed, name) = (self.catalog.get_seed(plan), plan.format_database_name(index));
        let random = &mut create_stream(seed, "backlog", &name, first_index);
        let admin = self.connection.create_admin(UNTIMED_TIMEOUT);
        let mut lsn = admin.get_volume_info(&self.format_volume_name())?.head.id.lsn;
        let (mut remaining_count, mut consecutive_skip_count) = (end_index - first_index, 0);
        while remaining_count > 0 {
            let draw_transaction = |_| {
                let (schema, constants) = (plan.get_schema(index), &self.catalog.constants[&index]);
                let device_index = random.random_range(0..1 << 31);
                TransactionSource { schema, constants, device_index }
                    .draw_transaction(step, 0.0, random)
            };
            let batch_size = remaining_count.min(limits::MAX_WRITES_PER_EXCHANGE as u64);
            let batch: Vec<_> = (0..batch_size).map(draw_transaction).collect::<Result<_>>()?;
            for (transaction, outcome) in batch.iter().zip(self.send_batch(&batch, lsn)?) {
                match outcome {
                    Outcome::Refused(error) => {
                        let is_skip = transaction.classify_conflict(&error) == EmptyResult::Skip;
                        ensure!(
                            is_skip,
                            "backlog transaction {} failed: {error}",
                            transaction.name
                        );
                        consecutive_skip_count += 1;
                        continue;
                    }
                    Outcome::Committed { snapshot, .. } => lsn = snapshot.lsn,
                    Outcome::Unchanged { .. } => {}
                }
                counts.add_commits(index, &transaction.name, 1);
                (remaining_count, consecutive_skip_count) = (remaining_count - 1, 0);
            }
            ensure!(
                consecutive_skip_count < MAX_CONSECUTIVE_SKIP_COUNT,
                "{step} is always skipped"
            );
        }
        Ok(counts)
    }

    /// Returns the outcome of each transaction. `lsn` is a snapshot before all of them.
    fn send_batch(&self, batch: &[DrawnTransaction], lsn: Lsn) -> Result<Vec<Outcome>> {
        let create_write = |transaction: &DrawnTransaction| Write {
            reference: WriteRef {
                id: TransactionId(rand::random()),
                created_lsn: Some(lsn),
                is_supplied: false,
            },
            digest: transaction.script.compute_digest(),
            after: None,
            requires: Vec::new(),
            body: WriteBody::Script(transaction.script.clone().into()),
        };
        let writes: Vec<Write> = batch.iter().map(create_write).collect();
        let volume = VolumeRef { name: self.format_volume_name(), id: None };
        let mut outcomes = Vec::new();
        let mut deadline = Instant::now() + UNTIMED_TIMEOUT;
        while outcomes.len() < writes.len() {
            let exchange =
                Exchange { writes: writes[outcomes.len()..].to_vec(), ..Exchange::default() };
            let request = Request::Volume {
                volume: volume.clone(),
                operation: Operation::Exchange(exchange),
            };
            let envelope = Envelope { token: self.connection.token.clone(), request };
            let options = CallOptions { timeout: UNTIMED_TIMEOUT, is_bulk: true };
            for frame in block_on_stream(self.connection.transport.start_call(envelope, options)) {
                let next_id = writes.get(outcomes.len()).map(|write| write.reference.id);
                match frame {
                    Ok(Frame::Outcome { id, outcome }) if Some(id) == next_id => {
                        outcomes.push(outcome);
                        deadline = Instant::now() + UNTIMED_TIMEOUT;
                    }
                    Ok(Frame::Undecided { error, .. }) | Err(error) => {
                        ensure!(error.kind.is_transient() && Instant::now() < deadline, error);
                        std::thread::sleep(RETRY_DELAY);
                        break;
                    }
                    Ok(frame) => bail!("unexpected frame in the reply to a backlog: {frame:?}"),
                }
            }
        }
        Ok(outcomes)
    }

    /// Asks for garbage collection of the database, and waits for it.
    pub fn collect_garbage(&self) -> Result<()> {
        let admin = self.connection.create_admin(UNTIMED_TIMEOUT);
        admin.collect_garbage(&self.format_volume_name()).map(drop).context("garbage collection")
    }
}
