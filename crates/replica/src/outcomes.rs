//! Applies the server's answers to the outbox.
//!
//! Invariant: the rows and rowids of a local run are used after the outcome only if the outcome
//! shows that the commit has them too.

use std::sync::Arc;

use lazypage_core::{
    Error, ErrorKind, Outcome, TransactionId, error,
    script::{Rows, RunEffects},
};

use crate::{
    EntryState, OutboxEntry, ReplicaState, WriteMode, entry::is_rowid_collision, ledger::Change,
};

impl EntryState {
    /// Returns the error that the application gets for a write that is `Refused` or `Unknown`.
    pub fn describe_failure(&self) -> Option<Error> {
        match self {
            Self::Refused { error, .. } => Some(error.clone()),
            Self::Unknown(error) => Some(error.clone().with_possible_effect(true)),
            _ => None,
        }
    }
}

impl ReplicaState {
    /// Adds to the server's `error` what only the device knows.
    fn explain_refusal(&self, entry: &OutboxEntry, error: Error) -> Error {
        let error = match &entry.state {
            // Any other refusal was recorded for another attempt, and has a cause of its own.
            EntryState::Cancelling(cause)
                if [cause.kind, ErrorKind::StaleSnapshot].contains(&error.kind) =>
            {
                cause.clone()
            }
            _ => match self.load_script_skeleton(entry) {
                Ok(Some(script)) => script.explain_conflict(error),
                _ => error,
            },
        };
        error.with_transaction_id(entry.get_id())
    }

    /// Returns whether `entry` is a retry with a condition that the run of `effects` lacked. Another
    /// copy of the replica has then forced the write, which keeps its id and digest.
    fn is_result_of_force(&self, entry: &OutboxEntry, effects: &RunEffects) -> bool {
        // A script that cannot be read may have a token.
        let may_have_token = || match self.load_script_skeleton(entry) {
            Ok(script) => script.is_some_and(|it| it.based_on.is_some()),
            Err(_) => true,
        };
        entry.is_retry
            && entry.is_queued()
            && !entry.is_guarded_force
            && ((effects.lacks_expectations && entry.mode != WriteMode::Script)
                || (effects.lacks_read_token && may_have_token()))
    }

    /// Applies the server's final answer for `id`.
    pub fn apply_outcome(&mut self, id: TransactionId, outcome: Outcome) {
        let Some(entry) = self.find_entry(id).filter(|entry| entry.is_undecided()) else { return };
        let mut outcome = match outcome {
            Outcome::Committed { .. } | Outcome::Unchanged { .. } if entry.has_obsolete_request => {
                return self.fail_entry(id, describe_other_resolution(id));
            }
            Outcome::Refused(error) if error.kind == ErrorKind::TransactionIdReused => {
                // A supplied id may belong to an unrelated write. Only a caller that is still waiting
                // is told so, since that removes the entry. One that stays could be retried.
                let may_be_unrelated = entry.reference.is_supplied && !entry.is_retry;
                if error.transaction_id.is_some() && !(may_be_unrelated && self.is_claimed(id)) {
                    return self.fail_entry(id, describe_other_resolution(id));
                }
                Outcome::Refused(match may_be_unrelated {
                    true => error,
                    false => error!(Blocked, "another attempt with the id {id} was refused first"),
                })
            }
            outcome => outcome,
        };
        let (state, rows) = match &mut outcome {
            Outcome::Committed { snapshot, rows } => {
                (EntryState::Committed { snapshot: *snapshot }, rows)
            }
            Outcome::Unchanged { lsn, rows } => (EntryState::Unchanged { lsn: *lsn }, rows),
            Outcome::Refused(error) => {
                let is_recorded = error.kind != ErrorKind::StaleSnapshot;
                let error = self.explain_refusal(entry, error.clone());
                let state = match error.kind {
                    ErrorKind::OutcomeUnknown => EntryState::Unknown(error),
                    _ => EntryState::Refused { error, is_recorded },
                };
                return self.fail_entry(id, state);
            }
        };
        if let Some(effects) = &mut rows.effects {
            effects.is_forced = self.is_result_of_force(entry, effects);
        }
        let mut applied = OutboxEntry { state, ..entry.clone() };
        if *rows == Rows::default() {
            // Raw pages have committed, or pages that release 0.2.0 has sent.
            let local_rows = applied.rows.as_deref().filter(|_| applied.has_exact_local_run());
            *rows = local_rows.map_or_else(Rows::create_unknown, Rows::clone);
        }
        let surplus_rowid = rows.effects.as_ref().map(|effects| effects.highest_surplus_rowid);
        self.get_rowid_allocator()
            .advance_past_rowid(surplus_rowid.unwrap_or(rows.last_insert_rowid));
        let mut stored_rows = rows.clone();
        stored_rows.bound_for_storage();
        let stored_rows = applied.rows.insert(Arc::new(stored_rows)).clone();
        self.store_assignments(&applied);
        self.block_users_of_void_rows(&applied);
        let is_repetition =
            applied.reference.is_supplied && applied.get_applied_lsn() <= self.get_lsn();
        self.ledger.append_change(match applied.state {
            EntryState::Unchanged { .. } if applied.has_exact_local_run() => {
                Change::EntryRemoved(id)
            }
            state => Change::EntrySucceeded(id, state, stored_rows),
        });
        if is_repetition {
            // After a power loss, reads would show the entry on a snapshot that already includes it.
            let _ = self.ledger.sync();
        }
        self.outcomes.push((id, outcome));
    }

    /// Ends the undecided entry `id` in `state`, which is `Refused` or `Unknown`.
    pub(crate) fn fail_entry(&mut self, id: TransactionId, state: EntryState) {
        let Some(error) = state.describe_failure() else {
            unreachable!("state {state:?} of write {id} is no failure");
        };
        let Some(entry) = self.find_entry(id) else { return };
        // A resolution that left nothing of the write has lost to that of another copy.
        let is_overtaken = entry.is_retry && error.kind == ErrorKind::TransactionIdReused;
        let is_discarded = entry.state == EntryState::Discarding && !is_overtaken;
        if is_rowid_collision(&error) {
            // Any later entry may name its rowids.
            self.require_in_later_entries(id, |_| true);
            self.ledger.append_change(Change::SlotOwnerChosen(None));
        }
        self.require_in_provisional_dependents(id, false);
        if !is_discarded {
            self.ledger.append_change(Change::EntryDecided(id, state));
        }
        self.cancel_dependents(id);
        if is_discarded {
            self.ledger.append_change(Change::EntryRemoved(id));
        }
        self.outcomes.push((id, Outcome::Refused(error)));
    }
}

/// Returns the state of the write `id`, which another copy of the replica has applied with other
/// values. A retry would apply it twice.
fn describe_other_resolution(id: TransactionId) -> EntryState {
    let error = error!(
        TransactionIdReused,
        "a different write has been applied with this id, such as another resolution in a copy of the \
         replica: check the data, and discard it"
    );
    EntryState::Unknown(error.with_transaction_id(id))
}
