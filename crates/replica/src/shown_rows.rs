//! Keeps a write that names a row of a local run from being applied if that row did not commit.
//!
//! A `script` write can insert other rows on the server, and a supplied id may have been committed by
//! another run. Until the outcome is known, a [`WriteGuard`] makes the server compare the rows.
//! Afterwards, the first write that names such a row is refused, which tells the application.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use lazypage_core::{
    Error, Result, TransactionId, error,
    script::{
        RowName, Script, ScriptAccesses, ShortHash, ShownRow, hash_name, tokens::tokenize,
        write_set::sort_keys,
    },
    wire::WriteGuard,
};

use crate::{
    EntryState, OutboxEntry, ReplicaState,
    dependencies::PossibleWrites,
    ledger::Change,
    retry::{VoidRowid, collect_integers, collect_stated_integers},
};

/// The literals and parameters of a write.
pub(crate) struct NamedValues {
    pub integers: BTreeSet<i64>,
    pub keys: Vec<u64>,
    pub fragments: Vec<u32>,
    has_rowid_token: bool,
    /// See [`Script::measure_stated_values`].
    max_value_length: usize,
}

impl NamedValues {
    pub fn new(script: &Script) -> Self {
        let queries = script.based_on.iter().flat_map(|token| &token.queries);
        let reads = Script {
            statements: queries.map(|it| it.statement.clone()).collect(),
            ..Script::default()
        };
        let keys = sort_keys([script, &reads].map(Script::list_stated_keys).concat());
        let mut fragments = [script, &reads].map(Script::list_stated_fragments).concat();
        fragments.sort_unstable();
        let rowid_hashes = ["rowid", "_rowid_", "oid"].map(hash_name);
        let mut name_hashes = [script, &reads].into_iter().flat_map(iterate_name_hashes);
        let has_rowid_token = name_hashes.any(|hash| rowid_hashes.contains(&hash));
        let max_value_length = script.measure_stated_values().max(reads.measure_stated_values());
        let integers = collect_stated_integers(script);
        Self { integers, keys, fragments, has_rowid_token, max_value_length }
    }

    /// Returns whether `later`, which has these values, contains the name of `row`.
    fn contains_name(&self, row: &ShownRow, later: &OutboxEntry) -> bool {
        match row.name {
            RowName::AssignedRowids(first, last) => {
                self.integers.range(first..).next().is_some_and(|it| *it <= last)
            }
            RowName::ExplicitRowid(rowid) => self.integers.contains(&rowid),
            RowName::RandomKey(key) => self.keys.binary_search(&key).is_ok(),
            RowName::UnlistedRandomKeys => true,
            RowName::UnlistedLongKeys(length) => {
                self.max_value_length >= length as usize
                    || later.has_large_parameters()
                    || later.accesses.may_access_table(row.table)
            }
            RowName::UnlistedCopies(column) | RowName::RandomKeyPart(column) => {
                later.accesses.may_read_column(row.table, column)
            }
            RowName::CreatedRowids(first, last) => {
                self.has_rowid_token
                    && self.integers.range(first..).next().is_some_and(|it| *it <= last)
                    && later.accesses.may_access_table(row.table)
            }
            RowName::RandomFragment(fragment) => self.fragments.binary_search(&fragment).is_ok(),
            RowName::CopiedFragment(fragment, column) => {
                self.fragments.binary_search(&fragment).is_ok()
                    && later.accesses.may_read_column(row.table, column)
            }
            RowName::ShortRandomKey(key, column) => {
                self.keys.binary_search(&key).is_ok()
                    && later.accesses.may_read_column(row.table, column)
            }
        }
    }

