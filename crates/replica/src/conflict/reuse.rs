//! Decides whether the rowids that a rebased write names still belong to the rows that it saw.
//!
//! Invariant: the server stops checking a period for reused rowids only once each row and parent
//! that the write names is outside the reuses of that period, has the values that the device saw, or
//! was listed and accepted.

use std::collections::BTreeMap;

use lazypage_core::{
    Lsn,
    script::{
        ConflictKind, ParentExpectation, Parents, ReuseCheck, ReusedRowids, Rows, Statement, Value,
    },
};

use super::{
    RowCause, RowConflict, choice::Choice, compute_cell_hash, listing::FailedWrite,
    run::StatementRun, verification::CellHistory,
};

/// What the refusals of a rebase have said so far. It also applies to the writes that they block.
#[derive(Default)]
pub(super) struct Reuses<'a> {
    /// Each with the LSN after which it starts.
    reports: Vec<(Option<Lsn>, &'a ReusedRowids)>,
    has_refusal_without_report: bool,
    /// Of the write that was added last.
    reuse_base: Option<Lsn>,
}

impl<'a> Reuses<'a> {
    pub fn add_write(&mut self, write: &'a FailedWrite) {
        let cause = write.error.as_ref().map(|error| error.conflict.as_deref());
        self.has_refusal_without_report |= cause.is_some_and(|cause| cause.is_none());
        self.reuse_base = write.reuse_base;
        let report = cause.flatten().map(|cause| (write.reuse_base, &cause.reused_rowids));
        self.reports.extend(report.filter(|report| self.reports.last() != Some(report)));
    }

    /// Returns whether the reports rule out VACUUM and rebuilds of tables, up to the snapshot that has
    /// `schema_cookie`.
    pub fn rules_out_renumbering(&self, schema_cookie: Option<u32>) -> bool {
        !self.has_refusal_without_report
            && self.reports.iter().all(|(base, it)| {
                base.is_some() && it.is_complete() && it.schema_cookie == schema_cookie
            })
    }

    pub fn is_listed(&self, table: &str, rowid: i64) -> bool {
        self.reports.iter().any(|(_, reused)| reused.is_listed(table, rowid))
    }

    /// Returns whether the row `rowid` that the last write saw is certainly gone.
    pub fn is_reassigned(&self, table: &str, rowid: i64) -> bool {
        let mut later_reports = self.reports.iter().filter(|(base, _)| *base >= self.reuse_base);
        later_reports.any(|(_, reused)| reused.is_reassigned(table, rowid))
    }

    fn contains(&self, table: &str, rowid: i64) -> bool {
        self.reports.iter().any(|(base, reused)| base.is_none() || reused.contains(table, rowid))
    }

    /// Returns the check for a resolution of `write` that has accounted for the reported reuses.
    pub fn advance_check(&self, write: &FailedWrite) -> Option<ReuseCheck> {
        let base = write.reuse_base?;
        let covering = self.reports.iter().filter(|(start, _)| start.is_some_and(|it| it <= base));
        let end = covering.filter_map(|(_, reused)| reused.head_lsn).max()?;
        Some(ReuseCheck::RefuseListedSince(end.max(base)))
    }
}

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
    pub reuses: &'a Reuses<'a>,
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

    /// Adds to `rows` the parents of `run` that may have been replaced. Returns whether the choice
    /// accepts all of them. Otherwise its replacements `new` conflict on them again.
    pub fn compare_parents(
        &self,
        run: &StatementRun,
        new: &mut [Statement],
        rows: &mut Vec<RowConflict>,
    ) -> bool {
        let old_parents = run.old.expect.as_ref().map_or(&[][..], |it| it.parents.as_slice());
        let old_rows = old_parents
            .iter()
            .flat_map(|it| iterate_parent_rows(it).map(|(id, row)| ((&it.table, id), row)));
        let old_rows: BTreeMap<_, _> = old_rows.collect();
        let cause = self.write.error.as_ref().and_then(|error| error.conflict.as_deref());
        let is_refused = cause.is_some_and(|it| it.kind == ConflictKind::ParentReplaced);
        let (mut is_accepted, is_single) = (true, new.len() == 1);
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
                let is_reassigned = |rowid| self.reuses.is_reassigned(&parent.table, rowid);
                if digests[0].is_some()
                    && digests[0] == digests[1]
                    && !iterate_parent_rows(parent).any(|(rowid, _)| is_reassigned(rowid))
                {
                    continue;
                }
                let sample = parent.rows.as_ref().and_then(|rows| rows.sample.as_ref());
                // Each difference, whether its rowid may have been reused, and whether to list it.
                let mut differences = Vec::new();
                if sample.is_none_or(|sample| sample.is_truncated) {
                    let is_suspect = self
                        .reuses
                        .reports
                        .iter()
                        .any(|(base, it)| base.is_none() || !it.is_empty());
                    differences.push((
                        RowConflict::new(&parent.table, Vec::new(), RowCause::Read),
                        is_suspect,
                        is_refused,
                    ));
                }
                for (rowid, values) in iterate_parent_rows(parent) {
                    let old_values = old_rows.get(&(&parent.table, rowid));
                    let row = self.describe_parent(&parent.table, old_values, values);
                    let is_suspect = self.reuses.contains(&parent.table, rowid);
                    let is_listed = (is_suspect && (old_values.is_some() || is_refused))
                        || self.reuses.is_listed(&parent.table, rowid);
                    let is_different = !row.columns.is_empty() || is_reassigned(rowid);
                    differences.extend(is_different.then_some((row, is_suspect, is_listed)));
                }
                for (row, is_suspect, is_listed) in differences {
                    if !is_listed
                        || self.choice.is_some_and(|it| !it.accepts_read(&row.table, &row.key))
                    {
                        parent.rows = old.filter(|_| is_single).and_then(|old| old.rows.clone());
                        is_accepted &= !is_suspect;
                    }
                    rows.extend(is_listed.then_some(row));
                }
            }
        }
        is_accepted
    }
}
