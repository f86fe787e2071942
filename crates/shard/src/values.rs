//! Large script parameters, which a device uploads in resumable chunks before its write.

use std::time::Duration;

use futures::FutureExt;
use lazypage_core::{
    Digest, ErrorKind, PageSet, Result, VolumeId, bail, error,
    limits::check_limit,
    wire::{MAX_STAGED_SCRIPT_BYTES, MAX_VALUE_REQUEST_BYTES, VALUE_CHUNK_BYTES, ValueChunk},
};

use crate::{
    Pending, Shard,
    command::{Operation, VolumeOperation},
    shard::convert_to_millis,
    state::{StoredValue, ValuePart},
};

/// How long a value outlives the commit of its write, since a later write may name it too.
const RELEASED_VALUE_TIMEOUT: Duration = Duration::from_secs(10 * 60);
/// The parts that are fetched together.
const READ_BATCH_LENGTH: usize = 32;

/// Refuses a chunk that is empty, too large, past the value's end, or short before that end.
fn check_chunk(chunk: &ValueChunk) -> Result<()> {
    let (value_bytes, length) = (chunk.value_bytes as usize, chunk.bytes.len());
    check_limit("the size of a staged value in bytes", value_bytes, MAX_STAGED_SCRIPT_BYTES)?;
    check_limit("the size of a value's chunks in bytes", length, MAX_VALUE_REQUEST_BYTES)?;
    let end = chunk.first_index as usize * VALUE_CHUNK_BYTES + length;
    if length == 0
        || end > value_bytes
        || (end < value_bytes && !end.is_multiple_of(VALUE_CHUNK_BYTES))
    {
        bail!(
            InvalidArgument,
            "{length} bytes at first_index {} are not whole chunks of a value of {value_bytes} bytes",
            chunk.first_index
        );
    }
    Ok(())
}

impl Shard {
    /// On the leader, stores chunks of a value of `device` durably.
    pub async fn stage_value_chunk(
        &self,
        volume_id: VolumeId,
        device: &str,
        chunk: ValueChunk,
    ) -> Result<()> {
        check_chunk(&chunk)?;
        let ValueChunk { digest, value_bytes, first_index, bytes } = chunk;
        self.lock_state().get_volume(volume_id)?.values.check_quota(bytes.len() as u64)?;
        let names = self.reserve_names().await?;
        let extent = self.layer_store.write_plain_object(bytes, &names).await?;
        let operation = VolumeOperation::AddValuePart {
            device: device.to_owned(),
            digest,
            value_bytes,
            part: ValuePart { first_index, extent },
            timeout_ms: convert_to_millis(self.config.value_timeout),
        };
        self.propose_in_term(names.term, Operation::Volume(volume_id, operation)).await.map(drop)
    }

    /// Returns the indexes of the stored chunks of each value, in the applied state.
    pub fn list_staged_values(
        &self,
        volume_id: VolumeId,
        device: &str,
        digests: &[Digest],
    ) -> Result<Vec<PageSet>> {
        let state = self.lock_state();
        let values = &state.get_volume(volume_id)?.values;
        let get_indexes = |digest| values.get_value(device, digest).map(|it| it.indexes.clone());
        Ok(digests.iter().map(|digest| get_indexes(*digest).unwrap_or_default()).collect())
    }

    /// On the leader, returns a value that matches `digest` and `value_bytes`.
    ///
    /// `NotResident` tells the device to list and stage its chunks again. A value that is complete
    /// but wrong, or whose object is lost, is dropped first.
    pub async fn read_staged_value(
        &self,
        volume_id: VolumeId,
        device: &str,
        digest: Digest,
        value_bytes: u32,
    ) -> Result<Vec<u8>> {
        let read = self.read_volume(volume_id, |volume| {
            let value = volume.values.get_value(device, digest).filter(|value| {
                value.indexes.len()
                    == u64::from(value.value_bytes.div_ceil(VALUE_CHUNK_BYTES as u32))
            });
            let Some(value) = value.cloned() else {
                bail!(NotResident, "a chunk of the staged value {digest} is missing");
            };
            // The caller has reserved memory for `value_bytes` only.
            if value.value_bytes != value_bytes {
                bail!(Corrupt, "it has {} bytes, expected {value_bytes}", value.value_bytes);
            }
            Ok(async move { self.assemble_value(&value).await })
        });
        let reason = match read.await {
            Ok(content) if Digest::hash_bytes(&content) == digest => return Ok(content),
            Ok(_) => "its content has another digest".to_owned(),
            Err(error) if error.kind == ErrorKind::Corrupt => error.message,
            Err(error) => return Err(error),
        };
        self.expire_values(volume_id, device, vec![digest], Duration::ZERO).await?;
        Err(error!(NotResident, "the staged value {digest} was dropped: {reason}"))
    }

    async fn assemble_value(&self, value: &StoredValue) -> lazypage_layers::Result<Vec<u8>> {
        let mut content = vec![0; value.value_bytes as usize];
        for parts in value.parts.chunks(READ_BATCH_LENGTH) {
            let extents: Vec<_> = parts.iter().map(|part| part.extent).collect();
            let contents = self.layer_store.read_plain_extents(&extents).await?;
            for (part, bytes) in parts.iter().zip(contents) {
                let start = part.first_index as usize * VALUE_CHUNK_BYTES;
                content[start..start + bytes.len()].copy_from_slice(&bytes);
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(content)
    }

    /// Enqueues the early expiry of the values of a write that has committed.
    pub fn release_staged_values(
        &self,
        volume_id: VolumeId,
        device: &str,
        digests: Vec<Digest>,
    ) -> Pending<()> {
        self.expire_values(volume_id, device, digests, RELEASED_VALUE_TIMEOUT)
    }

    fn expire_values(
        &self,
        volume_id: VolumeId,
        device: &str,
        digests: Vec<Digest>,
        timeout: Duration,
    ) -> Pending<()> {
        let (device, timeout_ms) = (device.to_owned(), convert_to_millis(timeout));
        let operation = VolumeOperation::ReleaseValues { device, digests, timeout_ms };
        self.propose_to_volume(volume_id, operation).boxed()
    }
}
