//! Bounds that compaction keeps: stored bytes, layers, write amplification and requests.

mod support;

use lazypage_core::{Lsn, UploadPriority};
use lazypage_layers::{
    CacheOptions, CompactionPolicy, LayerError, Retention, VolumeFlush, plan_compaction,
    plan_compaction_during,
};
use object_store::ObjectStoreExt;
use rand::{Rng, SeedableRng, rngs::StdRng};
use support::*;

/// Returns a flush of one commit that writes new content to `pages`.
fn write_pages(lsn: Lsn, page_count: u32, pages: impl Iterator<Item = u32>) -> VolumeFlush {
    let pages = pages.map(|page| (page, create_page(lsn << 32 | u64::from(page)))).collect();
    let previous_count = if lsn == 1 { 0 } else { page_count };
    create_flush(vec![create_commit(lsn, (previous_count, page_count), pages)])
}

#[tokio::test]
async fn stored_bytes_follow_the_retained_snapshots() {
    const PAGE_COUNT: u32 = 2000;
    let snapshot_bytes = u64::from(PAGE_COUNT) * PAGE_BYTES as u64;
    let mut fixture = Fixture::new(1, CacheOptions::default());
    for lsn in 1..=10 {
        fixture.flush_volumes(vec![write_pages(lsn, PAGE_COUNT, 0..PAGE_COUNT)]).await;
    }
    for leases in [&[2, 4, 6, 8][..], &[2, 4], &[]] {
        fixture.volumes[0].retention = Retention::new(10, leases.iter().copied(), 0);
        fixture.compact_volumes(&CompactionPolicy::default()).await;
        let needed_bytes = snapshot_bytes * (leases.len() as u64 + 1);
        let stored_bytes = fixture.get_stored_bytes().await;
        assert!((needed_bytes..needed_bytes * 3 / 2).contains(&stored_bytes), "{stored_bytes}");
    }
}

#[tokio::test]
async fn truncation_frees_space_once_older_snapshots_expire() {
    let mut fixture = Fixture::new(1, CacheOptions::default());
    fixture.flush_volumes(vec![write_pages(1, 2000, 0..2000)]).await;
    fixture.flush_volumes(vec![create_flush(vec![create_commit(2, (2000, 10), vec![])])]).await;
    assert!(plan_compaction(&fixture.volumes, &CompactionPolicy::default()).is_empty());
    fixture.volumes[0].retention = Retention::new(2, [], 0);
    fixture.compact_volumes(&CompactionPolicy::default()).await;
    assert!(fixture.get_stored_bytes().await < 15 * PAGE_BYTES as u64);
}

#[tokio::test]
async fn small_changes_do_not_rewrite_the_base() {
    const PAGE_COUNT: u32 = 20_000;
    let mut fixture = Fixture::new(1, CacheOptions::default());
    fixture.flush_volumes(vec![write_pages(1, PAGE_COUNT, 0..PAGE_COUNT)]).await;
    let base = fixture.volumes[0].manifest.get_layers()[0].clone();
    for lsn in 2..500 {
        let pages = (0..5).map(|index| (lsn as u32 * 7919 + index * 13) % PAGE_COUNT);
        fixture.flush_volumes(vec![write_pages(lsn, PAGE_COUNT, pages)]).await;
        fixture.volumes[0].retention = Retention::new(lsn, [], 0);
        fixture.compact_volumes(&CompactionPolicy::default()).await;
        assert!(fixture.volumes[0].manifest.get_layers().len() <= 12);
    }
    assert_eq!(fixture.volumes[0].manifest.get_layers()[0], base);
}

#[tokio::test]
async fn many_small_volumes_share_objects_and_requests() {
    const VOLUME_COUNT: usize = 1000;
    let mut fixture = Fixture::new(VOLUME_COUNT, CacheOptions::default());
    for lsn in 1..=8 {
        fixture.flush_volumes(vec![write_pages(lsn, 2, 0..2); VOLUME_COUNT]).await;
    }
    assert_eq!(fixture.store.get_statistics().put_requests, 8);
    fixture.reopen_store();
    fixture.compact_volumes(&CompactionPolicy::default()).await;
    assert!(fixture.volumes.iter().all(|volume| volume.manifest.get_layers().len() == 1));
    let statistics = fixture.store.get_statistics();
    assert!(statistics.put_requests == 1 && statistics.get_requests <= 20, "{statistics:?}");
}

