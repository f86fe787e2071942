//! Runs, records and verifies SQL transactions on a [`PageSource`], for devices and nodes alike.
//!
//! A [`Connection`] never writes to its source: a transaction ends in an [`Execution`] that holds
//! the changed pages. `docs/reference/write-modes.md` describes what the [`RunMode`]s guarantee.
//!
//! Each of these modules imports only later ones: `pool`, `connection`, `transaction`, `run`,
//! `catalogs`, `session`, `tracker`, `execution`, `record`, `verify`, `rowids`, `statement`, `row_event`,
//! `schema`, `options`, `row_spool`.

mod catalogs;
mod connection;
mod execution;
mod options;
mod pool;
mod record;
mod row_event;
mod row_spool;
mod rowids;
mod run;
mod schema;
mod session;
mod statement;
mod tracker;
mod transaction;
mod verify;

pub use connection::{Connection, MAX_SPECULATIVE_MISS_COUNT, may_change_schema};
pub use execution::{Execution, StatementOutput, is_terminal_error};
pub use lazypage_patched_sqlite::allocator::count_refusals;
pub use lazypage_patched_sqlite::budget::{attempt_short_run, read_thread_cpu_time};
pub use lazypage_patched_sqlite::functions::{Aggregate, Collation, UserDefinitions, UserFunction};
pub use lazypage_patched_sqlite::time_zone::{capture_time_zone, read_system_transitions};
pub use lazypage_patched_sqlite::{CellTrace, get_sqlite_version};
pub use lazypage_vfs::{
    ContentVersion, DirtyPages, MathLibrary, MemorySource, Omission, PageSource, PageStamp,
    PartialState, REBUILD_MATH_INDEXES_SQL, SchemaKey, SourceSnapshot, find_index_library,
};
pub use options::{ConnectionOptions, RunMode, RunOptions, Sandbox};
pub use pool::{AttachedSource, ConnectionPool, PooledConnection};
pub use record::random_keys::UnclassifiedValues;
pub use record::write_set::list_relied_keys;
pub use row_spool::{RowSpool, SharedRowSpool};
pub use run::parents::is_read_optional;
pub use run::step::is_output_limit_error;
pub use statement::boundaries::{TransactionBoundaries, check_transaction_control};
pub use statement::control::{TransactionControl, parse_transaction_control};
pub use statement::counters::UnknownCounters;
pub use statement::lexer::{Verb, find_verb, is_complete_sql, may_write, split_statements};
