//! The transaction's handling of provisional rowids: guards, pins and observations.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::Result;
use lazypage_core::limits::check_limit;
use lazypage_core::script::{RowidCopy, RowidGuard, RowidRange, Value};

use super::Transaction;
use super::step::Step;
use crate::RunMode;
use crate::derivation::{Derivation, find_derivation_sources, reads_derived_column};
use crate::rowids::{
    Observer, find_directly_read_tables, find_members, find_named_integers, find_readable_tables,
    find_start_of_top_run,
};
use crate::schema::{Schema, quote_identifier};
use crate::session::{PreparedStatement, Session};
use crate::sqlite::ValueRef;
use crate::variables::Arguments;
use crate::verification::{Location, read_guarded_row};

const MAX_GUARD_COUNT: usize = 4096;

/// The provisional rowids that the application wrote into a statement.
#[derive(Default)]
pub struct NamedRowids {
    /// For rows of earlier writes.
    pub guards: Vec<RowidGuard>,
    /// For rows of this transaction.
    pub tables_to_pin: Vec<String>,
}

/// Ignores `is_derived`.
pub fn is_same_range(left: &RowidRange, right: &RowidRange) -> bool {
    (&left.table, left.first, left.last) == (&right.table, right.first, right.last)
}

impl Transaction {
    /// Returns whether results must be examined for provisional rowids.
    pub(super) fn observes_rowids(&self) -> bool {
        self.recorded_script.is_some() || !self.earlier_ranges.is_empty()
    }

    fn iterate_copies(&self) -> impl Iterator<Item = &RowidCopy> {
        self.earlier_rowids.copies.iter().chain(&self.writes.copies)
    }

    pub(super) fn create_derivation(
        &self,
        step: &Step<'_>,
        schema: &Schema,
        arguments: &Arguments<'_>,
    ) -> Derivation {
        let prepared = &step.prepared;
        if prepared.compiled.is_read_only {
            return Derivation::default();
        }
        let mut source_tables = find_derivation_sources(prepared, schema, self.iterate_copies());
        if arguments.is_bound.contains(&true) {
            source_tables.extend(self.bound_tables.iter().cloned());
        }
        Derivation::new(source_tables, &step.statement.sql, arguments.iterate_supplied_values())
    }

    /// Notes the tables whose provisional rowids the bound `values` may contain or derive from.
    pub(super) fn record_bound_rowids(
        &mut self,
        mut observer: Observer,
        prepared: &PreparedStatement,
        values: &[Value],
    ) {
        observer.has_computed_column |= reads_derived_column(prepared, self.iterate_copies());
        if observer.has_computed_column {
            // `max(id) + 1` can become a rowid that is not inserted yet.
            return self.bound_tables.extend(observer.readable_tables);
        }
        observer.add_row(&values.iter().map(ValueRef::from).collect::<Vec<_>>());
        let ranges = self.earlier_ranges.iter().chain(&self.writes.inserted);
        let observed = ranges.filter(|range| observer.has_observed(range));
        self.bound_tables.extend(observed.map(|range| range.table.clone()));
    }

    pub(super) fn find_readable_tables(
        &self,
        prepared: &PreparedStatement,
        schema: &Schema,
        arguments: &Arguments<'_>,
    ) -> BTreeSet<String> {
        let mut tables = find_readable_tables(prepared, schema, self.iterate_copies());
        if arguments.is_bound.contains(&true) {
            tables.extend(self.bound_tables.iter().cloned());
        }
        tables
    }

