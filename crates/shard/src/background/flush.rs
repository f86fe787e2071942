//! Moves the tails of all volumes into layers in one shared object.

use std::{mem::replace, sync::Arc};

use futures::{StreamExt, stream};
use lazypage_core::{ErrorKind, Result, SnapshotId, VolumeId, bail, wire::SnapshotInfo};
use lazypage_layers::{CommitRecord, FlushCommit, Layer, LayerError, LayerStore, VolumeFlush};
use tokio::time::{Instant, timeout};

use super::schedule::ChangeTracker;
use crate::{
    Shard,
    command::{Operation, TailCommit, TailEntry, VolumeOperation},
    deltas::list_base_indexes,
    naming::NameReservation,
    state::Volume,
};

/// One background flush takes at most this many times the flush size, so a backlog drains in steps.
const MAX_FLUSH_MULTIPLE: u64 = 4;

/// Volumes whose bases are read at a time.
const VOLUMES_IN_FLIGHT: usize = 16;

fn iter_commits(entries: &[Arc<TailEntry>]) -> impl Iterator<Item = &TailCommit> {
    entries.iter().filter_map(|entry| entry.commit.as_ref())
}

/// Converts `entries`, the oldest of the tail of `volume`, to the input of the layer writer. That
/// needs the bases of their deltas from the volume's layers.
pub(crate) fn convert_tail<'a>(
    store: &'a LayerStore,
    volume: &Volume,
    entries: &'a [Arc<TailEntry>],
) -> impl Future<Output = Result<VolumeFlush, LayerError>> + use<'a> {
    let (manifest, page_size) = (volume.manifest.clone(), volume.head.snapshot.page_size);
    async move {
        let indexes = list_base_indexes(iter_commits(entries));
        let pages = store.read_pages(&manifest, manifest.get_last_lsn(), &indexes).await?;
        let commits = iter_commits(entries).map(|commit| {
            let SnapshotId { lsn, hash } = commit.id;
            FlushCommit {
                record: CommitRecord { lsn, hash, page_count: commit.page_count },
                previous_page_count: commit.previous_page_count,
                pages: commit.pages.clone(),
                deltas: commit.deltas.clone(),
                staged: commit.staged.as_deref().cloned(),
            }
        });
        Ok(VolumeFlush {
            page_size,
            commits: commits.collect(),
            outcomes: entries.iter().map(|entry| entry.record.clone()).collect(),
            bases: indexes.into_iter().zip(pages.into_iter().map(|it| it.page)).collect(),
        })
    }
}

/// The head of a volume, the outcome count before its tail, and the entries to flush.
type Selection = (SnapshotInfo, u64, Vec<Arc<TailEntry>>);

/// Returns the oldest entries of a tail that make up `share` of its bytes, and at least one.
fn select_entries(volume: &Volume, share: f64) -> Vec<Arc<TailEntry>> {
    let entries = volume.tail.get_entries();
    if share >= 1.0 {
        return entries.to_vec();
    }
    let mut remaining_bytes = volume.tail.get_byte_count() as f64 * share;
    let selected = entries.iter().take_while(|entry| {
        let is_selected = remaining_bytes >= 0.0;
        remaining_bytes -= entry.get_byte_count() as f64;
        is_selected
    });
    selected.cloned().collect()
}

impl Shard {
    pub(super) async fn run_flush_loop(&self) {
        let config = &self.config;
        let (mut tracker, mut flush_count) = (ChangeTracker::default(), 0);
        // Only a success here clears the fault, so a failed flush stays due.
        let mut has_failed = false;
        loop {
            // A checkpoint's flush covers the older writes as well.
            let previous_count =
                replace(&mut flush_count, self.background.counters.lock().flush_count);
            if flush_count != previous_count {
                tracker.restart_max_delay();
            }
            let (write_count, unflushed_bytes) = {
                let state = self.lock_state();
                (state.change_counts.writes, state.get_unflushed_bytes())
            };
            tracker.observe_count(write_count, Instant::now());
            if !has_failed
                && unflushed_bytes < config.flush_bytes.min(config.max_backlog_bytes).max(1)
                && !tracker.is_due_within_budget(
                    (config.flush_interval, config.idle_delay),
                    Instant::now(),
                    || unflushed_bytes == 0 || self.try_spend_budget(1),
                )
            {
                _ = timeout(self.get_poll_interval(), self.background.flush_signal.notified())
                    .await;
                continue;
            }
            let byte_limit = config.flush_bytes.saturating_mul(MAX_FLUSH_MULTIPLE);
            let result = self.flush_tails(byte_limit).await;
            has_failed = self.finish_step("flush", result).await.is_none();
            if !has_failed && unflushed_bytes <= byte_limit {
                tracker.clear_pending();
            }
        }
    }

