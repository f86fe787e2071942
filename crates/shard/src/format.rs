//! The encoding of a shard's stored values: a version byte, then the value.
//!
//! Commands and checkpoints have tagged fields. Checkpoint pointers, owner records and markers are
//! positional postcard values, which cannot gain a field without a new version.

use lazypage_core::{Error, ErrorKind, Result, bail, error, format::DecodeError};
use serde::{Serialize, de::DeserializeOwned};

/// Appends the positional encoding of `value` to `output`.
pub(crate) fn append_value(output: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, output).expect("every stored type has a postcard encoding")
}

/// Returns the version byte, which must be from 1 to `max_version`, and the bytes after it.
pub(crate) fn split_version<'a>(
    format: &str,
    max_version: u8,
    input: &'a [u8],
) -> Result<(u8, &'a [u8])> {
    match input.split_first() {
        Some((&found, body)) if (1..=max_version).contains(&found) => Ok((found, body)),
        Some((found, _)) => bail!(
            UnsupportedVersion,
            "{format} version {found} is not supported; the newest is {max_version}"
        ),
        None => bail!(Corrupt, "a {format} is empty"),
    }
}

pub(crate) fn convert_decode_error(format: &str, cause: DecodeError) -> Error {
    Error::from_decode_error(ErrorKind::Corrupt, &format!("a {format}"), cause)
}

/// Decodes exactly one positional value.
pub(crate) fn decode_value<T: DeserializeOwned>(format: &str, body: &[u8]) -> Result<T> {
    let (value, body) = postcard::take_from_bytes(body)
        .map_err(|cause| error!(Corrupt, "cannot decode a {format}: {cause}"))?;
    if !body.is_empty() {
        bail!(Corrupt, "a {format} has {} trailing bytes", body.len());
    }
    Ok(value)
}
