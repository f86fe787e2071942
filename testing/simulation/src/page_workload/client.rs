//! Clients that write, sync and read on any replica, and check each reply against the model.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lazypage_core::wire::{Chunk, VolumeRef, WriteRef};
use lazypage_core::{
    CompressedPage, ContentDigest, Digest, ErrorKind, LeaseId, Outcome, OutcomeRecord, PageIndex,
    Result, SnapshotId, TransactionId,
};
use lazypage_shard::{PageChange, Shard, SnapshotView, WriteProposal};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{random, random_bool, random_range};
use tokio::time::{sleep, timeout};

use super::Volume;
use super::model::{Image, Proposal};
use crate::world::World;

pub const PAGE_BYTES: usize = 512;
const MAX_PAGE_COUNT: usize = 16;
const MAX_LEASE_COUNT: usize = 2;

fn build_page(value: u64) -> Vec<u8> {
    value.to_le_bytes().repeat(PAGE_BYTES / 8)
}

/// Draws a change of `image`, and returns the new image with the pages to write.
fn draw_change(mut image: Image) -> (Image, PageChange) {
    if image.is_empty() || random_bool(0.15) {
        image.resize(random_range(1..=MAX_PAGE_COUNT), 0);
    }
    let writes: BTreeMap<_, u64> =
        (0..random_range(1..4)).map(|_| (random_range(0..image.len()), random())).collect();
    let (mut content, mut pages) = (ContentDigest::default(), Vec::new());
    for (index, value) in writes {
        image[index] = value;
        content.add_page(index as PageIndex, &build_page(value));
        pages.push((index as PageIndex, CompressedPage::compress(&build_page(value))));
    }
    let page_count = image.len() as u32;
    (image, PageChange { page_count, content, pages, ..PageChange::default() })
}

pub struct Client {
    world: Arc<World>,
    pub(super) volume: Arc<Volume>,
    name: String,
    /// Leases that the client has not asked to release, oldest first.
    leases: Mutex<Vec<(LeaseId, SnapshotId)>>,
}

impl Client {
    pub(super) fn new(world: Arc<World>, volume: Arc<Volume>, name: String) -> Self {
        Self { world, volume, name, leases: Mutex::default() }
    }

    /// Runs random operations, one at a time, until the task is aborted.
    pub async fn run_operations(self: Arc<Self>, max_think_time: Duration) {
        loop {
            sleep(random_range(Duration::from_millis(1)..max_think_time)).await;
            let kind = random_range(0..10);
            let mut replicas = self.world.list_replicas(self.volume.shard_id);
            if kind < 8 && random_bool(0.9) {
                replicas.retain(|(_, shard)| shard.get_status().is_serving);
            }
            let Some((node, shard)) = replicas.choose(&mut rand::rng()).cloned() else { continue };
            let operation = async {
                match kind {
                    0..4 => self.write_pages(&shard).await,
                    4..6 => self.sync_head(&shard, false).await.map(drop),
                    6..8 => self.sync_head(&shard, true).await.map(drop),
                    _ => self.read_leased_snapshots(&shard).await,
                }
            };
            let result = timeout(Duration::from_secs(3), node.run_until_crash(operation)).await;
            if !matches!(result, Ok(Some(Ok(())))) {
                self.world.count_event("failed_operations");
            }
        }
    }

    /// Whenever two replicas both serve as the leader, commits on the newer one, and then syncs on
    /// the other. Random operations rarely fall into that period in this order.
    pub async fn probe_deposed_leaders(self: Arc<Self>) {
        loop {
            sleep(Duration::from_millis(10)).await;
            let mut leaders = self.world.list_replicas(self.volume.shard_id);
            leaders.retain(|(_, shard)| shard.get_status().is_serving);
            leaders.sort_by_key(|(_, shard)| shard.get_status().term);
            let [(old_node, old_shard), .., (new_node, new_shard)] = &leaders[..] else { continue };
            let probe = async {
                new_node.run_until_crash(self.write_pages(new_shard)).await?.ok()?;
                self.world.count_event("syncs_on_deposed_leaders");
                old_node.run_until_crash(self.sync_head(old_shard, false)).await
            };
            let _ = timeout(Duration::from_secs(1), probe).await;
        }
    }

    /// Proposes a chain of commits on the replica's head, which may be stale.
    async fn write_pages(&self, shard: &Shard) -> Result<()> {
        let (volume_id, term) = (self.volume.id, shard.get_status().term);
        let head = shard.get_head(volume_id)?;
        let mut base = head.snapshot.id;
        self.volume.model.lock().observe_snapshot(base);
        let mut pending_writes = Vec::new();
        for offset in 0..random_range(1..=3) {
            let transaction_id = TransactionId(random());
            let base_image = self.volume.model.lock().get_proposal(base).image.clone();
            let (image, mut change) = draw_change(base_image);
            if offset == 0 && random_bool(0.1) {
                let pages = std::mem::take(&mut change.pages);
                let chunk = Chunk { transaction_id, base_lsn: base.lsn, index: 0, pages };
                shard.stage_chunk(volume_id, chunk).await?;
                change.staged =
                    Some(shard.seal_chunks(volume_id, transaction_id, base.lsn, 1).await?);
            }
            let id = base.derive_next(transaction_id, change.page_count, change.content);
            let parent = Some((base, transaction_id));
            self.volume.model.lock().add_proposal(Proposal { id, parent, image });
            let record = OutcomeRecord {
                transaction_id,
                digest: Digest::default(),
                device: self.name.clone(),
                time_ms: 0,
                lsn: id.lsn,
                outcome: Outcome::Committed { snapshot: id, rows: Default::default() },
                keys: Default::default(),
            };
            let (base_outcome_count, change) = (head.outcome_count + offset, Some(change));
            let proposal = WriteProposal {
                term,
                volume_id,
                base,
                base_outcome_count,
                user_version: None,
                record,
                change,
                catalog_changes: Vec::new(),
                is_undated: false,
            };
            pending_writes.push((id, shard.propose_write(proposal)?));
            base = id;
        }
        for (id, pending) in pending_writes {
            pending.await?;
            self.volume.model.lock().observe_snapshot(id);
            self.world.record_history("commits", 1, id.lsn);
        }
        Ok(())
    }

