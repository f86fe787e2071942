//! Checkpoints: a shard's whole state as one object. A Raft snapshot is only a pointer to it.
//!
//! Layout: a version byte, the header, the volume count, each volume, and a 16-byte digest of all
//! that. Encoding and decoding yield regularly, so a large shard does not block its thread.

use std::{
    iter::{from_fn, once},
    sync::Arc,
};

use bytes::Bytes;
use futures::TryStreamExt;
use lazypage_core::{
    Digest, DigestHasher, Error, Result, UploadPriority, bail, error,
    format::{
        DecodeError, append_value, encode_value,
        legacy::{
            Layout, Schema,
            server::{SHARD_HEADER, VERSION1_SHARD_HEADER, VERSION1_VOLUME, VOLUME},
        },
        splice_sequence_field,
    },
};
use lazypage_layers::{PendingPuts, create_object};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::task::coop::consume_budget;

use crate::{
    format::{self, convert_decode_error, decode_value, split_version},
    state::{ShardHeader, ShardState, Volume, version1},
};

const CHECKPOINT_VERSION: u8 = 4;
const POINTER_VERSION: u8 = 1;
const FORMAT_NAME: &str = "shard checkpoint";
const CHUNK_BYTES: usize = 64 << 10;
/// The tag of [`Volume::tail`].
const TAIL_TAG: u32 = 3;

pub(crate) fn convert_storage_error(cause: object_store::Error) -> Error {
    error!(Unavailable, "object storage request failed: {cause}")
}

/// The name of a checkpoint. A later checkpoint of a shard has a higher name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CheckpointId {
    pub shard: u32,
    pub epoch: u64,
    pub sequence: u64,
}

impl CheckpointId {
    fn get_shard_prefix(shard: u32) -> Path {
        Path::from(format!("checkpoints/{shard:08x}"))
    }

    pub fn to_path(self) -> Path {
        let prefix = Self::get_shard_prefix(self.shard);
        Path::from(format!("{prefix}/{:016x}-{:016x}", self.epoch, self.sequence))
    }

    pub fn parse_path(path: &Path) -> Option<Self> {
        let (shard, name) = path.as_ref().strip_prefix("checkpoints/")?.split_once('/')?;
        let (shard, (epoch, sequence)) =
            (u32::from_str_radix(shard, 16).ok()?, name.split_once('-')?);
        let parse_hex = |text| u64::from_str_radix(text, 16).ok();
        let id = Self { shard, epoch: parse_hex(epoch)?, sequence: parse_hex(sequence)? };
        (id.to_path() == *path).then_some(id)
    }

    pub fn encode_pointer(self) -> Bytes {
        format::append_value(vec![POINTER_VERSION], &self).into()
    }

    pub fn decode_pointer(pointer: &[u8]) -> Result<Self> {
        let format = "checkpoint pointer";
        decode_value(format, split_version(format, POINTER_VERSION, pointer)?.1)
    }
}

/// Lists the checkpoints of `shard`, of all generations, in no particular order.
pub(crate) async fn list_checkpoints(
    store: &dyn ObjectStore,
    shard: u32,
) -> Result<Vec<CheckpointId>> {
    let listing = store.list(Some(&CheckpointId::get_shard_prefix(shard)));
    let objects: Vec<_> = listing.try_collect().await.map_err(convert_storage_error)?;
    Ok(objects.iter().filter_map(|meta| CheckpointId::parse_path(&meta.location)).collect())
}

/// Returns the encoding of `volume` in parts. A long tail has one part for each write.
fn encode_volume(volume: &Volume) -> impl Iterator<Item = Vec<u8>> + Send {
    let (record, entries) = match volume.tail.get_byte_count() > CHUNK_BYTES as u64 {
        true => {
            let without_tail = Volume { tail: Default::default(), ..volume.clone() };
            (encode_value(&without_tail), volume.tail.get_entries())
        }
        false => (encode_value(volume), &[][..]),
    };
    let (prefix, suffix) = splice_sequence_field(record, TAIL_TAG, entries.len());
    once(prefix).chain(entries.iter().map(encode_value)).chain(once(suffix))
}

