//! Dependencies of a new write on writes that have already failed.
//!
//! A write whose transaction began before a failure depends on it as on a queued write. Any other write
//! has read the committed rows, so it depends only on a failed write whose row it names.

use lazypage_core::{
    Result,
    script::{Script, write_set::sort_keys},
};

use super::{
    Footprint,
    graph::describe_blocking,
    names::{describe_missing_row, list_created_keys},
    provisional::PossibleWrites,
};
use crate::{
    EntryState, OutboxEntry, ReplicaState, WriteMode, retry::VoidRowid, shown_rows::NamedValues,
};

impl ReplicaState {
    /// Starts or stops collecting the writes that fail. The next new entry is built on them.
    pub fn track_failures(&mut self, is_enabled: bool) {
        *self.ledger.get_ended_entries() = is_enabled.then(Vec::new);
    }

    /// Returns whether a new write needs its keys to tell if it depends on a failed one.
    pub fn has_unreported_failure(&self) -> bool {
        let entries = &self.ledger.entries;
        let mut unreported = entries.select_entries(entries.get_index().unreported.iter());
        self.has_deferred_refusal() || unreported.any(|entry| !self.is_claimed(entry.get_id()))
    }

    /// Returns whether the call that has made `entry` returns its refusal, or has done so.
    fn is_returned_to_caller(&self, entry: &OutboxEntry) -> bool {
        self.is_claimed(entry.get_id()) || self.find_entry(entry.get_id()).is_none()
    }

    /// Returns whether `entry` and `earlier` are `script` writes of calls that overlap. Equal values in
    /// their SQL then do not show that one builds on the other.
    pub(super) fn is_concurrent_script(&self, entry: &OutboxEntry, earlier: &OutboxEntry) -> bool {
        [entry.mode, earlier.mode] == [WriteMode::Script; 2] && self.is_returned_to_caller(earlier)
    }

    /// Makes the new `entry` require the failed entries that it is built on. Fails with `Blocked` if
    /// one of them is no longer in the outbox as such.
    pub(crate) fn require_failed_entries(&mut self, entry: &mut OutboxEntry) -> Result<()> {
        if entry.reference.is_supplied {
            self.cancel_user_of_void_rows(entry);
        }
        let ended_entries = self.ledger.get_ended_entries().take().unwrap_or_default();
        let (entries, index) = (&self.ledger.entries, self.ledger.entries.get_index());
        if index.live.len() == entries.get_count() && ended_entries.is_empty() {
            return Ok(());
        }
        let script = entry.get_naming_script().cloned();
        let named_keys = script.as_deref().map(Script::list_named_keys).unwrap_or_default();
        let footprint = script.as_deref().map(|it| Footprint::from_script(it, entry.is_recorded));
        let (_, used_keys) = footprint.unwrap_or_default();

        entry.add_requirements(index.unreported_collisions.iter().copied());
        if let Some(script) = &script {
            let is_named = |sequence| {
                index.unreported.contains(&sequence)
                    && !self.is_concurrent_script(entry, entries.get_entry(sequence))
                    && self.names_reassignable_key(script, &named_keys, entries.get_entry(sequence))
            };
            let dependencies = entries.get_dependencies();
            entry.add_requirements(dependencies.find_writers(u64::MAX, &named_keys, is_named));
        }
        // A write without a recording has no keys, although it may have shown rowids.
        let values = std::cell::LazyCell::new(|| script.as_deref().map(NamedValues::new));
        let named = entries.select_entries(index.unreported.iter()).filter(|earlier| {
            (!earlier.is_recorded || earlier.may_hold_void_rows())
                && !earlier.shown_rows.is_empty()
                && values.as_ref().is_some_and(|values| values.names_shown_row(earlier, entry))
        });
        for sequence in Vec::from_iter(named.map(|earlier| earlier.sequence)) {
            entry.add_requirements([sequence]);
            entry.void_rowid = Some(VoidRowid::Reassignable);
        }
        if entry.requires_earlier_writes {
            entry.add_requirements(index.unreported.iter().copied());
        }

        // Its run has not seen that row, so no resolution could apply its change to it.
        let has_ended = |id| ended_entries.iter().any(|ended| ended.get_id() == id);
        let owner = script.as_deref().and_then(|it| self.find_failed_rowid_owner(it, has_ended));
        if let Some(owner) = owner {
            if !entry.reference.is_supplied {
                return Err(describe_missing_row(owner.get_id()));
            }
            entry.add_requirements([owner.sequence]);
        }

        let has_run = script.as_ref().is_some_and(|it| !it.write_set.used_keys.is_empty());
        for ended in ended_entries {
            let is_dependency = match &script {
                // It has committed without some of the rows that it showed.
                Some(script) if ended.is_live() => {
                    NamedValues::new(script).names_void_row(&ended, entry)
                }
                _ => {
                    let writes =
                        PossibleWrites::from_entry(&ended, self.is_returned_to_caller(&ended));
                    let mut keys = sort_keys([&used_keys[..], &named_keys].concat());
                    if let Some(script) = script.as_deref()
                        && self.is_concurrent_script(entry, &ended)
                    {
                        let created_keys = list_created_keys(script);
                        keys.retain(|key| has_run && created_keys.binary_search(key).is_err());
                    }
                    entry.requires_earlier_writes
                        || (has_run && ended.footprint.is_unbounded)
                        || (has_run && writes.may_affect(entry))
                        || writes.is_order_relevant(entry)
                        || ended.footprint.has_written(&keys)
                }
            };
            let is_failed = |it: &&OutboxEntry| it.sequence == ended.sequence && !it.is_live();
            match self.find_entry(ended.get_id()).filter(is_failed) {
                _ if !is_dependency => {}
                Some(failed) if failed.state != EntryState::Discarding => {
                    entry.add_requirements([failed.sequence])
                }
                // Only the servers can make the refusal hold for a repetition.
                _ if entry.reference.is_supplied && entry.is_queued() => {
                    entry.state = EntryState::Cancelling(describe_blocking(ended.get_id()));
                    break;
                }
                _ if entry.reference.is_supplied && entry.is_undecided() => break,
                _ => return Err(describe_blocking(ended.get_id())),
            }
        }
        Ok(())
    }
}
