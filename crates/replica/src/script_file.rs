//! The stored form of an entry's script, and the file `outbox` that holds the large ones.
//!
//! A small script is part of its journal record. A large one is an extent of the file: its staged
//! values, and then the script without them. Only the extent's description stays in memory.
//!
//! Invariant: an extent is durable before the journal names it, and its bytes are not overwritten
//! until the journal durably no longer does.

use std::sync::Arc;

use bytes::Bytes;
use lazypage_core::{
    Digest, Error, ErrorKind, Result, bail, count_message_bytes, error,
    format::{
        encode_value,
        legacy::{Layout, common::SCRIPT},
    },
    limits::{MAX_SCRIPT_BYTES, check_limit},
    page::compute_checksum,
    script::{Script, Value},
    wire::{
        LARGE_PARAMETER_BYTES, StagedScript, StagedValue, WriteBody, attach_parameters,
        detach_large_parameters,
    },
};
use serde::{Deserialize, Serialize};

use crate::{PageCache, store::DeviceFile};

/// A larger script costs a second fsync, and no memory. Behind 64 queued writes, the extension's COMMIT
/// of one row needs 3 KiB.
const MAX_JOURNAL_SCRIPT_BYTES: usize = 3584;
/// A larger skeleton is staged too.
const MAX_INLINE_SKELETON_BYTES: usize = 2 * LARGE_PARAMETER_BYTES;
const COPY_BUFFER_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StoredScript {
    Journal(Bytes, Layout),
    File(Arc<Extent>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub parameter_positions: Vec<u32>,
    /// The large parameters, and then the uploaded form of the skeleton if that is large.
    pub values: Vec<StagedValue>,
    skeleton_bytes: u32,
    skeleton_checksum: u64,
    /// The encoding of both forms of the skeleton.
    pub layout: Layout,
}

impl StoredScript {
    pub fn get_layout(&self) -> Layout {
        match self {
            Self::Journal(_, layout) => *layout,
            Self::File(extent) => extent.layout,
        }
    }
}

impl Extent {
    pub fn has_staged_skeleton(&self) -> bool {
        self.values.len() > self.parameter_positions.len()
    }

    pub fn count_value_bytes(&self) -> u64 {
        self.values.iter().map(|value| u64::from(value.value_bytes)).sum()
    }

    pub fn count_bytes(&self) -> u64 {
        self.count_value_bytes() + u64::from(self.skeleton_bytes)
    }

    /// Returns each value with its offset in the file.
    pub fn iterate_values(&self) -> impl Iterator<Item = (u64, StagedValue)> {
        self.values.iter().scan(self.offset, |next_offset, value| {
            let offset = *next_offset;
            *next_offset += u64::from(value.value_bytes);
            Some((offset, *value))
        })
    }
}

fn encode_parameter(value: &Value) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a value has a postcard encoding")
}

fn decode_parameter(bytes: &[u8]) -> Result<Value> {
    postcard::from_bytes(bytes)
        .map_err(|cause| error!(Corrupt, "cannot decode a queued parameter: {cause}"))
}

fn decode_skeleton(layout: Layout, bytes: &[u8]) -> Result<Script> {
    let mut script: Script = layout
        .decode_value(&SCRIPT, bytes)
        .map_err(|cause| Error::from_decode_error(ErrorKind::Corrupt, "a queued script", cause))?;
    if layout != Layout::Version4 {
        script.convert_derivation_markers();
    }
    Ok(script)
}

pub(crate) struct ScriptFile {
    file: Box<dyn DeviceFile>,
    /// New extents start here.
    length: u64,
}

