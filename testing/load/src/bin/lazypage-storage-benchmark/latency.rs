//! What compaction adds to commit latency. All three replicas share four threads and one disk.
//!
//! One shard's traffic is replayed faster, at the rate of the whole cluster. Retention is short, so
//! that a run includes garbage merges as well as tier merges.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use lazypage_layers::CompactionPolicy;
use lazypage_shard::ShardConfig;
use tokio::time::{Instant, sleep_until};

use crate::{
    harness::{Cluster, VolumeWriter, convert_to_megabytes},
    peak::{Event, Traffic, load_peak_plan},
    trace::PageBatch,
};

const COMMITS_PER_SECOND: u64 = 3000;
const ROUND_COUNT: usize = 3;

type Imports = BTreeMap<usize, Vec<PageBatch>>;

pub fn run_benchmark(directory: &Path, seconds: u64) -> Result<()> {
    let plan = load_peak_plan()?;
    let mut traffic = Traffic::generate_databases(&plan, directory)?;
    let mut imports = Imports::new();
    for (&index, database) in &traffic.databases {
        imports.insert(index, database.read_chunks()?.collect::<Result<_>>()?);
    }
    let events = (0..seconds * COMMITS_PER_SECOND).map(|_| traffic.generate_event());
    let events = events.collect::<Result<Vec<_>>>()?;

    let disabled = CompactionPolicy {
        min_merge_width: usize::MAX,
        max_layer_count: usize::MAX,
        min_garbage_bytes: u64::MAX,
        ..CompactionPolicy::default()
    };
    let variants = [("without compaction", disabled), ("with compaction", Default::default())];
    for (label, compaction) in variants.iter().cycle().take(2 * ROUND_COUNT) {
        let config = ShardConfig {
            snapshot_retention: Duration::from_secs(10),
            compaction: compaction.clone(),
            ..ShardConfig::default()
        };
        let log_directory = tempfile::tempdir_in(directory)?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(4).enable_all().build()?;
        let result =
            runtime.block_on(measure_run(config, &imports, &events, log_directory.path()))?;
        println!("{label}: {result}");
    }
    Ok(())
}

async fn measure_run(
    config: ShardConfig,
    imports: &Imports,
    events: &[Event],
    log_directory: &Path,
) -> Result<String> {
    let cluster =
        Cluster::start(config, Default::default(), Default::default(), Some(log_directory));
    let cluster = cluster.await?;
    let (shard, mut writers) = (&cluster.shard, BTreeMap::new());
    for (&index, chunks) in imports {
        let mut writer = VolumeWriter::create_volume(shard, index as u64).await?;
        writer.import_chunks(shard, chunks.iter().cloned().map(Ok)).await?;
        writers.insert(index, writer);
    }
    let (start, mut commits) = (Instant::now(), Vec::new());
    for (number, event) in (0..).zip(events) {
        sleep_until(start + Duration::from_micros(number * 1_000_000 / COMMITS_PER_SECOND)).await;
        let writer = writers.get_mut(&event.database_index).expect("a volume of the shard");
        let (sent, commit) = (Instant::now(), event.clone().propose_commands(shard, writer)?);
        commits.push(tokio::spawn(async move { commit.await.map(|()| sent.elapsed()) }));
    }
    let mut latencies = try_join_all(commits).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
    latencies.sort();
    let statistics = shard.get_statistics();
    cluster.stop_replicas().await;
    let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000]);
    Ok(format!(
        "p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}; {:.0} MB compacted, at most {} layers",
        convert_to_megabytes(statistics.compacted_bytes),
        statistics.max_layers_per_volume
    ))
}
