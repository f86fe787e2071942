//! The records and enums that cross the language boundary.

use std::collections::HashMap;

use lazypage_client::{
    self as client, ErrorKind, UploadProgress, Value, WriteMode, WriteState, WriteStatus,
};

#[uniffi::remote(Enum)]
pub enum Value {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
    /// A TEXT value that is not valid UTF-8.
    NonUtf8Text(Vec<u8>),
}

#[uniffi::remote(Enum)]
pub enum WriteMode {
    Strict,
    Checked,
    Script,
}

#[uniffi::remote(Enum)]
pub enum WriteState {
    Queued,
    Refused,
    Blocked,
    Unknown,
}

#[uniffi::remote(Enum)]
pub enum ErrorKind {
    StaleSnapshot,
    SnapshotExpired,
    VolumeRecreated,
    Conflict,
    Unavailable,
    Overloaded,
    NotResident,
    PermissionDenied,
    TokenExpired,
    OutcomeUnknown,
    SqlError,
    VolumeNotFound,
    VolumeExists,
    SnapshotNotFound,
    PageOutOfRange,
    TransactionIdReused,
    ReplicaLocked,
    Blocked,
    SchemaOutdated,
    LimitExceeded,
    InvalidArgument,
    UnsupportedVersion,
    Corrupt,
    Io,
    Internal,
    Unsupported,
}

/// What went wrong.
#[derive(Debug, uniffi::Record)]
pub struct Failure {
    pub kind: ErrorKind,
    pub message: String,
    pub transaction_id: Option<String>,
    pub conflict: Option<Conflict>,
    /// SQLite's extended result code, for an `SqlError`.
    pub sqlite_code: Option<i32>,
    /// Whether the write `transaction_id` stays queued, whatever the kind. Do not repeat it then.
    #[uniffi(default = false)]
    pub is_queued: bool,
    /// Whether the write has been applied, or may still be. It is true if `is_queued` is.
    #[uniffi(default = false)]
    pub may_be_applied: bool,
}

/// The statement that conflicts, with the rows that the device saw and those on the server.
#[derive(Debug, uniffi::Record)]
pub struct Conflict {
    pub sql: String,
    pub table: Option<String>,
    pub expected: Rows,
    pub found: Rows,
}

#[derive(Debug, uniffi::Record)]
pub struct Rows {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
}

#[derive(Debug, uniffi::Error)]
pub enum LazypageError {
    Failed { failure: Box<Failure> },
}

impl std::fmt::Display for LazypageError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self::Failed { failure } = self;
        write!(formatter, "{}: {}", failure.kind, failure.message)
    }
}

impl From<client::Error> for Failure {
    fn from(error: client::Error) -> Self {
        let convert_rows = |rows: client::Rows| Rows { columns: rows.columns, rows: rows.rows };
        Self {
            kind: error.kind,
            message: error.message,
            sqlite_code: error.sqlite_code,
            is_queued: error.is_queued,
            may_be_applied: error.may_be_applied,
            transaction_id: error.transaction_id.map(|id| id.to_string()),
            conflict: error.conflict.map(|conflict| Conflict {
                sql: conflict.sql,
                table: conflict.table,
                expected: convert_rows(conflict.expected),
                found: convert_rows(conflict.found),
            }),
        }
    }
}

impl From<client::Error> for LazypageError {
    fn from(error: client::Error) -> Self {
        Self::Failed { failure: Box::new(error.into()) }
    }
}

/// Any exception of a callback becomes an error instead of a panic.
impl From<uniffi::UnexpectedUniFFICallbackError> for LazypageError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        client::Error::new(ErrorKind::Internal, error.reason).into()
    }
}

#[derive(uniffi::Record)]
pub struct Statement {
    pub sql: String,
    #[uniffi(default = [])]
    pub parameters: Vec<Value>,
    /// Names for the leading columns of the first row, which later statements use as `:name`.
    #[uniffi(default = [])]
    pub bind: Vec<String>,
    /// Whether an empty `bind`, or an UPDATE or DELETE of no row, is acceptable.
    #[uniffi(default = false)]
    pub is_optional: bool,
}

