//! Lists the parents of a rebased statement that may not be the rows that the device saw.
//!
//! Invariant: a resolved write expects a parent's current values only if they were listed and accepted.

use std::collections::BTreeMap;

use lazypage_core::script::{ConflictKind, ParentExpectation, Parents, Rows, Statement, Value};
use lazypage_replica::FailedWrite;

use super::{
    RowCause, RowConflict, choice::Choice, compute_cell_hash, replaced_rows::Refusals,
    statement_run::StatementRun, verification::CellHistory,
};

/// Iterates over the rowid and the values of each sampled row of `parent`.
fn iterate_parent_rows(
    parent: &ParentExpectation,
) -> impl Iterator<Item = (i64, (&Rows, &Vec<Value>))> {
    let samples = parent.rows.iter().flat_map(|rows| rows.sample.as_deref());
    samples.flat_map(|sample| sample.rows.iter().map(move |row| (sample, row))).filter_map(|it| {
        match it.1.first()? {
            Value::Integer(rowid) => Some((*rowid, it)),
            _ => None,
        }
    })
}

/// Compares the rows that the foreign keys of one statement name.
pub(super) struct ParentComparison<'a> {
    pub refusals: &'a Refusals<'a>,
    pub choice: Option<&'a Choice<'a>>,
    pub write: &'a FailedWrite,
    /// A cell that the writes themselves change does not show that its row was replaced.
    pub histories: [&'a CellHistory; 2],
}

impl ParentComparison<'_> {
    fn describe_parent(
        &self,
        table: &str,
        old: Option<&(&Rows, &Vec<Value>)>,
        (sample, values): (&Rows, &Vec<Value>),
    ) -> RowConflict {
        let key = vec![(sample.columns[0].clone(), values[0].clone())];
        let mut row = RowConflict::new(table, key, RowCause::Read);
        for (name, theirs) in sample.columns.iter().zip(values).skip(1) {
            let base = match old {
                Some((sample, values)) => {
                    sample.columns.iter().position(|it| it == name).map(|it| &values[it])
                }
                None => Some(&Value::Null),
            };
            let hash = compute_cell_hash(table, &row.key, name);
            if let Some(base) = base.filter(|base| *base != theirs)
                && !self.histories.iter().any(|history| history.is_edited(hash))
            {
                row.add_column(name, [base, base, theirs]);
            }
        }
        row
    }

    /// Adds to `rows` the parents of `run` that may have been replaced. Unless the choice accepts
    /// them, its replacements `new` conflict on them again.
    pub fn compare_parents(
        &self,
        run: &StatementRun,
        new: &mut [Statement],
        rows: &mut Vec<RowConflict>,
    ) {
        let old_parents = run.old.expect.as_ref().map_or(&[][..], |it| it.parents.as_slice());
        let old_rows = old_parents
            .iter()
            .flat_map(|it| iterate_parent_rows(it).map(|(id, row)| ((&it.table, id), row)));
        let old_rows: BTreeMap<_, _> = old_rows.collect();
        let cause = self.write.error.as_ref().and_then(|error| error.conflict.as_deref());
        let is_refused = cause.is_some_and(|it| it.kind == ConflictKind::ParentReplaced);
        let is_single = new.len() == 1;
        for statement in new {
            let Some(Parents::Values(parents)) =
                statement.expect.as_mut().map(|it| &mut it.parents)
            else {
                continue;
            };
            for parent in parents {
                let old = old_parents
                    .iter()
                    .find(|it| (it.reference, &it.table) == (parent.reference, &parent.table));
                let digests = [old, Some(&*parent)].map(|it| Some(it?.rows.as_ref()?.digest));
                let is_replaced = |rowid| self.refusals.is_replaced(&parent.table, rowid);
                if digests[0].is_some()
                    && digests[0] == digests[1]
                    && !iterate_parent_rows(parent).any(|(rowid, _)| is_replaced(rowid))
                {
                    continue;
                }
                let sample = parent.rows.as_ref().and_then(|rows| rows.sample.as_ref());
                // Each difference, and whether to list it.
                let mut differences = Vec::new();
                if sample.is_none_or(|sample| sample.is_truncated) {
                    let row = RowConflict::new(&parent.table, Vec::new(), RowCause::Read);
                    differences.push((row, is_refused));
                }
                for (rowid, values) in iterate_parent_rows(parent) {
                    let old_values = old_rows.get(&(&parent.table, rowid));
                    let mut row = self.describe_parent(&parent.table, old_values, values);
                    row.is_replaced = self.refusals.may_be_replaced(&parent.table, rowid);
                    let is_listed = row.is_replaced
                        || (self.refusals.compares_parents(&parent.table)
                            && (old_values.is_some() || is_refused));
                    let is_different = !row.columns.is_empty() || is_replaced(rowid);
                    differences.extend(is_different.then_some((row, is_listed)));
                }
                for (row, is_listed) in differences {
                    let is_rejected = |choice: &Choice| !choice.accepts_parent(&row);
                    if !is_listed || self.choice.is_some_and(is_rejected) {
                        parent.rows = old.filter(|_| is_single).and_then(|old| old.rows.clone());
                    }
                    rows.extend(is_listed.then_some(row));
                }
            }
        }
    }
}
