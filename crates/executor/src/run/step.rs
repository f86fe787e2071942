//! The execution of one statement, and the collection of its rows and changes.

use std::borrow::Cow;

use lazypage_core::limits::check_limit;
use lazypage_core::script::{
    Conflict, ConflictKind, Parents, TableExpectation, Value, is_placeholder,
};
use lazypage_core::{Error, ErrorKind, Result, bail, error};
use lazypage_patched_sqlite::{Failure, ValueRef};

use crate::record::returned_rows::ReturnedRows;
use crate::record::write_set::Target;
use crate::rowids::assigner::RowidAssigner;
use crate::run::catalog::{ConditionalCreation, SchemaChange, report_created_rows};
use crate::run::full_text_inputs::digest_full_text_inputs;
use crate::run::parents::{ParentResult, check_parents};
use crate::run::table_changes::TableWatch;
use crate::run::virtual_tables::{
    digest_index_versions, probe_spatial_rows, record_spatial_changes,
};
use crate::session::Session;
use crate::statement::lexer::Verb;
use crate::statement::{PreparedStatement, Step};
use crate::tracker::{TrackedStatement, contains_placeholder};
use crate::verify::comparison::{Comparison, TableDigest};
use crate::verify::digest::ResultDigest;

const OUTPUT_LIMIT_MESSAGE: &str = "the result exceeds max_output_bytes";

/// Receives a statement's rows.
pub struct RowSink<'a> {
    pub bind_names: &'a [String],
    pub bound_values: Option<Vec<Value>>,
    pub rows: Option<Vec<Vec<Value>>>,
    /// Takes the place of `rows`.
    pub spool: Option<crate::SharedRowSpool>,
    pub remaining_output_bytes: usize,
    pub digest: Option<ResultDigest>,
    /// Set for a query of a read token.
    pub returned_rows: Option<ReturnedRows>,
    pub remaining_bound_bytes: usize,
    /// Whether the rows are recorded and can have placeholders.
    pub records_placeholders: bool,
}

impl RowSink<'_> {
    fn add_row(
        &mut self,
        row: &[ValueRef<'_>],
        prepared: &PreparedStatement,
        session: &Session,
    ) -> Result<()> {
        let rowids = &session.tracker.borrow().rowids;
        if self.records_placeholders {
            self.record_placeholders(row, prepared, rowids)?;
        }
        if self.bound_values.is_none() {
            let values = row.iter().take(self.bind_names.len());
            let byte_count = values.clone().map(|value| value.get_byte_count()).sum();
            check_limit("the size of the bound values", byte_count, self.remaining_bound_bytes)?;
            self.bound_values = Some(values.map(|value| value.to_value()).collect());
        }
        if let Some(spool) = &self.spool {
            spool.0.append_row(row.iter().map(|value| value.to_value()).collect())?;
        } else if let Some(rows) = &mut self.rows {
            let byte_count = row.iter().map(|value| value.get_byte_count()).sum();
            charge_output_bytes(&mut self.remaining_output_bytes, byte_count)?;
            rows.push(row.iter().map(|value| value.to_value()).collect());
        }
        self.returned_rows.iter_mut().for_each(|rows| rows.row_count += 1);
        let Some(digest) = &mut self.digest else { return Ok(()) };
        let labels =
            Vec::from_iter(digest.iterate_sequential_columns().filter_map(|(index, table)| {
                let ValueRef::Integer(rowid) = row[index] else { return None };
                let (_, ordinal) =
                    rowids.find_sequential_rows(rowid).find(|(other, _)| *other == table)?;
                Some((index, format!("(new row {ordinal})")))
            }));
        let mut row = Cow::Borrowed(row);
        for (index, label) in &labels {
            row.to_mut()[*index] = ValueRef::Text(label.as_bytes());
        }
        digest.add_row(&row);
        Ok(())
    }

    /// Notes the columns that have only keys of this transaction's rows in one sequential table.
    fn record_placeholders(
        &mut self,
        row: &[ValueRef<'_>],
        prepared: &PreparedStatement,
        rowids: &RowidAssigner,
    ) -> Result<()> {
        let Some(ResultDigest { sequential_tables: tables, .. }) = &mut self.digest else {
            return Ok(());
        };
        // The tables that one statement and its triggers fill have the same placeholders.
        let find_table = |(index, value): (usize, &ValueRef<'_>)| match *value {
            ValueRef::Integer(rowid) if is_placeholder(rowid) => {
                let origin = prepared.origin_tags.get(index);
                let rows = rowids.find_sequential_rows(rowid);
                Some(rows.min_by_key(|(table, ordinal)| (Some(table) != origin, *ordinal))?.0)
            }
            _ => None,
        };
        if self.bound_values.is_none() {
            *tables = row.iter().enumerate().map(find_table).collect();
            tables.truncate(tables.iter().rposition(Option::is_some).map_or(0, |index| index + 1));
        }
        for (index, value) in row.iter().enumerate() {
            let table = tables.get(index).copied().flatten();
            if find_table((index, value)) != table
                || (table.is_none() && contains_placeholder(*value))
            {
                bail!(
                    Unsupported,
                    "column {index} of the result has the placeholder of a sequential table's row, which a \
                     checked write cannot compare: use script mode, or sync first if an earlier write \
                     inserted that row"
                );
            }
        }
        Ok(())
    }
}

/// What a statement did.
pub struct Effects<'a> {
    pub sink: RowSink<'a>,
    pub tables: Vec<TableExpectation>,
    pub parents: ParentResult,
    /// The size of the samples in `tables`.
    pub sample_bytes: usize,
    /// An error of the SQL itself, with its result code.
    pub sql_failure: Option<(i32, Error)>,
    /// Whether `sql_failure` did not undo the statement.
    pub keeps_failed_changes: bool,
    pub changed_row_count: u64,
    /// Whether it changed a row, or matched a row of a view.
    pub has_matched_row: bool,
}

