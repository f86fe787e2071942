//! Length-prefixed messages between the processes of one run.

use std::io::{Read, Write};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_MESSAGE_BYTES: u32 = 2 << 30;

/// Writes `message` and flushes.
pub fn write_message(writer: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    let length = u32::try_from(bytes.len()).ok().filter(|length| *length <= MAX_MESSAGE_BYTES);
    let length =
        length.with_context(|| format!("a message of {} bytes is too long", bytes.len()))?;
    writer.write_all(&[&length.to_le_bytes()[..], &bytes].concat())?;
    Ok(writer.flush()?)
}

/// Reads one message. Memory grows with the bytes received, not with the length announced.
pub fn read_message<T: DeserializeOwned>(reader: &mut impl Read) -> Result<T> {
    let mut length = [0; 4];
    reader.read_exact(&mut length).context("the other process closed the stream")?;
    let length = u32::from_le_bytes(length);
    ensure!(length <= MAX_MESSAGE_BYTES, "a message of {length} bytes is too long");
    let mut bytes = Vec::new();
    reader.take(length.into()).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() == length as usize,
        "a message ends after {} of {length} bytes",
        bytes.len()
    );
    Ok(postcard::from_bytes(&bytes)?)
}
