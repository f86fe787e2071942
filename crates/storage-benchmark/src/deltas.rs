//! What encoding the pages of log entries as deltas would save and cost.
//!
//! Applying an entry may not read object storage, so a delta's base must be in the tail.

use std::{
    collections::HashMap,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use lazypage_core::{CompressedPage, PageDelta, PageIndex, PageSize};
use lazypage_shard::ShardConfig;

use crate::peak::{Traffic, load_peak_plan};

const DURATION: Duration = Duration::from_secs(120);

#[derive(Default)]
struct Totals {
    commit_count: u32,
    full_bytes: usize,
    delta_bytes: usize,
    encode_time: Duration,
    apply_time: Duration,
}

impl Totals {
    fn add_page(&mut self, base: Option<CompressedPage>, page: &CompressedPage) -> Result<()> {
        self.full_bytes += page.0.len();
        let Some(base) = base else {
            self.delta_bytes += page.0.len();
            return Ok(());
        };
        // The leader has both versions uncompressed. A follower has only the compressed base, and
        // must compress the result in order to keep and serve it.
        let size = PageSize::default();
        let (old, new) = (base.decompress(size)?, page.decompress(size)?);
        let start = Instant::now();
        let delta = PageDelta::encode(&old, &new).context("cannot encode a delta")?;
        self.encode_time += start.elapsed();
        let start = Instant::now();
        let applied = CompressedPage::compress(&delta.apply(&base.decompress(size)?)?);
        self.apply_time += start.elapsed();
        self.delta_bytes += applied.0.len().min(delta.frame.len() + size_of::<u64>());
        Ok(())
    }
}

pub fn run_benchmark(directory: &Path) -> Result<()> {
    let (plan, config) = (load_peak_plan()?, ShardConfig::default());
    let mut traffic = Traffic::generate_databases(&plan, directory)?;
    let mut totals = [Totals::default(), Totals::default()];
    // The hot volume's shard flushes by size. The others are modelled on a shard without it.
    let mut tails = [(); 2].map(|()| (HashMap::<(usize, PageIndex), _>::new(), 0, Duration::ZERO));
    loop {
        let event = traffic.generate_event()?;
        if event.time > DURATION {
            break;
        }
        let class = usize::from(event.database_index != 0);
        let (pages, byte_count, flush_time) = &mut tails[class];
        if *byte_count >= config.flush_bytes || event.time - *flush_time >= config.flush_interval {
            pages.clear();
            (*byte_count, *flush_time) = (0, event.time);
        }
        *byte_count += event.batch.get_byte_count();
        totals[class].commit_count += 1;
        for (index, page) in &event.batch.pages {
            totals[class]
                .add_page(pages.insert((event.database_index, *index), page.clone()), page)?;
        }
    }
    for (label, totals) in ["hot volume", "other volumes"].into_iter().zip(totals) {
        let count = totals.commit_count;
        println!(
            "{label}, per commit: {} bytes in full, {} with deltas; {:.1?} to encode, {:.1?} to \
             apply on each replica",
            totals.full_bytes / count as usize,
            totals.delta_bytes / count as usize,
            totals.encode_time / count,
            totals.apply_time / count,
        );
    }
    Ok(())
}
