//! The execution of one statement, and the collection of its rows and changes.

use std::rc::Rc;

use lazypage_core::script::{Expectation, Statement, TableExpectation, Value};
use lazypage_core::{Error, Result, error};

use crate::catalog::SchemaChange;
use crate::changes::{ChangeTracker, TableChanges};
use crate::digest::ResultDigest;
use crate::lexer::Verb;
use crate::rowids::Observer;
use crate::schema::Schema;
use crate::session::{PreparedStatement, Session};
use crate::spatial::{probe_spatial_rows, record_spatial_changes};
use crate::sqlite::{Failure, ValueRef};
use crate::variables::copy_bound_values;
use crate::verification::Location;

/// One statement that is about to run.
pub struct Step<'a> {
    pub statement: &'a Statement,
    pub prepared: Rc<PreparedStatement>,
    pub location: Location<'a>,
    /// The expectation to verify.
    pub expected: Option<&'a Expectation>,
    /// Loaded if the statement writes, or if rowids are observed.
    pub schema: Option<Rc<Schema>>,
    pub seed: u64,
}

/// Receives a statement's rows.
pub struct RowSink<'a> {
    pub bind_names: &'a [String],
    pub bound_values: Option<Vec<Value>>,
    pub rows: Option<Vec<Vec<Value>>>,
    pub remaining_output_bytes: usize,
    pub digest: Option<ResultDigest>,
    pub observer: Option<Observer>,
}

impl RowSink<'_> {
    fn add_row(&mut self, row: &[ValueRef<'_>]) -> Result<()> {
        if self.bound_values.is_none() {
            self.bound_values = Some(copy_bound_values(self.bind_names, row)?);
        }
        if let Some(rows) = &mut self.rows {
            let byte_count = row.iter().map(|value| value.get_byte_count()).sum();
            self.remaining_output_bytes = (self.remaining_output_bytes.checked_sub(byte_count))
                .ok_or_else(|| error!(LimitExceeded, "the result exceeds max_output_bytes"))?;
            rows.push(row.iter().map(|value| value.to_value()).collect());
        }
        self.digest.iter_mut().for_each(|digest| digest.add_row(row));
        self.observer.iter_mut().for_each(|observer| observer.add_row(row));
        Ok(())
    }
}

/// What a statement did.
pub struct Effects<'a> {
    pub sink: RowSink<'a>,
    pub tables: Vec<TableExpectation>,
    /// The size of the samples in `tables`.
    pub sample_bytes: usize,
    /// An error of the SQL itself, with its result code.
    pub sql_failure: Option<(i32, Error)>,
    pub changed_row_count: u64,
    /// Whether it changed a row, or matched a row of a view.
    pub has_matched_row: bool,
}

/// Runs the statement, with `tracker` receiving its changes.
pub fn run_step<'a>(
    session: &mut Session,
    step: &Step<'_>,
    arguments: &[&Value],
    mut sink: RowSink<'a>,
    tracker: &mut ChangeTracker,
) -> Result<Effects<'a>> {
    let (prepared, callbacks) = (&step.prepared, session.handle.callbacks.clone());
    let schema_change = (prepared.accesses.changes_schema && tracker.expected_tables.is_some())
        .then(|| SchemaChange::capture_state(session, prepared))
        .transpose()?;
    callbacks.random_state.set(step.seed);
    let spatial_rows = match step.schema.as_ref().filter(|_| tracker.needs_spatial_rows) {
        Some(schema) => probe_spatial_rows(session, schema, prepared, arguments)?,
        None => Vec::new(),
    };
    let initial_total_changes = session.handle.get_total_changes();
    callbacks.tracker.replace(std::mem::take(tracker));
    let result = prepared.compiled.run(&session.handle, arguments, |row| sink.add_row(row));
    *tracker = callbacks.tracker.take();
    let sql_failure = match result {
        Ok(()) => None,
        Err(Failure { error, sql_code: Some(code) }) => Some((code, error)),
        Err(failure) => return Err(failure.into()),
    };
    let is_row_write = matches!(prepared.verb, Verb::Insert | Verb::UpdateOrDelete);
    let changed_row_count = if is_row_write { session.handle.get_changes() as u64 } else { 0 };
    // The changes of an INSTEAD OF trigger count only in the total.
    let has_changed_view = || {
        let mut views = step.schema.iter().flat_map(|schema| &schema.views);
        session.handle.get_total_changes() > initial_total_changes
            && views.any(|view| prepared.accesses.written_tables.contains(view))
    };
    let has_matched_row = changed_row_count > 0 || has_changed_view();
    record_spatial_changes(session, spatial_rows, tracker)?;
    let sample_bytes = tracker.tables.iter().map(|changes| changes.sample.get_byte_count()).sum();
    let mut tables: Vec<_> = tracker.tables.drain(..).map(TableChanges::into_expectation).collect();
    if let Some(schema_change) = schema_change.filter(|_| sql_failure.is_none()) {
        tables.extend(schema_change.describe_effects(session, prepared)?);
    }
    Ok(Effects { sink, tables, sample_bytes, sql_failure, changed_row_count, has_matched_row })
}
