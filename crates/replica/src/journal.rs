//! A checkpoint followed by appended records, in two files that are used alternately.
//!
//! A file is `MAGIC`, the format version (`u32`), the generation (`u64`), and then frames. The
//! first frame is the checkpoint. A frame is the payload length (`u32`), the file length that was
//! durable when it was written (`u64`), a checksum of those (`u32`), a checksum of the payload
//! (`u64`), and a [`format`] payload. Checksums are seeded with the generation and the offset.
//!
//! Invariants:
//! - A new checkpoint goes to the other file, and is durable before the old file is emptied.
//! - After a failed write nothing is appended until a checkpoint succeeds. So an owner that applies
//!   a record despite an error never stores a later record without it.
//! - A damaged frame is a torn tail, unless a later frame says that it was durable.

use lazypage_core::{
    Error, ErrorKind, Result, bail, error,
    format::{
        self,
        legacy::{Layout, Schema},
    },
    limit_stored_page_sets,
};
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::store::{DeviceFile, DeviceStore};

/// The version of the journals' framing and of the records in them.
pub const FORMAT_VERSION: u32 = 4;

const MAGIC: &[u8; 8] = b"lazypage";
const FILE_HEADER_BYTES: usize = 20;
const FRAME_HEADER_BYTES: usize = 24;
/// Records may exceed their share of the checkpoint's size by this much before the next checkpoint.
const CHECKPOINT_SLACK_BYTES: u64 = 16 << 10;

pub(crate) struct Journal {
    files: [Box<dyn DeviceFile>; 2],
    active_index: usize,
    generation: u64,
    checkpoint_length: u64,
    length: u64,
    durable_length: u64,
    is_appendable: bool,
    /// The records' share of the checkpoint's size, as a divisor.
    record_size_divisor: u64,
}

/// The checkpoint and the records after it, as they are stored.
pub(crate) struct StoredContent<'a> {
    /// At most [`FORMAT_VERSION`].
    pub version: u32,
    checkpoint: &'a [u8],
    records: &'a [&'a [u8]],
}

impl StoredContent<'_> {
    /// The schemas describe `C` and `R` in the versions before 4.
    pub fn decode_payloads<C: DeserializeOwned, R: DeserializeOwned>(
        &self,
        checkpoint_schema: &Schema,
        record_schema: &Schema,
    ) -> Result<(C, Vec<R>)> {
        let records = self.records.iter().map(|record| self.decode_payload(record_schema, record));
        Ok((
            self.decode_payload(checkpoint_schema, self.checkpoint)?,
            records.collect::<Result<_>>()?,
        ))
    }

    fn decode_payload<T: DeserializeOwned>(
        &self,
        schema: &Schema,
        mut payload: &[u8],
    ) -> Result<T> {
        Layout::from_version(self.version)
            .take_value(schema, &mut payload)
            .map_err(|cause| Error::from_decode_error(ErrorKind::Corrupt, "a record", cause))
    }
}

impl Journal {
    /// Opens the files `name.0` and `name.1`. The content is `Corrupt` if durable data was lost.
    /// Nothing is appended to an older format: its next write is a checkpoint.
    pub fn open<T>(
        store: &dyn DeviceStore,
        name: &str,
        decode_content: impl FnOnce(StoredContent) -> Result<T>,
    ) -> Result<(Self, Result<Option<T>>)> {
        let files =
            [store.open_file(&format!("{name}.0"))?, store.open_file(&format!("{name}.1"))?];
        let images = match read_file(&*files[0]).and_then(|it| Ok([it, read_file(&*files[1])?])) {
            Err(error) if error.kind != ErrorKind::Corrupt => return Err(error),
            images => images,
        };
        let mut journal = Self {
            files,
            active_index: 1,
            generation: 0,
            checkpoint_length: 0,
            length: 0,
            durable_length: 0,
            is_appendable: false,
            record_size_divisor: 1,
        };
        let content = images.and_then(|images| journal.load_newest(&images, decode_content));
        let content = content.map_err(|mut error| {
            journal.is_appendable = false;
            error.message = format!("replica file {name}: {}", error.message);
            error
        });
        Ok((journal, content))
    }

