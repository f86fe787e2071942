//! Input builders and assertions that the fuzz targets share.

use std::sync::Arc;

use lazypage_consensus::testing::{MemoryDisk, MemoryNetwork};
use lazypage_consensus::{GroupOptions, Host, HostConfig};
use lazypage_core::{ErrorKind, Result};
use lazypage_layers::{CacheOptions, LayerStore};
use lazypage_shard::{Shard, ShardConfig};
use object_store::memory::InMemory;
use serde::Serialize;

/// The newest version of the stored formats and messages.
pub const FORMAT_VERSION: u8 = 4;

/// Returns the postcard encoding of `value`. Unlike `==`, it treats a NaN as equal to itself.
pub fn serialize_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

/// Returns an encoder's output, or `None` if it exceeds a size limit. Panics on any other error.
pub fn unwrap_within_limits<T>(result: Result<T>) -> Option<T> {
    match result {
        Err(error) if error.kind == ErrorKind::LimitExceeded => None,
        result => Some(result.unwrap()),
    }
}

/// Returns `body` as an uncompressed, a compressed and a delta-filtered wire message. The zstd
/// frames are valid, so that the decoders after decompression receive `body`.
pub fn build_wire_messages(body: &[u8]) -> [Vec<u8>; 3] {
    let compressed = zstd::bulk::compress(body, 1).unwrap();
    [(0, body), (1, &compressed), (2, &compressed)].map(|(tag, payload)| [&[tag], payload].concat())
}

/// Returns `payload` after the placement format's `version` and a valid checksum.
pub fn build_placement_value(version: u8, payload: &[u8]) -> Vec<u8> {
    let seed = if version < 3 { 0 } else { crc32c::crc32c(&[version]) };
    [&[version], &crc32c::crc32c_append(seed, payload).to_le_bytes()[..], payload].concat()
}

/// Returns `bytes`, truncated or padded with zeros to `length`.
pub fn resize_bytes(bytes: &[u8], length: usize) -> Vec<u8> {
    let mut resized = bytes.to_vec();
    resized.resize(length, 0);
    resized
}

/// Runs `future` on a new single-threaded runtime whose clock is paused.
pub fn run_async<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(future)
}

/// Opens node 1 on `disk`. The host is not attached to its network, because that reference cycle
/// would leak memory in each execution.
pub async fn open_host(disk: &MemoryDisk) -> Result<Host, lazypage_consensus::Error> {
    let network = MemoryNetwork::new(0).create_endpoint(1);
    Host::open(1, HostConfig::default(), disk.open_handle(), network).await
}

/// Opens shard 1 on an in-memory host. Its group is not bootstrapped, so only the caller drives
/// the state machine.
pub async fn open_shard(objects: Arc<InMemory>) -> (Host, Shard) {
    let host = open_host(&MemoryDisk::new(0)).await.unwrap();
    let cache_options = CacheOptions { memory_bytes: 1 << 20, ..CacheOptions::default() };
    let layers = LayerStore::open(objects.clone(), cache_options).unwrap();
    let options = GroupOptions { seed_nodes: [1].into() };
    let shard = Shard::open(&host, 1, options, objects, layers, ShardConfig::default()).unwrap();
    (host, shard)
}
