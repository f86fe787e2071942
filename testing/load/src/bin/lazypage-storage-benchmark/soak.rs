//! Whether memory, the log, the layer count and the layers per read level off under peak load.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use lazypage_core::VolumeId;
use lazypage_layers::CacheOptions;
use lazypage_shard::{Shard, ShardConfig};
use tokio::time::{Instant, sleep_until};

use crate::{
    harness::{Cluster, REPLICA_COUNT, VolumeWriter, convert_to_megabytes},
    memory::get_allocated_bytes,
    peak::{Traffic, load_peak_plan},
};

const REPORT_MINUTES: u64 = 3;

pub async fn run_benchmark(directory: &Path, minutes: u64) -> Result<()> {
    let plan = load_peak_plan()?;
    let mut traffic = Traffic::generate_databases(&plan, directory)?;
    // One shard's part of a node's cache.
    let cache = CacheOptions { memory_bytes: 128 << 20, ..CacheOptions::default() };
    let cluster = Cluster::start(ShardConfig::default(), cache, Default::default(), None).await?;
    let (shard, mut writers) = (&cluster.shard, BTreeMap::new());
    for (&index, database) in &traffic.databases {
        let mut writer = VolumeWriter::create_volume(shard, index as u64).await?;
        writer.import_chunks(shard, database.read_chunks()?).await?;
        writers.insert(index, writer);
    }
    println!("{} volumes; each line has the maxima of its {REPORT_MINUTES} minutes", writers.len());
    println!(
        "minute commits/s log_MB tail_MB layers/volume max_layers stored_MB heap_MB \
         mean_layers/read"
    );

    let (start_time, start_counters) = (Instant::now(), cluster.get_work_counters());
    let (mut commit_count, mut page_bytes, mut maxima) = (0, 0, [0.0_f64; 6]);
    let mut previous_reads = cluster.layer_store.get_statistics();
    for second in 1..=minutes * 60 {
        let mut pending = Vec::new();
        while start_time.elapsed() < Duration::from_secs(second) {
            let event = traffic.generate_event()?;
            sleep_until(start_time + event.time).await;
            (commit_count, page_bytes) =
                (commit_count + 1, page_bytes + event.batch.get_byte_count());
            let writer = writers.get_mut(&event.database_index).expect("a volume of the shard");
            look_up_random_page(shard, writer.id).await?;
            pending.push(event.propose_commands(shard, writer)?);
        }
        try_join_all(pending).await?;

        let (statistics, stored_bytes) =
            (shard.get_statistics(), cluster.count_object_bytes().await?);
        let sample = [
            convert_to_megabytes(statistics.log_bytes),
            convert_to_megabytes(statistics.unflushed_bytes),
            statistics.layer_count as f64 / statistics.volume_count as f64,
            statistics.max_layers_per_volume as f64,
            convert_to_megabytes(stored_bytes),
            // It includes the replica's disk, which is in memory, and a third of the cache.
            convert_to_megabytes(
                get_allocated_bytes().saturating_sub(stored_bytes) / REPLICA_COUNT,
            ),
        ];
        maxima = std::array::from_fn(|index| maxima[index].max(sample[index]));
        if second % (REPORT_MINUTES * 60) == 0 {
            let columns = std::mem::take(&mut maxima).map(|value| format!("{value:9.1}")).concat();
            let reads = cluster.layer_store.get_statistics();
            let layers_per_read = (reads.probed_layers - previous_reads.probed_layers) as f64
                / (reads.page_lookups - previous_reads.page_lookups) as f64;
            previous_reads = reads;
            let (minute, commit_rate) = (second / 60, commit_count / second);
            println!("{minute:6} {commit_rate:9} {columns}{layers_per_read:9.1}");
        }
    }
    cluster.get_work_counters().print_since(&start_counters, commit_count, page_bytes);
    Ok(())
}

/// Most pages are unchanged since the import, so their lookup continues to the oldest layer.
async fn look_up_random_page(shard: &Shard, volume_id: VolumeId) -> Result<()> {
    let view = shard.open_head(volume_id)?;
    view.get_versions(&[rand::random_range(0..view.get_info().page_count)]).await?;
    Ok(())
}
