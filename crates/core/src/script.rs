//! The transactions that devices send as SQL, in `checked` and `script` mode.
//!
//! A recorded script has two parts. Digests decide whether a re-execution conflicts, and travel to
//! the server. Sample rows only explain a conflict, and stay in the device's outbox: see
//! [`Script::to_wire`] and [`Script::explain_conflict`].

mod accesses;
mod conflict;
mod derived;
mod effects;
mod expectation;
mod keys;
mod origins;
pub mod random_keys;
mod read_token;
mod row_change;
mod rowid_history;
mod rowids;
mod settings;
pub mod tokens;
mod value;
pub mod write_set;

pub use accesses::{RowInputs, ScriptAccesses, TableAccess, TablePart};
pub use conflict::{Conflict, ConflictKind};
pub use derived::{ColumnSet, Derivation, DerivedKind, RowRole, StatementDerivation};
pub use effects::{
    MAX_HASHED_ROW_COUNT, RowName, RunEffects, ShortHash, ShownInsert, ShownInserts, ShownRow,
    TableEffects, hash_name,
};
pub use expectation::{
    ColumnTag, Expectation, ParentExpectation, Parents, ResultExpectation, TableExpectation,
};
pub use keys::*;
pub use origins::{InsertOrigin, OriginRowids, RowidOrigins};
pub use read_token::{ReadToken, TokenQuery};
pub use row_change::{
    AssignedRowid, BoxedChangeDetails, ChangeDetails, ChangeSource, RowChange, RowChangeKind,
    StatementOrigin, StatementRecord, abbreviate_bytes,
};
pub use rowid_history::{ReuseCheck, ReusedRowids, RowidChanges, RowidHistory};
pub use rowids::{
    ROWID_SLOT_COUNT, RowidAllocator, RowidReservation, RowidSequence, RowidSource,
    convert_to_placeholder, is_placeholder,
};
use serde::{Deserialize, Serialize};
pub use settings::{Counters, Setting, Settings, TimeZone, is_tuning_pragma, parse_pragma_boolean};
pub use value::{Rows, Value};
pub use write_set::WriteSet;

use crate::{Digest, Error};

/// One statement of a script.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    /// Values by parameter position. A parameter past the end is looked up by name: in
    /// `named_parameters`, among the `bind` names of earlier statements, and in [`Script::parameters`].
    #[serde(with = "crate::decoded_size::counted_list")]
    pub parameters: Vec<Value>,
    /// Named parameters of this statement alone.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub named_parameters: Vec<(String, Value)>,
    /// Names for the leading columns of the first row, for later statements.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub bind: Vec<String>,
    /// Whether an empty `bind`, or an UPDATE or DELETE of no row, is acceptable.
    pub optional: bool,
    /// What the device saw. Set by recording; `None` in `script` mode.
    pub expect: Option<Expectation>,
    /// How many of the script's rowids belong to this statement, in each table. Set by recording.
    /// Without it, the statement takes as many as it needs.
    pub rowid_count: Option<u32>,
    /// Set by the resolution of a conflict.
    #[serde(with = "crate::decoded_size::counted_box")]
    pub origin: Option<Box<StatementOrigin>>,
    /// See [`Self::get_derivation`].
    #[serde(with = "crate::decoded_size::counted_box")]
    pub derivation: Option<Box<StatementDerivation>>,
}

impl Statement {
    /// Creates a statement without parameters, `bind` names or expectations.
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), ..Self::default() }
    }
}

/// Statements that run as one transaction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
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
    /// The settings at the start. A pragma can change them for the later statements.
    pub settings: Settings,
    pub time_zone: TimeZone,
    /// The `user_version` that the script was written for. Recording fills it in if absent.
    pub user_version: Option<i32>,
    pub based_on: Option<ReadToken>,
    pub rowids: RowidSource,
    pub reuse_check: ReuseCheck,
    #[serde(with = "crate::decoded_size::counted_box")]
    pub write_set: Box<WriteSet>,
    /// The view in which the script saw its rows. `None` stands for the default.
    pub basis: Option<Box<RowBasis>>,
    /// Whether SQLite's own rule has numbered its rows of sequential tables, as in a queued `strict`
    /// write. Its other rowids come from `rowids`. Set by recording.
    pub has_native_numbers: bool,
    /// Set if the SQLite extension has derived it from pages.
    #[serde(with = "crate::decoded_size::counted_box")]
    pub derivation: Option<Box<Derivation>>,
    /// The built-in functions and collations that the application has replaced, in lowercase and separated
    /// by commas. A collation has the prefix `collate `. Only a `strict` run may use them.
    #[serde(with = "crate::format::Optional::<14>")]
    pub replaced_builtins: String,
}

