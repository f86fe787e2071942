//! The errors of decoding.

use std::fmt::Display;

/// The reason why an input cannot be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeErrorKind {
    #[error("field {tag} of {type_name} is unknown to this release")]
    UnknownField { type_name: &'static str, tag: u32 },
    #[error("variant {tag} of {type_name} is unknown to this release")]
    UnknownVariant { type_name: &'static str, tag: u32 },
    #[error("the decoded size of lists in bytes exceeds the limit of {max_bytes}")]
    TooLarge { max_bytes: usize },
    #[error("{0}")]
    Malformed(String),
}

/// A boxed [`DecodeErrorKind`], which keeps the result of decoding a field small.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(transparent)]
pub struct DecodeError(Box<DecodeErrorKind>);

impl DecodeError {
    #[cold]
    pub(crate) fn from_cause(cause: impl Display) -> Self {
        DecodeErrorKind::Malformed(cause.to_string()).into()
    }

    /// Returns the reason.
    pub fn get_kind(&self) -> &DecodeErrorKind {
        &self.0
    }
}

impl From<DecodeErrorKind> for DecodeError {
    #[cold]
    fn from(kind: DecodeErrorKind) -> Self {
        Self(Box::new(kind))
    }
}

impl From<minicbor::decode::Error> for DecodeError {
    #[cold]
    fn from(cause: minicbor::decode::Error) -> Self {
        Self::from_cause(cause)
    }
}

impl serde::de::Error for DecodeError {
    fn custom<T: Display>(cause: T) -> Self {
        Self::from_cause(cause)
    }
}
