//! Decides what to send next, so that entries take effect in outbox order with many in flight.
//!
//! Only a background entry is overtaken, while its values are being staged, and only by an entry
//! with which it commutes.

use std::{collections::HashSet, sync::Arc};

use lazypage_core::{
    Lsn, Result, TransactionId, limits,
    script::{Script, ScriptAccesses},
    wire::{Write, WriteBody, WriteGuard, WriteRef},
};

use crate::{
    OutboxEntry, PageWrite, ReplicaState,
    ledger::Change,
    recording_base::{BaseWrite, RecordingBase},
};

/// A request is useless until it has arrived whole, so a batch must fit a short wake.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// A node loads all staged values of an exchange, once for each write that names them.
const MAX_BATCH_VALUE_BYTES: u64 = 32 << 20;
/// More would only share the uplink with the batches that must finish first.
const MAX_IN_FLIGHT_BYTES: usize = 256 << 10;
/// A write names only requirements that are in flight or in its batch, so this bounds their number.
const MAX_IN_FLIGHT_WRITE_COUNT: usize = limits::MAX_REQUIRED_WRITES;

/// The earlier writes that are uploaded again so that a write can be recorded in its own exchange.
const MAX_PRELUDE_COUNT: usize = 64;
const MAX_PRELUDE_BYTES: usize = 128 << 10;
/// A batch with a longer prelude waits for the requests in flight, so that more writes share one run of it.
pub(crate) const MAX_PIPELINED_PRELUDE_COUNT: usize = 3;
/// The unsynced writes that may lack parent rows before one carries a sync. Each uploads a prelude, and
/// [`crate::window::WriteWindow`] permits only four of those on one snapshot.
const MAX_PARENTLESS_WRITE_COUNT: usize = 2;

/// The next step towards an empty outbox.
#[derive(Debug)]
pub(crate) enum UploadStep {
    /// Every undecided entry is in flight.
    Done,
    /// The next entry must wait for the outcome of one in flight.
    Wait,
    /// The next entry must wait until its values, or those of one that it requires, are staged.
    WaitForValues,
    /// The device must run the entries that need an earlier one's successor token, or expectations
    /// that no one exchange can record.
    Record,
    /// The chunks of this entry's pages must be staged.
    StagePages(TransactionId, Arc<PageWrite>),
    /// These entries can be sent in one exchange.
    Send(Batch),
}

/// The scripts of live entries, each with its reference if it has no outcome.
type Prelude = Vec<(Option<WriteRef>, Arc<Script>)>;

/// Undecided entries for one exchange.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// In outbox order.
    pub ids: Vec<TransactionId>,
    /// The sequence of the first of them.
    pub first_sequence: u64,
    /// Whether every other undecided entry is in flight.
    pub is_last: bool,
    /// The next entry, if it is held back by the window or for its recording.
    pub held_sequence: Option<u64>,
    /// The positions in `ids` of the entries whose expectations the server derives.
    pub record_indexes: Vec<u16>,
    /// If there are any, the entries before the batch that their snapshot lacks.
    pub record_prelude: Prelude,
    /// That snapshot.
    pub record_lsn: Option<Lsn>,
    /// The write in flight that the first one waits for.
    pub after: Option<WriteRef>,
    /// The earlier writes in flight.
    pub in_flight_ids: Vec<TransactionId>,
}

/// What the plan needs to know about the calls in progress.
pub(crate) struct UploadStatus<'a> {
    pub in_flight: &'a HashSet<TransactionId>,
    /// Return whether the servers have all values, and all page chunks, of the entry.
    pub has_values: &'a dyn Fn(&OutboxEntry) -> bool,
    pub has_chunks: &'a dyn Fn(&OutboxEntry) -> bool,
    /// The entries up to this sequence are sent singly, since a request with them was rejected.
    pub isolated_sequence: u64,
    /// The device has failed to record the entries up to this sequence, so the server does.
    pub unrecordable_sequence: u64,
    /// The server has failed to record an entry after the earlier writes, so the device records those up
    /// to this sequence.
    pub device_recorded_sequence: u64,
    /// Whether a sync that follows an outcome is on its way.
    pub is_sync_arriving: bool,
    /// See [`crate::window::WriteWindow`].
    pub max_dependent_count: Option<usize>,
    pub max_write_count: Option<usize>,
    pub permits_prelude: &'a dyn Fn(u64) -> bool,
}