    /// Returns the rows of `earlier` that `later`, which has these values, may name.
    fn iterate_named_rows<'a>(
        &'a self,
        earlier: &'a OutboxEntry,
        later: &'a OutboxEntry,
    ) -> impl Iterator<Item = &'a ShownRow> {
        earlier.shown_rows.iter().filter(|row| {
            // The row of a trigger often has the same rowid as the row that fired it.
            let is_ambiguous =
                || earlier.shown_rows.iter().any(|it| it.is_direct && it.name == row.name);
            let is_part = |row: &ShownRow| matches!(row.name, RowName::RandomKeyPart(_));
            let is_whole_key = |other: &ShownRow| {
                other.table == row.table
                    && has_random_key(other)
                    && !is_part(other)
                    && self.contains_name(other, later)
            };
            self.contains_name(row, later)
                && !(is_part(row) && earlier.shown_rows.iter().any(is_whole_key))
                && (row.is_direct || later.accesses.may_access_table(row.table) || !is_ambiguous())
        })
    }

    /// Returns whether `later`, which is not stored yet, may name a row that `earlier` has shown.
    pub fn names_shown_row(&self, earlier: &OutboxEntry, later: &OutboxEntry) -> bool {
        let may_access_table = |table| match (&later.accesses, later.get_naming_script()) {
            (ScriptAccesses::Listed { .. }, _) | (_, None) => {
                later.accesses.may_access_table(table)
            }
            (_, Some(script)) => iterate_name_hashes(script).any(|hash| hash == table),
        };
        (earlier.shown_rows.iter()).any(|row| {
            self.contains_name(row, later)
                && (row.is_direct || has_random_key(row) || may_access_table(row.table))
        })
    }

    /// Returns whether `later` may name a row that the applied entry `earlier` has not inserted.
    pub fn names_void_row(&self, earlier: &OutboxEntry, later: &OutboxEntry) -> bool {
        self.iterate_named_rows(earlier, later).any(|row| earlier.is_row_void(row))
    }
}

/// A write can name such a row without using a key that its insert has written.
fn has_random_key(row: &ShownRow) -> bool {
    matches!(
        row.name,
        RowName::RandomKey(_)
            | RowName::RandomFragment(_)
            | RowName::ShortRandomKey(..)
            | RowName::CopiedFragment(..)
            | RowName::RandomKeyPart(_)
    )
}

/// Iterates over the [`hash_name`] of each token of `script`.
fn iterate_name_hashes(script: &Script) -> impl Iterator<Item = ShortHash> {
    let tokens = script.statements.iter().flat_map(|statement| tokenize(&statement.sql));
    tokens.map(|token| hash_name(token.text.trim_matches(['"', '\'', '`', '[', ']'])))
}

impl OutboxEntry {
    /// Adds the `rowids` of each table that the application's own SQLite has inserted for `script`.
    pub fn add_shown_rowids(
        &mut self,
        script: &Script,
        rowids: &BTreeMap<String, RangeInclusive<i64>>,
    ) {
        self.shown_rows.extend(rowids.iter().map(|(table, range)| {
            let (name, table) =
                (RowName::AssignedRowids(*range.start(), *range.end()), hash_name(table));
            let is_direct = iterate_name_hashes(script).any(|hash| hash == table);
            ShownRow { name, table, is_direct, hashes: Default::default() }
        }));
    }

    /// Adds the `rows` of a run of `script` that the application can see.
    pub fn add_shown_rows(&mut self, script: &Script, mut rows: Vec<ShownRow>) {
        // A value that the application has stated means the same in every run.
        let integers = std::cell::LazyCell::new(|| collect_integers(script, 0));
        let keys = std::cell::LazyCell::new(|| script.list_stated_keys());
        rows.retain(|row| match row.name {
            RowName::ExplicitRowid(rowid) => !integers.contains(&rowid),
            RowName::RandomKey(key) => keys.binary_search(&key).is_err(),
            _ => true,
        });
        self.shown_rows.extend(rows);
        self.shown_rows.sort_unstable();
        self.shown_rows.dedup();
        self.shown_rows.shrink_to_fit();
    }

    /// Returns whether its shown rows may include the void rows of an earlier write.
    pub(crate) fn may_hold_void_rows(&self) -> bool {
        self.reference.is_supplied && self.void_rowid == Some(VoidRowid::Reassignable)
    }