pub(crate) fn build_script(statements: Vec<Statement>) -> client::Script {
    let statements =
        statements.into_iter().map(|Statement { sql, parameters, bind, is_optional }| {
            client::Statement { sql, parameters, bind, optional: is_optional, ..Default::default() }
        });
    client::Script { statements: statements.collect(), ..Default::default() }
}

#[derive(uniffi::Record)]
pub struct WriteOptions {
    /// The read tokens of what the edit is based on. It conflicts if those results have changed.
    #[uniffi(default = [])]
    pub based_on: Vec<String>,
    /// By default `Strict`, or `Checked` for a write that is queued.
    #[uniffi(default = None)]
    pub mode: Option<WriteMode>,
    /// A UUID that makes the write idempotent.
    #[uniffi(default = None)]
    pub transaction_id: Option<String>,
    /// Runs a stale or conflicting write again on the new snapshot until it commits.
    #[uniffi(default = false)]
    pub retry: bool,
    /// Lets later writes that do not depend on this one commit before it.
    #[uniffi(default = false)]
    pub is_background: bool,
}

impl TryFrom<WriteOptions> for client::WriteOptions {
    type Error = client::Error;

    fn try_from(options: WriteOptions) -> client::Result<Self> {
        let WriteOptions { based_on, mode, transaction_id, retry, is_background } = options;
        let transaction_id = transaction_id.map(|text| text.parse()).transpose()?;
        let mut options = Self { mode, transaction_id, retry, is_background, ..Self::default() };
        for token in based_on {
            options.based_on.get_or_insert_default().merge(token.parse()?);
        }
        Ok(options)
    }
}

/// The network use during one call.
#[derive(uniffi::Record)]
pub struct Statistics {
    pub pages_fetched: u64,
    pub bytes_down: u64,
    pub bytes_up: u64,
    pub round_trips: u64,
}

impl From<client::Statistics> for Statistics {
    fn from(statistics: client::Statistics) -> Self {
        let client::Statistics { pages_fetched, bytes_down, bytes_up, round_trips } = statistics;
        Self { pages_fetched, bytes_down, bytes_up, round_trips }
    }
}

#[derive(uniffi::Record)]
pub struct QueryResult {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
    /// Pass it in `WriteOptions.based_on` of an edit of these rows. It survives restarts.
    pub read_token: String,
    pub lsn: u64,
    /// The device's unconfirmed writes that the rows reflect.
    pub included_write_count: u64,
    /// Those that they do not, because their pages are not resident.
    pub missing_write_count: u64,
    pub statistics: Statistics,
    /// The included writes that have left a constraint check or a trigger to the server.
    #[uniffi(default = 0)]
    pub assumed_write_count: u64,
}

impl From<client::QueryResult> for QueryResult {
    fn from(result: client::QueryResult) -> Self {
        Self {
            columns: result.rows.columns,
            rows: result.rows.rows,
            read_token: result.read_token.to_string(),
            lsn: result.view.snapshot.id.lsn,
            included_write_count: result.view.included_write_count as u64,
            missing_write_count: result.view.missing_write_count as u64,
            assumed_write_count: result.view.assumed_write_count as u64,
            statistics: result.statistics.into(),
        }
    }
}

#[derive(uniffi::Record)]
pub struct WriteResult {
    /// Whether the write is so far durable only on the device.
    pub is_queued: bool,
    /// The snapshot that it made, or else the one that it ran on.
    pub lsn: u64,
    /// The rows of the last statement.
    pub rows: Vec<Vec<Value>>,
    /// Whether `rows` is missing, because a repetition was answered from the outcome record.
    pub is_truncated: bool,
    /// The rowid of the last INSERT, if it is known.
    pub last_insert_rowid: Option<i64>,
    /// Absent if no statement could write.
    pub transaction_id: Option<String>,
}

