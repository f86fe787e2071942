//! Scripts and read tokens of release 0.1.0.

use serde::{Deserialize, Serialize};

use super::{RowidRange, Rows, Value};
use crate::script::{self, ColumnTag, Setting, Settings};

/// Version 1 of [`script::Script`].
///
/// The conversion keeps its digest and `based_on`. Its expectations become partial ones, so a
/// `checked` write is recorded again, and that recording fails unless it reproduces them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Script {
    pub statements: Vec<Statement>,
    pub parameters: Vec<(String, Value)>,
    pub time_ms: u64,
    pub seed: u64,
    pub foreign_keys: bool,
    pub user_version: Option<i32>,
    pub based_on: Option<ReadToken>,
    pub rowids: RowidUsage,
    pub write_set: WriteSet,
}

/// Version 1 of [`script::Statement`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    pub parameters: Vec<Value>,
    pub bind: Vec<String>,
    pub optional: bool,
    pub expect: Option<Expectation>,
    pub rowid_guards: Vec<RowidGuard>,
}

/// Version 1 of [`script::Expectation`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    pub result: Option<ResultExpectation>,
    pub tables: Vec<TableExpectation>,
    pub error_code: Option<i32>,
}

/// Version 1 of [`script::ResultExpectation`]. Its digest function is still in use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultExpectation {
    pub columns: Vec<[u8; 2]>,
    pub digest: [u8; 8],
    pub sample: Option<Rows>,
}

/// Version 1 of [`script::TableExpectation`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableExpectation {
    pub table: String,
    pub columns: Vec<[u8; 2]>,
    pub reassignable_columns: Vec<u16>,
    pub first_provisional_rowid: Option<i64>,
    pub digest: [u8; 8],
    pub sample: Option<Rows>,
}

/// What a converted statement keeps of its [`TableExpectation`]s.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableDigests {
    #[serde(with = "crate::decoded_size::counted_list")]
    pub tables: Vec<TableDigest>,
    /// The rowids that the transaction must have inserted by the end of the statement.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub inserted_ranges: Vec<RowidRange>,
}

/// The changes of one statement to one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableDigest {
    pub table: String,
    pub columns: Vec<ColumnTag>,
    /// The indexes in `columns` whose new values are left out, ascending.
    pub reassignable_columns: Vec<u16>,
    /// The rowids from this one on are left out.
    pub first_provisional_rowid: Option<i64>,
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

/// A provisional rowid of an earlier write that a statement names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowidGuard {
    pub table: String,
    pub rowid: i64,
    pub expected: ResultExpectation,
}

/// The provisional rowids of a script.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowidUsage {
    pub inserted: Vec<RowidRange>,
    /// The members of `inserted` that the application has seen.
    pub pinned: Vec<RowidRange>,
    /// Source table, table, column, and whether the column's values are computed from the rowids.
    pub copies: Vec<(String, String, String, bool)>,
    pub sparse_tables: Vec<String>,
}

/// Version 1 of [`script::WriteSet`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteSet {
    pub row_hashes: Vec<u64>,
    pub is_unbounded: bool,
}

/// Version 1 of [`script::ReadToken`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadToken {
    /// Each query with its time in milliseconds and its seed.
    pub queries: Vec<(Statement, u64, u64)>,
}

impl Script {
    /// Returns whether it names the provisional rowid of an insert that was discarded, or that
    /// received another rowid. Its guard then has a digest that no row has.
    pub fn has_failing_guard(&self) -> bool {
        let mut guards = self.statements.iter().flat_map(|statement| &statement.rowid_guards);
        guards.any(|guard| guard.expected.digest == [u8::MAX; 8])
    }
}

impl From<Script> for script::Script {
    fn from(script: Script) -> Self {
        // In that release, DROP TABLE cascaded without an explicit pragma.
        let settings = Settings::default().with(Setting::ForeignKeys, script.foreign_keys);
        let parameters = script.parameters.into_iter().map(|(name, value)| (name, value.into()));
        Self {
            statements: script.statements.into_iter().map(Into::into).collect(),
            parameters: parameters.collect(),
            time_ms: script.time_ms,
            seed: script.seed,
            settings,
            user_version: script.user_version,
            based_on: script.based_on.map(Into::into),
            ..Self::default()
        }
    }
}

impl From<Statement> for script::Statement {
    fn from(Statement { sql, parameters, bind, optional, expect, .. }: Statement) -> Self {
        let parameters = parameters.into_iter().map(Into::into).collect();
        Self { sql, parameters, bind, optional, expect: expect.map(Into::into), ..Self::default() }
    }
}

impl From<Expectation> for script::Expectation {
    fn from(Expectation { result, tables, error_code }: Expectation) -> Self {
        let convert_table = |mut table: TableExpectation| {
            table.reassignable_columns.sort_unstable();
            TableDigest {
                table: table.table,
                columns: table.columns.into_iter().map(ColumnTag).collect(),
                reassignable_columns: table.reassignable_columns,
                first_provisional_rowid: table.first_provisional_rowid,
                digest: u64::from_le_bytes(table.digest),
            }
        };
        let version1_digests = Some(TableDigests {
            tables: tables.into_iter().map(convert_table).collect(),
            inserted_ranges: Vec::new(),
        });
        Self {
            result: result.map(Into::into),
            version1_digests,
            is_partial: true,
            error_code,
            ..Self::default()
        }
    }
}

impl From<ResultExpectation> for script::ResultExpectation {
    fn from(ResultExpectation { columns, digest, sample }: ResultExpectation) -> Self {
        let digest = match (&columns[..], &sample) {
            // Without a column to compare, the current digest is the number of rows.
            ([], Some(sample)) => sample.rows.len() as u64,
            _ => u64::from_le_bytes(digest),
        };
        let columns = columns.into_iter().map(ColumnTag).collect();
        Self {
            columns,
            digest,
            sample: sample.map(|rows| Box::new(rows.into())),
            ..Self::default()
        }
    }
}

impl From<RowidGuard> for script::TokenQuery {
    fn from(RowidGuard { table, rowid, expected }: RowidGuard) -> Self {
        let table = table.replace('"', "\"\"");
        let sql = format!("SELECT * FROM main.\"{table}\" WHERE _rowid_ = {rowid}");
        let expect =
            Some(script::Expectation { result: Some(expected.into()), ..Default::default() });
        Self {
            statement: script::Statement { expect, ..script::Statement::new(sql) },
            ..Self::default()
        }
    }
}

impl From<ReadToken> for script::ReadToken {
    fn from(token: ReadToken) -> Self {
        let convert_query = |(mut statement, time_ms, seed): (Statement, _, _)| {
            let result = statement.expect.take().and_then(|it| it.result).map(Into::into);
            let expect = Some(script::Expectation { result, ..Default::default() });
            let statement = script::Statement { expect, ..statement.into() };
            script::TokenQuery { statement, time_ms, seed, ..Default::default() }
        };
        Self { queries: token.queries.into_iter().map(convert_query).collect() }
    }
}