#[tokio::test]
async fn an_idle_volume_does_not_keep_a_shared_object() {
    let mut fixture = Fixture::new(2, CacheOptions::default());
    fixture.flush_volumes(vec![write_pages(1, 1, 0..1), write_pages(1, 2000, 0..2000)]).await;
    fixture.volumes.pop();
    fixture.compact_volumes(&CompactionPolicy::default()).await;
    assert!(fixture.get_stored_bytes().await < 2 * PAGE_BYTES as u64);
    fixture.reopen_store();
    let pages = fixture.store.read_pages(&fixture.volumes[0].manifest, 1, &[0]).await.unwrap();
    assert_eq!(pages[0].page, create_page(1 << 32));
}

#[tokio::test]
async fn a_forced_compaction_drops_records_below_the_floor() {
    let mut fixture = Fixture::new(1, CacheOptions::default());
    let commits = (1..=40_000).map(|lsn| create_commit(lsn, (0, 0), vec![])).collect();
    fixture.flush_volumes(vec![create_flush(commits)]).await;
    fixture.volumes[0].retention = Retention::new(40_000, [7], 10_000);
    fixture.compact_volumes(&CompactionPolicy { force: true, ..Default::default() }).await;
    let (store, manifest) = (&fixture.store, &fixture.volumes[0].manifest);
    for lsn in (1..=40_000).step_by(99).chain([7, 9_999, 10_000, 40_000]) {
        for from_lsn in [0, lsn] {
            let outcome = store.find_outcome(manifest, create_transaction_id(lsn), from_lsn).await;
            assert_eq!(outcome.unwrap().map(|found| found.lsn), (lsn >= 10_000).then_some(lsn));
        }
        let commit = store.get_commit(manifest, lsn).await.unwrap();
        assert_eq!(commit.is_some(), lsn >= 10_000 || lsn == 7);
    }
}

#[tokio::test]
async fn tasks_on_disjoint_layers_apply_in_any_order_and_only_once() {
    let policy = CompactionPolicy { min_merge_width: 4, ..Default::default() };
    let mut fixture = Fixture::new(1, CacheOptions::default());
    let mut replacements = Vec::new();
    let mut busy_lsn = None;
    for first_lsn in [1, 5] {
        for lsn in first_lsn..first_lsn + 4 {
            fixture.flush_volumes(vec![write_pages(lsn, 4, 0..4)]).await;
        }
        let tasks = plan_compaction_during(&fixture.volumes, &policy, |_| busy_lsn);
        busy_lsn = Some(tasks[0].get_last_lsn());
        replacements.extend(fixture.store.run_compaction(tasks, &fixture.namer).await.unwrap());
    }
    let manifest = &mut fixture.volumes[0].manifest;
    for (_, replacement) in replacements.iter().rev() {
        manifest.apply_replacement(replacement).unwrap();
        assert_eq!(manifest.apply_replacement(replacement), Err(LayerError::StaleReplacement));
    }
    assert!(manifest.get_layers().iter().map(|layer| layer.get_last_lsn()).eq([4, 8]));
    let older_layer = manifest.get_layers()[0].clone();
    assert!(matches!(manifest.append_layer(older_layer), Err(LayerError::InvalidInput(_))));
}

#[tokio::test]
async fn a_missing_input_does_not_stop_other_volumes() {
    let mut fixture = Fixture::new(2, CacheOptions::default());
    fixture.flush_volumes(vec![write_pages(1, 4, 0..4), VolumeFlush::default()]).await;
    fixture.objects.delete(&fixture.list_objects().await[0].location).await.unwrap();
    for lsn in 2..=9 {
        fixture.flush_volumes(vec![write_pages(lsn, 4, 0..4); 2]).await;
    }
    fixture.reopen_store();
    let tasks = plan_compaction(&fixture.volumes, &CompactionPolicy::default());
    let alone = fixture.store.run_compaction(tasks[..1].to_vec(), &fixture.namer).await;
    assert!(matches!(alone, Err(LayerError::ObjectMissing(_))));
    let replacements = fixture.store.run_compaction(tasks, &fixture.namer).await.unwrap();
    assert!(replacements.iter().map(|(key, _)| *key).eq([1]));
}

