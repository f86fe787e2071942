//! The application's view of the outbox: listing, outcomes, retrying and discarding.

use std::{collections::HashSet, sync::Arc};

use lazypage_core::{
    Error, ErrorKind, Outcome, Result, TransactionId, error,
    script::{Script, Value},
    wire::{Frame, Operation, WriteRef},
};
use lazypage_replica::{
    EntryState, OutboxEntry, ReplicaState, UploadProgress, WriteMode, derive_retry_id,
};

use crate::{PendingWrite, Replica, SyncReport};

/// The state of a write in the outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteState {
    /// It has no outcome yet, and the next sync or write sends it.
    Queued,
    /// It was not applied. Retry it or discard it.
    Refused,
    /// It was not applied, because a write that it depends on was not.
    Blocked,
    /// It may have been applied. Check the data before forcing it.
    Unknown,
}

impl WriteState {
    /// Returns the name in lowercase.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Refused => "refused",
            Self::Blocked => "blocked",
            Self::Unknown => "unknown",
        }
    }
}

/// A write that is not known to be committed.
#[derive(Clone, Debug, PartialEq)]
pub struct OutboxWrite {
    /// Its id.
    pub transaction_id: TransactionId,
    /// Its state.
    pub state: WriteState,
    /// Why it is not `Queued`. A `Queued` write has an error if the device has withdrawn it, and
    /// waits for a sync to confirm that. Reads do not show such a write, and count it as missing.
    pub error: Option<Error>,
    /// How it is sent.
    pub mode: WriteMode,
    /// Its SQL and parameters. A write of raw pages has none.
    pub script: Option<Script>,
    /// Whether `script` has NULL in place of parameters of 16 KiB or more, which
    /// [`Replica::read_write_script`] returns. This is so only while the write is `Queued`.
    pub has_omitted_parameters: bool,
    /// The table and key of each row that its statements changed on the device, up to 1,000.
    pub changed_rows: Vec<(String, Vec<(String, Value)>)>,
    /// How much of it the servers have stored.
    pub progress: UploadProgress,
}

/// Returns `None` for an entry that the application is done with.
fn get_write_state(entry: &OutboxEntry) -> Option<WriteState> {
    Some(match &entry.state {
        EntryState::Committed { .. } | EntryState::Unchanged { .. } | EntryState::Discarding => {
            return None;
        }
        EntryState::Queued | EntryState::Cancelling(_) => WriteState::Queued,
        EntryState::Refused { error, .. } if error.kind == ErrorKind::Blocked => {
            WriteState::Blocked
        }
        EntryState::Refused { .. } => WriteState::Refused,
        EntryState::Unknown(_) => WriteState::Unknown,
    })
}

fn describe_entry(state: &ReplicaState, entry: &OutboxEntry) -> Option<OutboxWrite> {
    let whole_script = entry.get_error().and_then(|_| state.load_script(entry).ok()?);
    let has_omitted_parameters = whole_script.is_none() && entry.has_large_parameters();
    let script = whole_script.or_else(|| state.load_script_skeleton(entry).ok()?.map(Arc::new));
    let changes = script.iter().flat_map(|script| &script.write_set.row_changes);
    Some(OutboxWrite {
        transaction_id: entry.get_id(),
        state: get_write_state(entry)?,
        error: match &entry.state {
            EntryState::Cancelling(cause) => Some(cause.clone()),
            state => state.describe_failure(),
        },
        mode: entry.mode,
        script: script.as_deref().map(Script::to_wire),
        has_omitted_parameters,
        changed_rows: changes.map(|change| (change.table.clone(), change.key.clone())).collect(),
        progress: entry.get_progress(),
    })
}

fn describe_outbox(state: &ReplicaState) -> Vec<OutboxWrite> {
    let is_listed = |it: &&OutboxEntry| it.get_error().is_none() || !state.is_claimed(it.get_id());
    state.iterate_entries().filter(is_listed).filter_map(|it| describe_entry(state, it)).collect()
}

impl Replica {
    /// Returns the outbox in order, without using the network.
    pub fn list_outbox(&self) -> Vec<OutboxWrite> {
        let mut shared = self.engine.lock_current();
        shared.state.mark_outbox_reported();
        describe_outbox(&shared.state)
    }

    /// Like [`Self::list_outbox`], for a list that may not reach the application. No refusal counts
    /// as reported until [`Self::mark_refusals_reported`].
    pub fn list_outbox_without_delivery(&self) -> Vec<OutboxWrite> {
        describe_outbox(&self.engine.lock_current().state)
    }

    /// Returns the write `id`, if the outbox has it. No refusal counts as reported by this call.
    pub fn find_write(&self, id: TransactionId) -> Option<OutboxWrite> {
        let state = &self.engine.lock_current().state;
        describe_entry(state, state.find_entry(id)?)
    }

    /// Like [`Self::list_outbox`], for the writes that are not `Queued`. They do not count as reported.
    pub(crate) fn list_failed_writes(&self) -> Vec<OutboxWrite> {
        let state = &self.engine.lock_current().state;
        state.iterate_failed_entries().filter_map(|entry| describe_entry(state, entry)).collect()
    }

