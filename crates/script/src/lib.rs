//! Runs, records and verifies SQL transactions on a [`PageSource`], for devices and nodes alike.
//!
//! A [`Connection`] never writes to its source: a transaction ends in an [`Execution`] that holds
//! the changed pages. `docs/reference/write-modes.md` describes what the [`RunMode`]s guarantee.

mod authorizer;
mod budget;
mod catalog;
mod changes;
mod comparison;
mod connection;
mod digest;
mod effects;
mod identity;
mod inherited_clause;
mod keys;
mod lexer;
mod options;
mod origins;
mod overlay;
mod parents;
mod pool;
mod random_keys;
mod returned_rows;
mod rowids;
mod schema;
mod session;
mod shown_inserts;
mod sqlite;
mod time_zone;
mod transaction;
mod variables;
mod verification;
mod version1;
mod virtual_inputs;
mod virtual_tables;
mod write_set;

pub use budget::{attempt_short_run, read_thread_cpu_time};
pub use connection::{Connection, may_change_schema};
pub use lazypage_vfs::{
    ContentVersion, DirtyPages, MathLibrary, MemorySource, Omission, PageSource, PartialState,
    REBUILD_MATH_INDEXES_SQL, SourceSnapshot, find_index_library,
};
pub use lexer::{Verb, find_verb, is_complete_sql, may_write, split_statements};
pub use options::{
    ConnectionOptions, Execution, RunMode, RunOptions, Sandbox, StatementOutput, is_terminal_error,
};
pub use parents::is_read_optional;
pub use pool::{AttachedSource, ConnectionPool, PooledConnection};
pub use random_keys::UnclassifiedValues;
pub use sqlite::functions::{Aggregate, Collation, UserDefinitions, UserFunction};
pub use sqlite::get_sqlite_version;
pub use time_zone::{capture_time_zone, read_system_transitions};
pub use write_set::list_relied_keys;
