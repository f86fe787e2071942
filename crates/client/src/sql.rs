//! SQL on a replica: reads, writes in the three modes, interactive transactions and pins.

mod attempt;
mod bounded_read;
mod catalog;
mod duplicates;
mod edit_reads;
mod isolation;
mod numbers;
mod pins;
mod portability;
mod pragma;
mod read;
mod recovery;
mod replay;
mod runner;
mod scratch;
mod seen_view;
mod session;
mod settings;
mod shown_rows;
mod successors;
mod transaction;
mod watches;
mod write;

pub use crate::connection::UnknownCounters;
pub use lazypage_core::script::Counters;
use lazypage_core::script::{Script, Statement, Value};
pub use lazypage_executor::{Aggregate, Collation, RowSpool, UserFunction};
pub use numbers::AssignedNumber;
pub(crate) use pragma::{DEFER_FOREIGN_KEYS, Pragma};
pub use read::{QueryResult, ReadOptions};
pub use recovery::is_read_only_script;
pub use runner::TransactionRunner;
pub(crate) use scratch::ScratchSessions;
pub(crate) use seen_view::SeenView;
pub(crate) use session::ConnectionPool;
pub use settings::ConnectionSettings;
pub use transaction::{ReadTransaction, WriteTransaction};
pub(crate) use watches::{Dependencies, WatchRun, WatchedQuery};

/// Splits `sql` into the statements of one transaction. Each one receives all of `parameters`, so
/// several statements should number theirs: `?1`, `?2`.
pub fn parse_script(sql: &str, parameters: &[Value]) -> Script {
    let statements = lazypage_executor::split_statements(sql).into_iter();
    let statements = statements.map(|sql| create_statement(sql, parameters));
    Script { statements: statements.collect(), ..Script::default() }
}

fn create_statement(sql: &str, parameters: &[Value]) -> Statement {
    Statement { parameters: parameters.to_vec(), ..Statement::new(sql) }
}
