//! Compares the primary changes of a rebased statement with those that its resolution expects.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lazypage_core::script::{ChangeSource, RowChange, RowChangeKind, Value, tokens::tokenize};

use super::{
    RowCause, RowConflict, edits::has_assigned_key, encode_row_key, rewrite::Form,
    rowids::MovedRowids, statement_run::StatementRun,
};

#[derive(Default)]
pub(super) struct Deviation<'a> {
    /// The expected changes that it has not made.
    pub missing: Vec<&'a RowChange>,
    /// Its changes of other rows, except for the rows that REPLACE deletes.
    pub extra: Vec<&'a RowChange>,
    /// The expected and the actual change of each row that it has given other values.
    pub differing: Vec<[&'a RowChange; 2]>,
}

fn find_cell<'a>(change: &'a RowChange, name: &str) -> Option<&'a (String, Value, Value)> {
    change.columns.iter().find(|cell| cell.0 == name)
}

fn has_expected_values(expected: &RowChange, actual: &RowChange, moved: &MovedRowids) -> bool {
    let is_stored = |(name, _, value): &(String, Value, Value)| {
        find_cell(actual, name)
            .is_some_and(|it| it.2 == *value || moved.explains_value(value, &it.2))
    };
    match (expected.kind, expected.source) {
        (RowChangeKind::Insert, _) if actual.kind == RowChangeKind::Insert => {
            expected.columns.iter().all(is_stored)
        }
        (RowChangeKind::Update, ChangeSource::Statement) => {
            let mut changed = actual.columns.iter().filter(|(_, old, new)| old != new);
            expected.columns.iter().all(is_stored)
                && changed.all(|it| find_cell(expected, &it.0).is_some())
        }
        // What a view or a virtual table computes for an existing row is listed as a side effect.
        _ => true,
    }
}

/// Returns whether the rows of the INSERT `sql` come from VALUES alone, and not from a SELECT.
fn has_values_clause(sql: &str) -> bool {
    let mut depth = 0;
    tokenize(sql).all(|token| {
        depth += i32::from(token.text == "(") - i32::from(token.text == ")");
        depth > 0 || !token.is_keyword("SELECT")
    })
}

/// Describes the row of `insert`, which the device ignored because that row existed.
pub(super) fn describe_ignored_insert(insert: &RowChange, is_restored: bool) -> RowConflict {
    let key = if has_assigned_key(insert) { Vec::new() } else { insert.key.clone() };
    let mut row = RowConflict::new(&insert.table, key, RowCause::Read);
    row.is_deleted_by_them = true;
    for (name, _, value) in &insert.columns {
        row.add_column(name, [value, if is_restored { value } else { &Value::Null }, &Value::Null]);
    }
    row
}

impl<'a> Deviation<'a> {
    /// It is empty unless both recordings of `run` have all primary changes.
    pub fn find(run: &StatementRun<'a>, moved: &MovedRowids) -> Self {
        let mut deviation = Self::default();
        let Some(syntax) = run.old_changes.syntax.filter(|_| run.has_primary_changes()) else {
            return deviation;
        };
        // The trigger of a view can have an upsert or a REPLACE.
        let is_direct = run.old_changes.is_direct();
        let identify = |change: &RowChange, key: &[(String, Value)]| {
            (encode_row_key(&change.table, key), is_direct.then_some(change.kind as u8))
        };
        let mut unmatched = BTreeMap::<_, VecDeque<_>>::new();
        for change in run.iterate_new_changes().filter(|change| change.source.is_primary()) {
            unmatched.entry(identify(change, &change.key)).or_default().push_back(change);
        }
        let mut expected_rows = BTreeSet::new();
        for expected in &run.rewriting.expected_changes {
            let identity = identify(expected, &moved.translate_key(expected));
            match unmatched.get_mut(&identity).and_then(VecDeque::pop_front) {
                None => deviation.missing.push(expected),
                // A literal value can differ only by the column's affinity.
                Some(_) if run.rewriting.form == Form::Pinned => {}
                Some(actual) if has_expected_values(expected, actual, moved) => {}
                Some(actual) => deviation.differing.push([expected, actual]),
            }
            expected_rows.insert(identity);
        }
        unmatched.retain(|identity, _| is_direct || !expected_rows.contains(identity));
        deviation
            .extra
            .extend(unmatched.into_values().flatten().filter(|it| !syntax.is_replaced_row(it)));
        deviation.extra.sort_by_key(|change| change.ordinal);
        deviation.match_moved_keys(moved);
        deviation
    }

