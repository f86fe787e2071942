//! Derives the fields that a replica of release 0.3.0 or earlier lacks.

use lazypage_core::ErrorReason;

use crate::{EntryState, OutboxEntry, ledger::Content};

/// Those releases recorded [`ErrorReason::FailedRequirement`] only as this start of the message.
const FAILED_REQUIREMENT_PREFIX: &str = "this write depends on write";

impl Content {
    pub fn derive_error_reasons(&mut self) {
        let blocked = self.entries.iterate_entries().filter(|entry| entry.is_blocked());
        for id in blocked.map(OutboxEntry::get_id).collect::<Vec<_>>() {
            self.entries.update_entry(id, |entry| {
                if let EntryState::Refused { error, .. } | EntryState::Cancelling(error) =
                    &mut entry.state
                    && error.message.starts_with(FAILED_REQUIREMENT_PREFIX)
                {
                    error.reason = Some(ErrorReason::FailedRequirement);
                }
            });
        }
    }
}
