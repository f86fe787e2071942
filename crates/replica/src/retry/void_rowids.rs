//! Keeps a write that names the rowid of an unapplied insert from reaching another row.
//!
//! An allocated rowid belongs to no other row, so force may apply such a write. A rowid that SQLite's
//! own rule chose, or a provisional one of release 0.1.0, goes to the next row that is inserted.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    Error, Result, TransactionId, error,
    script::{
        RowChange, RowChangeKind, Script, Statement, Value,
        tokens::tokenize,
        write_set::{VOLUME_KEY, compute_rowid_key, compute_stated_key},
    },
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

/// Returns whether `text` is a date in ISO 8601, perhaps with a time.
fn is_timestamp(text: &str) -> bool {
    matches!(text.as_bytes(), [_, _, _, _, b'-', _, _, b'-', _, _, ..])
        && text.bytes().all(|byte| byte.is_ascii_digit() || b"-:.+ TZ".contains(&byte))
}

/// Iterates over the unsigned decimal numbers in `text`, unless it is a timestamp.
fn find_integers(text: &str) -> impl Iterator<Item = i64> {
    let text = if is_timestamp(text.trim_matches('\'')) { "" } else { text };
    text.split(|character: char| !character.is_ascii_digit()).filter_map(|it| it.parse().ok())
}

/// Iterates over the integers that `value` is or contains.
pub fn find_value_integers(value: &Value) -> impl Iterator<Item = i64> {
    let (integer, text) = match value {
        Value::Integer(integer) => (Some(*integer), ""),
        Value::Real(real) => (Some(*real as i64).filter(|_| real.fract() == 0.0), ""),
        Value::Text(text) => (None, text.as_str()),
        _ => (None, ""),
    };
    integer.into_iter().chain(find_integers(text))
}

/// Iterates over the integers in the literals and parameters of `statement`.
fn find_statement_integers(statement: &Statement) -> impl Iterator<Item = i64> {
    let is_literal = |text: &&str| text.starts_with(|it: char| it.is_ascii_digit() || it == '\'');
    let literals = tokenize(&statement.sql).map(|token| token.text).filter(is_literal);
    let values =
        statement.parameters.iter().chain(statement.named_parameters.iter().map(|it| &it.1));
    literals.flat_map(find_integers).chain(values.flat_map(find_value_integers))
}

/// Returns the integers in the literals and parameters of the statements from `first_index` on.
pub(crate) fn collect_integers(script: &Script, first_index: usize) -> BTreeSet<i64> {
    let statements = script.statements.get(first_index..).unwrap_or_default();
    let shared =
        script.parameters.iter().map(|(_, value)| value).filter(|_| !statements.is_empty());
    let derivation = script.derivation.iter().filter(|_| !statements.is_empty());
    statements
        .iter()
        .flat_map(find_statement_integers)
        .chain(shared.flat_map(find_value_integers))
        .chain(derivation.flat_map(|derivation| derivation.named_integers.iter().copied()))
        .collect()
}

fn iterate_token_statements(script: &Script) -> impl Iterator<Item = &Statement> {
    script.based_on.iter().flat_map(|token| &token.queries).map(|query| &query.statement)
}

/// Returns the integers that `script` and the queries of its read token have from the application,
/// including the result of `last_insert_rowid()` before them.
pub(crate) fn collect_stated_integers(script: &Script) -> BTreeSet<i64> {
    let reads_counter =
        |it: &Statement| tokenize(&it.sql).any(|token| token.is_keyword("last_insert_rowid"));
    let mut integers = collect_integers(script, 0);
    let last_rowid = script.settings.counters.last_insert_rowid;
    // An insert of the script itself may have replaced the value.
    let reads_initial_counter = |(index, statement)| {
        let recorded =
            script.write_set.details.statements.get::<usize>(index).and_then(|it| it.counters);
        recorded.map_or_else(|| reads_counter(statement), |it| it.last_insert_rowid == last_rowid)
    };
    integers.extend(
        script.statements.iter().enumerate().any(reads_initial_counter).then_some(last_rowid),
    );
    for query in script.based_on.iter().flat_map(|token| &token.queries) {
        integers.extend(find_statement_integers(&query.statement));
        integers.extend(
            reads_counter(&query.statement).then_some(query.settings.counters.last_insert_rowid),
        );
    }
    integers
}

