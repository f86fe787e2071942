//! Uploads the outbox. Any thread that waits for a write or a sync takes the next step.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use lazypage_core::{
    Access, Error, ErrorKind, Result, SnapshotId, TransactionId, bail,
    script::Script,
    wire::{Frame, Operation},
};
use lazypage_replica::{Batch, OutboxEntry, PageWrite, UploadStep};

use super::{Engine, PendingSync, Retry, Shared, describe_offline, exchange::is_rejection};

/// The window starts at one chunk, so that the first ones finish within a short wake.
const MAX_IN_FLIGHT_CHUNK_COUNT: usize = 8;
/// Further writes wait and then share an exchange, so a busy volume gets fewer, larger requests.
const MAX_IN_FLIGHT_UPLOAD_COUNT: usize = 4;

enum Event<T> {
    Done(T),
    Progress,
    Failure(Error),
    Preparation(UploadStep),
}

impl Shared {
    fn is_upload_window_full(&self) -> bool {
        let uploads = self.exchanges.iter().filter(|call| call.has_undecided_write());
        uploads.count() >= MAX_IN_FLIGHT_UPLOAD_COUNT
    }

    /// Starts every exchange that can start, and returns a step that must block first.
    fn start_exchanges(
        &mut self,
        engine: &Engine,
        pending_sync: &mut Option<PendingSync>,
    ) -> Result<Option<UploadStep>> {
        if self.is_upload_idle && pending_sync.is_none() {
            return Ok(None);
        }
        if engine.client.get_access() == Some(Access::Read) {
            self.state.abandon_discarded_entries();
        }
        if self.deliver_outcomes() {
            engine.signal.notify_waiters();
        }
        while !self.is_preparing {
            let (batch, pending_sync) = match self
                .state
                .plan_upload(&self.in_flight, self.staged_id)
            {
                UploadStep::Send(_) if pending_sync.is_none() && self.is_upload_window_full() => {
                    self.is_upload_idle = true;
                    break;
                }
                UploadStep::Send(batch) => {
                    let pending_sync = pending_sync.take_if(|_| batch.is_last);
                    (batch, pending_sync)
                }
                UploadStep::Done if pending_sync.is_some() => {
                    (Batch::default(), pending_sync.take())
                }
                UploadStep::Done | UploadStep::Wait => {
                    self.is_upload_idle = true;
                    break;
                }
                step => return Ok(Some(step)),
            };
            self.start_exchange(&engine.client, &batch, pending_sync)?;
            // Whoever waits next must poll the new stream.
            engine.signal.notify_waiters();
        }
        Ok(None)
    }
}

impl Engine {
    /// Sends what can be sent without blocking.
    pub fn start_uploads(&self) {
        let mut shared = self.lock_current();
        if !shared.is_offline {
            // A failure recurs, and is reported, when the write is waited for.
            let _ = shared.start_exchanges(self, &mut None);
        }
    }

    /// Uploads the outbox, then starts `pending_sync`, until `check` returns a value.
    pub fn upload_until<T>(
        &self,
        retry: &mut Retry,
        mut pending_sync: Option<PendingSync>,
        mut check: impl FnMut(&mut Shared) -> Option<T>,
    ) -> Result<T> {
        let handle = pending_sync.as_ref().map(|sync| sync.handle.clone());
        let get_failure_count = |shared: &Shared| shared.upload_failure.as_ref().map(|f| f.0);
        let (mut failure_count, mut progress_count) = {
            let shared = self.lock();
            (get_failure_count(&shared), shared.progress_count)
        };
        loop {
            let event = self.wait_until(retry.get_deadline(), |shared, _| {
                if let Some(value) = check(shared) {
                    return Some(Event::Done(value));
                }
                if shared.is_offline {
                    return Some(Event::Failure(describe_offline()));
                }
                if std::mem::replace(&mut progress_count, shared.progress_count) != progress_count {
                    return Some(Event::Progress);
                }
                if std::mem::replace(&mut failure_count, get_failure_count(shared)) != failure_count
                {
                    return shared.upload_failure.clone().map(|(_, error)| Event::Failure(error));
                }
                match shared.start_exchanges(self, &mut pending_sync) {
                    Ok(step) => step.map(|step| {
                        shared.is_preparing = true;
                        Event::Preparation(step)
                    }),
                    Err(error) => Some(Event::Failure(error)),
                }
            });
            match event {
                Some(Event::Done(value)) => return Ok(value),
                Some(Event::Progress) => retry.record_progress(self),
                Some(Event::Failure(error)) => retry.recover_from(self, error)?,
                Some(Event::Preparation(step)) => {
                    let result = self.prepare_entries(step, retry);
                    self.update(|shared| shared.is_preparing = false);
                    result.or_else(|error| retry.recover_from(self, error))?;
                }
                None => {
                    let error = retry.describe_timeout();
                    if retry.get_timeout() >= self.client.timeout {
                        self.update(|shared| shared.abort_stalled(handle.as_ref(), &error));
                    }
                    return Err(error);
                }
            }
        }
    }