#[tokio::test]
async fn a_corrupt_page_is_not_relocated() {
    let mut fixture = Fixture::new(2, CacheOptions::default());
    fixture.flush_volumes(vec![write_pages(1, 4, 0..4), write_pages(1, 2000, 0..2000)]).await;
    fixture.volumes.pop();
    let path = fixture.list_objects().await.remove(0).location;
    let mut bytes = fixture.objects.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
    bytes[2 * PAGE_BYTES] ^= 1;
    fixture.objects.put(&path, bytes.into()).await.unwrap();
    fixture.reopen_store();
    let tasks = plan_compaction(&fixture.volumes, &CompactionPolicy::default());
    let result = fixture.store.run_compaction(tasks, &fixture.namer).await;
    assert!(matches!(result, Err(LayerError::Corrupt(_))));
}

#[tokio::test]
async fn a_forced_compaction_spares_a_large_base_until_it_has_enough_garbage() {
    let page_count = ((5 << 20) / PAGE_BYTES) as u32;
    let force = CompactionPolicy { force: true, ..Default::default() };
    let mut fixture = Fixture::new(1, CacheOptions::default());
    fixture.flush_volumes(vec![write_pages(1, page_count, 0..page_count)]).await;
    let base = fixture.volumes[0].manifest.get_layers()[0].clone();
    for (lsn, divisor, expected_layer_count) in [(2, 100, 2), (3, 100, 2), (4, 10, 1)] {
        fixture.flush_volumes(vec![write_pages(lsn, page_count, 0..page_count / divisor)]).await;
        fixture.volumes[0].retention = Retention::new(lsn, [], 0);
        fixture.compact_volumes(&force).await;
        let layers = fixture.volumes[0].manifest.get_layers();
        assert_eq!((layers.len(), layers[0] == base), (expected_layer_count, lsn < 4));
    }
}

#[tokio::test(start_paused = true)]
async fn compaction_writes_at_its_rate_limit() {
    const PAGE_COUNT: u32 = 2000;
    const BYTES_PER_SECOND: u64 = 64 << 10;
    let options = CacheOptions { target_object_bytes: 32 << 10, ..CacheOptions::default() };
    let mut fixture = Fixture::new(1, options);
    for lsn in 1..=2 {
        fixture.flush_volumes(vec![write_pages(lsn, PAGE_COUNT, 0..PAGE_COUNT)]).await;
    }
    fixture.options.compaction_bytes_per_second = Some(BYTES_PER_SECOND);
    fixture.reopen_store();
    let start_time = tokio::time::Instant::now();
    fixture.compact_volumes(&CompactionPolicy { force: true, ..Default::default() }).await;
    let written_bytes = fixture.store.get_statistics().put_bytes;
    let expected_s = written_bytes as f64 / BYTES_PER_SECOND as f64;
    let elapsed_s = start_time.elapsed().as_secs_f64();
    assert!(expected_s > 10.0 && (elapsed_s - expected_s).abs() < 1.0, "{elapsed_s} s");
}

