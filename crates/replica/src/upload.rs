//! Decides what to send next, so that entries take effect in outbox order with many in flight.

use std::{collections::HashSet, sync::Arc};

use lazypage_core::{
    Result, SnapshotId, TransactionId, limits,
    script::Script,
    wire::{Write, WriteBody, WriteRef},
};

use crate::{OutboxEntry, PageWrite, ReplicaState, WriteMode, ledger::Change};

/// A request is useless until it has arrived whole, so a batch must fit a short wake.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// More would only share the uplink with the batches that must finish first.
const MAX_IN_FLIGHT_BYTES: usize = 256 << 10;
/// The approximate encoded size of a cancellation.
const CANCELLATION_BYTES: usize = 48;

/// The earlier writes that are uploaded again so that a write can be recorded in its own exchange.
const MAX_PRELUDE_COUNT: usize = 64;
const MAX_PRELUDE_BYTES: usize = 128 << 10;

/// The next step towards an empty outbox.
#[derive(Debug)]
pub enum UploadStep {
    /// Every queued entry is in flight.
    Done,
    /// The next entry must wait for the outcome of one in flight.
    Wait,
    /// The server must derive expectations. `scripts` run in order on `snapshot`; the id
    /// is set for those whose recording is to be stored.
    Record { snapshot: SnapshotId, scripts: Vec<(Option<TransactionId>, Arc<Script>)> },
    /// The chunks of this entry must be staged.
    Stage(TransactionId, Arc<PageWrite>),
    /// These entries can be sent in one exchange.
    Send(Batch),
}

/// The scripts of live entries, each with its reference if it has no outcome.
type Prelude = Vec<(Option<WriteRef>, Arc<Script>)>;

/// Consecutive queued entries.
#[derive(Debug, Default)]
pub struct Batch {
    /// In outbox order.
    pub ids: Vec<TransactionId>,
    /// Whether no unsent entry follows.
    pub is_last: bool,
    /// The positions in `ids` of the entries whose expectations the server derives.
    pub record_indexes: Vec<u16>,
    /// If there are any, the live entries before the batch.
    pub record_prelude: Prelude,
    after: Option<WriteRef>,
}

/// Returns whether the server could apply `entry` although it depends on one of the undecided
/// entries `earlier` that is refused, or that receives other rowids.
fn needs_earlier_outcome(entry: &OutboxEntry, earlier: &[&OutboxEntry]) -> bool {
    // The server checks a strict write's base, which covers the entries that it is chained to.
    let has_unchained_requirement = || {
        let Some(oldest) = earlier.iter().position(|other| entry.requires_id(other.get_id()))
        else {
            return false;
        };
        let successors = earlier[oldest + 1..].iter().chain([&entry]);
        !successors.zip(&earlier[oldest..]).all(|(next, previous)| next.is_chained_to(previous))
    };
    entry.is_queued()
        && (entry.has_unguarded_rowid(earlier)
            || (entry.pages.is_some() && has_unchained_requirement()))
}

fn count_upload_bytes(entry: &OutboxEntry) -> usize {
    if entry.is_queued() { entry.byte_count } else { CANCELLATION_BYTES }
}

impl ReplicaState {
    /// Returns the next step. `staged` is the entry whose chunks are known to be stored.
    pub fn plan_upload(
        &self,
        in_flight: &HashSet<TransactionId>,
        staged: Option<TransactionId>,
    ) -> UploadStep {
        let undecided: Vec<&OutboxEntry> =
            self.get_entries().iter().filter(|e| e.is_undecided()).collect();
        let is_in_flight = |entry: &OutboxEntry| in_flight.contains(&entry.get_id());
        let Some(start) = undecided.iter().position(|entry| !is_in_flight(entry)) else {
            return UploadStep::Done;
        };
        let (earlier, unsent) = undecided.split_at(start);
        let first = unsent[0];
        let needs_staging = |entry: &OutboxEntry| {
            let has_chunks = entry.pages.as_ref().is_some_and(|pages| pages.get_chunk_count() > 0);
            has_chunks && entry.is_queued() && staged != Some(entry.get_id())
        };
        let mut byte_count = 0;
        let indexed = (start..).zip(unsent).take(limits::MAX_WRITES_PER_EXCHANGE);
        let batch = indexed.take_while(|&(index, entry)| {
            byte_count += count_upload_bytes(entry);
            index == start
                || (byte_count <= MAX_BATCH_BYTES
                    && !is_in_flight(entry)
                    && !needs_staging(entry)
                    && !needs_earlier_outcome(entry, &undecided[..index]))
        });
        let batch: Vec<&OutboxEntry> = batch.map(|(_, entry)| *entry).collect();
        let Some((record_indexes, record_prelude)) = self.plan_inline_recording(&batch, unsent)
        else {
            return self.plan_recording();
        };
        // `StaleSnapshot` leaves no record that a later request could wait for.
        let must_wait = earlier
            .last()
            .is_some_and(|previous| previous.mode == WriteMode::Strict || needs_staging(first));
        let in_flight_bytes: usize = earlier.iter().map(|entry| count_upload_bytes(entry)).sum();
        if must_wait
            || needs_earlier_outcome(first, earlier)
            || in_flight_bytes > MAX_IN_FLIGHT_BYTES
        {
            return UploadStep::Wait;
        }
        if let Some(pages) = first.pages.clone().filter(|_| needs_staging(first)) {
            return UploadStep::Stage(first.get_id(), pages);
        }
        UploadStep::Send(Batch {
            ids: batch.iter().map(|entry| entry.get_id()).collect(),
            is_last: unsent[batch.len()..].iter().all(|entry| is_in_flight(entry)),
            record_indexes,
            record_prelude,
            after: earlier.last().map(|entry| entry.reference),
        })
    }

