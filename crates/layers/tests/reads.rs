//! Reads through the cache: request counts, budgets, and missing or damaged objects.

mod support;

use lazypage_core::CompressedPage;
use lazypage_layers::{CacheOptions, LayerError, ObjectId};
use object_store::ObjectStoreExt;
use support::*;

/// Returns a fixture with one volume whose page `n` is `create_page(n)` at LSN 1.
async fn create_volume(page_count: u32, options: CacheOptions) -> Fixture {
    let mut fixture = Fixture::new(1, options);
    let pages = (0..page_count).map(|page| (page, create_page(page.into()))).collect();
    fixture.flush_volumes(vec![create_flush(vec![create_commit(1, (0, page_count), pages)])]).await;
    fixture
}

async fn read_page(fixture: &Fixture, page: u32) -> Result<CompressedPage, LayerError> {
    let mut pages = fixture.store.read_pages(&fixture.volumes[0].manifest, 1, &[page]).await?;
    Ok(pages.remove(0).page)
}

#[tokio::test]
async fn flushed_pages_are_read_without_a_request() {
    let fixture = create_volume(5000, CacheOptions::default()).await;
    assert_eq!(read_page(&fixture, 1234).await, Ok(create_page(1234)));
    let cached = fixture.store.try_read_cached_page(&fixture.volumes[0].manifest, 1, 1235);
    assert_eq!(cached.unwrap().page, create_page(1235));
    assert_eq!(fixture.store.get_statistics().get_requests, 0);
}

#[tokio::test]
async fn concurrent_misses_share_one_fetch() {
    let mut fixture = create_volume(20_000, CacheOptions::default()).await;
    fixture.reopen_store();
    let pages = futures::future::join_all((0..200).map(|_| read_page(&fixture, 9000))).await;
    assert!(pages.iter().all(|page| *page == Ok(create_page(9000))));
    let statistics = fixture.store.get_statistics();
    assert!(statistics.get_requests <= 3 && statistics.get_bytes <= 512 << 10, "{statistics:?}");
}

#[tokio::test]
async fn a_small_layer_is_fetched_in_one_request() {
    let mut fixture = create_volume(1500, CacheOptions::default()).await;
    fixture.reopen_store();
    for page in [700, 3, 1499] {
        assert_eq!(read_page(&fixture, page).await, Ok(create_page(page.into())));
    }
    assert_eq!(fixture.store.get_statistics().get_requests, 1);
}

#[tokio::test]
async fn a_scan_reads_ahead_and_fetches_no_byte_twice() {
    let mut fixture = create_volume(30_000, CacheOptions::default()).await;
    fixture.reopen_store();
    for page in 0..30_000 {
        assert_eq!(read_page(&fixture, page).await, Ok(create_page(page.into())));
    }
    let statistics = fixture.store.get_statistics();
    assert!(statistics.get_requests <= 20, "{statistics:?}");
    assert!(statistics.get_bytes <= fixture.get_stored_bytes().await, "{statistics:?}");
}

#[tokio::test]
async fn the_disk_tier_serves_what_memory_cannot_hold() {
    let directory = tempfile::tempdir().unwrap();
    let memory_bytes = 1 << 20;
    let disk_directory = Some(directory.path().to_owned());
    let options = CacheOptions { memory_bytes, disk_directory, ..CacheOptions::default() };
    let fixture = create_volume(10_000, options).await;
    // The disk tier is written in the background, so scan until one pass needs no request.
    for pass in 0.. {
        assert!(pass < 1000, "the disk tier never holds the volume");
        let request_count = fixture.store.get_statistics().get_requests;
        for page in 0..10_000 {
            assert_eq!(read_page(&fixture, page).await, Ok(create_page(page.into())));
        }
        let statistics = fixture.store.get_statistics();
        assert!(statistics.memory_bytes <= memory_bytes);
        if statistics.get_requests == request_count {
            assert!(statistics.disk_hits > 0);
            break;
        }
    }
}

#[tokio::test]
async fn evicted_objects_leave_nothing_in_the_caches() {
    let fixture = create_volume(1000, CacheOptions::default()).await;
    read_page(&fixture, 0).await.unwrap();
    let memory_bytes = fixture.store.get_statistics().memory_bytes;
    fixture.store.evict_objects(|_| false);
    assert_eq!(fixture.store.get_statistics().memory_bytes, memory_bytes);
    fixture.store.evict_objects(|_| true);
    assert_eq!(fixture.store.get_statistics().memory_bytes, 0);
    assert_eq!(read_page(&fixture, 0).await, Ok(create_page(0)));
}

