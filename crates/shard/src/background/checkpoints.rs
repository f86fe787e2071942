//! Writes checkpoints, which truncate the log and let the sweep delete garbage.

use std::{sync::Arc, time::Duration};

use lazypage_consensus::DiskPressure;
use lazypage_core::{Result, error};
use tokio::time::{Instant, sleep, timeout};

use super::schedule::{ChangeTracker, StaggeredPeriods};
use crate::{Shard, command::Operation, machine::CheckpointSummary, shard::convert_to_millis};

/// A checkpoint that the log's size calls for is at most this fraction of that size.
const LOG_TO_CHECKPOINT_RATIO: u64 = 4;
/// Replaces `checkpoint_log_bytes` while the log's disks are nearly full.
const LOW_SPACE_LOG_BYTES: u64 = 256 << 10;
/// The limit on the mean rate of timed checkpoints that are less than `checkpoint_interval` apart.
const TIMED_BYTES_PER_SECOND: f64 = 128.0 * 1024.0;
/// Without budget, a timed checkpoint holds smaller tails than this itself, and saves the flush's put.
const MAX_CHECKPOINT_TAIL_BYTES: u64 = 256 << 10;
/// The longest that a sweep after a failed checkpoint delays the next attempt.
const PURGE_SWEEP_TIMEOUT: Duration = Duration::from_secs(15);

impl Shard {
    pub(super) async fn run_checkpoint_loop(&self, term: u64) {
        let config = &self.config;
        let generation = loop {
            let result = self.ensure_generation(term).await;
            if let Some(generation) = self.finish_step("initialization", result).await {
                break generation.current;
            }
        };
        while self.finish_step("checkpoint", self.confirm_storage_writer().await).await.is_none() {}
        while self.group.awaits_second_voter() {
            sleep(self.get_poll_interval()).await;
        }
        let interval_ms = convert_to_millis(config.checkpoint_interval);
        let snapshot_index = self.group.get_metrics().snapshot_index;
        let previous_clock_ms = self.group.get_state_machine().get_checkpoint_clock(snapshot_index);
        let first_deadline_ms = previous_clock_ms.saturating_add(interval_ms);
        let mut tracker = ChangeTracker::default();
        let periods = StaggeredPeriods::new(self.id, Instant::now(), config.checkpoint_interval);
        let (mut previous_time, mut previous_bytes) = (Instant::now(), 0);
        let (mut swept_count, mut stored_count) = (None, 0);
        loop {
            sleep(self.get_poll_interval()).await;
            // A failed upload changes no state, but raises the watermark and leaves garbage.
            let watermark = self.names.get_watermark(generation, term);
            let now = Instant::now();
            tracker
                .observe_count(self.lock_state().change_counts.commands + watermark.sequence, now);

            let lacks_space = self.group.get_disk_pressure() != DiskPressure::None;
            let min_log_bytes = match lacks_space {
                false => config.checkpoint_log_bytes,
                true => config.checkpoint_log_bytes.min(LOW_SPACE_LOG_BYTES),
            };
            let log_limit = min_log_bytes
                .max(previous_bytes * LOG_TO_CHECKPOINT_RATIO)
                .min(config.max_backlog_bytes);
            let min_interval =
                Duration::from_secs_f64(previous_bytes as f64 / TIMED_BYTES_PER_SECOND)
                    .min(config.checkpoint_interval);
            let max_delay = periods.get_remaining_time(tracker.get_oldest_time().unwrap_or(now));
            // The idle delay is longer than the flush's, so that the checkpoint follows the flush.
            let is_timed = now - previous_time >= min_interval
                && tracker.is_due_within_budget(
                    (max_delay, config.idle_delay * 3 / 2),
                    now,
                    || self.try_spend_budget(1),
                );
            // The first interval began under an earlier leader.
            let is_overdue = previous_bytes == 0 && self.read_clock(term) >= first_deadline_ms;
            // The objects of a purge or a compaction are deleted only after a checkpoint.
            let frees_space =
                lacks_space && self.lock_state().change_counts.storage != stored_count;
            if is_timed
                || is_overdue
                || frees_space
                || self.group.get_metrics().log_bytes >= log_limit
            {
                let tail_bytes = self.lock_state().get_unflushed_bytes();
                let flushes = !(1..MAX_CHECKPOINT_TAIL_BYTES).contains(&tail_bytes)
                    || self.try_spend_budget(1);
                let result = self.store_checkpoint(flushes).await;
                let storage_count = self.lock_state().change_counts.storage;
                let is_sweep_due = result.is_err() && swept_count != Some(storage_count);
                let sweep = async {
                    // The failed checkpoint is the fault to report.
                    if is_sweep_due
                        && let Ok(Ok(())) =
                            timeout(PURGE_SWEEP_TIMEOUT, self.sweep_purged_volumes(term)).await
                    {
                        swept_count = Some(storage_count);
                    }
                };
                if let (Some(checkpoint), ()) =
                    tokio::join!(biased; self.finish_step("checkpoint", result), sweep)
                {
                    (previous_time, previous_bytes) = (Instant::now(), checkpoint.byte_count);
                    tracker.clear_pending();
                    stored_count = storage_count;
                }
            }
        }
    }

    /// Flushes, so that the checkpoint holds few pages; logs the watermark; then stores and
    /// commits a checkpoint.
    pub(crate) async fn write_checkpoint(&self) -> Result<Arc<CheckpointSummary>> {
        self.store_checkpoint(true).await
    }

    async fn store_checkpoint(&self, flushes: bool) -> Result<Arc<CheckpointSummary>> {
        let _checkpoint_guard = self.background.checkpoint_lock.lock().await;
        let term = self.get_serving_term()?;
        let generation = self.ensure_generation(term).await?;
        self.confirm_storage_writer().await?;
        // The checkpoint of a provisional force would outrank those of the old voters.
        self.check_second_voter()?;
        if flushes {
            self.flush_intact_tails().await?;
            // The writes during that flush would take their space twice: in the checkpoint, and in a layer.
            if self.group.get_disk_pressure() != DiskPressure::None {
                self.flush_intact_tails().await?;
            }
        }
        let watermark = self.names.get_watermark(generation.current, term);
        self.propose_in_term(term, Operation::AdvanceWatermark(watermark)).await?;

        let shard_id = self.id;
        let position = (self.group.create_snapshot().await)
            .map_err(|cause| error!(Unavailable, "checkpoint of shard {shard_id}: {cause}"))?;
        let stored = self.group.get_state_machine().stored_checkpoint.lock().take();
        let checkpoint = stored.filter(|stored| stored.position == position).ok_or_else(|| {
            error!(Unavailable, "the checkpoint of shard {shard_id} at {position:?} was superseded")
        })?;
        let mut counters = self.background.counters.lock();
        counters.checkpoint_count += 1;
        counters.checkpoint_bytes += checkpoint.byte_count;
        let checkpoint = Arc::new(checkpoint);
        self.background.committed_checkpoint.send_replace(Some(checkpoint.clone()));
        Ok(checkpoint)
    }
}
