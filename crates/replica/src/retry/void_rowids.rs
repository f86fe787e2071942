//! Keeps a write that names the rowid of an unapplied insert from reaching another row.
//!
//! An allocated rowid belongs to no other row, so force may apply such a write. A rowid that SQLite's
//! own rule chose, or a provisional one of release 0.1.0, goes to the next row that is inserted.

use std::collections::BTreeSet;

use lazypage_core::{
    Error, Result, TransactionId, error,
    script::{Script, Value, tokens::tokenize, write_set::VOLUME_KEY},
};
use serde::{Deserialize, Serialize};

use crate::{OutboxEntry, ReplicaState, dependencies::find_native_rowid, ledger::Change};

/// A rowid that a write names, although its insert was not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum VoidRowid {
    /// No other row gets it. Only force applies the write.
    Unused,
    /// Another row may have it. Nothing applies the write.
    Reassignable,
}

impl VoidRowid {
    pub fn describe_refusal(self) -> Error {
        let remedy = match self {
            Self::Unused => "force it or discard it",
            Self::Reassignable => {
                "another row may have that rowid, so discard it and write it anew"
            }
        };
        error!(Conflict, "this write names a row that was never inserted: {remedy}")
    }
}

/// Iterates over the unsigned decimal numbers in `text`.
fn find_integers(text: &str) -> impl Iterator<Item = i64> {
    text.split(|character: char| !character.is_ascii_digit()).filter_map(|it| it.parse().ok())
}

/// Returns the integers in the literals and parameters of the statements from `first_index` on.
pub(crate) fn collect_integers(script: &Script, first_index: usize) -> BTreeSet<i64> {
    let mut integers = BTreeSet::new();
    for statement in script.statements.iter().skip(first_index) {
        let is_literal =
            |text: &&str| text.starts_with(|it: char| it.is_ascii_digit() || it == '\'');
        let literals = tokenize(&statement.sql).map(|token| token.text).filter(is_literal);
        integers.extend(literals.flat_map(find_integers));
        let named = statement.named_parameters.iter().chain(&script.parameters).map(|it| &it.1);
        for value in statement.parameters.iter().chain(named) {
            match value {
                Value::Integer(integer) => _ = integers.insert(*integer),
                Value::Real(real) if real.fract() == 0.0 => _ = integers.insert(*real as i64),
                Value::Text(text) => integers.extend(find_integers(text)),
                _ => {}
            }
        }
    }
    integers
}

/// Returns the rowids that SQLite's own rule chose in `script`.
fn collect_native_rowids(script: &Script) -> BTreeSet<i64> {
    let changes = script.write_set.iterate_changes();
    changes.filter_map(|change| find_native_rowid(script, change)).collect()
}

/// What a later write can use to name the rows that a script inserts.
pub(crate) struct InsertedRows {
    native_rowids: BTreeSet<i64>,
    keys: BTreeSet<u64>,
}

impl InsertedRows {
    pub fn from_script(script: &Script) -> Self {
        let written_keys = script.write_set.written_keys.iter().copied();
        let mut keys: BTreeSet<_> = written_keys.chain(script.list_reserved_keys()).collect();
        keys.remove(&VOLUME_KEY);
        Self { native_rowids: collect_native_rowids(script), keys }
    }

    /// Returns how `script` names one of these rows, if it does.
    pub fn find_void_rowid(&self, script: &Script) -> Option<VoidRowid> {
        match self.native_rowids.is_disjoint(&collect_integers(script, 0)) {
            true => (script.list_named_keys().iter().any(|key| self.keys.contains(key)))
                .then_some(VoidRowid::Unused),
            false => Some(VoidRowid::Reassignable),
        }
    }
}

impl ReplicaState {
    fn load_skeleton_or_default(&self, entry: &OutboxEntry) -> Result<Script> {
        Ok(self.load_script_skeleton(entry)?.unwrap_or_default())
    }

    /// Returns whether a later statement of `script`, or a dependent of its entry `id`, may name a
    /// rowid that SQLite's own rule chose in it.
    pub(crate) fn is_native_rowid_named(&self, id: TransactionId, script: &Script) -> Result<bool> {
        let changes = script.write_set.iterate_changes();
        let Some(first) = changes
            .filter(|it| find_native_rowid(script, it).is_some())
            .min_by_key(|it| it.statement_index)
        else {
            return Ok(false);
        };
        let mut integers = collect_integers(script, first.statement_index as usize + 1);
        for dependent in self.collect_dependents(&[id], |_| true) {
            integers.extend(collect_integers(&self.load_skeleton_or_default(dependent)?, 0));
        }
        Ok(!collect_native_rowids(script).is_disjoint(&integers))
    }

    /// Returns whether `entry` may name a rowid that belongs to another row than its insert's.
    pub(super) fn names_reassignable_rowid(&self, entry: &OutboxEntry) -> Result<bool> {
        let integers = collect_integers(&self.load_skeleton_or_default(entry)?, 0);
        for required in self.collect_failed_requirements(entry) {
            let script = self.load_skeleton_or_default(required)?;
            if !collect_native_rowids(&script).is_disjoint(&integers) {
                return Ok(true);
            }
        }
        Ok(entry.void_rowid == Some(VoidRowid::Reassignable))
    }

    /// Returns the changes that must accompany the removal of the unapplied entry `id`. They keep a
    /// retry from applying a dependent that names a row which `id` inserts.
    pub(crate) fn void_rowids_of(&self, id: TransactionId) -> Result<Vec<Change>> {
        let dependents = self.collect_dependents(&[id], |entry| entry.get_applied_lsn().is_none());
        let Some(entry) = self.find_entry(id).filter(|_| !dependents.is_empty()) else {
            return Ok(Vec::new());
        };
        let script = self.load_skeleton_or_default(entry)?;
        let inserted_rows = InsertedRows::from_script(&script);
        let mut changes = Vec::new();
        for dependent in dependents {
            let void_rowid =
                inserted_rows.find_void_rowid(&self.load_skeleton_or_default(dependent)?);
            if void_rowid > dependent.void_rowid {
                let voided = OutboxEntry { void_rowid, ..dependent.clone() };
                changes.push(Change::EntryStored(Box::new(voided)));
            }
        }
        Ok(changes)
    }
}
