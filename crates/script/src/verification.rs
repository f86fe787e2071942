//! Compares an execution with what a device recorded, and describes the difference.

use lazypage_core::limits::check_limit;
use lazypage_core::script::{
    Conflict, ConflictKind, Expectation, ReadToken, ResultExpectation, RowidGuard, RowidRange,
    Rows, Script, Statement, TableExpectation, Value,
};
use lazypage_core::{Error, Result, bail};
use lazypage_vfs::with_environment;

use crate::digest::ResultDigest;
use crate::schema::quote_identifier;
use crate::session::{PreparedStatement, Session};

/// Characters of a statement that a conflict repeats.
const MAX_CONFLICT_SQL_LENGTH: usize = 4096;

/// SQLite's limit, so no recording exceeds it.
const MAX_COLUMN_COUNT: usize = 2000;
const MAX_PINNED_TABLE_COUNT: usize = 1024;

/// Refuses lists whose processing the sandbox's CPU and memory limits would not cover.
pub fn check_expectation_sizes(script: &Script) -> Result<()> {
    check_limit(
        "the number of tables with pinned rowids",
        script.rowids.pinned.len(),
        MAX_PINNED_TABLE_COUNT,
    )?;
    let queries = script.based_on.iter().flat_map(|token| &token.queries);
    for statement in script.statements.iter().chain(queries.map(|query| &query.statement)) {
        let results = statement.expect.iter().flat_map(|expectation| &expectation.result);
        let results = results.chain(statement.rowid_guards.iter().map(|guard| &guard.expected));
        let tables = statement.expect.iter().flat_map(|expectation| &expectation.tables);
        let table_counts =
            tables.map(|table| table.columns.len().max(table.reassignable_columns.len()));
        let column_count = results.map(|result| result.columns.len()).chain(table_counts).max();
        check_limit(
            "the column count of an expectation",
            column_count.unwrap_or(0),
            MAX_COLUMN_COUNT,
        )?;
    }
    Ok(())
}

/// The statement that a conflict names.
#[derive(Clone, Copy)]
pub struct Location<'a> {
    pub index: usize,
    pub sql: &'a str,
}

impl Location<'_> {
    pub fn create_conflict(self, kind: ConflictKind) -> Conflict {
        let sql = self.sql.chars().take(MAX_CONFLICT_SQL_LENGTH).collect();
        Conflict { kind, statement_index: self.index as u32, sql, ..Conflict::default() }
    }

    /// `expected` is absent on the server, since samples are not uploaded.
    fn describe_difference(
        self,
        kind: ConflictKind,
        table: Option<&str>,
        expected: Option<&Rows>,
        found: Option<Box<Rows>>,
    ) -> Error {
        let (table, found) =
            (table.map(str::to_owned), found.map(|rows| *rows).unwrap_or_default());
        let mut conflict = Conflict { table, found, ..self.create_conflict(kind) };
        if let Some(expected) = expected {
            conflict.set_expected(expected.clone());
        }
        conflict.into()
    }

    /// Describes a statement whose success differs from the recorded one.
    pub fn describe_constraint_change(self, found: Option<&Error>) -> Error {
        let message = found.map_or("success", |error| &error.message);
        let found = Rows {
            columns: vec!["(result)".into()],
            rows: vec![vec![message.into()]],
            ..Rows::default()
        };
        self.describe_difference(ConflictKind::ConstraintChanged, None, None, Some(Box::new(found)))
    }

    /// Describes pinned rowids that the transaction did not insert.
    pub fn describe_reassignment(self, pinned: &RowidRange, inserted: &[RowidRange]) -> Error {
        let convert_range = |range: Option<&RowidRange>| Rows {
            columns: vec!["(first rowid)".into(), "(last rowid)".into()],
            rows: range.iter().map(|range| vec![range.first.into(), range.last.into()]).collect(),
            ..Rows::default()
        };
        let found = convert_range(inserted.iter().find(|range| range.table == pinned.table));
        let (kind, expected) = (ConflictKind::RowidReassigned, convert_range(Some(pinned)));
        self.describe_difference(kind, Some(&pinned.table), Some(&expected), Some(Box::new(found)))
    }
}