/// Returns whether `script` or its read token has a query, names `table`, or has a foreign key to it.
pub(crate) fn may_read_table(script: &Script, table: &str) -> bool {
    let table = table.to_ascii_lowercase();
    script.statements.iter().chain(iterate_token_statements(script)).any(|statement| {
        let mut parents = statement.expect.iter().flat_map(|it| it.parents.as_slice());
        // A query can read the table through a view.
        tokenize(&statement.sql)
            .any(|it| it.is_keyword("SELECT") || it.text.to_ascii_lowercase().contains(&table))
            || parents.any(|parent| parent.table.eq_ignore_ascii_case(&table))
    })
}

/// Returns the table and rowid of the row that `change` is of.
fn find_row(change: &RowChange) -> Option<(&str, i64)> {
    let [(_, Value::Integer(rowid))] = change.key[..] else { return None };
    Some((&change.table, rowid))
}

/// Prepares the force of a `strict` write whose native rowids are named. Without its expectation, an
/// insert would get another rowid, so the statements that may insert keep theirs, as do those for which `is_kept`.
pub(super) fn keep_only_insert_expectations(
    script: &mut Script,
    is_kept: impl Fn(&Statement) -> bool,
) {
    let changes = script.write_set.iterate_changes();
    let inserts = changes.filter(|it| find_native_rowid(script, it).is_some());
    let insert_indexes = BTreeSet::from_iter(inserts.map(|it| it.statement_index as usize));
    let records = &script.write_set.details.statements;
    for (index, statement) in script.statements.iter_mut().enumerate() {
        let has_all_changes = statement.expect.as_ref().is_none_or(|it| it.tables.is_empty())
            || records
                .get(index)
                .is_some_and(|it| it.has_primary_changes && it.has_secondary_changes);
        if has_all_changes && !insert_indexes.contains(&index) && !is_kept(statement) {
            statement.expect = None;
        }
    }
    script.based_on = None;
}

/// What a later write can use to name the rows that a script inserts.
pub(crate) struct InsertedRows {
    /// The rowids that SQLite's own rule has chosen, by table and by whether a statement itself has
    /// inserted the row, and not a trigger.
    native_rowids: BTreeMap<(String, bool), BTreeSet<i64>>,
    keys: BTreeSet<u64>,
}

impl InsertedRows {
    pub fn from_script(script: &Script) -> Self {
        let written_keys = script.write_set.written_keys.iter().copied();
        let mut keys: BTreeSet<_> = written_keys.chain(script.list_reserved_keys()).collect();
        keys.remove(&VOLUME_KEY);
        // An equal number is too common to show a reference, unless it is a row's whole primary key.
        let (mut numbers, mut primary_keys) = (BTreeSet::new(), BTreeSet::new());
        for change in &script.write_set.row_changes {
            let values = change.columns.iter().map(|cell| &cell.2);
            numbers.extend(values.chain(change.key.iter().map(|it| &it.1)).filter_map(|value| {
                let Value::Integer(integer) = value else { return None };
                compute_stated_key(value).filter(|_| compute_rowid_key(*integer).is_none())
            }));
            if let [(name, old)] = &change.key[..] {
                let new = change.columns.iter().find(|cell| cell.0 == *name).map(|cell| &cell.2);
                primary_keys.extend(new.into_iter().chain([old]).filter_map(compute_stated_key));
            }
        }
        numbers.difference(&primary_keys).for_each(|key| _ = keys.remove(key));
        let mut native_rowids = BTreeMap::<_, BTreeSet<_>>::new();
        for change in script.write_set.iterate_changes() {
            if let Some(rowid) = find_native_rowid(script, change) {
                native_rowids
                    .entry((change.table.clone(), change.source.is_primary()))
                    .or_default()
                    .insert(rowid);
            }
        }
        Self { native_rowids, keys }
    }

    pub fn without_keys(mut self, keys: &[u64]) -> Self {
        keys.iter().for_each(|key| _ = self.keys.remove(key));
        self
    }

    /// Returns whether one of `integers`, which the inserting `script` itself has, may be a native rowid.
    /// Within that transaction, the application learns that of a trigger's row only by a query.
    fn has_own_rowid(&self, integers: &BTreeSet<i64>, script: &Script) -> bool {
        self.native_rowids.iter().any(|((table, is_primary), rowids)| {
            !rowids.is_disjoint(integers) && (*is_primary || may_read_table(script, table))
        })
    }

