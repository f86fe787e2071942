//! The transactions that devices send as SQL, in `checked` and `script` mode.
//!
//! A recorded script has two parts. Digests decide whether a re-execution conflicts, and travel to
//! the server. Sample rows only explain a conflict, and stay in the device's outbox: see
//! [`Script::to_wire`] and [`Script::explain_conflict`].

mod conflict;
mod expectation;
mod read_token;
mod rowids;
pub mod tokens;
mod value;

pub use conflict::{Conflict, ConflictKind};
pub use expectation::{ColumnTag, Expectation, ResultExpectation, TableExpectation};
pub use read_token::{ReadToken, TokenQuery};
pub use rowids::{RowidCopy, RowidGuard, RowidRange, RowidUsage};
use serde::{Deserialize, Serialize};
pub use value::{Rows, Value};

use crate::{Digest, Error};

/// One statement of a script.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    /// Values by parameter position. A parameter past the end is looked up by name: first among
    /// the `bind` names of earlier statements, then in [`Script::parameters`].
    #[serde(with = "crate::decoded_size::counted_list")]
    pub parameters: Vec<Value>,
    /// Names for the leading columns of the first row, for later statements.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub bind: Vec<String>,
    /// Whether an empty `bind`, or an UPDATE or DELETE of no row, is acceptable.
    pub optional: bool,
    /// What the device saw. Set by recording; `None` in `script` mode.
    pub expect: Option<Expectation>,
    /// Rows of earlier queued writes that this statement refers to by rowid. Set by recording.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub rowid_guards: Vec<RowidGuard>,
}

impl Statement {
    /// Creates a statement without parameters, `bind` names or expectations.
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), ..Self::default() }
    }
}

/// Statements that run as one transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Script {
    #[serde(with = "crate::decoded_size::counted_list")]
    pub statements: Vec<Statement>,
    /// Named parameters, without their prefix character.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub parameters: Vec<(String, Value)>,
    /// The Unix time that SQL sees.
    pub time_ms: u64,
    /// The seed of `random()` and `randomblob()`. Use a new random value for each transaction.
    pub seed: u64,
    /// Whether foreign keys are enforced. On by default.
    pub foreign_keys: bool,
    /// The `user_version` that the script was written for. Recording fills it in if absent.
    pub user_version: Option<i32>,
    pub based_on: Option<ReadToken>,
    /// The rowids that the script's inserts received on the device. Set by recording.
    pub rowids: Box<RowidUsage>,
    /// What the script wrote on the device. Set by recording, and not uploaded.
    pub write_set: WriteSet,
}

/// The rows that a script wrote, for finding the queued writes that depend on it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteSet {
    /// Hashes of (table, key), ascending.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub row_hashes: Vec<u64>,
    /// Every later write depends on the script: it changed the schema or too many rows to list, or
    /// the application has seen a value computed from its rowids.
    pub is_unbounded: bool,
}

impl Default for Script {
    fn default() -> Self {
        Self {
            statements: Vec::new(),
            parameters: Vec::new(),
            time_ms: 0,
            seed: 0,
            foreign_keys: true,
            user_version: None,
            based_on: None,
            rowids: Box::default(),
            write_set: WriteSet::default(),
        }
    }
}

impl Script {
    /// Returns the script without the parts that only the device needs. Upload this form.
    pub fn to_wire(&self) -> Self {
        let mut script = self.clone();
        let queries = script.based_on.iter_mut().flat_map(|token| &mut token.queries);
        for statement in script.statements.iter_mut().chain(queries.map(|q| &mut q.statement)) {
            statement.expect.iter_mut().for_each(Expectation::clear_samples);
            statement.rowid_guards.iter_mut().for_each(|guard| guard.expected.sample = None);
        }
        script.rowids.inserted.clear();
        script.rowids.copies.clear();
        script.rowids.sparse_tables.clear();
        script.write_set = WriteSet::default();
        script
    }

    /// Removes everything that recording added, and `based_on`, for a forced retry.
    pub fn clear_expectations(&mut self) {
        for statement in &mut self.statements {
            statement.expect = None;
            statement.rowid_guards.clear();
        }
        self.based_on = None;
        *self.rowids = RowidUsage::default();
    }

    /// Returns whether every statement has an expectation.
    pub fn is_recorded(&self) -> bool {
        self.statements.iter().all(|statement| statement.expect.is_some())
    }

    /// Returns whether this script builds on `earlier`, a queued write of the same device: it
    /// writes a row that `earlier` wrote, or names a rowid that `earlier` inserted.
    pub fn depends_on(&self, earlier: &Script) -> bool {
        let earlier_hashes = &earlier.write_set.row_hashes;
        earlier.write_set.is_unbounded
            || (self.write_set.is_unbounded && !earlier_hashes.is_empty())
            || self.write_set.row_hashes.iter().any(|h| earlier_hashes.binary_search(h).is_ok())
            || self.uses_rowids_of(earlier)
    }

    /// Returns a digest of the SQL and the parameters. Recording and pinning do not change it.
    pub fn compute_digest(&self) -> Digest {
        let statements: Vec<_> = (self.statements.iter())
            .map(|s| (&s.sql, &s.parameters, &s.bind, s.optional))
            .collect();
        let bytes = postcard::to_stdvec(&(statements, &self.parameters));
        Digest::hash_bytes(&bytes.expect("serializing to a vector cannot fail"))
    }

    /// Completes a server's `Conflict` with the expected rows, which only the device has.
    /// Any other error is returned unchanged.
    pub fn explain_conflict(&self, error: Error) -> Error {
        let Some(mut conflict) = error.conflict.as_deref().cloned() else { return error };
        let Some(sample) = conflict.find_sample(self) else { return error };
        conflict.set_expected(sample.clone());
        Error { transaction_id: error.transaction_id, ..conflict.into() }
    }
}
