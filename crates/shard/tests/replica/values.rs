//! Large script parameters, staged in chunks.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use lazypage_core::{
    Digest,
    ErrorKind::*,
    wire::{VALUE_CHUNK_BYTES, ValueChunk},
};
use lazypage_shard::ShardConfig;
use object_store::ObjectStoreExt;

use crate::support::*;

/// Four whole chunks and a short one.
const VALUE_BYTES: u32 = 4 * VALUE_CHUNK_BYTES as u32 + PAGE_BYTES as u32;

fn generate_value() -> (Bytes, Digest) {
    let content: Vec<_> = (1..).flat_map(generate_page).take(VALUE_BYTES as usize).collect();
    let digest = Digest::hash_bytes(&content);
    (content.into(), digest)
}

fn create_chunk(indexes: Range<usize>) -> ValueChunk {
    let (content, digest) = generate_value();
    let end = content.len().min(indexes.end * VALUE_CHUNK_BYTES);
    let bytes = content.slice(indexes.start * VALUE_CHUNK_BYTES..end);
    ValueChunk { digest, value_bytes: VALUE_BYTES, first_index: indexes.start as u32, bytes }
}

#[tokio::test(start_paused = true)]
async fn an_upload_resumes_across_restarts_and_is_collected_after_its_release() {
    let mut cluster = TestShard::start(ShardConfig::default()).await;
    let mut shard = cluster.wait_for_leader().await;
    let (id, (content, digest)) =
        (VolumeModel::create_volume(&shard, 1).await.id, generate_value());
    for (indexes, expected) in
        [(3..5, vec![3, 4]), (0..2, vec![0, 1, 3, 4]), (1..4, (0..5).collect())]
    {
        assert_error(shard.read_staged_value(id, "tablet", digest, VALUE_BYTES).await, NotResident);
        shard.stage_value_chunk(id, "tablet", create_chunk(indexes)).await.unwrap();
        shard.collect_garbage_now(id).await.unwrap();
        shard = cluster.restart_all_nodes().await;
        assert!(shard.list_staged_values(id, "tablet", &[digest]).unwrap()[0].iter().eq(expected));
    }
    assert_error(shard.read_staged_value(id, "other", digest, VALUE_BYTES).await, NotResident);
    shard.release_staged_values(id, "tablet", vec![digest]).await.unwrap();
    sleep_seconds(9 * 60).await;
    assert!(shard.read_staged_value(id, "tablet", digest, VALUE_BYTES).await.unwrap() == content);
    sleep_seconds(2 * 60).await;
    assert_eq!(cluster.store.count_layer_bytes().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_lost_or_abandoned_value_is_dropped() {
    let value_timeout = Duration::from_secs(100);
    let mut cluster = TestShard::start(ShardConfig { value_timeout, ..Default::default() }).await;
    let mut shard = cluster.wait_for_leader().await;
    let (id, (_, digest)) = (VolumeModel::create_volume(&shard, 1).await.id, generate_value());
    for fault in ["content", "length", "object", "timeout"] {
        let mut chunk = create_chunk(0..5);
        if fault == "content" {
            chunk.bytes = vec![0; VALUE_BYTES as usize].into();
        }
        shard.stage_value_chunk(id, "tablet", chunk).await.unwrap();
        sleep_seconds(if fault == "timeout" { 110 } else { 10 }).await;
        if fault == "object" {
            let path = cluster.store.list_objects("layers").await.remove(0).location;
            cluster.store.objects.delete(&path).await.unwrap();
            shard = cluster.restart_all_nodes().await;
        }
        let value_bytes = VALUE_BYTES - u32::from(fault == "length");
        assert_error(shard.read_staged_value(id, "tablet", digest, value_bytes).await, NotResident);
        assert!(
            shard.list_staged_values(id, "tablet", &[digest]).unwrap()[0].is_empty(),
            "{fault}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_malformed_chunk_is_refused() {
    let cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let (id, chunk) = (VolumeModel::create_volume(&shard, 1).await.id, create_chunk(0..1));
    for (chunk, expected) in [
        (ValueChunk { first_index: u32::MAX, ..chunk.clone() }, InvalidArgument),
        (ValueChunk { bytes: chunk.bytes.slice(1..), ..chunk.clone() }, InvalidArgument),
        (ValueChunk { bytes: Bytes::new(), ..chunk.clone() }, InvalidArgument),
        (ValueChunk { value_bytes: u32::MAX, ..chunk }, LimitExceeded),
    ] {
        assert_error(shard.stage_value_chunk(id, "tablet", chunk).await, expected);
    }
}
