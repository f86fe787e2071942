//! Sends a queued write again as `checked`, if it was `strict` only by default and has become stale.
//!
//! Its call has returned with `is_queued`, so the application does not repeat it. It keeps its id and
//! its position in the outbox: the servers record no `StaleSnapshot`, and nobody has seen that refusal.

use lazypage_core::{ErrorKind, Outcome, TransactionId};

use crate::{OutboxEntry, ReplicaState, WriteMode};

impl OutboxEntry {
    /// Notes that the application has named no mode for this `Strict` entry.
    pub fn mark_strict_by_default(&mut self) {
        self.origin.is_strict_by_default = true;
    }
}

impl ReplicaState {
    /// A call that still waits for `entry` returns its `StaleSnapshot` instead.
    fn may_become_checked(&self, entry: &OutboxEntry) -> bool {
        entry.origin.is_strict_by_default
            && entry.is_queued()
            && entry.pages.is_some()
            && entry.is_recorded
            && entry.void_rowid.is_none()
            && !self.is_claimed(entry.get_id())
    }

    /// Returns the sequence of the last entry that may become `checked`, or 0. The entries up to it are
    /// sent singly, since a later write in the same exchange would be blocked or would commit first.
    pub(super) fn find_last_convertible_sequence(&self) -> u64 {
        let entries = &self.ledger.entries;
        let mut with_pages = entries.select_entries(entries.get_index().with_pages.iter()).rev();
        with_pages.find(|entry| self.may_become_checked(entry)).map_or(0, |entry| entry.sequence)
    }

    /// Makes the entry `id` a queued `checked` write, if `outcome` and the entry permit that. Returns
    /// whether it did. After a power loss the entry may be `strict` again, which the servers then
    /// answer from the outcome record of the `checked` attempt.
    pub(super) fn convert_stale_write(&mut self, id: TransactionId, outcome: &Outcome) -> bool {
        let is_stale =
            matches!(outcome, Outcome::Refused(it) if it.kind == ErrorKind::StaleSnapshot);
        let entry = self.find_entry(id).filter(|entry| is_stale && self.may_become_checked(entry));
        let Some(entry) = entry else { return false };
        let Ok(Some(script)) = self.load_script(entry) else { return false };
        let checked = OutboxEntry {
            mode: WriteMode::Checked,
            pages: None,
            staged_bytes: 0,
            is_retry: true,
            is_opaque: entry.is_opaque || entry.origin.is_retried_elsewhere,
            ..entry.clone()
        };
        self.store_amended_entry(checked, script, &[]).is_ok()
    }
}