    /// Returns the written selections with their layers. It leaves out each volume whose bases
    /// cannot be read or do not fit its deltas, unless that leaves none.
    async fn write_selections(
        &self,
        selections: Vec<Selection>,
        names: &NameReservation,
    ) -> Result<(Vec<Selection>, Vec<Vec<Layer>>)> {
        let convert_selection = |selection: Selection| async move {
            let (head, start_count, entries) = &selection;
            let read = self.read_volume(head.volume_id, |volume| {
                // A cancelled flush can still apply. The layers then no longer end with the deltas' bases.
                if volume.get_flushed_outcome_count() != *start_count {
                    bail!(Unavailable, "an earlier flush has moved the start of the tail");
                }
                Ok(convert_tail(&self.layer_store, volume, entries))
            });
            (read.await, selection)
        };
        let mut flushes =
            stream::iter(selections).map(convert_selection).buffered(VOLUMES_IN_FLIGHT);
        let mut writer = self.layer_store.start_flush(names);
        let (mut written, mut first_error) = (Vec::new(), None);
        while let Some((flush, selection)) = flushes.next().await {
            let result: Result<()> = match flush {
                Ok(flush) => match writer.add_volume(&flush).await {
                    Err(error @ LayerError::Storage(_)) => return Err(error.into()),
                    result => result.map_err(Into::into),
                },
                Err(error) => Err(error),
            };
            let volume = selection.0.volume_id;
            match result {
                Ok(()) => {
                    self.background.damaged_volumes.lock().remove(&volume);
                    written.push(selection);
                }
                Err(error) => {
                    if error.kind == ErrorKind::Corrupt {
                        self.background
                            .damaged_volumes
                            .lock()
                            .insert(volume, error.message.clone());
                    }
                    tracing::warn!(shard = self.id, %volume, %error, "cannot flush");
                    self.background.counters.lock().background_error_count += 1;
                    first_error.get_or_insert(error);
                }
            }
        }
        match first_error.filter(|_| written.is_empty()) {
            Some(error) => Err(error),
            None => Ok((written, writer.finish_flush().await?)),
        }
    }

    /// Refuses a write of a volume whose tail cannot be flushed, and would use up the shard's backlog.
    pub(crate) fn check_flushable(&self, volume_id: VolumeId) -> Result<()> {
        match self.background.damaged_volumes.lock().get(&volume_id) {
            Some(message) => bail!(Unavailable, "volume {volume_id} is damaged: {message}"),
            None => Ok(()),
        }
    }

    /// Flushes all tails but those of damaged volumes, which the flush loop reports.
    pub(crate) async fn flush_intact_tails(&self) -> Result<()> {
        match self.flush_tails(u64::MAX).await {
            Err(error) if error.kind == ErrorKind::Corrupt => Ok(()),
            result => result,
        }
    }

    /// Flushes the applied writes. Above `byte_limit`, it takes an equal share of each tail.
    async fn flush_tails(&self, byte_limit: u64) -> Result<()> {
        let _flush_guard = self.background.flush_lock.lock().await;
        let selections: Vec<_> = {
            let state = self.lock_state();
            let share = byte_limit as f64 / state.get_unflushed_bytes().max(1) as f64;
            let select = |volume: &Arc<Volume>| {
                let start_count = volume.get_flushed_outcome_count();
                (volume.head.snapshot, start_count, select_entries(volume, share))
            };
            state.iter_unflushed_volumes().map(select).collect()
        };
        if selections.is_empty() {
            return Ok(());
        }
        let names = self.reserve_names().await?;
        let result = self.write_selections(selections, &names).await;
        if let Err(error) = &result {
            self.abandon_objects(&names, error).await;
        }
        let (selections, layers) = result?;

        let flushed_bytes =
            names.count_new_bytes(layers.iter().flatten().flat_map(Layer::iter_extents));
        let operations = selections.iter().zip(layers).map(|((head, start, entries), layers)| {
            let (start_count, end_count) = (*start, start + entries.len() as u64);
            (head.volume_id, VolumeOperation::Flush { start_count, end_count, layers })
        });
        self.propose_in_term(names.term, Operation::Batch(operations.collect())).await?;
        let mut counters = self.background.counters.lock();
        counters.flush_count += 1;
        counters.flushed_bytes += flushed_bytes;
        for entry in selections.iter().flat_map(|(_, _, entries)| entries) {
            counters.flushed_commit_count += u64::from(entry.commit.is_some());
            counters.flushed_page_bytes += entry.count_page_bytes() as u64;
        }
        Ok(())
    }
}
