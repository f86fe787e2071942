//! A compiled statement, with what the runner knows about it.

use std::rc::Rc;

use lazypage_core::script::ColumnTag;
use lazypage_patched_sqlite::CompiledStatement;
use lazypage_patched_sqlite::authorizer::Accesses;

use crate::statement::lexer::Verb;

/// A compiled statement, and what is known about it without running it.
pub struct PreparedStatement {
    pub compiled: CompiledStatement,
    pub column_tags: Vec<ColumnTag>,
    /// The table that each column is read from.
    pub origin_tags: Vec<ColumnTag>,
    pub accesses: Rc<Accesses>,
    pub verb: Verb,
    /// Whether it, or a view that it reads, has ORDER BY.
    pub has_order_by: bool,
    /// Whether it reads a view that names the modifier `localtime` or `utc`.
    pub reads_local_time_view: bool,
    pub is_write: bool,
    /// Whether it is an INSERT whose rows are those of a VALUES clause.
    pub inserts_values_clause: bool,
    /// The name in `CREATE ... IF NOT EXISTS name`.
    pub conditional_name: Option<String>,
}

impl PreparedStatement {
    /// Returns whether a server can run the statement as part of a read token.
    pub fn is_verifiable_query(&self) -> bool {
        self.compiled.is_read_only
            && !self.compiled.is_explain
            && !self.column_tags.is_empty()
            && !self.accesses.is_local_pragma
    }
}
