//! The disk tier after a restart: intact, damaged, and with object names that have been reused.

mod support;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lazypage_layers::CacheOptions;
use support::*;

const PAGE_COUNT: u32 = 3000;

/// Returns a fixture with one volume whose page `n` is `create_page(seed + n)`.
async fn create_volume(seed: u64, options: CacheOptions) -> Fixture {
    let mut fixture = Fixture::new(1, options);
    let pages = (0..PAGE_COUNT).map(|page| (page, create_page(seed + u64::from(page)))).collect();
    fixture.flush_volumes(vec![create_flush(vec![create_commit(1, (0, PAGE_COUNT), pages)])]).await;
    fixture
}

fn create_options(directory: &Path) -> CacheOptions {
    CacheOptions { disk_directory: Some(directory.to_owned()), ..CacheOptions::default() }
}

async fn check_pages(fixture: &Fixture, seed: u64) {
    let indexes = Vec::from_iter(0..PAGE_COUNT);
    let pages = fixture.store.read_pages(&fixture.volumes[0].manifest, 1, &indexes).await.unwrap();
    assert!((seed..).zip(pages).all(|(seed, version)| version.page == create_page(seed)));
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after 60 s");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Waits until the disk tier has all objects of `fixture`.
async fn wait_until_cached(fixture: &Fixture) {
    let objects = fixture.list_objects().await;
    let file_bytes = objects.iter().map(|object| 4096 + object.size.next_multiple_of(4096)).sum();
    wait_until(|| fixture.store.get_statistics().disk_bytes >= file_bytes);
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn a_restarted_store_needs_no_request() {
    let directory = tempfile::tempdir().unwrap();
    let mut fixture = create_volume(0, create_options(directory.path())).await;
    wait_until_cached(&fixture).await;
    std::fs::write(directory.path().join("resident-blocks"), "of release 0.3.0").unwrap();
    fixture.reopen_store();
    wait_until_cached(&fixture).await;
    check_pages(&fixture, 0).await;
    assert_eq!(fixture.store.get_statistics().get_requests, 0);
    wait_until(|| list_files(directory.path()).len() == 1);

    fixture.store.evict_objects(|_| true);
    wait_until(|| list_files(directory.path()).is_empty());
}

#[tokio::test]
async fn a_reused_object_name_gives_no_block_of_the_discarded_history() {
    let directory = tempfile::tempdir().unwrap();
    let discarded = create_volume(0, create_options(directory.path())).await;
    wait_until_cached(&discarded).await;
    let mut restored = create_volume(77, CacheOptions::default()).await;
    let describe_object = |fixture: &Fixture| {
        let extent = fixture.volumes[0].manifest.iter_extents().next().unwrap();
        (extent.object, extent.object_length)
    };
    assert_eq!(describe_object(&restored), describe_object(&discarded));
    restored.options = discarded.options.clone();
    drop(discarded);
    restored.reopen_store();
    wait_until_cached(&restored).await;
    check_pages(&restored, 77).await;
    assert_eq!(restored.store.get_statistics().disk_hits, 0);
}

#[tokio::test]
async fn a_damaged_file_is_a_miss() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |content| content[100_000] ^= 1,
        |content| content[9] ^= 1,
        |content| content.truncate(500_000),
        // Two blocks change places, with their checksums.
        |content| {
            content[8..24].rotate_left(8);
            content[4096 + (32 << 10)..][..64 << 10].rotate_left(32 << 10);
        },
    ];
    for damage_file in damages {
        let directory = tempfile::tempdir().unwrap();
        let mut fixture = create_volume(0, create_options(directory.path())).await;
        wait_until_cached(&fixture).await;
        let path = list_files(directory.path()).remove(0);
        let mut content = std::fs::read(&path).unwrap();
        damage_file(&mut content);
        std::fs::write(&path, content).unwrap();
        fixture.reopen_store();
        wait_until_cached(&fixture).await;
        check_pages(&fixture, 0).await;
        assert!(fixture.store.get_statistics().get_requests > 0);
    }
}

#[tokio::test]
async fn a_lower_limit_evicts_files_at_the_start() {
    let directory = tempfile::tempdir().unwrap();
    let options = CacheOptions { target_object_bytes: 100_000, ..create_options(directory.path()) };
    let mut fixture = create_volume(0, options).await;
    // The first store's writer thread must be idle, as that of an ended process is.
    wait_until_cached(&fixture).await;
    assert!(list_files(directory.path()).len() > 12);
    fixture.options.disk_bytes = 500_000;
    fixture.reopen_store();
    wait_until(|| (1..=5).contains(&list_files(directory.path()).len()));
    check_pages(&fixture, 0).await;
}
