//! Errors of this crate, grouped by what the caller does next.

use crate::ObjectId;

/// The result of an operation on layers.
pub type Result<T, E = LayerError> = std::result::Result<T, E>;

/// Why an operation on layers failed. No variant ever stands for a zero page.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LayerError {
    /// The object does not exist. Retry with a newer manifest, then fail.
    #[error("object {0} is missing from object storage")]
    ObjectMissing(ObjectId),
    /// Object storage or the local disk failed. A retry may succeed.
    #[error("storage request failed: {0}")]
    Storage(String),
    /// Stored bytes fail their checksum or do not decode.
    #[error("corrupt layer: {0}")]
    Corrupt(String),
    /// The layer was written in a format version that this build does not read.
    #[error("layer format version {found} is not supported; the newest is {supported}")]
    UnsupportedVersion { found: u8, supported: u8 },
    /// The arguments violate a documented precondition.
    #[error("invalid input: {0}")]
    InvalidInput(String),
    /// The inputs of a compaction are no longer in the manifest. Discard its output, and plan again.
    #[error("the compaction inputs are no longer in the manifest")]
    StaleReplacement,
}

impl LayerError {
    pub(crate) fn corrupt(reason: impl std::fmt::Display) -> Self {
        Self::Corrupt(reason.to_string())
    }

    pub(crate) fn storage(reason: impl std::fmt::Display) -> Self {
        Self::Storage(reason.to_string())
    }
}

impl From<LayerError> for lazypage_core::Error {
    fn from(error: LayerError) -> Self {
        use lazypage_core::ErrorKind;
        let kind = match error {
            LayerError::ObjectMissing(_)
            | LayerError::Storage(_)
            | LayerError::StaleReplacement => ErrorKind::Unavailable,
            LayerError::Corrupt(_) => ErrorKind::Corrupt,
            LayerError::UnsupportedVersion { .. } => ErrorKind::UnsupportedVersion,
            LayerError::InvalidInput(_) => ErrorKind::InvalidArgument,
        };
        Self::new(kind, error.to_string())
    }
}