/// Runs the statement. The caller ends it in the tracker's `rowids`, if it belongs to the script.
pub fn run_step<'a>(
    session: &mut Session,
    step: &Step<'_>,
    arguments: &[&Value],
    sink: RowSink<'a>,
) -> Result<Effects<'a>> {
    let callbacks = session.handle.callbacks.clone();
    let is_recording = session.tracker.borrow().recorder.is_some();
    let schema_change = match step.computes_digests || is_recording {
        true => SchemaChange::capture_state(session, step)?,
        false => None,
    };
    let conditional_creation = ConditionalCreation::capture_state(session, step)?;
    let table_watch = TableWatch::capture_state(session, step)?;
    callbacks.random_state.set(step.seed);
    lazypage_vfs::with_environment(|environment| environment.has_skipped_random = false);
    if let Some(counters) = step.statement.origin.as_ref().and_then(|origin| origin.counters) {
        session.handle.set_counters(counters);
    }
    begin_tracking(session, step, arguments);
    let result = run_tracked_statement(session, step, arguments, sink);
    let mut tracker = session.tracker.borrow_mut();
    let digests = tracker.statement.take().map(|statement| statement.digests).unwrap_or_default();
    tracker.effects.iter_mut().for_each(|effects| effects.end_statement(step));
    if let Some(recorder) = &mut tracker.recorder {
        match (&result, &step.prepared.accesses.savepoint) {
            (Err(_) | Ok(Effects { sql_failure: Some(_), changed_row_count: 0, .. }), _) => {
                recorder.row_changes.roll_back_statement()
            }
            (_, Some((operation, name))) => recorder.row_changes.handle_savepoint(operation, name),
            _ => recorder.row_changes.end_statement(),
        }
    }
    if let Some(keys) = &mut tracker.keys {
        match result {
            Err(_) | Ok(Effects { sql_failure: Some(_), keeps_failed_changes: false, .. }) => {
                keys.roll_back_statement()
            }
            _ => keys.end_statement(step.prepared.accesses.savepoint.as_ref()),
        }
    }
    let mut effects = result?;
    drop(tracker);
    effects.sample_bytes = digests.iter().map(|digest| digest.sample.get_byte_count()).sum();
    effects.tables.splice(..0, digests.into_iter().map(TableDigest::into_expectation));
    if let Some(schema_change) = schema_change.filter(|_| effects.sql_failure.is_none()) {
        effects.tables.extend(schema_change.describe_effects(session, step)?);
    }
    if effects.sql_failure.is_none() {
        report_created_rows(session, step)?;
        conditional_creation.map_or(Ok(()), |creation| creation.report_effect(session, step))?;
        table_watch.map(|watch| watch.record_changes(session, step)).transpose()?;
    }
    let error_code = effects.sql_failure.as_ref().map(|(code, _)| *code);
    if let Some(comparison) = &session.tracker.borrow().version1
        && step.expected.is_some_and(|expected| expected.error_code == error_code)
        && let table @ Some(_) = comparison.find_differing_table(&effects.tables)
    {
        return Err(
            Conflict { kind: ConflictKind::RowsChanged, table, ..Conflict::default() }.into()
        );
    }
    Ok(effects)
}

