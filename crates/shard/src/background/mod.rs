//! The leader's background work: expiry, flush, compaction, checkpoints, the sweep and warming.
//!
//! The loops run for one term and are cancelled at any await when it ends. That is safe because
//! each step takes effect only through a command that the state machine validates, and objects
//! that a cancelled step leaves behind are swept later.

mod audit;
mod budget;
mod checkpoints;
mod compaction;
mod flush;
mod full_storage;
mod outage;
mod pinning;
mod schedule;
mod shared_step;
mod sweep;
mod warming;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

pub use audit::MissingObjects;
pub use budget::RequestBudget;
pub(crate) use flush::convert_tail;
use lazypage_core::{Error, Result, VolumeId};
use parking_lot::Mutex;
use shared_step::SharedStep;
pub(crate) use sweep::list_layer_objects;
use tokio::{
    runtime::Handle,
    sync::{Notify, watch},
    task::AbortHandle,
    time::{Instant, sleep},
};
pub(crate) use warming::HotPages;

use crate::{
    Shard, ShardStatistics, StorageFault, command::Operation, faults::FaultTracker,
    machine::CheckpointSummary,
};

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A failed step is retried after this many poll intervals.
const RETRY_POLL_COUNT: u32 = 4;
/// While anything may expire, the shard clock is logged at least this often. A change of leader
/// delays expiries by at most this much.
const CLOCK_LOG_INTERVAL_MS: u64 = 10 * 60 * 1000;

/// What the background loops share with each other and with requests.
#[derive(Default)]
pub(crate) struct Background {
    /// The counters of [`ShardStatistics`]; its gauges stay zero.
    pub counters: Mutex<ShardStatistics>,
    /// The last sums over the volumes, with their time and the count of storage changes.
    pub volume_sums: Mutex<Option<(Instant, u64, ShardStatistics)>>,
    /// The size of the log at the last poll.
    pub log_bytes: AtomicU64,
    /// Notified when the tails reach the flush size.
    pub flush_signal: Notify,
    flush_lock: tokio::sync::Mutex<()>,
    checkpoint_lock: tokio::sync::Mutex<()>,
    /// The parts of a requested collection before and after the volume's own compaction.
    requested_flush: SharedStep,
    requested_sweep: SharedStep,
    requested_checkpoint: SharedStep,
    /// By step, in the current term.
    faults: Mutex<BTreeMap<&'static str, FaultTracker>>,
    /// The error message of each volume whose last flush found a base missing or corrupt.
    damaged_volumes: Mutex<BTreeMap<VolumeId, String>>,
    audit: watch::Sender<audit::AuditState>,
    compaction: compaction::CompactionState,
    full_storage: full_storage::FullStorageState,
    /// The newest checkpoint that this replica stored and knows to be committed.
    committed_checkpoint: watch::Sender<Option<Arc<CheckpointSummary>>>,
    retained_objects: Mutex<Arc<sweep::RetainedObjects>>,
    purges: budget::PurgeTracker,
    supervisor: OnceLock<AbortHandle>,
}

impl Shard {
    pub(crate) fn start_background_tasks(&self) {
        let runtime = self.config.background_runtime.clone().unwrap_or_else(Handle::current);
        let shard = self.clone();
        let supervisor = runtime.spawn(async move {
            tokio::select! {
                biased;
                () = shard.supervise_terms() => {}
                () = shard.run_warming_loop() => {}
                () = shard.run_pinning_loop() => {}
            }
        });
        self.background.supervisor.get_or_init(|| supervisor.abort_handle());
    }

    /// Stops the background tasks, which otherwise keep the replica in memory. The host stops the
    /// group.
    pub fn stop_background_tasks(&self) {
        self.background.supervisor.get().inspect(|supervisor| supervisor.abort());
    }

    /// Logs expiries, flushes, compacts the volume, writes a checkpoint and deletes garbage.
    ///
    /// Concurrent calls share every step but their volume's compaction.
    pub async fn collect_garbage_now(&self, volume_id: VolumeId) -> Result<()> {
        self.run_unless_storage_fails(self.collect_volume_garbage(volume_id)).await
    }

    async fn collect_volume_garbage(&self, volume_id: VolumeId) -> Result<()> {
        let flush = async {
            self.propose_in_term(self.get_serving_term()?, Operation::Tick).await?;
            self.flush_intact_tails().await
        };
        self.background.requested_flush.run_step(flush).await?;
        if let Some(message) = self.background.damaged_volumes.lock().get(&volume_id) {
            lazypage_core::bail!(Corrupt, "{message}");
        }
        self.compact_volume(volume_id).await?;
        let sweep = async {
            self.compact_shared_objects().await;
            self.sweep_objects(&*self.write_checkpoint().await?).await
        };
        self.background.requested_sweep.run_step(sweep).await
    }

