//! The one error type, on the wire and in every public API. Kinds are chosen by remedy.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Lsn, TransactionId, VolumeId,
    format::{DecodeError, DecodeErrorKind, FallbackVariant, Optional},
    script::Conflict,
};

/// A result with [`Error`] as its default error.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What went wrong. The variant order is part of the wire and stored formats: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The base snapshot is not the latest. Nothing was applied: sync and decide again.
    StaleSnapshot,
    /// The snapshot is no longer retained: sync to the latest one.
    SnapshotExpired,
    /// The name now belongs to another volume: reset to its latest snapshot.
    VolumeRecreated,
    /// Data that the write depends on has changed. Nothing was applied.
    Conflict,
    /// No answer in time. Retry later, with the same transaction id.
    Unavailable,
    /// A queue is full. Retry after [`Error::retry_after_ms`], with the same transaction id.
    Overloaded,
    /// A page is not on the device, and the network may not be used.
    NotResident,
    /// The token is invalid, revoked or too weak: get another one.
    PermissionDenied,
    /// The token has expired: get another one.
    TokenExpired,
    /// The write may have been applied. Repeat a remote write with the same transaction id. A queued
    /// write is older than the oldest outcome record: check the data.
    OutcomeUnknown,
    /// SQLite or the sandbox rejected a statement.
    SqlError,
    /// No volume has this name.
    VolumeNotFound,
    /// Another volume has this name.
    VolumeExists,
    /// The LSN is above the head, or no snapshot has this name.
    SnapshotNotFound,
    /// The page index is not below the snapshot's page count.
    PageOutOfRange,
    /// A different write already has this transaction id.
    TransactionIdReused,
    /// Another process has the replica open.
    ReplicaLocked,
    /// A write that this one depends on was refused. Nothing was applied.
    Blocked,
    /// The volume refuses scripts written for this `user_version`: update the application.
    SchemaOutdated,
    /// The input exceeds a stated limit.
    LimitExceeded,
    /// An argument or message is malformed.
    InvalidArgument,
    /// A protocol or format version is not supported: upgrade.
    UnsupportedVersion,
    /// Stored or received bytes failed verification.
    Corrupt,
    /// A local file operation failed, for example on a full disk.
    Io,
    /// An invariant of lazypage does not hold.
    Internal,
    /// The statement or call is valid, but this write mode or platform does not offer it.
    Unsupported,
}

impl ErrorKind {
    /// Returns whether the same request may succeed later without any change.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Unavailable | Self::Overloaded)
    }

    /// Returns whether a request can fail with this kind after it has taken effect.
    pub fn can_follow_effect(self) -> bool {
        use ErrorKind::*;
        matches!(self, Unavailable | OutcomeUnknown | Corrupt | Io | Internal)
    }
}

impl fmt::Display for ErrorKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

/// Why a device has made an error, where its own code must tell that from others of the same kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorReason {
    /// The write was queued until a write that it requires failed.
    FailedRequirement,
    /// A page is missing from a partial view, because the network failed while completing the view.
    IncompleteView,
}

/// The volume `previous_id` was restored from a backup, as the volume `id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRestore {
    pub previous_id: VolumeId,
    pub id: VolumeId,
    /// Both volumes have the same commits up to this one. Later commits of `previous_id` are lost.
    pub last_lsn: Lsn,
}

/// A failure, with what the caller needs in order to react.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{kind}: {message}")]
pub struct Error {
    /// In a message, a kind that only a later release knows is decoded as `Internal`.
    #[serde(with = "FallbackVariant::<{ ErrorKind::Internal as u8 }>")]
    pub kind: ErrorKind,
    pub message: String,
    /// Set with [`ErrorKind::Overloaded`].
    pub retry_after_ms: Option<u32>,
    /// Set with [`ErrorKind::Conflict`] when the statement is known.
    pub conflict: Option<Box<Conflict>>,
    /// The write that this error concerns.
    pub transaction_id: Option<TransactionId>,
    /// SQLite's extended result code, if SQLite reported the error.
    pub sqlite_code: Option<i32>,
    /// The write is still in the outbox and may commit later, whatever `kind` says. Repeating it
    /// under another transaction id can apply it twice.
    pub is_queued: bool,
    /// A page could not be read, so the error says nothing about the script that needed the page.
    pub is_from_page_source: bool,
    pub reason: Option<ErrorReason>,
    /// Set with [`ErrorKind::VolumeRecreated`] after a restore. No server stores an error that has it.
    #[serde(with = "Optional::<9>")]
    pub restore: Option<Box<VolumeRestore>>,
    /// The write or change has been applied, or may still be, whatever `kind` says. Repeating it under
    /// another transaction id can apply it twice. It is true whenever `is_queued` is.
    #[serde(with = "Optional::<10>")]
    pub may_be_applied: bool,
}