    fn prepare_entries(&self, step: UploadStep, retry: &mut Retry) -> Result<()> {
        match step {
            UploadStep::Record { snapshot, scripts } => {
                self.record_entries(snapshot, &scripts, retry)
            }
            UploadStep::Stage(id, pages) => {
                match self.stage_chunks(id, &pages, retry) {
                    Err(error) if is_rejection(&error) => {
                        self.update(|shared| shared.state.cancel_entry(id, error));
                    }
                    // The write itself may have moved the head, so only its commit can tell.
                    Err(error) if error.kind != ErrorKind::StaleSnapshot => return Err(error),
                    _ => self.lock().staged_id = Some(id),
                }
                Ok(())
            }
            UploadStep::Done | UploadStep::Wait | UploadStep::Send(_) => Ok(()),
        }
    }

    /// Has the server derive expectations from the replica's snapshot.
    fn record_entries(
        &self,
        SnapshotId { lsn, hash }: SnapshotId,
        scripts: &[(Option<TransactionId>, Arc<Script>)],
        retry: &mut Retry,
    ) -> Result<()> {
        let bodies = scripts.iter().map(|(_, script)| Script::clone(script)).collect();
        let mut stream =
            self.start_call(Operation::Record { lsn, hash, scripts: bodies }, false)?;
        let mut failures = Vec::new();
        for (position, (id, _)) in scripts.iter().enumerate() {
            match (self.receive_frame(&mut stream, retry), *id) {
                (Ok(Some(Frame::Recorded(_))), None) => {}
                (Ok(Some(Frame::Recorded(Ok(script)))), Some(id)) => self.update(|shared| {
                    shared.progress_count += 1;
                    shared.cached_view = None;
                    if shared.state.find_entry(id).is_some_and(OutboxEntry::needs_recording) {
                        shared.state.amend_script(id, *script, &[]);
                    }
                }),
                (Ok(Some(Frame::Recorded(Err(error)))), Some(id)) => failures.push((id, error)),
                (Ok(_), _) => bail!(Internal, "the reply lacks the recording of a script"),
                (Err(error), _) if error.kind == ErrorKind::SnapshotExpired => {
                    let ids = scripts[position..].iter().filter_map(|(id, _)| *id);
                    failures.extend(ids.map(|id| (id, error.clone())));
                    break;
                }
                (Err(error), _) => return Err(error),
            }
        }
        self.update(|shared| {
            for (id, error) in failures {
                shared.progress_count += 1;
                if shared.state.find_entry(id).is_some_and(OutboxEntry::needs_recording) {
                    shared.state.cancel_entry(id, error);
                }
            }
        });
        Ok(())
    }

    /// Stores the chunks that the server lacks. A stale base is refused before any is sent.
    fn stage_chunks(&self, id: TransactionId, pages: &PageWrite, retry: &mut Retry) -> Result<()> {
        let list = Operation::ListStagedChunks { transaction_id: id, base_lsn: pages.base.lsn };
        let mut stream = self.start_call(list, false)?;
        let mut staged = HashMap::new();
        while let Some(frame) = self.receive_frame(&mut stream, retry)? {
            if let Frame::StagedChunks(chunks) = frame {
                staged.extend(chunks);
            }
        }
        let spill_file = self.lock().state.get_spill_file();
        let mut chunk_indexes = 0..pages.get_chunk_count();
        let (mut calls, mut window) = (VecDeque::new(), 1);
        loop {
            while calls.len() < window
                && let Some(index) = chunk_indexes.next()
            {
                let digest = staged.get(&index).copied();
                if let Some(chunk) = pages.build_chunk(id, index, digest, &spill_file)? {
                    calls.push_back(self.start_call(Operation::Stage(chunk), true)?);
                }
            }
            let Some(mut call) = calls.pop_front() else { return Ok(()) };
            while self.receive_frame(&mut call, retry)?.is_some() {}
            window = (window + 1).min(MAX_IN_FLIGHT_CHUNK_COUNT);
            retry.record_progress(self);
            self.update(|shared| shared.progress_count += 1);
        }
    }
}
