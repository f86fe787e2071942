//! The cost of many idle volumes and leases, all in one shard, and of one command.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use lazypage_core::CompressedPage;
use lazypage_layers::CacheOptions;
use lazypage_shard::ShardConfig;
use rand::RngCore;
use tokio::time::sleep;

use crate::{
    harness::{Cluster, REPLICA_COUNT, VolumeWriter, convert_to_megabytes},
    memory::get_allocated_bytes,
    trace::{PAGE_BYTES, PageBatch},
};

/// Commands in flight.
const WINDOW_SIZE: usize = 500;
/// Commits of each volume, each in a flush of its own.
const COMMIT_ROUND_COUNT: usize = 3;

/// Returns the heap of one replica: without objects, and with its disk, which is in memory.
async fn measure_idle_heap(cluster: &Cluster) -> Result<u64> {
    cluster.wait_until_idle().await;
    Ok((get_allocated_bytes() - cluster.count_object_bytes().await?) / REPLICA_COUNT)
}

pub async fn run_benchmark(volume_count: u64, lease_count: u64) -> Result<()> {
    let cache = CacheOptions { memory_bytes: 1 << 20, ..CacheOptions::default() };
    let cluster = Cluster::start(ShardConfig::default(), cache, Default::default(), None).await?;
    let (shard, empty_heap) = (&cluster.shard, measure_idle_heap(&cluster).await?);
    let mut writers = Vec::new();
    for number in 0..volume_count {
        writers.push(VolumeWriter::create_volume(shard, number).await?);
    }
    let mut small_commit = PageBatch { page_count: 1, ..PageBatch::default() };
    small_commit.add_page(0, &[1; PAGE_BYTES]);
    for _ in 0..COMMIT_ROUND_COUNT {
        for window in writers.chunks_mut(WINDOW_SIZE) {
            let commits = window.iter_mut().map(|w| w.propose_commit(shard, small_commit.clone()));
            try_join_all(commits.collect::<Result<Vec<_>>>()?).await?;
        }
        cluster.wait_until_idle().await;
    }
    let volume_heap = measure_idle_heap(&cluster).await?;
    println!(
        "{volume_count} idle volumes with {} layers: {} bytes each",
        shard.get_statistics().layer_count,
        (volume_heap - empty_heap) / volume_count
    );

    let start = Instant::now();
    for window in (0..lease_count).collect::<Vec<_>>().chunks(WINDOW_SIZE) {
        try_join_all(window.iter().map(|&number| {
            let volume_id = writers[(number % volume_count) as usize].id;
            shard.take_lease(volume_id, &format!("tablet-{number}"), rand::random(), Vec::new())
        }))
        .await?;
    }
    let rate = lease_count as f64 / start.elapsed().as_secs_f64();
    let lease_bytes = (measure_idle_heap(&cluster).await? - volume_heap) / lease_count;
    println!(
        "{lease_count} leases: {lease_bytes} bytes each; {rate:.0}/s, three replicas on a core"
    );

    let (before, start) = (shard.get_statistics(), Instant::now());
    shard.collect_garbage_now(writers[0].id).await?;
    let (elapsed, after) = (start.elapsed(), shard.get_statistics());
    let checkpoint_bytes = (after.checkpoint_bytes - before.checkpoint_bytes)
        / (after.checkpoint_count - before.checkpoint_count);
    println!(
        "a checkpoint is {:.1} MB; with a compaction plan and a sweep it takes {elapsed:.2?}",
        convert_to_megabytes(checkpoint_bytes)
    );
    sleep(Duration::from_secs(20 * 60)).await;
    let start = Instant::now();
    sleep(Duration::from_secs(60 * 60)).await;
    println!("an idle hour takes {:.2?} of CPU on three replicas, Raft included", start.elapsed());
    cluster.stop_replicas().await;
    measure_chained_commits().await
}

/// Chains commits of four incompressible 2 KB pages on one volume, flushes included.
async fn measure_chained_commits() -> Result<()> {
    const COMMIT_COUNT: usize = 100_000;
    let cluster = Cluster::start(Default::default(), Default::default(), Default::default(), None);
    let cluster = cluster.await?;
    let mut writer = VolumeWriter::create_volume(&cluster.shard, 0).await?;
    let mut page = vec![0; PAGE_BYTES];
    rand::rng().fill_bytes(&mut page[..PAGE_BYTES / 2]);
    let pages = (0..4).map(|index| (index, CompressedPage::compress(&page))).collect();
    let batch = PageBatch { page_count: 4, pages, ..PageBatch::default() };
    let start = Instant::now();
    for _ in 0..COMMIT_COUNT / WINDOW_SIZE {
        let commits =
            (0..WINDOW_SIZE).map(|_| writer.propose_commit(&cluster.shard, batch.clone()));
        try_join_all(commits.collect::<Result<Vec<_>>>()?).await?;
        sleep(Duration::from_millis(25)).await;
    }
    let duration = start.elapsed() / COMMIT_COUNT as u32;
    println!(
        "a chained commit of 8 KB takes {duration:.1?} of CPU on three replicas, flush included"
    );
    Ok(())
}
