//! The results of a transaction.

use lazypage_core::script::{KeyList, ReadToken, Rows, Script, Settings, ShownRow};
use lazypage_core::{Error, ErrorKind};
use lazypage_vfs::DirtyPages;

use crate::record::random_keys::UnclassifiedValues;
use crate::record::shown_inserts::KeptRowids;

/// The result of one statement of an interactive transaction.
#[derive(Clone, Debug, Default)]
pub struct StatementOutput {
    pub rows: Rows,
    /// Rows that an INSERT, UPDATE or DELETE changed directly.
    pub changed_row_count: u64,
    /// The settings and counters after the statement.
    pub settings: Settings,
}

/// The result of a transaction.
#[derive(Debug)]
pub struct Execution {
    /// The rows of the last statement.
    pub rows: Rows,
    /// The rows of each statement before the last, if requested.
    pub earlier_rows: Vec<Rows>,
    /// Whether any statement could write, even if none changed a page.
    pub is_write: bool,
    /// The changed pages, if any. The source does not have them: drop them to discard them, or
    /// publish them and call `confirm_changes`, or pass them to `keep_changes`.
    pub changes: Option<DirtyPages>,
    /// In the two recording modes: the script to queue.
    pub script: Option<Script>,
    /// If requested, and `is_write` is false.
    pub read_token: Option<ReadToken>,
    /// The settings and counters after the last statement.
    pub settings: Settings,
    /// Must be committed together with `changes`.
    pub keys: KeyList,
    /// In the two recording modes: the rows that a later write can name.
    pub shown_rows: Vec<ShownRow>,
    /// Further names of its rows, if they are random.
    pub unclassified_values: UnclassifiedValues,
    pub(crate) kept_rowids: KeptRowids,
}

/// Returns whether `error` is the script's own result on this snapshot, and so a final outcome.
/// Any other error came from the page source or the machine, and the script can be run again.
pub fn is_terminal_error(error: &Error) -> bool {
    use ErrorKind::*;
    !error.is_from_page_source
        && matches!(
            error.kind,
            SqlError | Conflict | LimitExceeded | PermissionDenied | InvalidArgument | Unsupported
        )
}