/// The state of a shard after one command.
#[derive(Debug)]
pub struct Checkpoint {
    pub(crate) header: ShardHeader,
    pub(crate) volumes: Vec<Arc<Volume>>,
}

impl Checkpoint {
    pub(crate) fn capture_state(state: &ShardState) -> Self {
        Self { header: state.header.clone(), volumes: state.iter_volumes().cloned().collect() }
    }

    pub(crate) async fn encode(&self) -> Bytes {
        let mut output = Vec::new();
        for chunk in self.encode_chunks() {
            output.extend_from_slice(&chunk);
            consume_budget().await;
        }
        output.into()
    }

    /// Returns the encoding in chunks, and encodes each only when it is requested. A chunk exceeds
    /// 64 KiB by at most one write, or one volume without its writes.
    pub fn encode_chunks(&self) -> Box<dyn Iterator<Item = Bytes> + Send + '_> {
        let mut header = vec![CHECKPOINT_VERSION];
        append_value(&mut header, &self.header);
        append_value(&mut header, &self.volumes.len());
        let mut parts = once(header).chain(self.volumes.iter().flat_map(|it| encode_volume(it)));
        let mut unfinished_hasher = Some(DigestHasher::default());
        Box::new(from_fn(move || {
            let hasher = unfinished_hasher.as_mut()?;
            let Some(mut chunk) = parts.next() else {
                return Some(unfinished_hasher.take()?.compute_digest().0.to_vec().into());
            };
            while chunk.len() < CHUNK_BYTES
                && let Some(part) = parts.next()
            {
                chunk.extend_from_slice(&part);
            }
            hasher.add_bytes(&chunk);
            Some(chunk.into())
        }))
    }

    pub(crate) async fn decode(input: &[u8]) -> Result<Self> {
        let (version, _) = split_version(FORMAT_NAME, CHECKPOINT_VERSION, input)?;
        let verified = input
            .split_last_chunk()
            .filter(|(content, digest)| Digest::hash_bytes(content) == Digest(**digest));
        let Some(([_, body @ ..], _)) = verified else {
            bail!(Corrupt, "a {FORMAT_NAME} of {} bytes does not match its digest", input.len());
        };
        let layout = Layout::from_version(version);
        let checkpoint = if version == 1 {
            let schemas = [&VERSION1_SHARD_HEADER, &VERSION1_VOLUME];
            Self::decode_body::<version1::ShardHeader, version1::Volume>(body, layout, schemas)
                .await
        } else {
            Self::decode_body::<ShardHeader, Volume>(body, layout, [&SHARD_HEADER, &VOLUME]).await
        };
        checkpoint.map_err(|cause| convert_decode_error(FORMAT_NAME, cause))
    }

    async fn decode_body<H, V>(
        mut body: &[u8],
        layout: Layout,
        [header_schema, volume_schema]: [&Schema; 2],
    ) -> Result<Self, DecodeError>
    where
        H: DeserializeOwned + Into<ShardHeader>,
        V: DeserializeOwned + Into<Volume>,
    {
        let header = layout.take_value::<H>(header_schema, &mut body)?.into();
        let mut volumes = Vec::new();
        for _ in 0..layout.take_value::<usize>(&Schema::Unsigned, &mut body)? {
            let volume = layout.take_value::<V>(volume_schema, &mut body)?;
            volumes.push(Arc::new(volume.into()));
            consume_budget().await;
        }
        Ok(Self { header, volumes })
    }

    /// Stores the checkpoint durably and returns its size.
    pub(crate) async fn write_object(
        &self,
        store: &dyn ObjectStore,
        id: CheckpointId,
        pending_puts: &PendingPuts<Path>,
    ) -> Result<u64> {
        let bytes = self.encode().await;
        let byte_count = bytes.len() as u64;
        let _put_guard = pending_puts.register_put(id.to_path(), bytes.len());
        let result = create_object(store, &id.to_path(), bytes, UploadPriority::Normal).await;
        result.map_err(convert_storage_error)?;
        Ok(byte_count)
    }

    pub(crate) async fn read_object(store: &dyn ObjectStore, id: CheckpointId) -> Result<Self> {
        let object = store.get(&id.to_path()).await.map_err(convert_storage_error)?;
        Self::decode(&object.bytes().await.map_err(convert_storage_error)?).await
    }
}