    fn load_newest<T>(
        &mut self,
        images: &[Vec<u8>; 2],
        decode_content: impl FnOnce(StoredContent) -> Result<T>,
    ) -> Result<Option<T>> {
        let generations = [read_generation(&images[0])?, read_generation(&images[1])?];
        let newest_index = usize::from(generations[1] > generations[0]);
        for index in [newest_index, 1 - newest_index] {
            let (image, Some(generation)) = (&images[index], generations[index]) else { continue };
            let (payloads, length) = split_frames(image, generation)?;
            let Some((checkpoint, records)) = payloads.split_first() else { continue };
            self.active_index = index;
            self.generation = generation;
            self.checkpoint_length = checkpoint.len() as u64;
            self.length = length as u64;
            let version = read_integer(&image[8..12]) as u32;
            self.is_appendable = length == image.len() && version == FORMAT_VERSION;
            let content = StoredContent { version, checkpoint, records };
            return limit_stored_page_sets(self.length, || decode_content(content)).map(Some);
        }
        // Only the first checkpoint, which holds no data, can be torn without a predecessor.
        let mut record_offsets = FILE_HEADER_BYTES + 1..images[0].len();
        let is_new = images[1].is_empty()
            && record_offsets.all(|offset| read_frame(&images[0], 1, offset).is_none())
            && generations[0].map_or(images[0].len() <= 512, |generation| generation == 1);
        if !is_new {
            bail!(Corrupt, "no valid checkpoint");
        }
        Ok(None)
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Limits the records to the checkpoint's size divided by `divisor`, apart from the slack.
    pub fn set_record_size_divisor(&mut self, divisor: u64) {
        self.record_size_divisor = divisor;
    }

    /// Returns whether [`Self::write_checkpoint`] must precede the next append.
    pub fn needs_checkpoint(&self) -> bool {
        let max_record_bytes =
            self.checkpoint_length / self.record_size_divisor + CHECKPOINT_SLACK_BYTES;
        !self.is_appendable || self.length > self.checkpoint_length + max_record_bytes
    }

    /// Durably replaces the content.
    pub fn write_checkpoint(&mut self, checkpoint: &impl Serialize) -> Result<()> {
        self.is_appendable = false;
        let (index, generation) = (1 - self.active_index, self.generation + 1);
        let header = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &generation.to_le_bytes()];
        let mut image = header.concat();
        image.extend(encode_frame(checkpoint, generation, FILE_HEADER_BYTES as u64, 0)?);
        self.files[index].truncate(0)?;
        let file = &self.files[index];
        // After a failed fsync the image stays readable, and a later fsync succeeds without storing it.
        file.write_at(0, &image)
            .and_then(|()| file.sync())
            .inspect_err(|_| _ = file.truncate(0))?;
        self.active_index = index;
        self.generation = generation;
        self.length = image.len() as u64;
        self.checkpoint_length = self.length;
        self.durable_length = self.length;
        self.is_appendable = true;
        // An opening prefers the higher generation, and the next checkpoint empties this file first.
        _ = self.files[1 - index].truncate(0);
        Ok(())
    }

    /// Appends `record`, which survives a killed process but not a power loss.
    pub fn append(&mut self, record: &impl Serialize) -> Result<()> {
        if !self.is_appendable {
            bail!(Io, "the replica's journal has no checkpoint after a failed write");
        }
        self.is_appendable = false;
        let frame = encode_frame(record, self.generation, self.length, self.durable_length)?;
        self.files[self.active_index].write_at(self.length, &frame)?;
        self.is_appendable = true;
        self.length += frame.len() as u64;
        Ok(())
    }