/// Creates the digest for the rows of `statement`. The first row matters if it has `bind` names.
pub fn create_result_digest(prepared: &PreparedStatement, statement: &Statement) -> ResultDigest {
    let recorded = statement.expect.as_ref().and_then(|expectation| expectation.result.as_ref());
    ResultDigest::new(
        &prepared.column_tags,
        recorded,
        prepared.has_order_by || !statement.bind.is_empty(),
    )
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

pub fn verify_changes(
    location: Location<'_>,
    expectation: &Expectation,
    mut found: Vec<TableExpectation>,
) -> Result<()> {
    let describe = |table: &str, expected: Option<&Rows>, found: Option<TableExpectation>| {
        let found = found.and_then(|changes| changes.sample);
        location.describe_difference(ConflictKind::RowsChanged, Some(table), expected, found)
    };
    for expected in &expectation.tables {
        let index = found.iter().position(|changes| changes.table == expected.table);
        let changes = index.map(|index| found.remove(index));
        if changes.as_ref().map(|changes| changes.digest) != Some(expected.digest) {
            return Err(describe(&expected.table, expected.sample.as_deref(), changes));
        }
    }
    match found.into_iter().next() {
        Some(changes) => Err(describe(&changes.table.clone(), None, Some(changes))),
        None => Ok(()),
    }
}

/// Runs each query of `token` with its own time and seed. Leaves both changed.
pub fn verify_read_token(session: &mut Session, token: &ReadToken) -> Result<()> {
    for (index, query) in token.queries.iter().enumerate() {
        let statement = &query.statement;
        let prepared = session.prepare_statement(&statement.sql)?;
        let expected =
            statement.expect.as_ref().and_then(|expectation| expectation.result.as_ref());
        if !prepared.is_verifiable_query() || expected.is_none() {
            bail!(InvalidArgument, "entry {index} of the read token is not a recorded query");
        }
        with_environment(|environment| environment.time_ms = Some(query.time_ms));
        session.handle.callbacks.random_state.set(query.seed);
        let mut digest = create_result_digest(&prepared, statement);
        let arguments: Vec<&Value> = statement.parameters.iter().collect();
        session.digest_rows(&prepared, &arguments, &mut digest)?;
        let location = Location { index, sql: &statement.sql };
        verify_result(location, ConflictKind::ReadTokenChanged, expected, digest, &prepared)?;
    }
    Ok(())
}

/// Reads the row at `rowid`, restricted to the `recorded` columns if there are any.
pub fn read_guarded_row(
    session: &mut Session,
    table: &str,
    rowid: i64,
    recorded: Option<&ResultExpectation>,
) -> Result<ResultExpectation> {
    let sql = format!("SELECT * FROM main.{} WHERE _rowid_ = ?", quote_identifier(table));
    let prepared = session.prepare_statement(&sql)?;
    let mut digest = ResultDigest::new(&prepared.column_tags, recorded, false);
    session.digest_rows(&prepared, &[&Value::Integer(rowid)], &mut digest)?;
    Ok(digest.into_expectation(&prepared.compiled.columns))
}

pub fn verify_rowid_guard(
    session: &mut Session,
    location: Location<'_>,
    guard: &RowidGuard,
) -> Result<()> {
    let found = read_guarded_row(session, &guard.table, guard.rowid, Some(&guard.expected))?;
    if found.digest == guard.expected.digest {
        return Ok(());
    }
    let (kind, expected) = (ConflictKind::RowidGuardFailed, guard.expected.sample.as_deref());
    Err(location.describe_difference(kind, Some(&guard.table), expected, found.sample))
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