impl ReplicaState {
    /// Returns the next step.
    pub(crate) fn plan_upload(&self, status: &UploadStatus) -> UploadStep {
        if self.has_stale_token_after(status.unrecordable_sequence) {
            return UploadStep::Record;
        }
        let (mut earlier, mut batch) = (Vec::new(), Vec::<&OutboxEntry>::new());
        let (mut overtaken, mut overtaken_accesses) = (HashSet::new(), ScriptAccesses::EMPTY);
        let (mut value_bytes, mut script_count) = (0, 0);
        let (mut byte_count, mut obstacle) = (0, None);
        let (mut dependent_count, mut held_sequence, mut record_lsn) = (0, None, None);
        for entry in self.iterate_undecided_entries() {
            // Another commit between two `strict` writes would make the second one stale.
            let is_script = entry.is_queued() && entry.pages.is_none();
            script_count += usize::from(is_script);
            let is_limited = status.max_dependent_count.is_some()
                && is_script
                && self.iterate_requirements(entry).any(OutboxEntry::is_queued);
            dependent_count += usize::from(is_limited);
            if status.in_flight.contains(&entry.get_id()) {
                if !batch.is_empty() {
                    break;
                }
                earlier.push(entry);
                continue;
            }
            let lacks_values = entry.get_staged_extent().is_some() && !(status.has_values)(entry);
            let is_dependent = || {
                entry.requirements.iterate_sequences().any(|it| overtaken.contains(&it))
                    || !entry.accesses.commutes_with(&overtaken_accesses)
            };
            if lacks_values || (entry.is_queued() && !overtaken.is_empty() && is_dependent()) {
                obstacle = Some(UploadStep::WaitForValues);
                if !entry.is_background {
                    break;
                }
                overtaken.insert(entry.sequence);
                overtaken_accesses.add_accesses(&entry.accesses);
                continue;
            }
            if let Some(pages) = entry.pages.clone().filter(|_| entry.has_staged_pages())
                && !(status.has_chunks)(entry)
            {
                obstacle = Some(match earlier.is_empty() {
                    true => UploadStep::StagePages(entry.get_id(), pages),
                    false => UploadStep::Wait,
                });
                break;
            }
            let exceeds_window = |max_count| is_script && script_count > max_count;
            if (is_limited && Some(dependent_count) > status.max_dependent_count)
                || status.max_write_count.is_some_and(exceeds_window)
            {
                (obstacle, held_sequence) = (Some(UploadStep::Wait), Some(entry.sequence));
                break;
            }
            if entry.needs_recording() {
                // An exchange records all its writes on one snapshot.
                let lsn = self.get_record_lsn(entry.sequence);
                if *record_lsn.get_or_insert(lsn) != lsn {
                    held_sequence = Some(entry.sequence);
                    break;
                }
            }
            byte_count += entry.count_exchange_bytes();
            value_bytes += entry.count_staged_value_bytes();
            let is_full = batch.first().is_some_and(|first| {
                first.sequence <= status.isolated_sequence
                    || byte_count > MAX_BATCH_BYTES
                    || value_bytes > MAX_BATCH_VALUE_BYTES
                    || batch.len() == limits::MAX_WRITES_PER_EXCHANGE
            });
            if is_full {
                break;
            }
            batch.push(entry);
        }
        let mut recordable = batch.iter().filter(|it| it.sequence > status.unrecordable_sequence);
        if recordable.any(|entry| entry.needs_shown_rows() || self.needs_assigned_cells(entry)) {
            return UploadStep::Record;
        }
        // Later writes in flight wait for this batch on the server.
        let is_awaited = earlier.len() < status.in_flight.len();
        let may_wait = !is_awaited && (!earlier.is_empty() || status.is_sync_arriving);
        if may_wait
            && batch.iter().any(|entry| entry.needs_recording())
            && self
                .iterate_live_entries()
                .nth(MAX_PIPELINED_PRELUDE_COUNT)
                .is_some_and(|entry| entry.sequence < batch[0].sequence)
        {
            return UploadStep::Wait;
        }
        let mut recording =
            self.plan_inline_recording(&batch, held_sequence, !overtaken.is_empty(), status);
        // New writes must not keep those that the device has just recorded from being sent.
        let recorded_count = (batch.iter())
            .take_while(|entry| {
                entry.sequence <= status.unrecordable_sequence && !entry.needs_recording()
            })
            .count();
        if recording.is_none() && recorded_count > 0 {
            held_sequence = batch.get(recorded_count).map(|entry| entry.sequence).or(held_sequence);
            batch.truncate(recorded_count);
            recording = Some(Default::default());
        }
        let Some((record_indexes, record_prelude)) = recording else { return UploadStep::Record };
        if batch.is_empty() {
            return obstacle.unwrap_or(UploadStep::Done);
        }
        let in_flight_bytes: usize = earlier.iter().map(|it| it.count_exchange_bytes()).sum();
        // Another copy of the replica sends the same retries, but not the same new writes before them.
        let may_be_decided_before = |last: &OutboxEntry, other: &OutboxEntry| {
            last.reference.is_supplied || (last.is_retry && !other.is_retry) || other.is_background
        };
        // `StaleSnapshot` leaves no record that a later request could wait for. The record of a
        // cancellation, of a repeated id or of a write that has overtaken another does not say that
        // the writes before it are decided.
        if earlier.iter().any(|entry| entry.pages.is_some() || entry.may_be_cancelled)
            || (earlier.split_last()).is_some_and(|(last, others)| {
                others.iter().any(|it| may_be_decided_before(last, it))
            })
            || earlier.iter().map(|it| it.count_staged_value_bytes()).sum::<u64>()
                > MAX_BATCH_VALUE_BYTES
            || in_flight_bytes > MAX_IN_FLIGHT_BYTES
            || earlier.len() + batch.len() > MAX_IN_FLIGHT_WRITE_COUNT
        {
            return UploadStep::Wait;
        }
        let undecided_count = self.ledger.entries.get_index().undecided.len();
        UploadStep::Send(Batch {
            ids: batch.iter().map(|entry| entry.get_id()).collect(),
            first_sequence: batch[0].sequence,
            held_sequence,
            is_last: status.in_flight.len() + batch.len() >= undecided_count,
            record_lsn: record_indexes.first().and(record_lsn.flatten()),
            record_indexes,
            record_prelude,
            after: earlier.last().map(|entry| entry.reference),
            in_flight_ids: earlier.iter().map(|entry| entry.get_id()).collect(),
        })
    }

