//! The encoding of commands, checkpoints and checkpoint pointers: a version byte, then postcard.

use lazypage_core::{Result, bail, error};
use serde::{Serialize, de::DeserializeOwned};

/// Appends `value` to `output`.
pub(crate) fn append_value(output: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, output).expect("every stored type has a postcard encoding")
}

/// Returns the bytes after the version byte, which must be `version`.
pub(crate) fn strip_version<'a>(format: &str, version: u8, input: &'a [u8]) -> Result<&'a [u8]> {
    match input.split_first() {
        Some((&found, body)) if found == version => Ok(body),
        Some((found, _)) => bail!(
            UnsupportedVersion,
            "{format} version {found} is not supported; this build reads version {version}"
        ),
        None => bail!(Corrupt, "a {format} is empty"),
    }
}

/// Decodes one value from the start of `input`, and advances `input` past it.
pub(crate) fn take_value<T: DeserializeOwned>(format: &str, input: &mut &[u8]) -> Result<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input)
        .map_err(|cause| error!(Corrupt, "cannot decode a {format}: {cause}"))?;
    Ok(value)
}

/// Decodes a version byte and exactly one value.
pub(crate) fn decode_value<T: DeserializeOwned>(
    format: &str,
    version: u8,
    input: &[u8],
) -> Result<T> {
    let mut body = strip_version(format, version, input)?;
    let value = take_value(format, &mut body)?;
    if !body.is_empty() {
        bail!(Corrupt, "a {format} has {} trailing bytes", body.len());
    }
    Ok(value)
}
