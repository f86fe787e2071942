//! Stages the large values of scripts, so that an upload resumes at the next wake.
//!
//! The servers say which chunks they have, so the device stores nothing that it could get wrong.
//! The window is about a second of the uplink, which is all that the end of a wake can waste.

use std::{collections::BTreeMap, time::Duration};

use lazypage_core::{
    Digest, Error, ErrorKind, PageSet, Result, TransactionId,
    wire::{
        Frame, MAX_LISTED_VALUE_COUNT, MAX_VALUE_REQUEST_BYTES, Operation, StagedValue,
        VALUE_CHUNK_BYTES, ValueChunk,
    },
};

use super::{Call, CallState, Device, is_rejection};
use crate::{OutboxEntry, Platform, ledger::Change};

/// Some chunks are sent while the previous ones are acknowledged.
const MIN_WINDOW_BYTES: usize = 4 * VALUE_CHUNK_BYTES;
const MAX_WINDOW_BYTES: usize = 8 * MAX_VALUE_REQUEST_BYTES;
/// The window shrinks if a request takes longer than this, and than 1.5 times the fastest one.
const TARGET_LATENCY: Duration = Duration::from_millis(700);
/// Values are staged for at most this many entries ahead.
const MAX_LOOKAHEAD_ENTRY_COUNT: usize = 32;
/// The same in bytes. The servers drop a device's oldest values above 256 MiB.
const MAX_LOOKAHEAD_BYTES: u64 = 64 << 20;

pub(super) enum ValueCall {
    List { values: Vec<StagedValue>, stored: Vec<PageSet> },
    Stage { id: TransactionId, digest: Digest, byte_count: usize, start_time: Duration },
}

impl ValueCall {
    pub fn apply_frame(&mut self, frame: Frame) -> Result<()> {
        if let (Self::List { stored, .. }, Frame::StagedValues(chunk_indexes)) = (self, frame) {
            *stored = chunk_indexes;
        }
        Ok(())
    }
}

/// A value whose stored chunks have been listed.
struct ValueUpload {
    /// The chunks that are neither stored nor in flight.
    unsent: PageSet,
    /// The bytes that are not stored, including those in flight.
    missing_bytes: usize,
}

pub(super) struct ValueStaging {
    uploads: BTreeMap<Digest, ValueUpload>,
    is_listing: bool,
    in_flight_bytes: usize,
    window_bytes: usize,
    min_latency: Duration,
}

impl Default for ValueStaging {
    fn default() -> Self {
        Self {
            uploads: BTreeMap::new(),
            is_listing: false,
            in_flight_bytes: 0,
            window_bytes: MIN_WINDOW_BYTES,
            min_latency: Duration::MAX,
        }
    }
}

fn list_values(entry: &OutboxEntry) -> &[StagedValue] {
    entry.get_extent().map_or(&[], |extent| &extent.values)
}

/// Returns the length of `chunk_count` chunks of `value`, from the chunk `first_index`.
fn count_chunk_bytes(value: StagedValue, first_index: u32, chunk_count: usize) -> usize {
    let remaining_bytes = value.value_bytes as usize - first_index as usize * VALUE_CHUNK_BYTES;
    remaining_bytes.min(chunk_count * VALUE_CHUNK_BYTES)
}

impl ValueStaging {
    /// Returns whether the servers have every value of `entry`.
    pub fn is_staged(&self, entry: &OutboxEntry) -> bool {
        let is_stored = |value: &StagedValue| {
            self.uploads.get(&value.digest).is_some_and(|upload| upload.missing_bytes == 0)
        };
        list_values(entry).iter().all(is_stored)
    }

    /// Makes the next write with a stored value of `entry` list that value again.
    pub fn forget_values(&mut self, entry: &OutboxEntry) {
        for value in list_values(entry) {
            if self.uploads.get(&value.digest).is_some_and(|upload| upload.missing_bytes == 0) {
                self.uploads.remove(&value.digest);
            }
        }
    }