    /// Returns the positions and the prelude with which the exchange of `batch` records its own
    /// entries. That must be all that need it before `held_sequence`, so that each is recorded while
    /// the entries before it are live. `deferral.rs` covers the later ones.
    fn plan_inline_recording(
        &self,
        batch: &[&OutboxEntry],
        held_sequence: Option<u64>,
        has_overtaken: bool,
        status: &UploadStatus,
    ) -> Option<(Vec<u16>, Prelude)> {
        let entries = &self.ledger.entries;
        let unrecorded = entries.get_index().unrecorded.range(..held_sequence.unwrap_or(u64::MAX));
        let unrecorded = entries.select_entries(unrecorded);
        let Some(last) = unrecorded.rev().find(|it| !status.in_flight.contains(&it.get_id()))
        else {
            return Some(Default::default());
        };
        let is_plain_script =
            |entry: &OutboxEntry| entry.pages.is_none() && entry.get_staged_extent().is_none();
        let mut recorded = batch.iter().take_while(|entry| entry.sequence <= last.sequence);
        // After a lost reply, such an entry is neither in the batch nor in its prelude.
        let has_later_commit = batch.first().is_some_and(|first| {
            entries.get_index().committed.iter().any(|(_, sequence)| *sequence > first.sequence)
        });
        let first_unrecorded = batch.iter().find(|entry| entry.needs_recording());
        let base = self.get_recording_base().filter(|base| {
            first_unrecorded.is_some_and(|entry| entry.sequence < base.end_sequence)
        });
        let first_sequence = match base {
            Some(base) => base.writes.first().map(|write| write.sequence),
            None => self.iterate_live_entries().next().map(|entry| entry.sequence),
        };
        let is_possible = !has_overtaken
            && first_unrecorded.is_none_or(|it| it.sequence > status.device_recorded_sequence)
            && first_sequence.is_none_or(status.permits_prelude)
            && !has_later_commit
            && batch.iter().any(|entry| entry.sequence == last.sequence)
            && recorded.all(|entry| !entry.is_queued() || is_plain_script(entry));
        let prelude = batch.first().and_then(|first| match base {
            Some(base) => Some(self.collect_base_prelude(base, first.sequence)),
            None => self.collect_prelude_before(first.sequence),
        });
        // The device has failed to record them, so the server does with the writes that fit.
        let prelude = match last.sequence <= status.unrecordable_sequence {
            true => prelude.unwrap_or_default(),
            false => prelude.filter(|_| is_possible)?,
        };
        let indexes = (0..).zip(batch).filter(|(_, entry)| entry.needs_recording());
        let indexes: Vec<u16> = indexes.map(|(index, _)| index).collect();
        let prelude = if indexes.is_empty() { Vec::new() } else { prelude };
        Some((indexes, prelude))
    }