    /// Removes the inserts whose keys differ only by a moved rowid, such as that of their parent.
    fn match_moved_keys(&mut self, moved: &MovedRowids) {
        let is_same_row = |(expected, actual): (&&RowChange, &&RowChange)| {
            let mut values = expected.key.iter().zip(&actual.key);
            (&expected.table, expected.kind) == (&actual.table, actual.kind)
                && values.all(|(old, new)| old == new || moved.explains_value(&old.1, &new.1))
                && (has_expected_values(expected, actual, moved) || moved.has_unused_key(expected))
        };
        if self.missing.len() == self.extra.len()
            && self.missing.iter().zip(&self.extra).all(is_same_row)
        {
            (self.missing, self.extra) = Default::default();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.missing.is_empty() && self.extra.is_empty() && self.differing.is_empty()
    }

    /// Returns the ordinals of the inserts that it has not made.
    pub fn list_missing_inserts(&self) -> Vec<u32> {
        let inserts = self.missing.iter().filter(|change| change.kind == RowChangeKind::Insert);
        inserts.map(|change| change.ordinal).collect()
    }

    /// Returns whether `run` deviates only by inserting rows of its VALUES clause that the device ignored.
    pub fn has_only_ignored_inserts(&self, run: &StatementRun) -> bool {
        let is_own_insert = |change: &&RowChange| {
            (change.kind, change.source) == (RowChangeKind::Insert, ChangeSource::Statement)
        };
        self.missing.is_empty()
            && self.differing.is_empty()
            && self.extra.iter().all(is_own_insert)
            && run.has_primary_changes()
            && has_values_clause(&run.old.sql)
    }

    /// Returns whether an upsert whose inserts have met other rows would explain it.
    pub fn resembles_upsert(&self) -> bool {
        self.differing.is_empty()
            && !self.missing.is_empty()
            && self.list_missing_inserts().len() == self.missing.len()
            && self.extra.len() <= self.missing.len()
            && self.extra.iter().all(|change| change.kind == RowChangeKind::Update)
    }

    /// Describes the existing rows that the statement would now change, and the rows for which it
    /// would compute other values. An expected change has its ordinal.
    pub fn describe_rows(&self, run: &StatementRun) -> Vec<(Option<u32>, RowConflict)> {
        let create_row =
            |it: &RowChange| RowConflict::new(&it.table, it.key.clone(), RowCause::Read);
        let mut rows = Vec::new();
        for change in self.extra.iter().filter(|change| change.kind != RowChangeKind::Insert) {
            let mut row = RowConflict { is_inserted_by_them: true, ..create_row(change) };
            change
                .columns
                .iter()
                .for_each(|it| row.add_column(&it.0, [&Value::Null, &Value::Null, &it.1]));
            rows.push((None, row));
        }
        // The old values of a replaced row are those of its delete.
        let [old_deletes, new_deletes] =
            [run.old_changes.changes.iter().collect(), Vec::from_iter(run.iterate_new_changes())]
                .map(|changes| {
                    let deletes =
                        changes.into_iter().filter(|change| change.kind == RowChangeKind::Delete);
                    deletes
                        .map(|it| (encode_row_key(&it.table, &it.key), it))
                        .collect::<BTreeMap<_, _>>()
                });
        for [expected, actual] in &self.differing {
            let (mut row, key) =
                (create_row(expected), encode_row_key(&expected.table, &expected.key));
            let images = [
                old_deletes.get(&key).unwrap_or(expected),
                new_deletes.get(&key).unwrap_or(actual),
            ];
            for (name, _, mine) in &expected.columns {
                if find_cell(actual, name).is_none_or(|cell| cell.2 != *mine) {
                    let [base, theirs] =
                        images.map(|it| find_cell(it, name).map_or(&Value::Null, |it| &it.1));
                    row.add_column(name, [base, mine, theirs]);
                }
            }
            rows.push((Some(expected.ordinal), row));
        }
        for change in self.missing.iter().filter(|change| change.kind == RowChangeKind::Insert) {
            let mut row = create_row(change);
            change
                .columns
                .iter()
                .for_each(|it| row.add_column(&it.0, [&Value::Null, &it.2, &Value::Null]));
            rows.push((Some(change.ordinal), row));
        }
        if self.missing.is_empty() && has_values_clause(&run.old.sql) {
            let inserts = self.extra.iter().filter(|it| {
                (it.kind, it.source) == (RowChangeKind::Insert, ChangeSource::Statement)
            });
            rows.extend(
                inserts
                    .filter(|_| self.differing.is_empty())
                    .map(|it| (None, describe_ignored_insert(it, false))),
            );
        }
        // No recording shows which rows the query of an insert has read.
        if let (Some(insert), true) =
            (self.extra.first(), rows.is_empty() && self.missing.is_empty())
        {
            rows.push((None, RowConflict::new(&insert.table, Vec::new(), RowCause::Read)));
        }
        for column in rows.iter_mut().flat_map(|(_, row)| &mut row.columns) {
            for value in [&mut column.base, &mut column.mine, &mut column.theirs] {
                *value = value.to_abbreviated();
            }
        }
        rows
    }
}