    /// Appends `record` durably, or removes it again. If that fails too, the error has `may_be_applied`:
    /// until the next checkpoint, an opening may find the record.
    pub fn append_durably(&mut self, record: &impl Serialize) -> Result<()> {
        let length = self.length;
        if let Err(error) = self.append(record) {
            // An incomplete frame is never loaded, so this only frees its space.
            _ = self.files[self.active_index].truncate(length);
            return Err(error);
        }
        self.sync().map_err(|error| {
            self.length = length;
            let file = &self.files[self.active_index];
            let is_removed = file.truncate(length).and_then(|()| file.sync()).is_ok();
            Error { may_be_applied: !is_removed, ..error }
        })
    }

    /// Makes all appended records durable.
    pub fn sync(&mut self) -> Result<()> {
        if self.durable_length < self.length {
            self.files[self.active_index].sync().inspect_err(|_| self.is_appendable = false)?;
            self.durable_length = self.length;
        }
        Ok(())
    }
}

fn read_file(file: &dyn DeviceFile) -> Result<Vec<u8>> {
    let mut image = vec![0; file.get_length()? as usize];
    file.read_at(0, &mut image)?;
    Ok(image)
}

/// Returns `None` if `image` has no file header.
fn read_generation(image: &[u8]) -> Result<Option<u64>> {
    if image.len() < FILE_HEADER_BYTES || !image.starts_with(MAGIC) {
        return Ok(None);
    }
    let version = read_integer(&image[8..12]);
    if !(1..=u64::from(FORMAT_VERSION)).contains(&version) {
        bail!(UnsupportedVersion, "format version is {version}, expected 1 to {FORMAT_VERSION}");
    }
    Ok(Some(read_integer(&image[12..20])))
}

fn read_integer(little_endian: &[u8]) -> u64 {
    little_endian.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

fn compute_checksum(bytes: &[u8], generation: u64, offset: u64) -> u64 {
    xxh3_64_with_seed(bytes, generation.rotate_left(40) ^ offset)
}

fn encode_frame(
    value: &impl Serialize,
    generation: u64,
    offset: u64,
    durable_length: u64,
) -> Result<Vec<u8>> {
    let mut frame = vec![0; FRAME_HEADER_BYTES];
    format::append_value(&mut frame, value);
    let (header, payload) = frame.split_at_mut(FRAME_HEADER_BYTES);
    let length = u32::try_from(payload.len())
        .map_err(|_| error!(LimitExceeded, "a journal record has {} bytes", payload.len()))?;
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..12].copy_from_slice(&durable_length.to_le_bytes());
    let header_checksum = compute_checksum(&header[..12], generation, offset) as u32;
    header[12..16].copy_from_slice(&header_checksum.to_le_bytes());
    header[16..].copy_from_slice(&compute_checksum(payload, generation, offset).to_le_bytes());
    Ok(frame)
}

/// Returns the payload and the durable length of the frame at `offset`, if it is valid.
fn read_frame(image: &[u8], generation: u64, offset: usize) -> Option<(&[u8], u64)> {
    let (header, rest) = image.get(offset..)?.split_at_checked(FRAME_HEADER_BYTES)?;
    let payload = rest.get(..read_integer(&header[..4]) as usize)?;
    let checksum = |bytes| compute_checksum(bytes, generation, offset as u64);
    let is_valid = checksum(&header[..12]) as u32 == read_integer(&header[12..16]) as u32
        && checksum(payload) == read_integer(&header[16..]);
    is_valid.then(|| (payload, read_integer(&header[4..12])))
}

/// Returns the payloads of the valid prefix, and its length.
fn split_frames(image: &[u8], generation: u64) -> Result<(Vec<&[u8]>, usize)> {
    let mut payloads = Vec::new();
    let mut length = FILE_HEADER_BYTES;
    while let Some((payload, _)) = read_frame(image, generation, length) {
        payloads.push(payload);
        length += FRAME_HEADER_BYTES + payload.len();
    }
    let mut later_frames =
        (length..image.len()).filter_map(|offset| read_frame(image, generation, offset));
    if later_frames.any(|(_, durable_length)| durable_length > length as u64) {
        bail!(Corrupt, "the durable record at offset {length} is damaged");
    }
    Ok((payloads, length))
}
