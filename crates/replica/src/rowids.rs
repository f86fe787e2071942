//! Keeps a write that names a provisional rowid from applying without the insert that received it.
//!
//! A recording guards such a rowid only if the insert was replayed beneath it. These rules need no
//! page, and hold for an insert that is refused, missing from the view, or not recorded with it:
//! - A write that contains a pinned rowid as an integer requires the insert, unless the
//!   application already knew that the insert had failed.
//! - Unless it has a guard, it is sent only once the insert's outcome is known.
//! - If the insert leaves the outbox unapplied, or receives another rowid, the write gets a guard
//!   that never holds, so that only a forced retry applies it.

use std::{
    cell::LazyCell,
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use lazypage_core::{
    TransactionId, error,
    script::{
        ResultExpectation, RowidGuard, RowidRange, Script,
        tokens::{add_value_integers, find_integer_literals},
    },
};

use crate::{OutboxEntry, ReplicaState, ledger::Change};

/// A guard without columns has one digest if its row exists and one if not. This is neither.
const FAILING_GUARD_DIGEST: u64 = u64::MAX;

fn collect_integers(script: &Script) -> BTreeSet<i64> {
    let statements = script.statements.iter();
    let mut integers = statements.clone().flat_map(|it| find_integer_literals(&it.sql)).collect();
    let named = script.parameters.iter().map(|(_, value)| value);
    add_value_integers(&mut integers, statements.flat_map(|it| &it.parameters).chain(named));
    integers
}

impl OutboxEntry {
    /// Returns the rowids of its inserts that the application has seen.
    pub(crate) fn get_pinned_rowids(&self) -> &[RowidRange] {
        self.script.as_ref().map_or(&[], |script| &script.rowids.pinned)
    }

    /// Returns a function that finds a member of a range among the integers of this entry.
    fn create_rowid_finder(&self) -> impl Fn(&RowidRange) -> Option<i64> {
        let integers = LazyCell::new(|| self.script.as_deref().map(collect_integers));
        move |range| {
            let rowid = *integers.as_ref()?.range(range.first..).next()?;
            range.contains(rowid).then_some(rowid)
        }
    }

    fn guards_rowids(&self, range: &RowidRange) -> bool {
        let statements = self.script.iter().flat_map(|script| &script.statements);
        let mut guards = statements.flat_map(|statement| &statement.rowid_guards);
        guards.any(|guard| guard.table == range.table && range.contains(guard.rowid))
    }

    /// Returns those of `others` that are not committed, and whose pinned rowids it may contain.
    pub(crate) fn find_rowid_sources<'a>(
        &self,
        others: impl Iterator<Item = &'a Self>,
    ) -> Vec<&'a Self> {
        let find_rowid = self.create_rowid_finder();
        let is_source = |other: &&Self| {
            // A value that was computed from a rowid cannot be recognized.
            let is_derived = other.script.as_ref().is_some_and(|it| it.write_set.is_unbounded);
            let is_named = |range| is_derived || find_rowid(range).is_some();
            other.get_commit().is_none() && other.get_pinned_rowids().iter().any(is_named)
        };
        others.filter(is_source).collect()
    }

    /// Returns whether it contains a pinned rowid of `earlier` that it has no guard for.
    pub(crate) fn has_unguarded_rowid(&self, earlier: &[&Self]) -> bool {
        let find_rowid = self.create_rowid_finder();
        let mut ranges = earlier.iter().flat_map(|entry| entry.get_pinned_rowids());
        ranges.any(|range| find_rowid(range).is_some() && !self.guards_rowids(range))
    }

    /// Returns a copy with a guard that never holds, if it contains a member of `ranges`.
    fn add_failing_guard<'a>(
        &self,
        mut ranges: impl Iterator<Item = &'a RowidRange>,
    ) -> Option<Self> {
        let find_rowid = self.create_rowid_finder();
        let (table, rowid) =
            ranges.find_map(|it| find_rowid(it).map(|rowid| (it.table.clone(), rowid)))?;
        let mut entry = self.clone();
        let expected = ResultExpectation { digest: FAILING_GUARD_DIGEST, ..Default::default() };
        let guard = RowidGuard { table, rowid, expected };
        for statement in &mut Arc::make_mut(entry.script.as_mut()?).statements {
            statement.rowid_guards.push(guard.clone());
        }
        Some(entry)
    }
}

impl ReplicaState {
    /// Returns whether a new write may name a rowid that is still provisional.
    pub fn has_pinned_rowids(&self) -> bool {
        let mut entries = self.get_entries().iter();
        entries.any(|entry| entry.is_queued() && !entry.get_pinned_rowids().is_empty())
    }

    /// Returns the changes that must precede the removal or the forced retry of `id`.
    pub(crate) fn revoke_pinned_rowids(&self, id: TransactionId) -> Vec<Change> {
        let ranges = self.find_entry(id).map_or(&[][..], OutboxEntry::get_pinned_rowids);
        let mut dependent_ids = HashSet::from([id]);
        let failed = self.get_entries().iter().filter(|entry| {
            let is_dependent = entry.requires.iter().any(|it| dependent_ids.contains(&it.id));
            dependent_ids.extend(is_dependent.then(|| entry.get_id()));
            entry.get_id() != id && (is_dependent || !entry.is_live())
        });
        let guarded = failed.filter_map(|entry| entry.add_failing_guard(ranges.iter()));
        guarded.map(|entry| Change::EntryStored(Box::new(entry))).collect()
    }

    /// Cancels the entries that name `ranges`, pinned rowids that their write did not receive.
    pub(crate) fn cancel_rowid_users(&mut self, ranges: &[RowidRange]) {
        let uncommitted = self.get_entries().iter().filter(|it| it.get_commit().is_none());
        let ids: Vec<_> =
            uncommitted.filter(|_| !ranges.is_empty()).map(OutboxEntry::get_id).collect();
        ids.into_iter().for_each(|id| self.cancel_if_named(id, ranges));
    }

    /// Cancels the new entry `id` if it contains a rowid whose reassignment is not reported yet.
    pub(crate) fn check_reassigned_rowids(&mut self, id: TransactionId) {
        let ranges: Vec<_> =
            self.ledger.reassigned_rowids.iter().map(|(_, range)| range.clone()).collect();
        self.cancel_if_named(id, &ranges);
    }

    fn cancel_if_named(&mut self, id: TransactionId, ranges: &[RowidRange]) {
        let entry = self.find_entry(id).and_then(|entry| entry.add_failing_guard(ranges.iter()));
        if let Some(entry) = entry {
            self.ledger.append_change(Change::EntryStored(Box::new(entry)));
            let error = error!(
                Conflict,
                "this write contains a rowid that the server has reassigned, as a sync reports"
            );
            self.cancel_entry(id, error);
        }
    }

    /// Returns the pinned rowids that their committed writes did not receive.
    pub fn get_reassigned_rowids(&self) -> &[(TransactionId, RowidRange)] {
        &self.ledger.reassigned_rowids
    }

    /// Like [`Self::get_reassigned_rowids`], for a report to the application. It clears the list.
    pub fn take_reassigned_rowids(&mut self) -> Vec<(TransactionId, RowidRange)> {
        let reassigned_rowids = self.ledger.reassigned_rowids.clone();
        if !reassigned_rowids.is_empty() {
            self.ledger.append_change(Change::ReassignmentsReported);
        }
        reassigned_rowids
    }
}