    /// Syncs by a lease or by a read barrier, and reads the result.
    pub async fn sync_head(&self, shard: &Shard, is_leased: bool) -> Result<SnapshotId> {
        let (volume_id, lease_id) = (self.volume.id, random());
        let known_lsn = self.volume.model.lock().get_head().lsn;
        let view = if is_leased {
            let released_count = self.leases.lock().len().saturating_sub(MAX_LEASE_COUNT - 1);
            let released = self.leases.lock().drain(..released_count).map(|(id, _)| id).collect();
            shard.take_lease(volume_id, &self.name, lease_id, released).await?
        } else {
            shard.read_barrier().await?;
            shard.open_head(volume_id).expect("P1: the volume exists")
        };
        let id = view.get_info().id;
        assert!(id.lsn >= known_lsn, "P1, P4: a sync returned LSN {} after {known_lsn}", id.lsn);
        self.volume.model.lock().observe_snapshot(id);
        self.leases.lock().extend(is_leased.then_some((lease_id, id)));
        self.world.record_history("syncs", 1, id.lsn);
        self.check_snapshot(&view, id).await.map(|()| id)
    }

    pub async fn read_leased_snapshots(&self, shard: &Shard) -> Result<()> {
        let leases = self.leases.lock().clone();
        for (_, id) in leases {
            let read = async {
                let view = shard.open_snapshot(self.volume.id, id.lsn).await?;
                self.check_snapshot(&view, id).await
            };
            read.await.inspect_err(|error| {
                let is_transient =
                    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded);
                assert!(is_transient, "P6: the leased LSN {} is unreadable: {error}", id.lsn);
            })?;
        }
        Ok(())
    }

    pub async fn check_successor(&self, shard: &Shard, allows_loss: bool) -> Result<()> {
        shard.read_barrier().await?;
        let reference = VolumeRef { name: self.volume.id.to_string(), id: None };
        let Ok(head) = shard.resolve_volume(&reference) else {
            assert!(allows_loss, "O12, O13: volume {} has no successor", reference.name);
            return Ok(());
        };
        assert_ne!(head.snapshot.volume_id, self.volume.id, "O12, O13: the id must change");
        let view = shard.open_head(head.snapshot.volume_id)?;
        let (id, known_lsn) = (view.get_info().id, self.volume.model.lock().get_head().lsn);
        assert!(allows_loss || id.lsn >= known_lsn, "O12, O13: LSN {known_lsn} is lost");
        if id.lsn == 0 {
            // The hash of an empty volume derives from its id.
            return Ok(());
        }
        self.volume.model.lock().observe_snapshot(id);
        self.world.count_event("checked_successors");
        self.check_snapshot(&view, id).await
    }

    /// Compares every page, and the summary since a random earlier snapshot, with the model.
    async fn check_snapshot(&self, view: &SnapshotView, id: SnapshotId) -> Result<()> {
        let since = random_range(id.lsn.saturating_sub(30)..=id.lsn);
        let (image, earlier_image) = {
            let model = self.volume.model.lock();
            let get_image = |id| model.get_proposal(id).image.clone();
            (get_image(id), get_image(model.get_committed(since)))
        };
        let info = view.get_info();
        assert_eq!((info.id, info.page_count as usize), (id, image.len()), "P3: wrong snapshot");
        let indexes: Vec<_> = (0..info.page_count).collect();
        let pages = view.read_pages(&indexes).await?;
        let raw_pages = view.read_raw_pages(&indexes).await?;
        let summary = view.summarize_changes(since).await?;
        for (index, value) in image.iter().enumerate() {
            let page = pages[index].page.decompress(info.page_size).expect("P3: a valid page");
            assert!(page == build_page(*value), "P3: page {index} at LSN {} is wrong", id.lsn);
            assert!(
                raw_pages[index].bytes == page,
                "P3: raw page {index} at LSN {} is wrong",
                id.lsn
            );
            let is_unchanged = earlier_image.get(index).unwrap_or(&0) == value;
            assert!(
                is_unchanged || summary.contains(index as u32),
                "P3: page {index} is not in the summary"
            );
        }
        self.world.record_history("snapshot_reads", 1, id.lsn);
        Ok(())
    }

    /// Checks that exactly the committed transactions have an outcome record. Writes must have ended.
    pub async fn check_outcomes(&self, shard: &Shard) -> Result<()> {
        let transactions = self.volume.model.lock().list_transactions();
        for (id, snapshot, is_committed) in transactions {
            let reference =
                WriteRef { id, created_lsn: Some(snapshot.lsn - 1), is_supplied: false };
            let record = shard.find_outcome(self.volume.id, reference).await?.record;
            let expected = is_committed.then_some(snapshot.lsn);
            assert_eq!(record.map(|record| record.lsn), expected, "P2: the outcome of {id}");
        }
        Ok(())
    }
}