    /// An integer counts as a rowid if the application has seen that rowid, or if the statement
    /// reads the table's rowid column, for example to check a foreign key.
    pub(super) fn find_named_rowids(
        &self,
        session: &mut Session,
        prepared: &PreparedStatement,
        schema: &Schema,
        arguments: &Arguments<'_>,
    ) -> Result<NamedRowids> {
        let mut named = NamedRowids::default();
        if self.earlier_ranges.is_empty() && self.writes.inserted.is_empty() {
            return Ok(named);
        }
        let integers = find_named_integers(prepared, arguments.iterate_supplied_values());
        let read_tables = find_directly_read_tables(prepared, schema);
        for range in
            self.earlier_ranges.iter().filter(|range| schema.tables.contains_key(&range.table))
        {
            let is_seen = self.earlier_rowids.pinned.contains(range)
                || self.observed_rowids.iter().any(|observed| is_same_range(observed, range));
            for rowid in find_members(&integers, range)
                .filter(|_| is_seen || read_tables.contains(&range.table))
            {
                let expected = read_guarded_row(session, &range.table, rowid, None)?;
                named.guards.push(RowidGuard { table: range.table.clone(), rowid, expected });
                check_limit(
                    "the number of unconfirmed rows that a statement names",
                    named.guards.len(),
                    MAX_GUARD_COUNT,
                )?;
            }
        }
        for range in &self.writes.inserted {
            let is_seen = self.observed_rowids.iter().any(|observed| observed.table == range.table);
            if (is_seen || read_tables.contains(&range.table))
                && find_members(&integers, range).next().is_some()
            {
                named.tables_to_pin.push(range.table.clone());
            }
        }
        Ok(named)
    }

    /// For each table that `prepared` writes, returns the rowid from which it has only rows of
    /// unconfirmed writes. SQLite assigns rowids at the top, so a row below an older one has its own key.
    pub(super) fn find_provisional_starts(
        &self,
        session: &mut Session,
        prepared: &PreparedStatement,
    ) -> Result<BTreeMap<String, i64>> {
        let mut starts = BTreeMap::new();
        for table in &prepared.accesses.written_tables {
            if !self.earlier_ranges.iter().any(|range| range.table == *table)
                || self.earlier_rowids.sparse_tables.contains(table)
                || self.writes.inserted_runs.get(table).is_some_and(|runs| runs.is_sparse())
                || !session.load_schema()?.tables.contains_key(table)
            {
                continue;
            }
            let ranges = self.earlier_ranges.iter().chain(&self.writes.inserted);
            let ranges: Vec<&RowidRange> = ranges.filter(|range| range.table == *table).collect();
            let highest = ranges.iter().map(|range| range.last).max().unwrap_or_default();
            let sql = format!(
                "SELECT 1 FROM main.{} WHERE _rowid_ > {highest} LIMIT 1",
                quote_identifier(table)
            );
            if session.handle.query_rows(&sql)?.is_empty() {
                starts.extend(find_start_of_top_run(ranges).map(|start| (table.clone(), start)));
            }
        }
        Ok(starts)
    }

    /// Returns the provisional rowids that rows given to the application reveal.
    pub(super) fn record_observations(
        &mut self,
        mut observer: Observer,
        prepared: &PreparedStatement,
    ) -> Vec<RowidRange> {
        observer.has_computed_column |= reads_derived_column(prepared, self.iterate_copies());
        let mut observed: Vec<RowidRange> = self
            .earlier_ranges
            .iter()
            .filter(|range| observer.has_observed(range))
            .cloned()
            .collect();
        for range in self.writes.inserted.iter().filter(|range| observer.has_observed(range)) {
            match self.mode {
                RunMode::RecordChecked => {
                    self.tables_to_pin.push(range.table.clone());
                    self.has_derived_rowids |= observer.has_computed_column;
                }
                _ => observed.push(range.clone()),
            }
        }
        for range in &mut observed {
            range.is_derived = observer.has_computed_column;
            if !self.observed_rowids.contains(range) {
                self.observed_rowids.push(range.clone());
            }
        }
        observed
    }

    /// Remembers that the statement at `location` may have inserted pinned rowids.
    pub(super) fn locate_pinned_rowids(
        &mut self,
        prepared: &PreparedStatement,
        location: Location<'_>,
    ) {
        for (pinned, pinned_location) in self.pinned_rowids.iter().zip(&mut self.pinned_locations) {
            if pinned_location.1.is_empty()
                && prepared.accesses.written_tables.contains(&pinned.table)
            {
                *pinned_location =
                    (location.index, location.create_conflict(Default::default()).sql);
            }
        }
    }
}
