//! The files of a history: one per process, with a header and then postcard-encoded events.
//!
//! A process may exit in the middle of a write, so an incomplete last event is ignored.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};

use crate::event::Event;

const HEADER: &[u8] = b"lazypage history 1\n";
const EXTENSION: &str = ".history";
const BUFFER_BYTES: usize = 256 << 10;

/// Appends to a new file. After an error, it writes nothing more.
pub(crate) struct HistoryWriter {
    file: BufWriter<File>,
    failure: Option<io::Error>,
}

impl HistoryWriter {
    pub fn create_file(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let file = tempfile::NamedTempFile::with_suffix_in(EXTENSION, directory)?;
        let mut file = file.keep()?.0;
        file.write_all(HEADER)?;
        Ok(Self { file: BufWriter::with_capacity(BUFFER_BYTES, file), failure: None })
    }

    pub fn append_bytes(&mut self, encoded_event: &[u8]) {
        if self.failure.is_none() {
            self.failure = self.file.write_all(encoded_event).err();
        }
    }

    pub fn flush_buffer(&mut self) -> Result<()> {
        if let Some(error) = &self.failure {
            bail!("cannot write the history: {error}");
        }
        self.file.flush().context("cannot write the history")
    }
}

/// Passes each event of each file in `directory` to `visit_event`.
pub fn read_events(directory: &Path, mut visit_event: impl FnMut(Event)) -> Result<()> {
    let entries = fs::read_dir(directory);
    let mut file_count = 0;
    for entry in entries.with_context(|| format!("cannot list {}", directory.display()))? {
        let path = entry?.path();
        if path.to_string_lossy().ends_with(EXTENSION) {
            file_count += 1;
            decode_events(&fs::read(&path)?, &mut visit_event)
                .with_context(|| format!("cannot read {}", path.display()))?;
        }
    }
    ensure!(file_count > 0, "{} has no *{EXTENSION} file", directory.display());
    Ok(())
}

fn decode_events(bytes: &[u8], visit_event: &mut impl FnMut(Event)) -> Result<()> {
    let mut remaining = bytes.strip_prefix(HEADER).context("it is not a history of version 1")?;
    while !remaining.is_empty() {
        match postcard::take_from_bytes(remaining) {
            Ok((event, rest)) => {
                visit_event(event);
                remaining = rest;
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => break,
            Err(error) => {
                bail!("malformed event at offset {}: {error}", bytes.len() - remaining.len())
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::event::EventBody;

    fn decode_all(bytes: &[u8]) -> Result<Vec<Event>> {
        let mut events = Vec::new();
        decode_events(bytes, &mut |event| events.push(event)).map(|()| events)
    }

    #[test]
    fn unknown_version_is_refused() {
        assert!(decode_all(b"lazypage history 2\n").is_err());
    }

    proptest! {
        #[test]
        fn complete_events_survive_an_incomplete_one(volume: String, time: u64, length: usize) {
            let event = Event { volume, time, body: EventBody::MinLeaseDuration(time) };
            let encoded = postcard::to_stdvec(&event).unwrap();
            let bytes = [HEADER, &encoded, &encoded[..length % encoded.len()]].concat();
            prop_assert_eq!(decode_all(&bytes).unwrap(), [event]);
        }

        #[test]
        fn arbitrary_bytes_yield_fewer_events_than_bytes(bytes: Vec<u8>) {
            let events = decode_all(&[HEADER, &bytes].concat()).unwrap_or_default();
            prop_assert!(events.len() <= bytes.len());
        }
    }
}