    /// Returns whether the entry, which has been applied, may not have inserted `row`.
    fn is_row_void(&self, row: &ShownRow) -> bool {
        !self.has_exact_local_run()
            && !self.get_committed_effects().is_some_and(|it| it.contains_row(&row.hashes))
    }
}

impl ReplicaState {
    /// Returns the guards of the writes `batch`, which follow those `in_flight`. `is_recorded_on`
    /// says whether the server derives the requirements of the write at an index on an earlier one.
    /// The writes with the sequences `unreadable` may depend on any earlier one.
    pub(crate) fn list_guards(
        &self,
        in_flight: &[&OutboxEntry],
        batch: &[&OutboxEntry],
        unreadable: &BTreeSet<u64>,
        is_recorded_on: impl Fn(u16, &OutboxEntry) -> bool,
    ) -> Vec<WriteGuard> {
        let is_candidate = |entry: &OutboxEntry| entry.is_queued();
        let has_provisional = (batch.iter())
            .any(|it| !it.footprint.has_final_requirements || it.has_unkeyed_dependencies());
        let named_values = Vec::from_iter(batch.iter().map(|later| {
            std::cell::LazyCell::new(|| {
                Some(NamedValues::new(&self.load_script_skeleton(later).ok()?.unwrap_or_default()))
            })
        }));
        let mut guards = Vec::new();
        for earlier in in_flight.iter().chain(batch).filter(|entry| is_candidate(entry)) {
            let may_differ = earlier.reference.is_supplied || !earlier.has_exact_local_run();
            let has_unsure_rows = may_differ && !earlier.shown_rows.is_empty();
            if !has_unsure_rows && !has_provisional && !earlier.has_unkeyed_dependencies() {
                continue;
            }
            let has_random_keys = earlier.shown_rows.iter().any(has_random_key);
            let writes = PossibleWrites::from_entry(earlier, self.is_claimed(earlier.get_id()));
            let mut guard = None;
            for ((index, later), values) in (0..).zip(batch).zip(&named_values) {
                if later.sequence <= earlier.sequence || !is_candidate(later) {
                    continue;
                }
                let mut required = later.requirements.iterate_sequences().peekable();
                let may_depend = required.peek().is_some();
                let may_name_rows = has_unsure_rows && (may_depend || has_random_keys);
                let rows: Vec<_> = match may_name_rows.then(|| values.as_ref()) {
                    Some(Some(values)) => (values.iterate_named_rows(earlier, later))
                        .filter(|row| may_depend || has_random_key(row))
                        .collect(),
                    // A script that cannot be read may name any of them.
                    Some(None) => earlier.shown_rows.iter().collect(),
                    None => Vec::new(),
                };
                let is_provisional = !required.any(|sequence| sequence == earlier.sequence)
                    && (writes.is_order_relevant(later)
                        || unreadable.contains(&later.sequence)
                        || (writes.may_be_required_by(later) && !is_recorded_on(index, earlier)));
                if is_provisional || !rows.is_empty() {
                    let guard = guard.get_or_insert_with(|| WriteGuard {
                        first_index: index,
                        earlier: earlier.reference,
                        snapshot: earlier.derive_own_snapshot(),
                        row_hashes: Vec::new(),
                    });
                    guard.row_hashes.extend(rows.iter().map(|row| row.hashes));
                    guard.row_hashes.sort_unstable();
                    guard.row_hashes.dedup();
                    if !has_unsure_rows {
                        break;
                    }
                }
            }
            guards.extend(guard);
        }
        guards
    }

