//! Dependencies of a new write on writes that have already failed.
//!
//! A write is built on a failed one if the application has not been told of the failure, or if the
//! write's transaction began before it.

use lazypage_core::{
    Result,
    script::{
        Script,
        tokens::tokenize,
        write_set::{VOLUME_KEY, sort_keys},
    },
};

use super::{Footprint, graph::describe_blocking, provisional::PossibleWrites};
use crate::{
    EntryState, OutboxEntry, ReplicaState,
    retry::{InsertedRows, VoidRowid},
    shown_rows::NamedValues,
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
        // Every write uses the key of a `strict` insert, but only one that names its rows needs it.
        let is_unrelated = |earlier: &OutboxEntry| {
            let Some(script) = script.as_deref().filter(|_| earlier.is_recorded) else {
                return false;
            };
            let Ok(Some(failed)) = self.load_script_skeleton(earlier) else { return false };
            let mut tokens =
                script.statements.iter().flat_map(|statement| tokenize(&statement.sql));
            let uses_key = |keys: &Vec<u64>| {
                earlier.footprint.has_written(keys.strip_prefix(&[VOLUME_KEY]).unwrap_or(keys))
            };
            failed.write_set.has_all_row_changes
                && !uses_key(&sort_keys(used_keys.clone()))
                && !tokens.any(|token| token.is_keyword("last_insert_rowid"))
                && InsertedRows::from_script(&failed).find_void_rowid(script).is_none()
        };
        let is_unreported = |sequence| {
            index.unreported.contains(&sequence) && !is_unrelated(entries.get_entry(sequence))
        };
        entry.add_requirements(entries.get_dependencies().find_writers(
            u64::MAX,
            &named_keys,
            is_unreported,
        ));
        // No call has returned a claimed write as accepted.
        let is_accepted = |sequence| {
            is_unreported(sequence) && !self.is_claimed(entries.get_entry(sequence).get_id())
        };
        entry.add_requirements(entries.get_dependencies().find_writers(
            u64::MAX,
            &used_keys,
            is_accepted,
        ));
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

        let has_run = script.as_ref().is_some_and(|it| !it.write_set.used_keys.is_empty());
        for ended in ended_entries {
            let is_dependency = match &script {
                // It has committed without some of the rows that it showed.
                Some(script) if ended.is_live() => {
                    NamedValues::new(script).names_void_row(&ended, entry)
                }
                _ => {
                    entry.requires_earlier_writes
                        || (has_run && ended.footprint.is_unbounded)
                        || (has_run && PossibleWrites::from_entry(&ended).may_affect(entry))
                        || [&used_keys, &named_keys]
                            .iter()
                            .any(|it| ended.footprint.has_written(it))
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