#[tokio::test]
async fn only_a_forced_plan_or_excess_layers_get_normal_upload_priority() {
    let mut fixture = Fixture::new(1, CacheOptions::default());
    for lsn in 1..=8 {
        fixture.flush_volumes(vec![write_pages(lsn, 2, 0..2)]).await;
    }
    for (force, max_layer_count, expected) in [
        (false, 8, UploadPriority::Low),
        (false, 7, UploadPriority::Normal),
        (true, 8, UploadPriority::Normal),
    ] {
        let policy = CompactionPolicy { force, max_layer_count, ..Default::default() };
        assert_eq!(plan_compaction(&fixture.volumes, &policy)[0].priority, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_node_delays_only_the_compaction_that_is_not_urgent() {
    for (is_busy, layer_count, is_delayed) in
        [(false, 8, false), (true, 8, true), (true, 25, false)]
    {
        let mut fixture = Fixture::new(1, CacheOptions::default());
        for lsn in 1..=layer_count {
            fixture.flush_volumes(vec![write_pages(lsn, 200, 0..200)]).await;
        }
        fixture.store.set_node_busy(is_busy);
        let start_time = tokio::time::Instant::now();
        fixture.compact_volumes(&CompactionPolicy::default()).await;
        assert_eq!(fixture.volumes[0].manifest.get_layers().len(), 1);
        assert_eq!(!start_time.elapsed().is_zero(), is_delayed, "{layer_count} layers");
    }
}

#[tokio::test]
async fn the_layer_count_levels_off_without_quadratic_rewriting() {
    let policy =
        CompactionPolicy { target_layer_count: 6, min_layer_bytes: 0, ..Default::default() };
    let mut fixture = Fixture::new(1, CacheOptions::default());
    for lsn in 1..=400 {
        let first_page = 4 * lsn as u32;
        fixture.flush_volumes(vec![write_pages(lsn, 2000, first_page..first_page + 4)]).await;
        fixture.compact_volumes(&policy).await;
        assert!(fixture.volumes[0].manifest.get_layers().len() <= 6);
    }
    let amplification = fixture.store.get_statistics().put_bytes / fixture.get_stored_bytes().await;
    assert!(amplification < 10, "each byte was written {amplification} times");
}

/// A flush stands for 30 s. Snapshots expire after 15 minutes, except one for each hour.
#[tokio::test(start_paused = true)]
async fn the_layers_per_read_level_off_during_a_day_of_writes() {
    const PAGE_COUNT: u32 = 20_000;
    const FLUSHES_PER_HOUR: u64 = 120;
    let mut rng = StdRng::seed_from_u64(1);
    let mut fixture = Fixture::new(1, CacheOptions::default());
    fixture.flush_volumes(vec![write_pages(1, PAGE_COUNT, 0..PAGE_COUNT)]).await;
    let mut layers_per_read = Vec::new();
    for hour in 0..24 {
        let before = fixture.store.get_statistics();
        for lsn in (2..).skip((hour * FLUSHES_PER_HOUR) as usize).take(FLUSHES_PER_HOUR as usize) {
            let pages: Vec<_> = (0..128).map(|_| rng.random_range(0..PAGE_COUNT)).collect();
            fixture.flush_volumes(vec![write_pages(lsn, PAGE_COUNT, pages.into_iter())]).await;
            let hourly_lsns = (1..lsn).step_by(FLUSHES_PER_HOUR as usize);
            fixture.volumes[0].retention = Retention::new(lsn.saturating_sub(30), hourly_lsns, 0);
            fixture.compact_volumes(&CompactionPolicy::default()).await;
            let pages: Vec<_> = (0..16).map(|_| rng.random_range(0..PAGE_COUNT)).collect();
            fixture.store.get_versions(&fixture.volumes[0].manifest, lsn, &pages).await.unwrap();
        }
        let after = fixture.store.get_statistics();
        let layer_count = after.probed_layers - before.probed_layers;
        layers_per_read
            .push(layer_count as f64 / (after.page_lookups - before.page_lookups) as f64);
    }
    println!("layers per read in each hour: {layers_per_read:.1?}");
    let get_mean = |hours: std::ops::Range<usize>| layers_per_read[hours].iter().sum::<f64>() / 8.0;
    assert!(get_mean(16..24) <= get_mean(2..10) * 1.1, "{layers_per_read:.1?}");
}

#[tokio::test]
async fn a_shortage_of_space_frees_shared_objects_a_few_at_a_time() {
    const PAGE_COUNT: u32 = (3 << 20) / PAGE_BYTES as u32;
    let mut fixture = Fixture::new(2, CacheOptions::default());
    for lsn in 1..=8 {
        let flushes = (0..2).map(|_| write_pages(lsn, PAGE_COUNT, 0..PAGE_COUNT));
        fixture.flush_volumes(flushes.collect()).await;
    }
    let policy = CompactionPolicy { is_space_short: true, ..Default::default() };
    assert!(plan_compaction(&fixture.volumes, &policy).is_empty());
    fixture.volumes.pop();
    let tasks = plan_compaction(&fixture.volumes, &policy);
    assert_eq!(tasks.len(), 1);
    assert!(tasks[0].get_input_bytes() < 4 << 20, "{}", tasks[0].get_input_bytes());
}
