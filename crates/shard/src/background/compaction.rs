//! Runs the compaction tasks that the layer planner selects, and logs their results.
//!
//! A task keeps the versions that were retained when it was planned. Retention only shrinks, and
//! only through applied commands, so its output is valid whenever it is applied. A long task runs
//! beside the loop, which meanwhile merges the newer layers of that volume.

use std::{collections::BTreeMap, time::Duration};

use lazypage_core::{Lsn, Result, UploadPriority, VolumeId};
use lazypage_layers::{
    CompactionPolicy, CompactionTask, LayerError, Retention, VolumeState, plan_compaction_during,
};
use parking_lot::Mutex;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::schedule::ChangeTracker;
use crate::{
    Shard,
    command::{Operation, VolumeOperation},
    shard::convert_to_millis,
    state::Volume,
};

/// A task that reads more than this runs beside the loop.
const LONG_TASK_BYTES: u64 = 64 << 20;
const MAX_LONG_TASK_COUNT: usize = 2;
/// The rounds that a requested collection spends on objects that other volumes share.
const MAX_FOLLOW_UP_ROUNDS: usize = 4;
/// While releases continue, they cause one plan in this many times the idle delay.
const RELEASE_DELAY_MULTIPLE: u32 = 5;
const FAILED_TASK_DELAY: Duration = Duration::from_secs(10 * 60);

type Task = CompactionTask<VolumeId>;

#[derive(Default)]
pub(super) struct CompactionState {
    /// Held from planning until the tasks are done or are in `busy_lsns`.
    plan_lock: tokio::sync::Mutex<()>,
    /// The highest input LSN of each volume's long task.
    busy_lsns: Mutex<BTreeMap<VolumeId, Lsn>>,
    /// The highest input LSN of each volume's task that found an input missing or corrupt, and
    /// when to try again. Retrying at once would rewrite the intact inputs without end.
    failed_tasks: Mutex<BTreeMap<VolumeId, (Lsn, Instant)>>,
}

/// Keeps the planner away from the inputs of a long task.
struct BusyVolume {
    shard: Shard,
    volume_id: VolumeId,
}

impl BusyVolume {
    fn mark_inputs(shard: &Shard, task: &Task) -> Self {
        shard.background.compaction.busy_lsns.lock().insert(task.key, task.get_last_lsn());
        Self { shard: shard.clone(), volume_id: task.key }
    }

    async fn run_task(self, task: Task) -> Result<()> {
        self.shard.run_tasks(vec![task]).await
    }
}

impl Drop for BusyVolume {
    fn drop(&mut self) {
        self.shard.background.compaction.busy_lsns.lock().remove(&self.volume_id);
    }
}

fn describe_volume(volume: &Volume) -> VolumeState<VolumeId> {
    let retention = &volume.retention;
    VolumeState {
        key: volume.head.snapshot.volume_id,
        manifest: volume.manifest.clone(),
        retention: Retention::new(
            retention.get_snapshot_floor(),
            retention.iter_old_pins(),
            retention.get_log_floor(),
        )
        .with_periodic_lsns(retention.get_periodic_snapshots().get_lsns().clone()),
    }
}

