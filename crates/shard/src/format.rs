//! The encoding of commands, checkpoints and checkpoint pointers: a version byte, then postcard.

use lazypage_core::{Result, bail, error};
use serde::{Serialize, de::DeserializeOwned};

/// Appends `value` to `output`.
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

/// Decodes one value from the start of `input`, and advances `input` past it.
pub(crate) fn take_value<T: DeserializeOwned>(format: &str, input: &mut &[u8]) -> Result<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input)
        .map_err(|cause| error!(Corrupt, "cannot decode a {format}: {cause}"))?;
    Ok(value)
}

/// Decodes exactly one value.
pub(crate) fn decode_value<T: DeserializeOwned>(format: &str, mut body: &[u8]) -> Result<T> {
    let value = take_value(format, &mut body)?;
    if !body.is_empty() {
        bail!(Corrupt, "a {format} has {} trailing bytes", body.len());
    }
    Ok(value)
}