    /// Returns once a checkpoint of the state at the call, or of a later one, is committed.
    pub(crate) async fn request_checkpoint(&self) -> Result<()> {
        let step = async { self.write_checkpoint().await.map(drop) };
        self.background.requested_checkpoint.run_step(step).await
    }

    /// Starts another sweep by the last committed checkpoint.
    pub(crate) fn repeat_sweep(&self) {
        self.background.committed_checkpoint.send_modify(|_| {});
    }

    /// Stores an object of one byte, which the sweep deletes.
    pub async fn put_probe_object(&self) -> Result<()> {
        let names = self.reserve_names().await?;
        self.layer_store.write_plain_object(vec![0].into(), &names).await?;
        Ok(())
    }

    /// Returns the lasting failures of this replica's use of object storage.
    pub fn list_storage_faults(&self) -> Vec<StorageFault> {
        let describe_fault = |step: &str, error: Error, blocks_readiness| StorageFault {
            step: step.to_owned(),
            message: error.message,
            blocks_readiness,
        };
        if let Err(error) = self.check_fence() {
            return vec![describe_fault("ownership", error, true)];
        }
        let read_fault = self.config.ownership.as_ref().and_then(|it| it.get_read_fault());
        let mut faults =
            Vec::from_iter(read_fault.map(|error| describe_fault("read", error, true)));
        let mut overdue_puts = self.group.get_state_machine().pending_puts.list_overdue_puts();
        overdue_puts.extend(self.config.ownership.iter().flat_map(|it| it.list_overdue_puts()));
        overdue_puts.extend(self.layer_store.find_overdue_put(self.id).map(|it| it.to_path()));
        if let Some(object) = overdue_puts.pop() {
            let error = lazypage_core::error!(
                Unavailable,
                "the put of {object} is being retried or has stalled"
            );
            faults.push(describe_fault("put", error, true));
        }
        for (&step, tracker) in self.background.faults.lock().iter() {
            // A damaged volume, a rebuild that is due or a late sweep leaves the node usable.
            faults.extend(tracker.get_lasting_fault().map(|error| {
                let is_outage = error.kind.is_transient()
                    && !matches!(step, "sweep" | "compaction" | "restore");
                describe_fault(step, error, is_outage)
            }));
        }
        faults
    }

    /// Runs the loops during each term in which this replica serves as leader.
    async fn supervise_terms(&self) {
        let mut status = self.group.watch_status();
        while let Ok(term) = status.wait_for(|status| status.is_serving).await.map(|s| s.term) {
            self.background.log_bytes.store(0, Ordering::Relaxed);
            let loops = async {
                tokio::join!(
                    biased;
                    self.run_audit_loop(),
                    self.run_expiry_loop(term),
                    self.run_flush_loop(),
                    self.run_compaction_loop(term),
                    self.run_checkpoint_loop(term),
                    self.run_sweep_loop(),
                    self.run_restore_loop(),
                    self.run_hot_page_loop(term),
                )
            };
            let term_end = async {
                status.wait_for(|status| !status.is_serving || status.term != term).await.is_ok()
            };
            tokio::select! {
                biased;
                is_open = term_end => if !is_open { return },
                _ = loops => return,
            }
            self.background.faults.lock().clear();
            self.background.damaged_volumes.lock().clear();
        }
    }

    async fn run_expiry_loop(&self, term: u64) {
        loop {
            let log_bytes = self.group.get_metrics().log_bytes;
            self.background.log_bytes.store(log_bytes, Ordering::Relaxed);
            let now_ms = self.read_clock(term);
            let due_ms = {
                let state = self.lock_state();
                let log_due_ms = state.header.time.clock_ms + CLOCK_LOG_INTERVAL_MS;
                state.get_next_deadline().map(|deadline_ms| deadline_ms.min(log_due_ms))
            };
            if due_ms.is_some_and(|due_ms| due_ms <= now_ms) {
                self.finish_step("expiry", self.propose_in_term(term, Operation::Tick).await).await;
            }
            sleep(self.get_poll_interval()).await;
        }
    }

    fn get_poll_interval(&self) -> Duration {
        let config = &self.config;
        let shortest = config.idle_delay.min(config.flush_interval).min(config.checkpoint_interval);
        (shortest / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
    }

    /// Returns the value of a step. After an error, it reports that and waits before returning.
    pub(crate) async fn finish_step<T>(&self, step: &'static str, result: Result<T>) -> Option<T> {
        let is_new = self.background.faults.lock().entry(step).or_default().record_result(&result);
        if let Err(error) = &result {
            if is_new {
                tracing::warn!(shard = self.id, step, %error, "a background step failed; retrying");
            }
            self.background.counters.lock().background_error_count += 1;
            sleep(self.get_poll_interval() * RETRY_POLL_COUNT).await;
        }
        result.ok()
    }
}