fn begin_tracking(session: &Session, step: &Step<'_>, arguments: &[&Value]) {
    let (mut tracker, accesses) = (session.tracker.borrow_mut(), &step.prepared.accesses);
    let statement = step.statement;
    tracker.rowids.begin_statement(statement);
    let inserts_selected_rows =
        step.prepared.verb == Verb::Insert && !step.prepared.inserts_values_clause;
    tracker.keys.iter_mut().for_each(|keys| keys.begin_statement(inserts_selected_rows));
    tracker.version1.iter_mut().for_each(|comparison| comparison.begin_statement(statement));
    if let Some(recorder) = &mut tracker.recorder {
        recorder.begin_statement(&statement.sql, arguments, accesses);
        let mut target = Target::OrdinaryTable;
        if let Some(((_, name), schema)) = accesses.target.as_ref().zip(step.schema.as_ref())
            && step.prepared.is_write
            && !schema.find_table(name).is_some_and(|table| table.is_ordinary())
        {
            recorder.mark_incomplete();
            let is_view = schema.views.contains(name);
            target = if is_view { Target::View } else { Target::VirtualTable(name.clone()) };
        }
        let named_values = statement.named_parameters.iter().map(|(_, value)| value);
        recorder.row_changes.add_parameters(statement.parameters.iter().chain(named_values));
        let counters = accesses.reads_counters().then(|| session.handle.get_counters());
        recorder.row_changes.begin_statement(step.location.index, target, counters);
    }
    tracker.effects.iter_mut().for_each(|effects| effects.begin_statement(step));
    let keeps_large_samples = tracker.keeps_large_samples;
    tracker.statement = step.schema.clone().filter(|_| step.prepared.is_write).map(|schema| {
        let comparison =
            step.computes_digests.then(|| Comparison::new(step, &schema, keeps_large_samples));
        TrackedStatement::new(schema, accesses.clone(), comparison)
    });
}

/// The result lacks the digests of the changes.
fn run_tracked_statement<'a>(
    session: &mut Session,
    step: &Step<'_>,
    arguments: &[&Value],
    mut sink: RowSink<'a>,
) -> Result<Effects<'a>> {
    let prepared = &step.prepared;
    let spatial_rows = probe_spatial_rows(session, step, arguments)?;
    if sink.returned_rows.is_some() {
        session.handle.start_source_row_trace();
    }
    let result = prepared
        .compiled
        .run(&session.handle, arguments, |row| sink.add_row(row, prepared, session));
    if let Some(rows) = &mut sink.returned_rows {
        rows.source_tables = session.handle.take_source_rows();
    }
    let keeps_failed_changes =
        result.is_err() && session.handle.callbacks.keeps_failed_changes.get();
    let sql_failure = match result {
        Ok(()) => None,
        Err(Failure { error, sql_code: Some(code) }) => Some((code, error)),
        Err(failure) => return Err(failure.into()),
    };
    let counters = session.handle.get_counters();
    let is_row_write = matches!(prepared.verb, Verb::Insert | Verb::UpdateOrDelete);
    let changed_row_count = if is_row_write { counters.changes as u64 } else { 0 };
    // The changes of an INSTEAD OF trigger are not counted.
    let has_changed_view = || {
        let is_view = |name| step.schema.as_ref().is_some_and(|schema| schema.views.contains(name));
        (session.tracker.borrow().statement.iter()).any(|it| it.has_changed_row)
            && prepared.accesses.written_tables.iter().any(is_view)
    };
    let has_matched_row = changed_row_count > 0 || has_changed_view();
    record_spatial_changes(session, step, spatial_rows)?;
    digest_index_versions(session)?;
    let is_applied =
        (sql_failure.is_none() || changed_row_count > 0) && session.handle.is_in_transaction();
    let parents = if is_applied { check_parents(session, step)? } else { Ok(Parents::None) };
    let tables = if is_applied { digest_full_text_inputs(session, step)? } else { Vec::new() };
    Ok(Effects {
        sink,
        tables,
        parents,
        sample_bytes: 0,
        keeps_failed_changes,
        sql_failure,
        changed_row_count,
        has_matched_row,
    })
}

pub fn charge_output_bytes(remaining_bytes: &mut usize, byte_count: usize) -> Result<()> {
    *remaining_bytes = (remaining_bytes.checked_sub(byte_count))
        .ok_or_else(|| error!(LimitExceeded, "{OUTPUT_LIMIT_MESSAGE}"))?;
    Ok(())
}

/// Returns whether `error` says that the returned rows exceed [`crate::Sandbox::max_output_bytes`].
pub fn is_output_limit_error(error: &Error) -> bool {
    error.kind == ErrorKind::LimitExceeded && error.message == OUTPUT_LIMIT_MESSAGE
}
