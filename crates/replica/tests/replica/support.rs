//! Builders of snapshots, frames and entries.

use std::sync::Arc;

use lazypage_core::{
    CompressedPage, Digest, Lsn, PageContent, PageIndex, PageSize, SnapshotHash, SnapshotId,
    TransactionId, VolumeId,
    script::{Script, Statement},
    wire::{FetchedPage, Frame, SnapshotInfo, WriteRef},
};
use lazypage_replica::{DeviceStore, OutboxEntry, ReplicaState, SyncAttempt, WriteMode};

pub const PAGE_BYTES: usize = 512;

pub fn open_state(store: &dyn DeviceStore) -> ReplicaState {
    ReplicaState::open(store, "volume", 1 << 20).unwrap()
}

pub fn create_snapshot(lsn: Lsn) -> SnapshotInfo {
    SnapshotInfo {
        volume_id: VolumeId([1; 16]),
        id: SnapshotId { lsn, hash: SnapshotHash([lsn as u8; 16]) },
        page_size: PageSize::new(PAGE_BYTES as u32).unwrap(),
        page_count: 100_000,
    }
}

pub fn create_content(index: PageIndex, version: Lsn) -> Vec<u8> {
    // Incompressible, and mostly the same in every version, so that a delta needs its base.
    let hash_word = |word: u32| Digest::hash_bytes(&[index, word].map(u32::to_le_bytes).concat()).0;
    let mut content: Vec<u8> = (0..PAGE_BYTES as u32 / 16).flat_map(hash_word).collect();
    content[..8].copy_from_slice(&version.to_le_bytes());
    content
}

pub fn create_pages_frame(indexes: impl IntoIterator<Item = PageIndex>, version: Lsn) -> Frame {
    let create_page = |index| {
        let content = PageContent::Full(CompressedPage::compress(&create_content(index, version)));
        FetchedPage { index, version, content }
    };
    Frame::Pages(indexes.into_iter().map(create_page).collect())
}

/// Receives a sync to `lsn`, with the lease id `lsn`, in which `changed` pages were rewritten.
pub fn receive_sync(state: &mut ReplicaState, lsn: Lsn, changed: &[PageIndex]) -> SyncAttempt {
    let (_, mut attempt) = state.start_sync(lsn, 0, &[]);
    let frames = [
        Frame::Snapshot(create_snapshot(lsn)),
        Frame::Revalidated { changed: changed.iter().copied().collect() },
        create_pages_frame(changed.iter().copied(), lsn),
    ];
    for frame in frames {
        state.apply_sync_frame(&mut attempt, frame).unwrap();
    }
    attempt
}

pub fn run_sync(state: &mut ReplicaState, lsn: Lsn, changed: &[PageIndex]) {
    let attempt = receive_sync(state, lsn, changed);
    state.finish_sync(attempt).unwrap();
}

pub fn read_page(state: &mut ReplicaState, index: PageIndex, lsn: Lsn) -> Option<Vec<u8>> {
    let mut page = vec![0; PAGE_BYTES];
    state.get_cache().read_page(index, lsn, &mut page).then_some(page)
}

pub fn create_id(number: u8) -> TransactionId {
    TransactionId([number; 16])
}

/// Creates a recorded `checked` entry that writes the row `row_hash`.
pub fn create_entry(number: u8, row_hash: u64) -> OutboxEntry {
    let reference = WriteRef { id: create_id(number), created_lsn: Some(1), is_supplied: false };
    let mut script = Script { statements: vec![Statement::new("UPDATE t")], ..Script::default() };
    script.write_set.row_hashes.push(row_hash);
    let entry = OutboxEntry::new(reference, Digest([number; 16]), WriteMode::Checked);
    OutboxEntry { script: Some(Arc::new(script)), is_recorded: true, ..entry }
}

pub fn list_ids(state: &ReplicaState) -> Vec<TransactionId> {
    state.get_entries().iter().map(OutboxEntry::get_id).collect()
}
