//! Imports, large commits and restores.

use std::time::Duration;

use lazypage_core::{
    CompressedPage,
    ErrorKind::*,
    TransactionId,
    wire::{Chunk, VolumeRef},
};
use lazypage_shard::ShardConfig;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn an_import_is_hidden_resumable_and_atomic() {
    let mut cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let (mut model, mut rival) = (VolumeModel::new(1), VolumeModel::new(2));
    for id in [model.id, rival.id] {
        shard.create_volume("jobs", id, get_page_size(), true).await.unwrap();
    }
    let write = model.prepare_write(300, 0..300);
    for chunk in write.to_chunks(0, 100).into_iter().take(2) {
        shard.stage_chunk(model.id, chunk).await.unwrap();
    }
    shard.collect_garbage_now(model.id).await.unwrap();

    let shard = cluster.restart_all_nodes().await;
    let resolve_name = |id| shard.resolve_volume(&VolumeRef { name: "jobs".into(), id });
    assert_error(resolve_name(None), VolumeNotFound);
    assert!(resolve_name(Some(model.id)).unwrap().is_importing && shard.list_volumes().is_empty());
    assert_eq!(shard.list_staged_chunks(model.id, write.reference.id, 0).unwrap().len(), 2);
    assert_error(shard.seal_chunks(model.id, write.reference.id, 0, 3).await, InvalidArgument);
    shard.stage_chunk(model.id, write.to_chunks(0, 100).remove(2)).await.unwrap();
    let staged = shard.seal_chunks(model.id, write.reference.id, 0, 3).await.unwrap();
    let mut change = write.to_change();
    (change.pages, change.staged) = (Vec::new(), Some(staged));
    let proposal = model.build_proposal(&shard, write.reference.id, Some(change));
    shard.propose_write(proposal).unwrap().await.unwrap();
    model.apply_write(&write);
    model.verify_snapshot(&shard, 1).await.unwrap();

    let late = rival.prepare_write(1, [0]);
    assert_error(rival.propose_write(&shard, &late, None).await, VolumeExists);
    assert_error(shard.get_head(rival.id), VolumeNotFound);
    assert_eq!(resolve_name(None).unwrap().snapshot.volume_id, model.id);
    shard.collect_garbage_now(model.id).await.unwrap();
    model.verify_snapshot(&cluster.restart_all_nodes().await, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_import_that_is_overwritten_before_its_flush_is_collected() {
    let shard = TestShard::start(create_short_retention_config()).await.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    let import = model.prepare_write(400, 0..400);
    model.propose_write(&shard, &import, Some(400)).await.unwrap();
    model.apply_write(&import);
    model.commit_pages(&shard, 400, 0..400).await;
    sleep_seconds(10).await;
    assert!(shard.get_statistics().stored_bytes < 450 * PAGE_BYTES as u64);
    model.verify_snapshot(&shard, 2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn abandoned_uploads_and_imports_are_swept() {
    let config = ShardConfig { upload_timeout: Duration::from_secs(60), ..Default::default() };
    let cluster = TestShard::start(config).await;
    let shard = cluster.wait_for_leader().await;
    let (mut named, mut importing) =
        (VolumeModel::create_volume(&shard, 1).await, VolumeModel::new(2));
    shard.create_volume("jobs", importing.id, get_page_size(), true).await.unwrap();
    sleep_seconds(40).await;
    for model in [&mut named, &mut importing] {
        let chunk = model.prepare_write(100, 0..100).to_chunks(0, 100).remove(0);
        shard.stage_chunk(model.id, chunk).await.unwrap();
    }
    sleep_seconds(50).await;
    assert_eq!(cluster.store.list_objects("layers").await.len(), 2);
    sleep_seconds(20).await;
    assert_eq!(cluster.store.count_layer_bytes().await, 0);
    assert_error(shard.get_head(importing.id), VolumeNotFound);
    assert_eq!(shard.list_volumes().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn malformed_stale_and_overlapping_chunks_are_refused() {
    let shard = TestShard::start(ShardConfig::default()).await.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 1, [0]).await;
    let chunk = model.prepare_write(2, 0..2).to_chunks(1, 2).remove(0);
    let stage_chunk = |chunk| shard.stage_chunk(model.id, chunk);
    assert_error(stage_chunk(Chunk { base_lsn: 0, ..chunk.clone() }).await, StaleSnapshot);
    assert_error(stage_chunk(Chunk { index: u32::MAX, ..chunk.clone() }).await, LimitExceeded);
    let malformed = vec![(0, CompressedPage(vec![1, 2, 3].into()))];
    for pages in [malformed, chunk.pages.iter().rev().cloned().collect()] {
        assert_error(stage_chunk(Chunk { pages, ..chunk.clone() }).await, InvalidArgument);
    }
    for index in 0..2 {
        stage_chunk(Chunk { index, ..chunk.clone() }).await.unwrap();
    }
    assert_error(shard.seal_chunks(model.id, chunk.transaction_id, 1, 2).await, InvalidArgument);
}

#[tokio::test(start_paused = true)]
async fn a_restore_commits_the_old_content_inline_or_staged() {
    let shard = TestShard::start(ShardConfig::default()).await.wait_for_leader().await;
    for (number, page_count) in [(1, 20), (2, 20_000)] {
        let mut model = VolumeModel::create_volume(&shard, number).await;
        let write = model.prepare_write(page_count, 0..page_count);
        model.propose_write(&shard, &write, Some(8192)).await.unwrap();
        model.apply_write(&write);
        model.commit_pages(&shard, 10, [3]).await;

        let id = TransactionId([7; 16]);
        assert_error(shard.prepare_restore(model.id, id, 0, 1).await, StaleSnapshot);
        let change = shard.prepare_restore(model.id, id, 1, 2).await.unwrap();
        assert_eq!(change.staged.is_some(), page_count == 20_000);
        shard.propose_write(model.build_proposal(&shard, id, Some(change))).unwrap().await.unwrap();

        let indexes: Vec<_> = (0..page_count).collect();
        let source = shard.open_snapshot(model.id, 1).await.unwrap();
        let restored = shard.open_snapshot(model.id, 3).await.unwrap();
        let expected = source.read_pages(&indexes).await.unwrap().into_iter().map(|p| p.page);
        assert!(
            restored.read_pages(&indexes).await.unwrap().into_iter().map(|p| p.page).eq(expected)
        );
        assert_eq!(
            restored.summarize_changes(2).await.unwrap(),
            (10..page_count).chain([3]).collect()
        );
    }
}
