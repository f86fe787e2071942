//! The volume of `sleeper.toml` after its backlog, with leases spread over that history.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use lazypage_core::{
    CompressedPage, Lsn, PageIndex, PageSet, PageSize, VolumeId, page::compute_checksum,
};
use lazypage_shard::{Shard, ShardConfig, SnapshotView};
use rand::Rng;
use tokio::time::sleep;

use crate::{
    harness::{Cluster, VolumeWriter, convert_to_megabytes},
    trace::{PageBatch, TracedDatabase, load_plan},
};

const LEASE_COUNT: u64 = 300;
/// 400 commits a second.
const BATCH_SIZE: u64 = 4;
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
struct ModelVersion {
    lsn: Lsn,
    checksum: u64,
    byte_count: usize,
}

/// Every version of every page, oldest first.
#[derive(Default)]
struct Model(Vec<Vec<ModelVersion>>);

fn compute_page_checksum(page: &CompressedPage) -> Result<u64> {
    Ok(compute_checksum(&page.decompress(PageSize::default())?))
}

impl Model {
    fn add_batch(&mut self, lsn: Lsn, batch: &PageBatch) -> Result<()> {
        self.0.resize(self.0.len().max(batch.page_count as usize), Vec::new());
        for (index, page) in &batch.pages {
            let checksum = compute_page_checksum(page)?;
            let versions = &mut self.0[*index as usize];
            versions.reserve_exact(usize::from(versions.is_empty()));
            versions.push(ModelVersion { lsn, checksum, byte_count: page.0.len() });
        }
        Ok(())
    }

    fn find_version(&self, index: PageIndex, lsn: Lsn) -> Option<ModelVersion> {
        let versions = &self.0[index as usize];
        versions[..versions.partition_point(|version| version.lsn <= lsn)].last().copied()
    }

    fn summarize_changes(&self, since: Lsn, until: Lsn) -> PageSet {
        let is_changed =
            |&index: &u32| self.find_version(index, until).is_some_and(|v| v.lsn > since);
        (0..self.0.len() as u32).filter(is_changed).collect()
    }

    /// Returns the compressed size of the versions in the ascending snapshots `lsns`.
    fn count_needed_bytes(&self, lsns: &[Lsn]) -> u64 {
        let mut byte_count = 0;
        for versions in &self.0 {
            for (offset, version) in versions.iter().enumerate() {
                let end = versions.get(offset + 1).map_or(Lsn::MAX, |next| next.lsn);
                let first_reader = lsns.get(lsns.partition_point(|&lsn| lsn < version.lsn));
                byte_count +=
                    first_reader.filter(|&&lsn| lsn < end).map_or(0, |_| version.byte_count);
            }
        }
        byte_count as u64
    }

    async fn verify_pages(&self, view: &SnapshotView, indexes: &[PageIndex]) -> Result<()> {
        let lsn = view.get_info().id.lsn;
        for batch in indexes.chunks(4096) {
            for (&index, page) in batch.iter().zip(view.read_pages(batch).await?) {
                let expected = self.find_version(index, lsn).map(|v| (v.lsn, v.checksum));
                let actual = (page.version, compute_page_checksum(&page.page)?);
                ensure!(Some(actual) == expected, "page {index} differs at LSN {lsn}");
            }
        }
        Ok(())
    }
}