    /// Returns the positions and the prelude with which the exchange of `batch`, the start of
    /// `unsent`, records its own entries. That must be all that need it, so that each is recorded
    /// while the entries before it are in the outbox, whatever their outcome will be.
    fn plan_inline_recording(
        &self,
        batch: &[&OutboxEntry],
        unsent: &[&OutboxEntry],
    ) -> Option<(Vec<u16>, Prelude)> {
        let Some(last_index) = unsent.iter().rposition(|entry| entry.needs_recording()) else {
            return Some(Default::default());
        };
        let recorded = batch.get(..=last_index)?;
        if recorded.iter().any(|entry| entry.is_queued() && entry.pages.is_some()) {
            return None;
        }
        let indexes = (0..).zip(recorded).filter(|(_, entry)| entry.needs_recording());
        let prelude = self.collect_prelude(Some(batch[0].get_id()))?;
        Some((indexes.map(|(index, _)| index).collect(), prelude))
    }

    /// Returns the scripts of the live entries before `id`, or of all, unless they are too many to
    /// upload again.
    pub fn collect_prelude(&self, id: Option<TransactionId>) -> Option<Prelude> {
        let earlier = self.get_entries().iter().take_while(|entry| Some(entry.get_id()) != id);
        let earlier: Vec<&OutboxEntry> =
            earlier.filter(|entry| entry.is_live()).take(MAX_PRELUDE_COUNT + 1).collect();
        let byte_count: usize = earlier.iter().map(|entry| entry.byte_count).sum();
        let is_short = earlier.len() <= MAX_PRELUDE_COUNT && byte_count <= MAX_PRELUDE_BYTES;
        let describe = |entry: &OutboxEntry| {
            Some((entry.is_queued().then_some(entry.reference), entry.script.clone()?))
        };
        is_short.then(|| earlier.into_iter().map(describe).collect())?
    }

    fn plan_recording(&self) -> UploadStep {
        let mut scripts = Vec::new();
        let mut byte_count = 0;
        for entry in self.iterate_live_entries() {
            let Some(script) = entry.script.clone() else { continue };
            byte_count += entry.byte_count;
            let is_full = scripts.len() == limits::MAX_SCRIPTS_PER_REQUEST
                || byte_count > limits::MAX_SCRIPT_BYTES;
            if is_full {
                if scripts.iter().any(|(id, _): &(Option<_>, _)| id.is_some()) {
                    break;
                }
                // A recording that lacks an earlier write can only cause a spurious conflict.
                (scripts, byte_count) = (Vec::new(), entry.byte_count);
            }
            scripts.push((entry.needs_recording().then(|| entry.get_id()), script));
        }
        while scripts.pop_if(|(id, _)| id.is_none()).is_some() {}
        UploadStep::Record { snapshot: self.get_snapshot().unwrap_or_default().id, scripts }
    }

    /// Durably marks the entries of `batch` as sent, and returns them as they go on the wire.
    pub fn build_writes(&mut self, batch: &Batch) -> Result<Vec<Write>> {
        let entries = batch.ids.iter().filter_map(|&id| self.find_entry(id));
        let mut marks = Vec::new();
        let mut writes = Vec::new();
        for entry in entries {
            marks.extend((!entry.is_sent).then(|| Change::EntrySent(entry.get_id())));
            let is_uncommitted = |required: &WriteRef| {
                self.find_entry(required.id).is_none_or(|entry| entry.get_commit().is_none())
            };
            let (body, requires) = match (entry.get_cancellation(), &entry.pages) {
                (Some(kind), _) => (WriteBody::Cancel(kind), Vec::new()),
                // The base of a strict write already says which writes precede it.
                (None, Some(pages)) => (WriteBody::Pages(pages.build_commit()), Vec::new()),
                (None, None) => (
                    WriteBody::Script(
                        entry.script.as_deref().map(Script::to_wire).unwrap_or_default().into(),
                    ),
                    entry.requires.iter().copied().filter(is_uncommitted).collect(),
                ),
            };
            let after = batch.after.filter(|_| writes.is_empty());
            let (reference, digest) = (entry.reference, entry.digest);
            writes.push(Write { reference, digest, after, requires, body });
        }
        if !marks.is_empty() {
            self.ledger.commit_changes(marks)?;
        }
        Ok(writes)
    }

    /// Keeps the pages of a committed write that was staged, so that they are not downloaded
    /// again. Those of a small write come back as deltas.
    pub fn cache_staged_pages(&mut self, write: &PageWrite) {
        if write.get_written_page_count() > self.cache.get_capacity() / 2 {
            return;
        }
        let spill_file = self.get_spill_file();
        let _ = (0..write.get_chunk_count()).try_for_each(|chunk_index| {
            let pages = write.read_chunk_pages(chunk_index, &spill_file)?;
            self.cache.insert_pages(&pages, write.base.lsn + 1)
        });
    }
}