    /// Returns whether the recording of `script` changes one of these rows, or stores its native rowid.
    fn is_used_by_recording(&self, script: &Script) -> bool {
        let tables = self.native_rowids.keys().map(|(table, _)| table);
        let read_tables = BTreeSet::from_iter(tables.filter(|table| may_read_table(script, table)));
        let mut changes = script.write_set.iterate_changes().filter(|it| it.source.is_primary());
        changes.any(|change| {
            let row = find_row(change).filter(|_| change.assigned_rowid.is_none());
            let is_insert = change.kind == RowChangeKind::Insert;
            self.native_rowids.iter().any(|((table, _), rowids)| {
                let copied_key = row.filter(|it| is_insert && it.0 != table).map(|it| it.1);
                let mut integers = change
                    .columns
                    .iter()
                    .flat_map(|it| find_value_integers(&it.2))
                    .chain(copied_key);
                row.is_some_and(|it| !is_insert && it.0 == table && rowids.contains(&it.1))
                    || (integers.any(|it| rowids.contains(&it)) && read_tables.contains(table))
            })
        })
    }

    /// Returns how `script` names one of these rows, if it does.
    pub fn find_void_rowid(&self, script: &Script) -> Option<VoidRowid> {
        let integers = collect_stated_integers(script);
        if self.native_rowids.values().any(|rowids| !rowids.is_disjoint(&integers))
            || self.is_used_by_recording(script)
        {
            return Some(VoidRowid::Reassignable);
        }
        script
            .list_named_keys()
            .iter()
            .any(|key| self.keys.contains(key))
            .then_some(VoidRowid::Unused)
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
        let rows = InsertedRows::from_script(script);
        // Nothing applies a dependent whose rowid is already void.
        let dependents = self.collect_dependents(&[id], |_| true).into_iter();
        for dependent in dependents.filter(|it| it.void_rowid != Some(VoidRowid::Reassignable)) {
            if rows.find_void_rowid(&self.load_skeleton_or_default(dependent)?)
                == Some(VoidRowid::Reassignable)
            {
                return Ok(true);
            }
        }
        Ok(rows
            .has_own_rowid(&collect_integers(script, first.statement_index as usize + 1), script))
    }

    /// Returns whether `entry` may name a rowid that belongs to another row than its insert's.
    pub(super) fn names_reassignable_rowid(&self, entry: &OutboxEntry) -> Result<bool> {
        let script = self.load_skeleton_or_default(entry)?;
        for required in self.collect_failed_requirements(entry) {
            let rows = InsertedRows::from_script(&self.load_skeleton_or_default(required)?);
            if rows.find_void_rowid(&script) == Some(VoidRowid::Reassignable) {
                return Ok(true);
            }
        }
        Ok(entry.void_rowid == Some(VoidRowid::Reassignable))
    }

    /// Precedes the replacement of the script of `id` by `replacement`. Voids each dependent whose
    /// recording has a native rowid that its row no longer has. With `is_renumbered`, the extension
    /// has already decided what each number in a derived script means.
    pub(crate) fn void_moved_rowids(
        &mut self,
        id: TransactionId,
        replacement: &Script,
        is_renumbered: bool,
    ) -> Result<()> {
        let previous = self.load_skeleton_or_default(self.get_entry(id)?)?;
        let kept_rows =
            BTreeSet::from_iter(replacement.write_set.iterate_changes().filter_map(find_row));
        let mut moved_rows = InsertedRows::from_script(&previous);
        moved_rows.native_rowids.retain(|(table, _), rowids| {
            rowids.retain(|rowid| !kept_rows.contains(&(table.as_str(), *rowid)));
            !rowids.is_empty()
        });
        if moved_rows.native_rowids.is_empty() {
            return Ok(());
        }
        let dependents = self.collect_dependents(&[id], |entry| !entry.is_live());
        for dependent in Vec::from_iter(dependents.into_iter().cloned()) {
            let script = self.load_skeleton_or_default(&dependent)?;
            if !(is_renumbered && script.is_derived()) && moved_rows.is_used_by_recording(&script) {
                let voided = OutboxEntry { void_rowid: Some(VoidRowid::Reassignable), ..dependent };
                self.ledger.append_change(Change::EntryStored(Box::new(voided)));
            }
        }
        Ok(())
    }

    /// Returns the changes that must accompany the removal of the unapplied entry `id`. They keep a
    /// retry from applying a dependent that names a row which `id` inserts. Rows with
    /// `existing_keys` exist without it.
    pub(crate) fn void_rowids_of(
        &self,
        id: TransactionId,
        existing_keys: &[u64],
    ) -> Result<Vec<Change>> {
        let dependents = self.collect_dependents(&[id], |entry| entry.get_applied_lsn().is_none());
        let Some(entry) = self.find_entry(id).filter(|_| !dependents.is_empty()) else {
            return Ok(Vec::new());
        };
        let script = self.load_skeleton_or_default(entry)?;
        let inserted_rows = InsertedRows::from_script(&script).without_keys(existing_keys);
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