pub async fn run_benchmark(directory: &Path, scale: f64) -> Result<()> {
    let mut plan = load_plan("sleeper")?;
    let commit_count = (plan.databases[0].backlog_count as f64 * scale) as u64;
    plan.databases[0].row_count = (plan.databases[0].row_count as f64 * scale) as u64;
    let directory = tempfile::tempdir_in(directory)?;
    let mut database = TracedDatabase::generate_file(&plan, 0, directory.path())?;
    let config = ShardConfig::default();
    let cluster =
        Cluster::start(config.clone(), Default::default(), Default::default(), None).await?;
    let (shard, mut model) = (&cluster.shard, Model::default());
    let mut writer = VolumeWriter::create_volume(shard, 0).await?;
    let chunks = database
        .read_chunks()?
        .map(|batch| batch.and_then(|batch| model.add_batch(1, &batch).and(Ok(batch))));
    writer.import_chunks(shard, chunks).await?;
    let run_transaction = |_| database.run_transaction(rand::rng().random_range(0..1 << 31));
    let batches = (0..commit_count).map(run_transaction).collect::<Result<Vec<_>>>()?;
    drop((database, directory));
    println!("imported {} pages; {commit_count} commits follow at 400/s", model.0.len());

    let (start, mut page_bytes) = (cluster.get_work_counters(), 0);
    let (mut leases, mut pending, mut max_layer_count) = (BTreeMap::new(), Vec::new(), 0);
    for (number, batch) in (0..).zip(batches) {
        if number * LEASE_COUNT >= leases.len() as u64 * commit_count {
            shard.take_lease(writer.id, &format!("sleeper-{number}"), number, Vec::new()).await?;
            leases.insert(writer.head.lsn, number);
            max_layer_count = max_layer_count.max(shard.get_statistics().layer_count);
        }
        model.add_batch(writer.head.lsn + 1, &batch)?;
        page_bytes += batch.get_byte_count();
        pending.push(writer.propose_commit(shard, batch)?);
        if (number + 1) % BATCH_SIZE == 0 {
            try_join_all(pending.drain(..)).await?;
            sleep(BATCH_INTERVAL).await;
        }
    }
    try_join_all(pending).await?;
    cluster.get_work_counters().print_since(&start, commit_count, page_bytes);
    println!("at most {max_layer_count} layers");
    measure_summaries(&shard.open_head(writer.id)?, &model).await?;

    // No `gc` is requested until the end: these are the results of background work alone.
    sleep(config.snapshot_retention * 9 / 8).await;
    let mut retained: Vec<_> = leases.keys().copied().chain([writer.head.lsn]).collect();
    print_stored_bytes("300 leases", &cluster, model.count_needed_bytes(&retained)).await?;
    verify_leased_snapshots(shard, writer.id, &model, &retained).await?;
    measure_summaries(&shard.open_head(writer.id)?, &model).await?;
    for remaining_count in [30, 0] {
        for lsn in retained.drain(..retained.len() - 1 - remaining_count) {
            shard.release_leases(writer.id, vec![leases[&lsn]]).await?;
        }
        let label = format!("{remaining_count} leases");
        print_stored_bytes(&label, &cluster, model.count_needed_bytes(&retained)).await?;
    }
    let start = Instant::now();
    shard.collect_garbage_now(writer.id).await?;
    let label = format!("after gc, which took {:.1?}", start.elapsed());
    print_stored_bytes(&label, &cluster, model.count_needed_bytes(&retained)).await?;
    measure_summaries(&shard.open_head(writer.id)?, &model).await
}

async fn print_stored_bytes(label: &str, cluster: &Cluster, needed_bytes: u64) -> Result<()> {
    cluster.wait_until_idle().await;
    let stored_bytes = cluster.count_object_bytes().await?;
    println!(
        "{label}: {:.1} MB stored in {} layers, {:.1} MB needed, ratio {:.3}",
        convert_to_megabytes(stored_bytes),
        cluster.shard.get_statistics().layer_count,
        convert_to_megabytes(needed_bytes),
        stored_bytes as f64 / needed_bytes as f64
    );
    Ok(())
}

async fn measure_summaries(head: &SnapshotView, model: &Model) -> Result<()> {
    let lsn = head.get_info().id.lsn;
    for since in [1, 2, lsn / 2, lsn - lsn / 500] {
        let (expected, mut durations) = (model.summarize_changes(since, lsn), Vec::new());
        for _ in 0..=21 {
            let start = Instant::now();
            let summary = head.summarize_changes(since).await?;
            let summary_duration = start.elapsed();
            let encoded = summary.encode();
            durations.push((start.elapsed(), summary_duration));
            ensure!(summary == expected && PageSet::decode(&encoded)? == expected);
        }
        let first = durations.remove(0).0;
        durations.sort();
        println!(
            "  summary ({since}, {lsn}]: {} pages, {} bytes; with encoding: first {first:.2?}, \
             then median {:.2?}, max {:.2?}; without: {:.2?}",
            expected.len(),
            expected.encode().len(),
            durations[10].0,
            durations[20].0,
            durations[10].1,
        );
    }
    Ok(())
}

/// Reads every page version that any of `lsns` contains, at the first snapshot that has it. At each
/// snapshot it also checks the summary, and reads pages that were first read at an earlier one.
async fn verify_leased_snapshots(
    shard: &Shard,
    volume_id: VolumeId,
    model: &Model,
    lsns: &[Lsn],
) -> Result<()> {
    let ever_changed: Vec<_> = model.summarize_changes(1, Lsn::MAX).iter().collect();
    let (mut previous_lsn, mut read_count) = (0, 0);
    for &lsn in lsns {
        let view = shard.open_snapshot(volume_id, lsn).await?;
        let page_count = view.get_info().page_count;
        let mut indexes = model.summarize_changes(previous_lsn, lsn);
        ensure!(view.summarize_changes(previous_lsn).await? == indexes);
        indexes.extend((0..100).map(|_| rand::rng().random_range(0..page_count)));
        let sample =
            (0..1000).map(|_| ever_changed[rand::rng().random_range(0..ever_changed.len())]);
        indexes.extend(sample.filter(|&index| index < page_count));
        model.verify_pages(&view, &indexes.iter().collect::<Vec<_>>()).await?;
        let expected =
            ever_changed.iter().map(|&i| model.find_version(i, lsn).map_or(0, |v| v.lsn));
        ensure!(view.get_versions(&ever_changed).await?.into_iter().eq(expected));
        (previous_lsn, read_count) = (lsn, read_count + indexes.len());
    }
    println!("{} retained snapshots match the model: {read_count} pages read", lsns.len());
    Ok(())
}
