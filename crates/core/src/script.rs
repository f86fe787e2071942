//! The transactions that devices send as SQL, in `checked` and `script` mode.

use serde::{Deserialize, Serialize};

use crate::Digest;

/// One SQLite value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
}

/// The result of a statement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
}

/// One statement of a script.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    /// Names for the leading columns of the first row, for later statements.
    pub bind: Vec<String>,
    /// Whether an empty `bind`, or an UPDATE or DELETE of no row, is acceptable.
    pub optional: bool,
    /// What the device saw.
    pub expect: Option<Digest>,
}

/// Statements that run as one transaction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Script {
    pub statements: Vec<Statement>,
    /// Named parameters, without their prefix character.
    pub parameters: Vec<(String, Value)>,
    /// The Unix time that SQL sees.
    pub time_ms: u64,
    /// The seed of `random()` and `randomblob()`.
    pub seed: u64,
    pub foreign_keys: bool,
    /// The `user_version` that the script was written for.
    pub user_version: Option<i32>,
    pub based_on: Option<ReadToken>,
}

/// Queries and the digests of their results.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadToken {
    pub statements: Vec<Statement>,
    pub parameters: Vec<(String, Value)>,
}

/// Why a write conflicts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conflict {
    pub statement_index: u32,
    pub sql: String,
    pub expected: Rows,
    pub found: Rows,
}
