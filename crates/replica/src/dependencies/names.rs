//! Decides whether a write that begins after a failure names a row of the failed write.
//!
//! A script that cannot be read counts as named.

use std::collections::BTreeSet;

use lazypage_core::{
    Error, TransactionId,
    script::{
        RowChangeKind, Script, Value,
        tokens::tokenize,
        write_set::{
            VOLUME_KEY, compute_pair_key, compute_part_key, compute_rowid_key, compute_stated_key,
            sort_keys,
        },
    },
};

use super::graph::describe_blocking;
use crate::{
    EntryState, OutboxEntry, ReplicaState,
    entry::is_rowid_collision,
    retry::{InsertedRows, VoidRowid, collect_stated_integers},
};

fn has_written(script: &Script, key: u64) -> bool {
    script.write_set.written_keys.binary_search(&key).is_ok()
}

/// Returns the table, the column and the key of each value in the rows that `script` leaves.
fn collect_stored_values(script: &Script) -> BTreeSet<(&str, &str, u64)> {
    let values = script.write_set.row_changes.iter().flat_map(|change| {
        let columns = change.columns.iter().map(|(name, _, value)| (name, value));
        let cells = change.key.iter().map(|(name, value)| (name, value)).chain(columns);
        cells.filter_map(|(name, value)| {
            Some((change.table.as_str(), name.as_str(), compute_stated_key(value)?))
        })
    });
    values.collect()
}

/// Returns the values that `script` itself stores as keys, ascending.
pub(super) fn list_created_keys(script: &Script) -> Vec<u64> {
    let keys = collect_stored_values(script).into_iter().map(|(_, _, key)| key);
    sort_keys(keys.filter(|key| has_written(script, *key)).collect())
}

/// Returns whether `script` needs one of the `keys` that `failed` has written. It does not need a key
/// that it creates itself in the same column, as the repetition of an INSERT does.
fn needs_any_key(script: &Script, failed: &Script, mut keys: impl Iterator<Item = u64>) -> bool {
    let recreated_keys = std::cell::LazyCell::new(|| {
        let [own, other] = [script, failed].map(collect_stored_values);
        BTreeSet::from_iter(own.intersection(&other).map(|(_, _, key)| *key))
    });
    keys.any(|key| !(has_written(script, key) && recreated_keys.contains(&key)))
}

impl ReplicaState {
    /// Returns whether `script` uses a key of `earlier` other than by creating it again.
    pub(super) fn needs_key_of(
        &self,
        script: &Script,
        used_keys: &[u64],
        earlier: &OutboxEntry,
    ) -> bool {
        let shared_keys = || earlier.footprint.iterate_written(used_keys);
        // A write that assigns the same cell also writes the key, but does not have it as a value.
        let states_key = |key| {
            let mut columns = script.write_set.row_changes.iter().flat_map(|it| &it.columns);
            columns.any(|(_, _, value)| compute_stated_key(value) == Some(key))
        };
        if !shared_keys().all(|key| has_written(script, key) && states_key(key)) {
            return true;
        }
        let Ok(Some(other)) = self.load_script_skeleton(earlier) else { return true };
        shared_keys().next().is_none() || needs_any_key(script, &other, shared_keys())
    }

    /// Returns whether `script`, which has `named_keys`, names a row of `earlier` by a key that another
    /// row can take: a rowid of SQLite's own rule, or an explicit key.
    pub(super) fn names_reassignable_key(
        &self,
        script: &Script,
        named_keys: &[u64],
        earlier: &OutboxEntry,
    ) -> bool {
        let failed = earlier.is_recorded.then(|| self.load_script_skeleton(earlier).ok()?);
        let Some(Some(failed)) = failed else { return true };
        let mut tokens = script.statements.iter().flat_map(|statement| tokenize(&statement.sql));
        // Every write has the key of a `strict` insert, but only one that names its rows needs it.
        if earlier.footprint.has_written(&[VOLUME_KEY])
            && (!failed.write_set.has_all_row_changes
                || tokens.any(|token| token.is_keyword("last_insert_rowid"))
                || InsertedRows::from_script(&failed).find_void_rowid(script)
                    == Some(VoidRowid::Reassignable))
        {
            return true;
        }
        let is_whole_key = |key| {
            !has_written(&failed, compute_part_key(key))
                || named_keys
                    .iter()
                    .any(|other| has_written(&failed, compute_pair_key(key, *other)))
        };
        let keys = named_keys.iter().copied().filter(|key| *key != VOLUME_KEY);
        needs_any_key(
            script,
            &failed,
            keys.filter(|it| has_written(&failed, *it) && is_whole_key(*it)),
        )
    }

    /// Returns a refused or blocked entry whose allocated rowid `script` contains, other than those for
    /// which `is_excluded`. No other row is given that rowid, so a report of the failure changes nothing.
    pub(super) fn find_failed_rowid_owner(
        &self,
        script: &Script,
        is_excluded: impl Fn(TransactionId) -> bool,
    ) -> Option<&OutboxEntry> {
        let entries = &self.ledger.entries;
        let mut integers = collect_stated_integers(script);
        // Its run has found such a row, which another writer has inserted with an explicit rowid.
        for change in
            script.write_set.row_changes.iter().filter(|it| it.kind != RowChangeKind::Insert)
        {
            if let [(_, Value::Integer(rowid))] = &change.key[..] {
                integers.remove(rowid);
            }
        }
        let keys = sort_keys(integers.into_iter().filter_map(compute_rowid_key).collect());
        let has_run = !script.write_set.used_keys.is_empty();
        let writers =
            keys.iter().flat_map(|key| entries.get_dependencies().iterate_writers(*key, u64::MAX));
        let has_failed = |entry: &&OutboxEntry| match &entry.state {
            EntryState::Refused { error, .. } | EntryState::Cancelling(error) => {
                // The refusal of pages does not say whether their rowids are taken.
                let may_be_taken = is_rowid_collision(error) || (entry.pages.is_some() && !has_run);
                !may_be_taken && !is_excluded(entry.get_id())
            }
            _ => false,
        };
        let is_owner = |entry: &&OutboxEntry| {
            let Ok(Some(failed)) = self.load_script_skeleton(entry) else { return true };
            let assigned = failed.write_set.iterate_changes().filter_map(|it| it.assigned_rowid);
            let own_keys = assigned.filter_map(|it| compute_rowid_key(it.rowid));
            let own_keys = own_keys.chain(failed.list_reserved_keys());
            needs_any_key(script, &failed, own_keys.filter(|key| keys.binary_search(key).is_ok()))
        };
        let writers = BTreeSet::from_iter(writers).into_iter().map(|it| entries.get_entry(it));
        writers.filter(has_failed).find(is_owner)
    }
}

/// Returns the error of a write that contains an allocated rowid of the failed write `cause`.
pub(super) fn describe_missing_row(cause: TransactionId) -> Error {
    let mut error = describe_blocking(cause);
    error.message += ": resolve, retry or discard that write, and then submit this one again";
    error
}
