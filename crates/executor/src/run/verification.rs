//! Compares an execution with what a device recorded, and describes the difference.

use lazypage_core::limits::check_limit;
use lazypage_core::script::{
    ConflictKind, Expectation, ReadToken, ResultExpectation, Rows, Script, Setting, Statement,
    TableExpectation, Value,
};
use lazypage_core::{Result, bail};
use lazypage_vfs::with_environment;

use crate::run::full_text_inputs::is_derived_index;
use crate::session::Session;
use crate::statement::{Location, PreparedStatement, Step};
use crate::verify::digest::ResultDigest;

/// SQLite's limit, so no recording exceeds it.
const MAX_COLUMN_COUNT: usize = 2000;

/// Refuses lists whose processing the sandbox's CPU and memory limits would not cover.
pub fn check_expectation_sizes(script: &Script) -> Result<()> {
    let queries = script.based_on.iter().flat_map(|token| &token.queries);
    for statement in script.statements.iter().chain(queries.map(|query| &query.statement)) {
        let results = statement.expect.iter().flat_map(|expectation| &expectation.result);
        let tables = statement.expect.iter().flat_map(|expectation| &expectation.tables);
        let table_counts = tables.map(|table| table.columns.len());
        let version1 =
            statement.expect.iter().flat_map(|it| &it.version1_digests).flat_map(|it| &it.tables);
        let table_counts = table_counts.chain(version1.map(|table| table.columns.len()));
        let column_count = results.map(|result| result.columns.len()).chain(table_counts).max();
        check_limit(
            "the column count of an expectation",
            column_count.unwrap_or(0),
            MAX_COLUMN_COUNT,
        )?;
    }
    Ok(())
}

/// Creates the digest for the rows of `statement`. The first row matters if it has `bind` names.
pub fn create_result_digest(
    prepared: &PreparedStatement,
    statement: &Statement,
    keeps_sample: bool,
) -> ResultDigest {
    let recorded = statement.expect.as_ref().and_then(|expectation| expectation.result.as_ref());
    let mut digest = ResultDigest::new(
        &prepared.column_tags,
        recorded,
        prepared.has_order_by || !statement.bind.is_empty(),
        keeps_sample,
    );
    digest.set_origins(&prepared.column_tags, &prepared.origin_tags, recorded);
    digest
}

pub fn verify_result(
    location: Location<'_>,
    kind: ConflictKind,
    expected: Option<&ResultExpectation>,
    found: ResultDigest,
    prepared: &PreparedStatement,
) -> Result<()> {
    if expected.map_or(0, |expected| expected.digest) == found.get_digest() {
        return Ok(());
    }
    let found = found.into_expectation(&prepared.compiled.columns).sample;
    Err(location.describe_difference(kind, None, expected.and_then(|e| e.sample.as_deref()), found))
}

/// Returns the changes of the tables that a partial `expectation` does not list.
pub fn verify_changes(
    step: &Step<'_>,
    expectation: &Expectation,
    mut found: Vec<TableExpectation>,
) -> Result<Vec<TableExpectation>> {
    let location = step.location;
    let is_derived = |table: &str| is_derived_index(step, &expectation.tables, table);
    let describe = |table: &str, expected: Option<&Rows>, found: Option<TableExpectation>| {
        let found = found.and_then(|changes| changes.sample);
        location.describe_difference(ConflictKind::RowsChanged, Some(table), expected, found)
    };
    for expected in &expectation.tables {
        let index = found.iter().position(|changes| changes.table == expected.table);
        let changes = index.map(|index| found.remove(index));
        let is_equal = |changes: &TableExpectation| {
            changes.digest == expected.digest
                && (changes.row_digest.is_none() || changes.row_digest == expected.row_digest)
        };
        if !changes.as_ref().is_some_and(is_equal) && !is_derived(&expected.table) {
            return Err(describe(&expected.table, expected.sample.as_deref(), changes));
        }
    }
    if expectation.is_partial {
        return Ok(found);
    }
    match found.into_iter().find(|changes| !is_derived(&changes.table)) {
        Some(changes) => Err(describe(&changes.table.clone(), None, Some(changes))),
        None => Ok(Vec::new()),
    }
}

/// Runs each query of `token` in its own environment, which it leaves in place.
pub fn verify_read_token(
    session: &mut Session,
    token: &ReadToken,
    keeps_samples: bool,
) -> Result<()> {
    for (index, query) in token.queries.iter().enumerate() {
        let statement = &query.statement;
        let settings = query.settings.with(Setting::WritableSchema, false);
        session.apply_settings(settings)?;
        session.handle.set_counters(settings.counters);
        session.handle.callbacks.local_time.borrow_mut().query_zone =
            Some((query.time_zone.clone(), query.time_ms));
        let prepared = session.prepare_statement(&statement.sql)?;
        let expected =
            statement.expect.as_ref().and_then(|expectation| expectation.result.as_ref());
        if !prepared.is_verifiable_query() || expected.is_none() {
            bail!(InvalidArgument, "entry {index} of the read token is not a recorded query");
        }
        with_environment(|environment| environment.time_ms = Some(query.time_ms));
        session.handle.callbacks.random_state.set(query.seed);
        let mut digest = create_result_digest(&prepared, statement, keeps_samples);
        let arguments: Vec<&Value> = statement.parameters.iter().collect();
        let location = Location { index, sql: &statement.sql };
        (session.digest_rows(&prepared, &arguments, &mut digest))
            .map_err(|error| location.complete_conflict(error))?;
        verify_result(location, ConflictKind::ReadTokenChanged, expected, digest, &prepared)?;
    }
    session.handle.callbacks.local_time.borrow_mut().query_zone = None;
    Ok(())
}

impl Session {
    /// Runs a query, and adds its rows to `digest`.
    pub fn digest_rows(
        &self,
        prepared: &PreparedStatement,
        arguments: &[&Value],
        digest: &mut ResultDigest,
    ) -> Result<()> {
        self.check_cpu_time()?;
        Ok(prepared.compiled.run(&self.handle, arguments, |row| {
            digest.add_row(row);
            Ok(())
        })?)
    }
}