    /// Blocks the dependents of `applied` that name a row which it has shown and not inserted.
    /// `applied` has its outcome, which is not stored yet.
    pub(crate) fn block_users_of_void_rows(&mut self, applied: &OutboxEntry) {
        let void_rows = applied.shown_rows.iter().filter(|row| applied.is_row_void(row));
        let void_rows: Vec<ShownRow> = void_rows.copied().collect();
        if void_rows.is_empty() {
            return;
        }
        let id: TransactionId = applied.get_id();
        self.ledger.get_ended_entries().iter_mut().for_each(|it| it.push(applied.clone()));
        let dependents = self.collect_dependents(&[id], |entry| entry.get_applied_lsn().is_none());
        let dependents = BTreeSet::from_iter(dependents.iter().map(|entry| entry.sequence));
        let has_random_keys = void_rows.iter().any(has_random_key);
        let names_void_row = |later: &&OutboxEntry| {
            let is_dependent = dependents.contains(&later.sequence);
            let is_later = later.sequence > applied.sequence && later.get_applied_lsn().is_none();
            (is_dependent || (has_random_keys && is_later))
                && match self.load_script(later) {
                    Ok(Some(script)) => (NamedValues::new(&script)
                        .iterate_named_rows(applied, later))
                    .any(|row| (is_dependent || has_random_key(row)) && void_rows.contains(row)),
                    Ok(None) => is_dependent,
                    Err(_) => true,
                }
        };
        for user in self.iterate_entries().filter(names_void_row).cloned().collect::<Vec<_>>() {
            let user_id = user.get_id();
            let voided = OutboxEntry { void_rowid: Some(VoidRowid::Reassignable), ..user };
            self.ledger.append_change(Change::EntryStored(Box::new(voided)));
            let cause = "has inserted on the device, but not on the servers";
            self.cancel_entry(
                user_id,
                error!(Blocked, "this write names a row that write {id} {cause}"),
            );
        }
        // A call that waits for the outcome returns the committed rows instead of these.
        if !self.is_claimed(id) || applied.may_hold_void_rows() {
            self.ledger.append_change(Change::RowsVoided(id, void_rows));
        }
    }

    /// Returns the rows that the new `entry` names, and that an applied write has shown and not inserted.
    /// They count as reported from now on: another row may have that key, and a later write may mean it.
    fn take_named_void_rows(&mut self, entry: &OutboxEntry) -> Option<(Vec<ShownRow>, Error)> {
        let is_checked = entry.is_queued()
            && !(self.ledger.void_rows.is_empty() && self.ledger.void_values.is_empty());
        let values = NamedValues::new(entry.get_naming_script().filter(|_| is_checked)?);
        let is_named = |(id, row): &(TransactionId, ShownRow)| {
            *id != entry.get_id()
                && values.contains_name(row, entry)
                && (row.is_direct
                    || has_random_key(row)
                    || entry.accesses.may_access_table(row.table))
        };
        let named = Vec::from_iter(self.ledger.void_rows.iter().copied().filter(is_named));
        let mut rows = self.ledger.void_values.list_candidate_rows(&values);
        rows.retain(|row| values.contains_name(row, entry));
        let cause = match named.first() {
            Some((id, _)) => format!("write {id} has shown"),
            None if rows.is_empty() => return None,
            None => "an earlier write may have shown".to_owned(),
        };
        if !rows.is_empty() {
            self.ledger.append_change(Change::VoidValuesReported(rows.clone()));
        }
        rows.extend(named.iter().map(|(_, row)| *row));
        self.ledger.append_change(Change::VoidRowsReported(named));
        let error = error!(
            Blocked,
            "this write contains a key that {cause} for a row which it did not commit, and \
             another row may have that key: read the row again, and submit a new write"
        );
        Some((rows, error))
    }

    /// Fails if the new `entry` is the first to name a void row.
    pub(crate) fn check_void_rows(&mut self, entry: &OutboxEntry) -> Result<()> {
        self.take_named_void_rows(entry).map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Like [`Self::check_void_rows`], for a supplied id, which may have committed. The entry keeps the
    /// rows, and blocks the writes that name them until its refusal is reported.
    pub(crate) fn cancel_user_of_void_rows(&mut self, entry: &mut OutboxEntry) {
        if let Some((rows, error)) = self.take_named_void_rows(entry) {
            entry.shown_rows.extend(rows);
            entry.void_rowid = Some(VoidRowid::Reassignable);
            entry.state = EntryState::Cancelling(error);
        }
    }
}