    /// Records that the application knows the refusals of `report`. Call it only when nothing can
    /// keep the report from the application any more.
    pub(crate) fn mark_report_delivered(&self, report: &SyncReport) {
        let ids: HashSet<_> = report.refused.iter().map(|write| write.transaction_id).collect();
        let mut shared = self.engine.lock();
        shared.state.mark_failures_reported(|id| ids.contains(&id));
        if report.was_reset {
            shared.state.mark_reset_reported();
        }
    }

    /// Returns the SQL and all parameters of the write `id`, if the outbox has them.
    pub fn read_write_script(&self, id: TransactionId) -> Result<Option<Script>> {
        let shared = self.engine.lock();
        let script = shared.state.find_entry(id).map(|entry| shared.state.load_script(entry));
        Ok(script.transpose()?.flatten().map(Arc::unwrap_or_clone))
    }

    /// Returns a handle to wait for a write in the outbox, for example after a restart.
    pub fn watch_write(&self, id: TransactionId) -> Option<PendingWrite> {
        PendingWrite::attach(&self.engine, id)
    }

    /// Returns the outcome of the write `id`, or of its latest retry, from the server.
    /// `None` means that it has none so far, or that it has expired and the write is not in the
    /// outbox. For a write in the outbox that may have been applied, this fails with `OutcomeUnknown`.
    pub fn find_outcome(&self, id: TransactionId) -> Result<Option<Outcome>> {
        Ok(self.find_latest_attempt(id)?.map(|(_, outcome)| outcome))
    }

    /// Returns the state of the entry `id`, and a lookup that has its date if it is undecided.
    fn build_outcome_lookup(&self, id: TransactionId) -> (Option<EntryState>, Operation) {
        let time_ms = self.engine.client.platform.get_unix_time_ms();
        let state = &self.engine.lock_current().state;
        let entry = state.find_entry(id);
        let undecided = entry.filter(|entry| entry.is_undecided());
        let created_lsn = undecided.and_then(|entry| entry.reference.created_lsn);
        let age = undecided.and_then(|entry| state.find_write_age(entry, time_ms));
        let reference = WriteRef { id, created_lsn, is_supplied: true };
        (entry.map(|entry| entry.state.clone()), Operation::FindOutcome(reference, None, age))
    }

    /// Like [`Self::find_outcome`], with the id under which the outcome was found.
    pub(crate) fn find_latest_attempt(
        &self,
        mut id: TransactionId,
    ) -> Result<Option<(TransactionId, Outcome)>> {
        let mut latest = None;
        loop {
            let (state, operation) = self.build_outcome_lookup(id);
            let known_refusal = match &state {
                Some(EntryState::Refused { error, .. }) => {
                    Some((id, Outcome::Refused(error.clone())))
                }
                _ => None,
            };
            // Even a refusal in the outbox is looked up: another copy may have retried it since.
            match self.engine.collect_reply(&operation, false)?.pop() {
                Some(Frame::Outcome { outcome: refusal @ Outcome::Refused(_), .. }) => {
                    (latest, id) = (known_refusal.or(Some((id, refusal))), derive_retry_id(id));
                }
                Some(Frame::Outcome { outcome, .. }) => return Ok(Some((id, outcome))),
                _ if matches!(state, Some(EntryState::Unknown(_))) => {
                    let error = error!(OutcomeUnknown, "the servers have no record of write {id}");
                    return Err(error.with_transaction_id(id).with_possible_effect(true));
                }
                _ => return Ok(known_refusal.or(latest.filter(|_| state.is_none()))),
            }
        }
    }

    /// Queues a refused, blocked or unknown write again with its original expectations, followed
    /// by the writes that it blocked. Returns its id, which may be new.
    ///
    /// It fails with `InvalidArgument` if the write could replace a value that a later write of this
    /// device has assigned. A blocked write for which that holds stays blocked.
    pub fn retry_write(&self, id: TransactionId) -> Result<TransactionId> {
        #[cfg(feature = "sql")]
        if let Some(lazypage_conflict::VerifiedRetry { recording }) = self.verify_retry(id)? {
            return self.engine.update(|it| it.state.retry_verified_entry(id, false, recording));
        }
        self.engine.update(|shared| shared.state.retry_entry(id, false))
    }

    /// Queues it again in `script` mode, without its expectations and read token, so that it
    /// **overwrites** what has changed. The writes that it blocked stay blocked.
    /// If a later write of this device may have changed rows that it copies, the first force keeps the
    /// expectations of that copy.
    /// `resolve_conflict` overwrites only the values that were shown, and releases those writes.
    pub fn force_write(&self, id: TransactionId) -> Result<TransactionId> {
        self.engine.update(|shared| shared.state.retry_entry(id, true))
    }

    /// Removes a write that is not `Queued`, or that this replica has not sent.
    ///
    /// The next sync cancels a queued one on the server. If another copy of this replica has
    /// committed it first, that sync reports it as committed.
    pub fn discard_write(&self, id: TransactionId) -> Result<()> {
        self.engine.update(|shared| {
            shared.state.discard_entry(id)?;
            shared.cached_view = None;
            shared.state.reclaim_space();
            Ok(())
        })
    }
}
