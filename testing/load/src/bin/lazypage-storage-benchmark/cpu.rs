//! The processor time that storage takes for each commit of `peak.toml`, by stage.
//!
//! It makes the calls that a node makes for a script and for a sync, without SQL or a network.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use lazypage_core::{CompressedPage, Lsn, PageDelta, PageIndex, PageSize, page::compute_checksum};
use lazypage_layers::CacheOptions;
use lazypage_shard::{PageChange, Shard, ShardConfig, SnapshotView};
use tokio::time::{Instant, sleep_until};

use crate::{
    harness::{Cluster, VolumeWriter},
    peak::{Traffic, load_peak_plan},
    trace::PageBatch,
};

/// A script reads this many consecutive pages of its device, and as many that all devices share.
const READ_PAGE_COUNT: u64 = 5;
/// A device syncs after this many of its commits.
const COMMITS_PER_SYNC: u64 = 4;
/// As in the node, one version in this many is logged whole.
const WHOLE_PAGE_PERIOD: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// Not part of a server's work.
    Generation,
    Reads,
    Encoding,
    Syncs,
    /// Raft and apply on three replicas, flushes, compaction and checkpoints.
    Background,
}

fn read_thread_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writes.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[derive(Default)]
struct Totals {
    times: BTreeMap<Stage, Duration>,
    last_time: Duration,
    commit_count: u32,
    page_bytes: u64,
    logged_bytes: usize,
    sent_bytes: usize,
}

impl Totals {
    /// Charges the time since the last call to `stage`.
    fn finish_stage(&mut self, stage: Stage) {
        let now = read_thread_time();
        *self.times.entry(stage).or_default() += now - std::mem::replace(&mut self.last_time, now);
    }
}

async fn read_page(view: &SnapshotView, index: PageIndex) -> Result<Bytes> {
    Ok(match view.try_read_raw_page(index)? {
        Some(page) => page.bytes,
        None => view.read_raw_pages(&[index]).await?.remove(0).bytes,
    })
}

/// Returns the bytes of the deltas that bring `held` from `since` to the head.
async fn sync_device(
    shard: &Shard,
    writer: &VolumeWriter,
    since: Lsn,
    held: &[PageIndex],
) -> Result<usize> {
    let (head, base) = (shard.open_head(writer.id)?, shard.open_snapshot(writer.id, since).await?);
    let (changed, mut byte_count) = (head.summarize_changes(since).await?, 0);
    for &index in
        held.iter().filter(|it| **it < base.get_info().page_count && changed.contains(**it))
    {
        let delta =
            PageDelta::encode(&read_page(&base, index).await?, &read_page(&head, index).await?);
        byte_count += delta.map_or(0, |delta| delta.frame.len());
    }
    Ok(byte_count)
}

/// Reads what a script would, and returns its change as the node logs it.
async fn execute_script(
    head: &SnapshotView,
    batch: PageBatch,
    read_indexes: &[PageIndex],
    totals: &mut Totals,
) -> Result<PageChange> {
    let PageBatch { page_count, content, pages } = batch;
    let pages: BTreeMap<_, _> = (pages.iter())
        .map(|(index, page)| Ok((*index, page.decompress(PageSize::default())?)))
        .collect::<Result<_>>()?;
    totals.finish_stage(Stage::Generation);
    let mut bases = HashMap::new();
    for &index in read_indexes.iter().filter(|it| **it < head.get_info().page_count) {
        bases.insert(index, read_page(head, index).await?);
    }
    totals.finish_stage(Stage::Reads);
    let mut change = PageChange { page_count, content, ..PageChange::default() };
    for (index, page) in pages {
        let is_whole =
            (head.get_info().id.lsn + u64::from(index)).is_multiple_of(WHOLE_PAGE_PERIOD);
        let base = bases.get(&index).filter(|_| !is_whole);
        match base.and_then(|base| PageDelta::encode(base, &page)) {
            Some(delta) => change.deltas.push((index, delta)),
            None => change.pages.push((index, CompressedPage::compress(&page))),
        }
    }
    totals.finish_stage(Stage::Encoding);
    totals.logged_bytes += change.deltas.iter().map(|(_, delta)| delta.frame.len()).sum::<usize>();
    totals.logged_bytes += change.pages.iter().map(|(_, page)| page.0.len()).sum::<usize>();
    Ok(change)
}

pub async fn run_benchmark(directory: &Path, minutes: u64) -> Result<()> {
    let plan = load_peak_plan()?;
    let mut traffic = Traffic::generate_databases(&plan, directory)?;
    // One of eight shards that a node leads has this part of its cache.
    let cache = CacheOptions { memory_bytes: 256 << 20, ..CacheOptions::for_low_latency() };
    let cluster = Cluster::start(ShardConfig::default(), cache, Default::default(), None).await?;
    let (shard, mut writers) = (&cluster.shard, BTreeMap::new());
    for (&index, database) in &traffic.databases {
        let mut writer = VolumeWriter::create_volume(shard, index as u64).await?;
        writer.import_chunks(shard, database.read_chunks()?).await?;
        writers.insert(index, writer);
    }
    cluster.wait_until_idle().await;

    let (start_time, start_counters) = (Instant::now(), cluster.get_work_counters());
    let start_reads = cluster.layer_store.get_statistics();
    let mut totals = Totals { last_time: read_thread_time(), ..Totals::default() };
    let mut synced_lsns = HashMap::new();
    while start_time.elapsed() < Duration::from_secs(minutes * 60) {
        let event = traffic.generate_event()?;
        totals.finish_stage(Stage::Generation);
        sleep_until(start_time + event.time).await;
        totals.finish_stage(Stage::Background);
        let writer = writers.get_mut(&event.database_index).expect("a volume of the shard");
        let head = shard.open_head(writer.id)?;
        let page_range = 1_u64 << head.get_info().page_count.ilog2();
        let read_indexes: Vec<_> = [event.device as u64, u64::MAX]
            .map(|seed| compute_checksum(&seed.to_le_bytes()) % page_range)
            .into_iter()
            .flat_map(|first| (first..first + READ_PAGE_COUNT).map(|index| index as PageIndex))
            .chain(event.batch.pages.iter().map(|(index, _)| *index))
            .collect();
        totals.page_bytes += event.batch.get_byte_count();
        let change = execute_script(&head, event.batch, &read_indexes, &mut totals).await?;
        writer.propose_change(shard, change)?.await?;
        totals.finish_stage(Stage::Background);
        if event.commit_number.is_multiple_of(COMMITS_PER_SYNC) {
            let since = synced_lsns.insert(event.device, writer.head.lsn).unwrap_or(1);
            totals.sent_bytes += sync_device(shard, writer, since, &read_indexes).await?;
            totals.finish_stage(Stage::Syncs);
        }
        totals.commit_count += 1;
    }

    let (commit_count, reads) = (totals.commit_count, cluster.layer_store.get_statistics());
    let times =
        totals.times.iter().map(|(stage, time)| format!("{stage:?} {:.1?}", *time / commit_count));
    println!("processor time per commit: {}", times.collect::<Vec<_>>().join(", "));
    println!(
        "per commit, of {commit_count}: {} B of pages in the log, {} B of deltas in syncs, {:.1} layers probed",
        totals.logged_bytes / commit_count as usize,
        totals.sent_bytes / commit_count as usize,
        (reads.probed_layers - start_reads.probed_layers) as f64 / f64::from(commit_count),
    );
    cluster.get_work_counters().print_since(
        &start_counters,
        commit_count.into(),
        totals.page_bytes,
    );
    Ok(())
}