impl From<client::WriteResult> for WriteResult {
    fn from(result: client::WriteResult) -> Self {
        Self {
            is_queued: result.status == WriteStatus::Queued,
            lsn: result.lsn,
            is_truncated: result.rows.is_truncated,
            last_insert_rowid: Some(result.rows.last_insert_rowid).filter(|&rowid| rowid != 0),
            rows: result.rows.rows,
            transaction_id: result.transaction_id.map(|id| id.to_string()),
        }
    }
}

#[derive(uniffi::Record)]
pub struct OutboxWrite {
    pub transaction_id: String,
    pub state: WriteState,
    pub failure: Option<Failure>,
    pub statements: Vec<Statement>,
    /// Whether parameters of 16 KiB or more are `Null` in `statements`. Only while it is queued.
    pub has_omitted_parameters: bool,
    /// The rows that it changed on the device, up to 1,000.
    pub changed_rows: Vec<RowKey>,
    pub progress: UploadProgress,
}

#[derive(uniffi::Record)]
pub struct RowKey {
    pub table: String,
    pub key: HashMap<String, Value>,
}

impl From<client::OutboxWrite> for OutboxWrite {
    fn from(write: client::OutboxWrite) -> Self {
        let statements = write.script.into_iter().flat_map(|script| script.statements);
        let statements =
            statements.map(|client::Statement { sql, parameters, bind, optional, .. }| Statement {
                sql,
                parameters,
                bind,
                is_optional: optional,
            });
        Self {
            transaction_id: write.transaction_id.to_string(),
            state: write.state,
            progress: write.progress,
            has_omitted_parameters: write.has_omitted_parameters,
            changed_rows: (write.changed_rows.into_iter())
                .map(|(table, key)| RowKey { table, key: key.into_iter().collect() })
                .collect(),
            failure: write.error.map(Into::into),
            statements: statements.collect(),
        }
    }
}

#[derive(uniffi::Record)]
pub struct SyncReport {
    pub lsn: u64,
    /// The queued writes that were committed.
    pub committed_ids: Vec<String>,
    /// Every write that is refused, blocked or unknown, including earlier ones.
    pub conflicts: Vec<OutboxWrite>,
    /// The names of the pinned queries that failed on this snapshot.
    pub failed_pins: Vec<String>,
    /// Whether the pages of a re-created volume were discarded.
    pub was_reset: bool,
    pub statistics: Statistics,
    /// The retried writes that another copy of the replica had committed by force.
    pub forced_ids: Vec<String>,
}

impl From<client::SyncReport> for SyncReport {
    fn from(report: client::SyncReport) -> Self {
        Self {
            lsn: report.snapshot.id.lsn,
            committed_ids: report.committed.iter().map(|(id, _)| id.to_string()).collect(),
            forced_ids: report.forced.iter().map(|(id, _)| id.to_string()).collect(),
            conflicts: report.refused.into_iter().map(Into::into).collect(),
            failed_pins: report.failed_pins.into_iter().map(|(name, _)| name).collect(),
            was_reset: report.was_reset,
            statistics: report.statistics.into(),
        }
    }
}

#[derive(uniffi::Record)]
pub struct ReplicaStatus {
    /// Absent before the first sync.
    pub lsn: Option<u64>,
    pub page_count: u32,
    pub resident_page_count: u64,
    pub queued_write_count: u64,
    pub refused_write_count: u64,
    pub is_offline: bool,
}

impl From<client::ReplicaStatus> for ReplicaStatus {
    fn from(status: client::ReplicaStatus) -> Self {
        Self {
            lsn: status.snapshot.map(|snapshot| snapshot.id.lsn),
            page_count: status.snapshot.map_or(0, |snapshot| snapshot.page_count),
            resident_page_count: status.resident_page_count as u64,
            queued_write_count: status.queued_write_count as u64,
            refused_write_count: status.refused_write_count as u64,
            is_offline: status.is_offline,
        }
    }
}

/// The result of `sync_and_query`.
#[derive(uniffi::Record)]
pub struct SyncedQuery {
    pub report: SyncReport,
    pub result: QueryResult,
}