    fn adjust_window(&mut self, byte_count: usize, latency: Duration) {
        self.min_latency = self.min_latency.min(latency);
        let target_latency = TARGET_LATENCY.max(self.min_latency.saturating_mul(3) / 2);
        let window_bytes = match latency <= target_latency {
            true => self.window_bytes + byte_count,
            false => self.window_bytes.saturating_sub(byte_count),
        };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

impl Device {
    /// Returns the entries whose values are staged next, foreground ones first.
    fn list_staging_entries(&self) -> Vec<&OutboxEntry> {
        let entries = &self.state.ledger.entries;
        let sequences = entries.get_index().with_values.iter().map(|(_, sequence)| *sequence);
        // A foreground entry may wait for a background one, whose values then come first.
        let first = sequences.clone().next().map(|sequence| entries.get_entry(sequence));
        let is_first_stuck = first.is_some_and(|entry| self.values.is_staged(entry));
        let background = entries.get_index().with_values.range((true, 0)..).map(|it| it.1);
        let sequences = background.take(is_first_stuck.into()).chain(sequences);
        let mut byte_count = 0;
        let staging = sequences.map(|sequence| entries.get_entry(sequence)).take_while(|entry| {
            let earlier_bytes = byte_count;
            byte_count += entry.byte_count as u64;
            earlier_bytes < MAX_LOOKAHEAD_BYTES
        });
        staging.take(MAX_LOOKAHEAD_ENTRY_COUNT).collect()
    }

    /// Returns a call that lists or stages values, if the window permits one.
    pub(super) fn build_value_call(&mut self, platform: &dyn Platform) -> Result<Option<Call>> {
        let entries = self.list_staging_entries();
        let values = || {
            entries.iter().filter_map(|entry| Some((entry.get_id(), entry.get_extent()?))).flat_map(
                |(id, extent)| extent.iterate_values().map(move |(offset, it)| (id, offset, it)),
            )
        };
        let uploads = &self.values.uploads;
        let unlisted = values().map(|it| it.2).filter(|value| !uploads.contains_key(&value.digest));
        let unlisted: Vec<_> = unlisted.take(MAX_LISTED_VALUE_COUNT).collect();
        if !unlisted.is_empty() && !self.values.is_listing {
            self.values.is_listing = true;
            let list = Operation::ListStagedValues(unlisted.iter().map(|it| it.digest).collect());
            let call = ValueCall::List { values: unlisted, stored: Vec::new() };
            return Ok(Some(self.register_call(CallState::Value(call), list, false)));
        }
        let ValueStaging { in_flight_bytes, window_bytes, .. } = self.values;
        let next = values().find_map(|(id, offset, value)| {
            let unsent = &uploads.get(&value.digest)?.unsent;
            Some((id, offset, value, unsent.min()?, unsent))
        });
        let next = next.filter(|_| in_flight_bytes + VALUE_CHUNK_BYTES <= window_bytes);
        let Some((id, offset, value, first_index, unsent)) = next else { return Ok(None) };
        let max_bytes = (window_bytes / 4).clamp(VALUE_CHUNK_BYTES, MAX_VALUE_REQUEST_BYTES);
        let indexes = (first_index..).take(max_bytes / VALUE_CHUNK_BYTES);
        let chunk_count = indexes.take_while(|&index| unsent.contains(index)).count();
        let byte_count = count_chunk_bytes(value, first_index, chunk_count);
        let offset = offset + u64::from(first_index) * VALUE_CHUNK_BYTES as u64;
        let bytes = match self.state.script_file.read_bytes(offset, byte_count) {
            Err(error) if is_rejection(&error) => {
                self.state.cancel_entry(id, error);
                self.record_progress(1);
                return Ok(None);
            }
            bytes => bytes?.into(),
        };
        let StagedValue { digest, value_bytes } = value;
        if let Some(upload) = self.values.uploads.get_mut(&digest) {
            upload.unsent.remove_range(first_index..first_index + chunk_count as u32);
        }
        self.values.in_flight_bytes += byte_count;
        let call =
            ValueCall::Stage { id, digest, byte_count, start_time: platform.get_monotonic_time() };
        let stage = Operation::StageValue(ValueChunk { digest, value_bytes, first_index, bytes });
        Ok(Some(self.register_call(CallState::Value(call), stage, true)))
    }

    pub(super) fn finish_value_call(&mut self, call: ValueCall, platform: &dyn Platform) {
        match call {
            ValueCall::List { values, stored } => {
                self.values.is_listing = false;
                let stored = stored.into_iter().chain(std::iter::repeat_with(PageSet::default));
                for (value, stored) in values.into_iter().zip(stored) {
                    let indexes = 0..value.value_bytes.div_ceil(VALUE_CHUNK_BYTES as u32);
                    let unsent: PageSet =
                        indexes.filter(|&index| !stored.contains(index)).collect();
                    let missing_bytes =
                        unsent.iter().map(|it| count_chunk_bytes(value, it, 1)).sum();
                    self.values.uploads.insert(value.digest, ValueUpload { unsent, missing_bytes });
                }
            }
            ValueCall::Stage { digest, byte_count, start_time, .. } => {
                self.values.in_flight_bytes -= byte_count;
                if let Some(upload) = self.values.uploads.get_mut(&digest) {
                    upload.missing_bytes -= byte_count;
                }
                let latency = platform.get_monotonic_time().saturating_sub(start_time);
                self.values.adjust_window(byte_count, latency);
                self.record_progress(1);
            }
        }
        self.store_value_progress();
    }

    fn store_value_progress(&mut self) {
        let count_stored_bytes = |value: &StagedValue| {
            let upload = self.values.uploads.get(&value.digest)?;
            Some(u64::from(value.value_bytes) - upload.missing_bytes as u64)
        };
        let changes = self.list_staging_entries().into_iter().filter_map(|entry| {
            let staged_bytes = list_values(entry).iter().filter_map(count_stored_bytes).sum();
            let is_listed = list_values(entry).first().and_then(count_stored_bytes).is_some();
            (is_listed && staged_bytes != entry.staged_bytes)
                .then_some(Change::EntryStaged(entry.get_id(), staged_bytes))
        });
        for change in changes.collect::<Vec<_>>() {
            self.state.ledger.append_change(change);
        }
    }

    /// Cancels every other call for values, so that the next attempt lists them again.
    fn restart_value_staging(&mut self) {
        self.calls.retain(|_, call| !matches!(call, CallState::Value(_)));
        self.values = ValueStaging::default();
    }

    pub(super) fn fail_value_call(&mut self, call: &ValueCall, error: Error) {
        self.restart_value_staging();
        match *call {
            ValueCall::Stage { id, .. } if is_rejection(&error) => {
                self.state.cancel_entry(id, error);
            }
            _ => self.record_failure(error),
        }
    }

    /// Handles a write whose values the servers have lost, or have found to be damaged.
    pub(super) fn restage_values(&mut self, id: TransactionId, error: Error) {
        self.restart_value_staging();
        let extent = self.state.find_entry(id).and_then(OutboxEntry::get_extent);
        match extent.map(|extent| self.state.script_file.verify_values(extent)) {
            Some(Err(damage)) if is_rejection(&damage) => _ = self.state.cancel_entry(id, damage),
            _ => self.record_failure(Error { kind: ErrorKind::Unavailable, ..error }),
        }
    }
}
