//! A shard with three replicas in this process, and a writer that chains commits on it.

use std::{collections::BTreeSet, path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use futures::TryStreamExt;
use lazypage_consensus::{
    Disk, FileDisk, GroupOptions, Host, HostConfig,
    testing::{MemoryDisk, MemoryNetwork},
};
use lazypage_core::{
    ContentDigest, Digest, Outcome, OutcomeRecord, PageSize, SnapshotId, TransactionId, VolumeId,
    wire::Chunk,
};
use lazypage_layers::{CacheOptions, LayerStore};
use lazypage_shard::{PageChange, Pending, Shard, ShardConfig, WriteProposal};
use object_store::{ObjectStore, memory::InMemory};
use tokio::time::sleep;

use crate::trace::PageBatch;

pub const REPLICA_COUNT: u64 = 3;

pub fn convert_to_megabytes(byte_count: u64) -> f64 {
    byte_count as f64 / 1e6
}

pub struct Cluster {
    /// The leader, which is node 1.
    pub shard: Shard,
    pub layer_store: LayerStore,
    pub objects: Arc<InMemory>,
    replicas: Vec<(Host, Shard)>,
    network: MemoryNetwork,
}

impl Cluster {
    /// Starts the replicas, with logs in `log_directory` or else in memory.
    pub async fn start(
        config: ShardConfig,
        cache: CacheOptions,
        objects: Arc<InMemory>,
        log_directory: Option<&Path>,
    ) -> Result<Self> {
        let (network, node_ids) = (MemoryNetwork::new(0), BTreeSet::from_iter(1..=REPLICA_COUNT));
        // Followers serve no reads here, so all replicas share one cache.
        let layer_store = LayerStore::open(objects.clone(), cache)?;
        let mut replicas = Vec::new();
        for &node_id in &node_ids {
            let disk: Arc<dyn Disk> = match log_directory {
                Some(directory) => Arc::new(FileDisk::open(directory.join(node_id.to_string()))?),
                None => MemoryDisk::new(0).open_handle(),
            };
            let endpoint = network.create_endpoint(node_id);
            let host = Host::open(node_id, HostConfig::default(), disk, endpoint).await?;
            network.attach_host(host.clone());
            host.bootstrap_group(0, node_ids.clone()).await?;
            let options = GroupOptions { seed_nodes: node_ids.clone() };
            let shard = Shard::open(
                &host,
                0,
                options,
                objects.clone(),
                layer_store.clone(),
                config.clone(),
            )?;
            replicas.push((host, shard));
        }
        let shard = replicas[0].1.clone();
        while !shard.get_status().is_serving {
            sleep(Duration::from_millis(10)).await;
        }
        Ok(Self { shard, layer_store, objects, replicas, network })
    }

    pub async fn stop_replicas(self) {
        for (host, shard) in self.replicas {
            shard.stop_background_tasks();
            self.network.detach_host(host.get_node_id());
            host.shutdown().await;
        }
    }

    /// Returns the size of all objects, checkpoints included.
    pub async fn count_object_bytes(&self) -> Result<u64> {
        let add_size = async |sum, meta: object_store::ObjectMeta| Ok(sum + meta.size);
        Ok(self.objects.list(None).try_fold(0, add_size).await?)
    }

    /// Waits until background work has done nothing for 20 seconds.
    pub async fn wait_until_idle(&self) {
        let mut previous = None;
        loop {
            let current =
                (self.shard.get_statistics(), self.layer_store.get_statistics().put_bytes);
            if previous.replace(current.clone()) == Some(current) {
                return;
            }
            sleep(Duration::from_secs(20)).await;
        }
    }

    /// Returns the counters that [`WorkCounters::print_since`] compares.
    pub fn get_work_counters(&self) -> WorkCounters {
        let (shard, storage) = (self.shard.get_statistics(), self.layer_store.get_statistics());
        WorkCounters([
            shard.flushed_bytes,
            shard.compacted_bytes,
            shard.checkpoint_bytes,
            storage.put_requests + shard.checkpoint_count,
            storage.get_requests,
            shard.deleted_object_count,
            shard.list_count,
        ])
    }
}

/// Bytes written and requests made by background work.
pub struct WorkCounters([u64; 7]);

impl WorkCounters {
    /// Prints the work since `start`, during which the commits held `page_bytes` compressed.
    pub fn print_since(&self, start: &Self, commit_count: u64, page_bytes: u64) {
        let [flushed, compacted, checkpointed, puts, gets, deletes, lists] =
            std::array::from_fn(|index| {
                (self.0[index] - start.0[index]) as f64 / commit_count as f64
            });
        let (written, page_bytes) = (flushed + compacted + checkpointed, page_bytes / commit_count);
        println!(
            "bytes per commit: {page_bytes} of compressed pages, {flushed:.0} flushed, \
             {compacted:.0} compacted, {checkpointed:.0} in checkpoints\n\
             write amplification: {:.2} of compressed pages, {:.2} of flushed bytes",
            written / page_bytes as f64,
            written / flushed,
        );
        let [puts, gets, deletes, lists] = [puts, gets, deletes, lists].map(|count| count * 1000.0);
        println!(
            "requests per 1,000 commits: {puts:.2} PUT, {gets:.2} GET, {deletes:.2} DELETE, \
             {lists:.2} LIST"
        );
    }
}

/// Chains commits on the uncommitted head of one volume, as the node's sequencer does.
pub struct VolumeWriter {
    pub id: VolumeId,
    pub head: SnapshotId,
}

impl VolumeWriter {
    pub async fn create_volume(shard: &Shard, number: u64) -> Result<Self> {
        let id = VolumeId(Digest::hash_bytes(&number.to_le_bytes()).0);
        shard.create_volume(&format!("customer-{number}"), id, PageSize::default(), false).await?;
        Ok(Self { id, head: SnapshotId::create_initial(id) })
    }

    /// Commits `chunks` as one staged commit.
    pub async fn import_chunks(
        &mut self,
        shard: &Shard,
        chunks: impl Iterator<Item = Result<PageBatch>>,
    ) -> Result<()> {
        let (transaction_id, base_lsn) = (TransactionId::default(), self.head.lsn);
        let (mut page_count, mut content, mut index) = (0, ContentDigest::default(), 0);
        for batch in chunks {
            let batch = batch?;
            page_count = batch.page_count;
            content.add_digest(batch.content);
            let chunk = Chunk { transaction_id, base_lsn, index, pages: batch.pages };
            shard.stage_chunk(self.id, chunk).await?;
            index += 1;
        }
        let staged = Some(shard.seal_chunks(self.id, transaction_id, base_lsn, index).await?);
        let change = PageChange { page_count, content, staged, ..PageChange::default() };
        Ok(self.propose_change(shard, change)?.await?)
    }

    pub fn propose_commit(&mut self, shard: &Shard, batch: PageBatch) -> Result<Pending<()>> {
        let PageBatch { page_count, content, pages } = batch;
        self.propose_change(
            shard,
            PageChange { page_count, content, pages, ..PageChange::default() },
        )
    }

    pub fn propose_change(&mut self, shard: &Shard, change: PageChange) -> Result<Pending<()>> {
        let (base, transaction_id) = (self.head, TransactionId(rand::random()));
        self.head = base.derive_next(transaction_id, change.page_count, change.content);
        let record = OutcomeRecord {
            transaction_id,
            digest: Digest(rand::random()),
            device: format!("tablet-{}", base.lsn % 300),
            time_ms: 1_800_000_000_000 + base.lsn,
            lsn: self.head.lsn,
            outcome: Outcome::Committed { snapshot: self.head, rows: Default::default() },
            keys: Default::default(),
        };
        Ok(shard.propose_write(WriteProposal {
            user_version: None,
            term: shard.get_status().term,
            volume_id: self.id,
            base,
            base_outcome_count: base.lsn,
            record,
            change: Some(change),
            catalog_changes: Vec::new(),
            is_undated: false,
        })?)
    }
}
