//! One shard of many small volumes with Zipfian traffic, for an hour of simulated time.

use std::collections::VecDeque;

use lazypage_layers::{CacheOptions, CompactionPolicy, Retention};
use rand::SeedableRng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;

use crate::pages::{PagePool, create_default_flush};
use crate::support::{Fixture, create_commit};

const FLUSH_SECONDS: u32 = 5;
const RETAINED_FLUSHES: usize = 15 * 60 / FLUSH_SECONDS as usize;
const REPORT_FLUSHES: u32 = 10 * 60 / FLUSH_SECONDS;

pub async fn run_benchmark(volume_count: u32, commits_per_second: u32) {
    let rng = &mut StdRng::seed_from_u64(1);
    let pool = PagePool::generate(rng);
    let mut fixture = Fixture::new(volume_count as usize, CacheOptions::default());
    let mut write_counts: Vec<_> =
        (1..=volume_count).map(|rank| vec![0; 150 + 50_000 / rank as usize]).collect();
    let create_import = |counts: &Vec<u32>| {
        let page_count = counts.len() as u32;
        let pages = (0..page_count).map(|page| (page, pool.get_page(page, 0))).collect();
        create_default_flush(vec![create_commit(1, (0, page_count), pages)])
    };
    fixture.flush_volumes(write_counts.iter().map(create_import).collect()).await;

    let popularity =
        WeightedIndex::new((1..=volume_count).map(|rank| 1.0 / f64::from(rank))).unwrap();
    let mut heads = vec![1; volume_count as usize];
    let mut past_heads = VecDeque::from([heads.clone()]);
    for period in 1..=6 {
        let (before, mut flushed_bytes) = (fixture.store.get_statistics(), 0);
        let start = std::time::Instant::now();
        for _ in 0..REPORT_FLUSHES {
            let mut commits = vec![Vec::new(); heads.len()];
            for _ in 0..commits_per_second * FLUSH_SECONDS {
                let volume = popularity.sample(rng);
                heads[volume] += 1;
                commits[volume].push(pool.generate_commit(
                    heads[volume],
                    &mut write_counts[volume],
                    rng,
                ));
            }
            let put_bytes = fixture.store.get_statistics().put_bytes;
            fixture.flush_volumes(commits.into_iter().map(create_default_flush).collect()).await;
            flushed_bytes += fixture.store.get_statistics().put_bytes - put_bytes;
            past_heads.push_back(heads.clone());
            if past_heads.len() > RETAINED_FLUSHES {
                past_heads.pop_front();
            }
            for (volume, &retained_from) in fixture.volumes.iter_mut().zip(&past_heads[0]) {
                volume.retention = Retention::new(retained_from, [], 0);
            }
            fixture.compact_volumes(&CompactionPolicy::default()).await;
        }
        let after = fixture.store.get_statistics();
        let commit_count = f64::from(commits_per_second * FLUSH_SECONDS * REPORT_FLUSHES);
        let layer_counts = fixture.volumes.iter().map(|volume| volume.manifest.get_layers().len());
        println!(
            "minute {period}0: write amplification {:.2}, {:.1} puts and {:.1} gets per 1,000 commits, \
             layers mean {:.1} max {}, {} MB stored, {:.0} us a commit",
            (after.put_bytes - before.put_bytes) as f64 / flushed_bytes as f64,
            (after.put_requests - before.put_requests) as f64 * 1e3 / commit_count,
            (after.get_requests - before.get_requests) as f64 * 1e3 / commit_count,
            layer_counts.clone().sum::<usize>() as f64 / f64::from(volume_count),
            layer_counts.max().unwrap_or(0),
            fixture.get_stored_bytes().await / 1_000_000,
            start.elapsed().as_secs_f64() * 1e6 / commit_count,
        );
    }
    for (volume, &head) in fixture.volumes.iter_mut().zip(&heads) {
        volume.retention = Retention::new(head, [], head);
    }
    fixture.compact_volumes(&CompactionPolicy::default()).await;
    let pages = write_counts.iter().flat_map(|counts| (0..).zip(counts));
    let needed_bytes: usize = pages.map(|(page, &count)| pool.get_page(page, count).0.len()).sum();
    let ratio = fixture.get_stored_bytes().await as f64 / needed_bytes as f64;
    println!("after all history expires: {ratio:.2} x the {} MB needed", needed_bytes / 1_000_000);
}