impl Shard {
    pub(super) async fn run_compaction_loop(&self, term: u64) {
        let mut tracker = ChangeTracker::default();
        let mut release_tracker = ChangeTracker::default();
        let mut long_tasks = JoinSet::new();
        let mut policy = self.config.compaction.clone();
        let interval_ms = convert_to_millis(self.config.worst_case_interval).max(1);
        let mut period = self.read_clock(term) / interval_ms;
        loop {
            sleep(self.get_poll_interval()).await;
            let previous_period =
                std::mem::replace(&mut period, self.read_clock(term) / interval_ms);
            if period != previous_period {
                tracker = ChangeTracker::default();
                policy = CompactionPolicy {
                    assume_worst_case: true,
                    max_plan_bytes: u64::MAX,
                    ..policy
                };
            }
            while let Some(joined) = long_tasks.try_join_next() {
                tracker = ChangeTracker::default();
                self.finish_step("compaction", joined.unwrap_or(Ok(()))).await;
            }
            let (counts, now) = (self.lock_state().change_counts, Instant::now());
            tracker.observe_count(counts.storage, now);
            release_tracker.observe_count(counts.releases, now);
            let delay = self.get_poll_interval();
            // Nearly every sync releases a snapshot, and a plan visits every layer of the shard.
            let release_delay = self.config.idle_delay * RELEASE_DELAY_MULTIPLE;
            if (tracker.is_due(delay * 2, delay, now)
                || release_tracker.is_due(release_delay, delay * 2, now))
                && !self.config.compaction_pause_file.as_ref().is_some_and(|file| file.exists())
            {
                let was_space_short = self.is_space_short() || self.should_skip_tier_merges();
                let result = self.run_plan(&policy, Some(&mut long_tasks)).await;
                // The merges that a shortage of space has postponed stay due.
                if self.finish_step("compaction", result).await == Some(false) && !was_space_short {
                    tracker.clear_pending();
                    release_tracker.clear_pending();
                }
                // One plan only: on a busy shard, the worst case would always find more work.
                policy = self.config.compaction.clone();
            }
        }
    }

    /// Plans for the whole shard and runs the short tasks. Long ones are started in `long_tasks`.
    /// A requested collection passes `None`, which skips them and gives the short ones normal
    /// upload priority. Returns whether any task ran or started.
    async fn run_plan(
        &self,
        policy: &CompactionPolicy,
        mut long_tasks: Option<&mut JoinSet<Result<()>>>,
    ) -> Result<bool> {
        let state = &self.background.compaction;
        let _plan_guard = state.plan_lock.lock().await;
        // Read before the manifests, so that a long task is either busy or applied.
        let busy_lsns = state.busy_lsns.lock().clone();
        let volumes: Vec<_> =
            self.lock_state().iter_volumes().map(|v| describe_volume(v)).collect();
        let purge_watermark = self.lock_state().header.purge_watermark;
        let policy = &CompactionPolicy {
            purge_watermark,
            is_space_short: self.is_space_short(),
            skips_tier_merges: self.should_skip_tier_merges(),
            ..policy.clone()
        };
        state.failed_tasks.lock().retain(|_, (_, retry_time)| *retry_time > Instant::now());
        let failed_tasks = state.failed_tasks.lock().clone();
        let get_busy_lsn = |volume_id: &VolumeId| {
            busy_lsns.get(volume_id).copied().max(failed_tasks.get(volume_id).map(|task| task.0))
        };
        let (mut short_tasks, mut has_started) = (Vec::new(), false);
        for mut task in plan_compaction_during(&volumes, policy, get_busy_lsn) {
            let is_long = task.get_input_bytes() > LONG_TASK_BYTES;
            match &mut long_tasks {
                None if is_long => {}
                None => {
                    task.priority = UploadPriority::Normal;
                    short_tasks.push(task);
                }
                Some(running)
                    if is_long
                        && running.len() < MAX_LONG_TASK_COUNT
                        && !busy_lsns.contains_key(&task.key) =>
                {
                    running.spawn(BusyVolume::mark_inputs(self, &task).run_task(task));
                    has_started = true;
                }
                Some(_) => short_tasks.push(task),
            }
        }
        if short_tasks.is_empty() {
            return Ok(has_started);
        }
        self.run_tasks(short_tasks).await.and(Ok(true))
    }

    /// Merges the layers of a volume if that drops any garbage.
    pub(super) async fn compact_volume(&self, volume_id: VolumeId) -> Result<()> {
        let first_lsn = self.run_forced_merge(volume_id, Lsn::MAX).await?;
        // If the base was spared, the merged layer now tells how much of it is garbage.
        if let Some(first_lsn) = first_lsn {
            self.run_forced_merge(volume_id, first_lsn).await?;
        }
        Ok(())
    }