#[tokio::test]
async fn a_missing_object_is_an_error() {
    let mut fixture = create_volume(10, CacheOptions::default()).await;
    let path = fixture.list_objects().await.remove(0).location;
    fixture.objects.delete(&path).await.unwrap();
    fixture.reopen_store();
    let expected = LayerError::ObjectMissing(ObjectId::from_path(&path).unwrap());
    assert_eq!(read_page(&fixture, 3).await, Err(expected));
    assert_eq!(fixture.store.try_read_cached_page(&fixture.volumes[0].manifest, 1, 3), None);
}

#[tokio::test]
async fn every_damaged_byte_is_detected_and_not_cached() {
    let mut fixture = create_volume(1, CacheOptions::default()).await;
    let path = fixture.list_objects().await.remove(0).location;
    let original = fixture.objects.get(&path).await.unwrap().bytes().await.unwrap();
    for offset in 0..=original.len() {
        let mut damaged = original.to_vec();
        match damaged.get_mut(offset) {
            Some(byte) => *byte ^= 0x10,
            None => damaged.truncate(offset - 1),
        }
        fixture.objects.put(&path, damaged.into()).await.unwrap();
        fixture.reopen_store();
        let read_all = async || {
            let manifest = &fixture.volumes[0].manifest;
            let outcome = fixture.store.find_outcome(manifest, create_transaction_id(1), 0).await?;
            Ok((outcome.is_some(), read_page(&fixture, 0).await?))
        };
        assert!(matches!(read_all().await, Err(LayerError::Corrupt(_))), "offset {offset}");
        fixture.objects.put(&path, original.clone().into()).await.unwrap();
        assert_eq!(read_all().await, Ok((true, create_page(0))));
    }
}

#[tokio::test]
async fn a_page_that_does_not_decompress_is_stored_verbatim() {
    let mut fixture = Fixture::new(1, CacheOptions::default());
    let invalid = CompressedPage(vec![7; 100].into());
    let contents = [create_page(1), invalid.clone(), create_page(1)];
    let commits =
        (1..).zip(contents).map(|(lsn, page)| create_commit(lsn, (1, 1), vec![(0, page)]));
    fixture.flush_volumes(vec![create_flush(commits.collect())]).await;
    let pages = fixture.store.read_pages(&fixture.volumes[0].manifest, 2, &[0]).await.unwrap();
    assert_eq!(pages[0].page, invalid);
}

#[tokio::test]
async fn sealing_writes_only_an_index() {
    let fixture = Fixture::new(0, CacheOptions::default());
    let Fixture { store, namer, .. } = &fixture;
    let mut chunks = Vec::new();
    for start in [2000, 0, 1000] {
        let pages = (start..start + 1000).map(|page| (page, create_page(page.into()))).collect();
        chunks.push(store.write_staged_chunk(get_page_size(), pages, namer).await.unwrap());
    }
    let chunk_bytes = store.get_statistics().put_bytes;
    let staged = store.seal_staged_chunks(get_page_size(), &chunks, namer).await.unwrap();
    assert!(store.get_statistics().put_bytes - chunk_bytes < 3000 * 8);
    assert_eq!(staged.get_page_count(), 3000);

    let mut manifest = lazypage_layers::Manifest::default();
    manifest.append_layer(staged.to_layer(42)).unwrap();
    let version = store.read_pages(&manifest, 42, &[1500]).await.unwrap().remove(0);
    assert_eq!((version.lsn, version.page), (42, create_page(1500)));
    assert_eq!(store.get_versions(&manifest, 41, &[1500]).await.unwrap(), [0]);
}

#[tokio::test]
async fn the_highest_page_indexes_are_summarized_and_truncated() {
    const PAGE_COUNT: u32 = lazypage_core::limits::MAX_PAGE_COUNT;
    let mut fixture = Fixture::new(1, CacheOptions::default());
    let last_page = PAGE_COUNT - 1;
    let commits = vec![
        create_commit(1, (0, PAGE_COUNT), vec![(0, create_page(0))]),
        create_commit(2, (PAGE_COUNT, PAGE_COUNT), vec![(last_page, create_page(1))]),
        create_commit(3, (PAGE_COUNT, 1), vec![]),
    ];
    fixture.flush_volumes(vec![create_flush(commits)]).await;
    let (store, manifest) = (&fixture.store, &fixture.volumes[0].manifest);
    assert!(store.summarize(manifest, 1, 2).await.unwrap().iter().eq([last_page]));
    assert_eq!(store.summarize(manifest, 2, 3).await.unwrap().len(), u64::from(last_page));
    assert_eq!(store.get_versions(manifest, 3, &[0, last_page]).await.unwrap(), [1, 3]);
}