impl Script {
    /// Returns the script without the parts that only the device needs. Upload this form.
    pub fn to_wire(&self) -> Self {
        let mut script = Self {
            statements: self.statements.clone(),
            parameters: self.parameters.clone(),
            time_zone: self.time_zone.clone(),
            based_on: self.based_on.clone(),
            rowids: self.rowids.clone(),
            write_set: Box::default(),
            derivation: None,
            basis: self.basis.clone(),
            replaced_builtins: self.replaced_builtins.clone(),
            ..*self
        };
        if self.is_recorded() {
            script.set_shown_inserts(Vec::new());
            script.set_rowid_origins(None);
        }
        let queries = script.based_on.iter_mut().flat_map(|token| &mut token.queries);
        for statement in script.statements.iter_mut().chain(queries.map(|q| &mut q.statement)) {
            statement.expect.iter_mut().for_each(Expectation::clear_samples);
            statement.derivation = None;
        }
        script
    }

    /// Removes the expectations and `based_on`, for a forced retry. The script keeps its rowids.
    ///
    /// Without expectations, SQLite's own rule would give another rowid in each run. A `strict` write
    /// therefore moves to the surplus lane, where every copy of its replica computes the same ones.
    pub fn clear_expectations(&mut self) {
        self.statements.iter_mut().for_each(|statement| statement.expect = None);
        (self.based_on, self.has_native_numbers) = (None, false);
        if self.rowids == RowidSource::Native {
            self.rowids = RowidSource::Unreserved;
        }
    }

    /// Returns whether all its statements are DDL that copies no rows.
    pub fn has_only_definitions(&self) -> bool {
        self.statements.iter().all(|statement| {
            let tokens = || tokens::tokenize(&statement.sql);
            let is_copy = tokens().take(3).any(|token| token.is_keyword("TABLE"))
                && tokens().any(|token| token.is_keyword("SELECT"));
            let is_ddl = |first: tokens::Token| {
                ["CREATE", "ALTER", "DROP"].iter().any(|it| first.is_keyword(it))
            };
            tokens().next().is_some_and(is_ddl) && !is_copy
        })
    }

    /// Returns whether SQLite's own rule assigns some of its rowids. On a later snapshot, such a rowid
    /// may belong to an unrelated row.
    pub fn has_provisional_rowids(&self) -> bool {
        self.rowids == RowidSource::Native || self.has_native_numbers
    }

    /// Returns whether every statement has a complete expectation.
    pub fn is_recorded(&self) -> bool {
        self.statements
            .iter()
            .all(|statement| statement.expect.as_ref().is_some_and(Expectation::is_complete))
    }

    /// Like [`Self::is_recorded`], but the expectations may lack the values of parent rows.
    pub fn has_all_changes_recorded(&self) -> bool {
        self.statements.iter().all(|it| it.expect.as_ref().is_some_and(|it| !it.is_partial))
    }

    /// Returns a digest of the SQL and the parameters. Recording does not change it.
    ///
    /// Outcome records store it, so it must never change for a given script.
    pub fn compute_digest(&self) -> Digest {
        let statements: Vec<_> = (self.statements.iter())
            .map(|s| (&s.sql, &s.parameters, &s.bind, s.optional))
            .collect();
        let mut bytes = postcard::to_stdvec(&(statements, &self.parameters));
        for (index, statement) in self.statements.iter().enumerate() {
            if !statement.named_parameters.is_empty() {
                let named = (index, &statement.named_parameters);
                bytes = bytes.and_then(|bytes| postcard::to_extend(&named, bytes));
            }
        }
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