    /// Runs the forced merge of a volume if it starts below `lsn_limit`, and returns its first LSN.
    async fn run_forced_merge(&self, volume_id: VolumeId, lsn_limit: Lsn) -> Result<Option<Lsn>> {
        let state = &self.background.compaction;
        let policy = CompactionPolicy { force: true, ..self.config.compaction.clone() };
        let planned = loop {
            let plan_guard = state.plan_lock.lock().await;
            if !state.busy_lsns.lock().contains_key(&volume_id) {
                let volumes = {
                    let state = self.lock_state();
                    let volume = state.get_volume(volume_id)?;
                    match volume.fork_origin {
                        // The other volumes show which of its layers are shared.
                        Some(_) => {
                            state.iter_volumes().map(|other| describe_volume(other)).collect()
                        }
                        None => vec![describe_volume(volume)],
                    }
                };
                let get_busy_lsn = |id: &VolumeId| (*id != volume_id).then_some(Lsn::MAX);
                let task = (plan_compaction_during(&volumes, &policy, get_busy_lsn).pop())
                    .filter(|task| task.get_first_lsn() < lsn_limit && task.may_drop_garbage());
                break task.map(|task| (BusyVolume::mark_inputs(self, &task), task));
            }
            drop(plan_guard);
            sleep(self.get_poll_interval()).await;
        };
        let Some((busy_volume, task)) = planned else { return Ok(None) };
        let first_lsn = task.get_first_lsn();
        busy_volume.run_task(task).await.and(Ok(Some(first_lsn)))
    }

    /// Runs the short tasks of a few plans, which free the objects that merges have left sparse.
    pub(super) async fn compact_shared_objects(&self) {
        for _ in 0..MAX_FOLLOW_UP_ROUNDS {
            // Another volume's failure is the loop's to report.
            if !self.run_plan(&self.config.compaction, None).await.unwrap_or(false) {
                break;
            }
        }
    }

    async fn run_tasks(&self, tasks: Vec<Task>) -> Result<()> {
        let names = self.reserve_names().await?;
        let mut unfinished: BTreeMap<_, _> =
            tasks.iter().map(|task| (task.key, task.get_last_lsn())).collect();
        let has_tier_merge = tasks.iter().any(|task| task.is_tier_merge);
        let result = self.layer_store.run_compaction(tasks, &names).await;
        if !matches!(result, Err(LayerError::Storage(_))) {
            result.iter().flatten().for_each(|(volume_id, _)| _ = unfinished.remove(volume_id));
            let retry_time = Instant::now() + FAILED_TASK_DELAY;
            let failed =
                unfinished.into_iter().map(|(volume_id, lsn)| (volume_id, (lsn, retry_time)));
            self.background.compaction.failed_tasks.lock().extend(failed);
        }
        let outputs = result.iter().flatten().map(|(_, replacement)| replacement.get_output());
        let compacted_bytes = names.count_new_bytes(outputs.flat_map(|layer| layer.iter_extents()));
        let result = match result {
            Ok(replacements) => {
                (self.admit_compaction(&names, compacted_bytes, has_tier_merge).await)
                    .map(|is_admitted| is_admitted.then_some(replacements))
            }
            Err(error) => Err(error.into()),
        };
        if let Err(error) = &result {
            self.abandon_compaction(&names, error).await;
        }
        let Some(replacements) = result? else { return Ok(()) };
        let operations = (replacements.into_iter()).map(|(volume_id, replacement)| {
            (volume_id, VolumeOperation::Compact(replacement.into()))
        });
        self.propose_in_term(names.term, Operation::Batch(operations.collect())).await?;
        let mut counters = self.background.counters.lock();
        counters.compaction_count += 1;
        counters.compacted_bytes += compacted_bytes;
        Ok(())
    }
}