impl ScriptFile {
    pub fn new(file: Box<dyn DeviceFile>) -> Result<Self> {
        Ok(Self { length: file.get_length()?, file })
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Returns the stored form of `script`, and the bytes to upload for it. With `is_uploaded`,
    /// it fails if the servers would refuse its size.
    pub fn store_script(
        &mut self,
        script: Arc<Script>,
        is_uploaded: bool,
        cache: &mut PageCache,
    ) -> Result<(StoredScript, usize)> {
        let mut skeleton = Arc::unwrap_or_clone(script);
        let parameters = detach_large_parameters(&mut skeleton);
        let wire_skeleton = skeleton.to_wire();
        let wire_bytes = count_message_bytes(&wire_skeleton);
        if is_uploaded {
            check_limit("the script's size in bytes", wire_bytes, MAX_SCRIPT_BYTES)?;
        }
        let skeleton = encode_value(&skeleton);
        if parameters.is_empty() && skeleton.len() <= MAX_JOURNAL_SCRIPT_BYTES {
            return Ok((StoredScript::Journal(skeleton.into(), Layout::Version4), wire_bytes));
        }
        let is_skeleton_staged = is_uploaded && wire_bytes > MAX_INLINE_SKELETON_BYTES;
        let mut extent = Extent {
            offset: self.length,
            parameter_positions: parameters.iter().map(|(position, _)| *position).collect(),
            values: Vec::new(),
            skeleton_bytes: convert_length(&skeleton)?,
            skeleton_checksum: compute_checksum(&skeleton),
            layout: Layout::Version4,
        };
        let contents = parameters.into_iter().map(|(_, value)| encode_parameter(&value));
        let contents = contents.chain(is_skeleton_staged.then(|| encode_value(&wire_skeleton)));
        if let Err(error) = self.write_extent(&mut extent, contents, &skeleton, is_uploaded, cache)
        {
            // The failed write may have filled the disk.
            let _ = self.file.truncate(self.length);
            return Err(error);
        }
        self.length += extent.count_bytes();
        let inline_bytes = if is_skeleton_staged { 0 } else { wire_bytes };
        let upload_bytes = inline_bytes + extent.count_value_bytes() as usize;
        Ok((StoredScript::File(Arc::new(extent)), upload_bytes))
    }

    fn write_extent(
        &self,
        extent: &mut Extent,
        contents: impl Iterator<Item = Vec<u8>>,
        skeleton: &[u8],
        is_uploaded: bool,
        cache: &mut PageCache,
    ) -> Result<()> {
        let mut write_at = |offset, bytes: &[u8]| {
            cache.run_with_space(bytes.len(), |_| self.file.write_at(offset, bytes))
        };
        let mut offset = extent.offset;
        for content in contents {
            let (digest, value_bytes) = (Digest::hash_bytes(&content), convert_length(&content)?);
            extent.values.push(StagedValue { digest, value_bytes });
            write_at(offset, &content)?;
            offset += u64::from(value_bytes);
        }
        if is_uploaded {
            let values = extent.values.clone();
            StagedScript { values, ..StagedScript::default() }.count_staged_bytes()?;
        }
        write_at(offset, skeleton)?;
        self.file.sync()
    }

    pub fn read_bytes(&self, offset: u64, byte_count: usize) -> Result<Vec<u8>> {
        if offset.saturating_add(byte_count as u64) > self.length {
            bail!(Corrupt, "file outbox has no {byte_count} bytes at offset {offset}");
        }
        let mut bytes = vec![0; byte_count];
        self.file.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }

    /// Returns the script with NULL in place of its large parameters.
    pub fn load_skeleton(&self, stored: &StoredScript) -> Result<Script> {
        let extent = match stored {
            StoredScript::Journal(bytes, layout) => {
                return decode_skeleton(*layout, bytes);
            }
            StoredScript::File(extent) => extent,
        };
        let offset = extent.offset.saturating_add(extent.count_value_bytes());
        let bytes = self.read_bytes(offset, extent.skeleton_bytes as usize)?;
        if compute_checksum(&bytes) != extent.skeleton_checksum {
            bail!(Corrupt, "the script at offset {offset} of file outbox is damaged");
        }
        decode_skeleton(extent.layout, &bytes)
    }

    pub fn read_value(&self, offset: u64, value: StagedValue) -> Result<Vec<u8>> {
        let bytes = self.read_bytes(offset, value.value_bytes as usize)?;
        if Digest::hash_bytes(&bytes) != value.digest {
            bail!(Corrupt, "the value at offset {offset} of file outbox is damaged");
        }
        Ok(bytes)
    }

    /// Fails if a value of `extent` does not have its digest.
    pub fn verify_values(&self, extent: &Extent) -> Result<()> {
        extent.iterate_values().try_for_each(|(at, value)| self.read_value(at, value).map(drop))
    }

    pub fn load_script(&self, stored: &StoredScript) -> Result<Script> {
        let mut script = self.load_skeleton(stored)?;
        if let StoredScript::File(extent) = stored {
            let parameters = (extent.parameter_positions.iter().zip(extent.iterate_values())).map(
                |(position, (offset, value))| {
                    Ok((*position, decode_parameter(&self.read_value(offset, value)?)?))
                },
            );
            attach_parameters(&mut script, parameters.collect::<Result<_>>()?)?;
        }
        Ok(script)
    }

    /// Returns the script as it goes on the wire.
    pub fn build_body(&self, stored: &StoredScript) -> Result<WriteBody> {
        match stored {
            StoredScript::File(extent) if !extent.values.is_empty() => {
                let Extent { parameter_positions, values, .. } = Extent::clone(extent);
                let inline_skeleton = if extent.has_staged_skeleton() {
                    Bytes::new()
                } else {
                    encode_value(&self.load_skeleton(stored)?.to_wire()).into()
                };
                let staged = StagedScript { parameter_positions, values, inline_skeleton };
                Ok(WriteBody::StagedScript(staged))
            }
            _ => Ok(WriteBody::Script(Box::new(self.load_skeleton(stored)?.to_wire()))),
        }
    }

    /// Copies `extent` to `offset`, where the journal names no bytes.
    pub fn copy_extent(&self, extent: &Extent, offset: u64) -> Result<()> {
        let byte_count = extent.count_bytes();
        assert!(offset + byte_count <= extent.offset, "an extent moves to an earlier gap");
        for start in (0..byte_count).step_by(COPY_BUFFER_BYTES as usize) {
            let length = COPY_BUFFER_BYTES.min(byte_count - start) as usize;
            self.file.write_at(offset + start, &self.read_bytes(extent.offset + start, length)?)?;
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync()
    }

    /// Drops the bytes from `length` on, which the journal durably no longer names.
    pub fn truncate(&mut self, length: u64) -> Result<()> {
        if length < self.length {
            self.file.truncate(length)?;
            self.length = length;
        }
        Ok(())
    }
}

fn convert_length(bytes: &[u8]) -> Result<u32> {
    u32::try_from(bytes.len())
        .map_err(|_| error!(LimitExceeded, "a queued value has {} bytes", bytes.len()))
}