    /// Returns whether `batch` is recorded on the replica's snapshot, and the unrecorded entries are few
    /// and lack only parent rows. The view shows those, so later writes can run on the device.
    pub(crate) fn lacks_only_few_parents(&self, batch: &Batch) -> bool {
        let mut unrecorded = self.iterate_live_entries().filter(|entry| entry.lacks_expectations());
        batch.record_lsn == self.get_lsn()
            && (unrecorded.by_ref().take(MAX_PARENTLESS_WRITE_COUNT))
                .all(OutboxEntry::is_replay_expected_to_match)
            && unrecorded.next().is_none()
    }

    /// Returns the writes of `base` before `end_sequence`.
    fn collect_base_prelude(&self, base: &RecordingBase, end_sequence: u64) -> Prelude {
        let describe_write = |write: &BaseWrite| {
            let queued = self.find_entry(write.id).filter(|entry| entry.is_queued());
            (queued.map(|entry| entry.reference), write.script.clone())
        };
        let earlier = base.writes.iter().take_while(|write| write.sequence < end_sequence);
        earlier.map(describe_write).collect()
    }

    /// Returns the scripts of the live entries before `id`, or of all, unless they are too many to
    /// upload again.
    pub fn collect_prelude(&self, id: Option<TransactionId>) -> Option<Prelude> {
        let entry = id.and_then(|id| self.find_entry(id));
        self.collect_prelude_before(entry.map_or(u64::MAX, |entry| entry.sequence))
    }

    /// Like [`Self::collect_prelude`], for the entries before `end_sequence`.
    pub(crate) fn collect_prelude_before(&self, end_sequence: u64) -> Option<Prelude> {
        let earlier = self.iterate_live_entries().take_while(|entry| entry.sequence < end_sequence);
        let earlier: Vec<&OutboxEntry> = earlier.take(MAX_PRELUDE_COUNT + 1).collect();
        let count_bytes = |entry: &&OutboxEntry| {
            entry.byte_count.max(entry.get_extent().map_or(0, |it| it.count_value_bytes() as usize))
        };
        let byte_count = earlier.iter().map(count_bytes).fold(0, usize::saturating_add);
        let is_short = earlier.len() <= MAX_PRELUDE_COUNT && byte_count <= MAX_PRELUDE_BYTES;
        let describe = |entry: &OutboxEntry| {
            Some((entry.is_queued().then_some(entry.reference), self.load_script(entry).ok()??))
        };
        // The server's replay would give placeholders to rows that the view shows with their numbers.
        let has_numbers = earlier.iter().any(|entry| {
            entry.pages.is_none()
                && entry.rows.as_ref().is_some_and(|rows| !rows.sequential_rowids.is_empty())
        });
        (is_short && !has_numbers).then(|| earlier.into_iter().map(describe).collect())?
    }