impl Error {
    /// Creates an error without details.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        let message = message.into();
        Self {
            kind,
            message,
            retry_after_ms: None,
            conflict: None,
            transaction_id: None,
            sqlite_code: None,
            is_queued: false,
            is_from_page_source: false,
            reason: None,
            restore: None,
            may_be_applied: false,
        }
    }

    /// Creates an [`ErrorKind::Overloaded`] error.
    pub fn overloaded(message: impl Into<String>, retry_after: Duration) -> Self {
        let retry_after_ms = Some(u32::try_from(retry_after.as_millis()).unwrap_or(u32::MAX));
        Self { retry_after_ms, ..Self::new(ErrorKind::Overloaded, message) }
    }

    /// Describes why `subject` cannot be decoded. The kind is [`ErrorKind::UnsupportedVersion`] if
    /// it has a field or variant of a later release, and `malformed_kind` otherwise.
    pub fn from_decode_error(malformed_kind: ErrorKind, subject: &str, cause: DecodeError) -> Self {
        let kind = match cause.get_kind() {
            DecodeErrorKind::UnknownField { .. } | DecodeErrorKind::UnknownVariant { .. } => {
                ErrorKind::UnsupportedVersion
            }
            DecodeErrorKind::TooLarge { .. } if malformed_kind == ErrorKind::InvalidArgument => {
                ErrorKind::LimitExceeded
            }
            DecodeErrorKind::TooLarge { .. } | DecodeErrorKind::Malformed(_) => malformed_kind,
        };
        Self::new(kind, format!("cannot decode {subject}: {cause}"))
    }

    /// Names the write that this error concerns.
    pub fn with_transaction_id(self, transaction_id: TransactionId) -> Self {
        Self { transaction_id: Some(transaction_id), ..self }
    }

    /// Sets [`Self::may_be_applied`] if `condition` holds.
    pub fn with_possible_effect(self, condition: bool) -> Self {
        Self { may_be_applied: self.may_be_applied || condition, ..self }
    }

    /// Describes a write that may have been applied, and that no outbox holds. A transient kind becomes
    /// [`ErrorKind::OutcomeUnknown`], because it would invite a repetition under a new id.
    pub fn with_unknown_outcome(self, transaction_id: TransactionId) -> Self {
        let kind = if self.kind.is_transient() { ErrorKind::OutcomeUnknown } else { self.kind };
        let message = format!(
            "{}; the write may have been applied: repeat it only with transaction id {transaction_id}",
            self.message
        );
        Self { kind, message, may_be_applied: true, ..self.with_transaction_id(transaction_id) }
    }

    /// States that the write `transaction_id` is still in the outbox.
    pub fn with_queued_write(self, transaction_id: TransactionId) -> Self {
        Self { is_queued: true, may_be_applied: true, ..self.with_transaction_id(transaction_id) }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::new(ErrorKind::Io, error.to_string())
    }
}

/// Formats an [`Error`]: `error!(PageOutOfRange, "page {index} is past the end")`.
#[macro_export]
macro_rules! error {
    ($kind:ident, $($format:tt)+) => {
        $crate::Error::new($crate::ErrorKind::$kind, format!($($format)+))
    };
}

/// Returns early with a formatted [`Error`].
#[macro_export]
macro_rules! bail {
    ($kind:ident, $($format:tt)+) => {
        return Err($crate::error!($kind, $($format)+))
    };
}
