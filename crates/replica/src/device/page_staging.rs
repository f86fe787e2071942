//! Stages the chunks of a large `strict` write. A stale base is found before any is sent.

use std::collections::BTreeMap;

use lazypage_core::{
    ContentDigest, Error, ErrorKind, Result, TransactionId,
    wire::{Frame, Operation},
};

use super::{Call, CallState, Device, is_rejection};
use crate::{OutboxEntry, PageWrite, ledger::Change};

/// The window starts at one chunk, so that the first ones finish within a short wake.
const MAX_IN_FLIGHT_CHUNK_COUNT: usize = 8;

pub(super) struct PageCall {
    /// The [`PageStaging::generation`] that it belongs to.
    generation: u64,
    /// The reply of a call that lists the chunks. Absent for one that stages a chunk.
    listed: Option<Vec<(u32, ContentDigest)>>,
}

impl PageCall {
    pub fn apply_frame(&mut self, frame: Frame) -> Result<()> {
        if let (Some(listed), Frame::StagedChunks(chunks)) = (&mut self.listed, frame) {
            listed.extend(chunks);
        }
        Ok(())
    }
}

/// The staging of the one write at the head of the outbox.
#[derive(Default)]
pub(super) struct PageStaging {
    id: Option<TransactionId>,
    generation: u64,
    /// The chunks that the servers had at the start, once they are listed.
    listed: Option<BTreeMap<u32, ContentDigest>>,
    next_index: u32,
    chunk_count: u32,
    in_flight_count: usize,
    window: usize,
    is_complete: bool,
}

impl PageStaging {
    pub fn is_staged(&self, entry: &OutboxEntry) -> bool {
        self.is_complete && self.id == Some(entry.get_id())
    }

    /// Makes the next attempt of `id` list its chunks again.
    pub fn forget_write(&mut self, id: TransactionId) {
        if self.id == Some(id) {
            *self = Self { generation: self.generation + 1, ..Self::default() };
        }
    }
}

impl Device {
    pub(super) fn build_page_call(
        &mut self,
        id: TransactionId,
        write: &PageWrite,
    ) -> Result<Option<Call>> {
        if self.pages.id != Some(id) {
            let (generation, chunk_count) = (self.pages.generation + 1, write.get_chunk_count());
            self.pages =
                PageStaging { id: Some(id), generation, chunk_count, ..Default::default() };
            let call = CallState::Page(PageCall { generation, listed: Some(Vec::new()) });
            let list = Operation::ListStagedChunks { transaction_id: id, base_lsn: write.base.lsn };
            return Ok(Some(self.register_call(call, list, false)));
        }
        let (staging, spill_file) = (&mut self.pages, self.state.get_spill_file());
        let Some(listed) = &staging.listed else { return Ok(None) };
        while staging.in_flight_count < staging.window && staging.next_index < staging.chunk_count {
            let index = staging.next_index;
            let chunk = match write.build_chunk(id, index, listed.get(&index).copied(), &spill_file)
            {
                Err(error) if is_rejection(&error) => {
                    self.state.cancel_entry(id, error);
                    return Ok(self.end_page_staging());
                }
                chunk => chunk?,
            };
            staging.next_index += 1;
            if let Some(chunk) = chunk {
                staging.in_flight_count += 1;
                let call =
                    CallState::Page(PageCall { generation: staging.generation, listed: None });
                return Ok(Some(self.register_call(call, chunk, true)));
            }
        }
        Ok(if staging.in_flight_count == 0 { self.end_page_staging() } else { None })
    }

    /// Lets the write be sent.
    fn end_page_staging(&mut self) -> Option<Call> {
        self.pages.is_complete = true;
        self.record_progress(1);
        None
    }

    pub(super) fn finish_page_call(&mut self, call: PageCall) {
        let staging = &mut self.pages;
        let Some(id) = staging.id.filter(|_| call.generation == staging.generation) else { return };
        staging.window = (staging.window + 1).min(MAX_IN_FLIGHT_CHUNK_COUNT);
        if let Some(listed) = call.listed {
            staging.listed = Some(listed.into_iter().collect());
            return;
        }
        staging.in_flight_count -= 1;
        let staged_count = u64::from(staging.next_index) - staging.in_flight_count as u64;
        let Some(entry) = self.state.find_entry(id) else { return };
        let page_bytes = entry.pages.as_ref().map_or(0, |pages| pages.count_upload_bytes() as u64);
        let value_bytes = (entry.byte_count as u64).saturating_sub(page_bytes);
        let staged_bytes = value_bytes + page_bytes * staged_count / u64::from(staging.chunk_count);
        self.state.ledger.append_change(Change::EntryStaged(id, staged_bytes));
        self.record_progress(1);
    }

    pub(super) fn fail_page_call(&mut self, call: &PageCall, error: Error) {
        let staging = &mut self.pages;
        let Some(id) = staging.id.filter(|_| call.generation == staging.generation) else { return };
        if error.kind == ErrorKind::StaleSnapshot {
            // The write itself may have moved the head, so only its commit can tell.
            staging.is_complete = true;
        } else {
            staging.forget_write(id);
            if error.kind == ErrorKind::NotResident {
                self.restage_values(id, error);
            } else if !(is_rejection(&error) && self.state.cancel_entry(id, error.clone())) {
                self.record_failure(error);
            }
        }
        self.calls.retain(|_, call| !matches!(call, CallState::Page(_)));
    }
}