    /// Returns the snapshot that is the replica's with exactly the writes of `batch.record_prelude`
    /// applied: they are committed, and nobody else's commit lies between them.
    pub(crate) fn find_equivalent_lsn(&self, batch: &Batch) -> Option<Lsn> {
        let mut prelude = self.iterate_live_entries().take(batch.record_prelude.len());
        let record_lsn = batch.record_lsn.filter(|lsn| Some(*lsn) == self.get_lsn())?;
        prelude.try_fold(record_lsn, |lsn, entry| {
            entry.get_commit().map(|commit| commit.lsn).filter(|&next_lsn| next_lsn == lsn + 1)
        })
    }

    /// Returns the guards of `batch`.
    pub(crate) fn build_guards(&mut self, batch: &Batch) -> Vec<WriteGuard> {
        let unreadable = self.refresh_requirements();
        let [in_flight, entries] = [&batch.in_flight_ids, &batch.ids]
            .map(|ids| Vec::from_iter(ids.iter().filter_map(|&id| self.find_entry(id))));
        self.list_guards(&in_flight, &entries, &unreadable, |index, earlier| {
            batch.record_indexes.contains(&index)
                && (!batch.record_prelude.is_empty() || batch.ids.contains(&earlier.get_id()))
        })
    }

    /// Returns `entry` as it goes on the wire.
    fn build_write(&self, entry: &OutboxEntry) -> Result<Write> {
        let body = match (entry.get_cancellation(), &entry.pages, &entry.stored_script) {
            (Some(kind), _, _) => match self.find_queue_time_ms(entry) {
                Some(queued_at_ms) => WriteBody::CancelUndated { kind, queued_at_ms },
                None => WriteBody::Cancel(kind),
            },
            (None, Some(pages), _) => WriteBody::Pages(
                pages.build_commit(entry.rows.as_deref().cloned().unwrap_or_default()),
            ),
            (None, None, Some(script)) => self.script_file.build_body(script)?,
            (None, None, None) => WriteBody::Script(Box::default()),
        };
        let requires = self.iterate_requirements(entry).filter(|it| {
            // The base of a strict write already says which strict writes precede it.
            let is_chained = entry.pages.is_some() && it.pages.is_some();
            entry.is_queued() && it.is_undecided() && !is_chained
        });
        let requires = requires.map(|required| required.reference).collect();
        Ok(Write {
            reference: entry.get_sent_reference(),
            digest: entry.digest,
            after: None,
            requires,
            body,
        })
    }

    /// Durably marks the entries of `batch` as sent, and returns them as they go on the wire. One
    /// whose script is damaged on the device is cancelled.
    pub(crate) fn build_writes(&mut self, batch: &Batch) -> Result<Vec<Write>> {
        let (mut marks, mut writes) = (Vec::new(), Vec::new());
        for &id in &batch.ids {
            self.mark_if_sent_after_failure(id);
            let entry = self.get_entry(id)?;
            let is_marked = entry.is_sent && !entry.has_obsolete_request;
            marks.extend((!is_marked).then_some(Change::EntrySent(id)));
            let write = match self.build_write(entry) {
                Err(error) if error.kind == lazypage_core::ErrorKind::Corrupt => {
                    self.cancel_entry(id, error);
                    self.build_write(self.get_entry(id)?)?
                }
                write => write?,
            };
            writes.push(Write { after: batch.after.filter(|_| writes.is_empty()), ..write });
        }
        if !marks.is_empty() {
            self.commit_changes(marks)?;
        }
        Ok(writes)
    }

    /// Keeps the pages of a committed write. A sync returns only those of the working set.
    pub(crate) fn cache_staged_pages(&mut self, write: &PageWrite) {
        if write.get_written_page_count() > self.cache.get_capacity() / 2 {
            return;
        }
        let spill_file = self.get_spill_file();
        let _ = (0..write.count_all_chunks()).try_for_each(|chunk_index| {
            let pages = write.read_chunk_pages(chunk_index, &spill_file)?;
            self.cache.insert_pages(&pages, write.base.lsn + 1)
        });
    }
}
