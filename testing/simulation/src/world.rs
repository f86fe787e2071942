//! The simulated cluster: its nodes, disks, networks and object storage, and the counters of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lazypage_consensus::testing::{DiskImage, MemoryDisk, MemoryMarkerStore, MemoryNetwork};
use lazypage_consensus::{
    GroupId, MIN_VOTER_COUNT, Membership, NodeId, RecoveryBlocker, SyncRecord,
    get_first_term_of_era,
};
use lazypage_core::{Result, bail};
use lazypage_layers::CompactionPolicy;
use lazypage_placement::{Directory, METADATA_GROUP_ID, NodeAddress, PlacementConfig};
use lazypage_shard::testing::FaultyStore;
use lazypage_shard::{Shard, ShardConfig, WallClock};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{random, random_range};
use tokio::time::{Instant, sleep};

use crate::clock::START_UNIX_TIME;
use crate::device::{leases::LeaseLog, network::NetworkConditions};
use crate::faults::monitor_voter_zones;
use crate::node::Node;

/// The counter that identifies a run's history.
pub const HISTORY_HASH: &str = "history_hash";
/// How long the cluster may take to become available after the faults end.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

type MachineSnapshot = (DiskImage, Option<SyncRecord>);

pub struct World {
    /// Holds the token key and the history.
    pub directory: PathBuf,
    pub device_conditions: Mutex<NetworkConditions>,
    pub lease_log: Mutex<LeaseLog>,
    pub network: MemoryNetwork,
    pub marker_store: Arc<MemoryMarkerStore>,
    pub disks: BTreeMap<NodeId, MemoryDisk>,
    pub storage: FaultyStore,
    /// Whether the nodes claim the storage and announce their starts, as real ones do.
    pub has_ownership: bool,
    /// Whether the leaders offload every prefetch to a follower.
    pub forces_offload: bool,
    /// If present, node N is in zone N % `zone_count`.
    pub zone_count: Option<u64>,
    /// Each node draws the base-2 logarithm of its cache size in bytes from this range.
    pub cache_size_exponents: Range<u32>,
    pub founding_nodes: Vec<NodeAddress>,
    pub shard_config: ShardConfig,
    pub placement_config: PlacementConfig,
    start_time: Instant,
    nodes: Mutex<BTreeMap<NodeId, Arc<Node>>>,
    /// The stored topology of each stopped node whose disk is intact.
    directories: Mutex<BTreeMap<NodeId, Arc<Directory>>>,
    failing_disks: Mutex<BTreeSet<NodeId>>,
    /// The disk and the sync record of each machine, at each time when only its process had stopped.
    machine_snapshots: Mutex<BTreeMap<NodeId, Vec<MachineSnapshot>>>,
    counters: Arc<Mutex<BTreeMap<&'static str, u64>>>,
}

fn build_address(id: NodeId, zone_count: Option<u64>) -> NodeAddress {
    let zone = zone_count.map(|count| format!("zone{}", id % count));
    let name = format!("node{id}");
    NodeAddress { id, peer_address: name.clone(), device_address: name.clone(), name, zone }
}

/// Draws settings under which flushes, compactions, checkpoints and sweeps run all the time.
fn draw_shard_config(start_time: Instant) -> ShardConfig {
    let draw_duration = |max_ms| Duration::from_millis(random_range(100..max_ms));
    ShardConfig {
        shard_count: random_range(1..=2),
        snapshot_retention: draw_duration(3000),
        flush_bytes: random_range(200..5000),
        flush_interval: draw_duration(2000),
        idle_delay: draw_duration(800),
        checkpoint_log_bytes: random_range(2000..40_000),
        checkpoint_interval: draw_duration(5000),
        compaction: CompactionPolicy {
            min_merge_width: 2,
            max_layer_count: random_range(3..8),
            min_garbage_bytes: 0,
            ..Default::default()
        },
        wall_clock: WallClock(Arc::new(move || {
            (START_UNIX_TIME + start_time.elapsed()).as_millis() as u64
        })),
        ..Default::default()
    }
}

impl World {
    /// Starts a new cluster. `directory` has the token key.
    pub async fn start(
        directory: PathBuf,
        has_ownership: bool,
        has_zones: bool,
        forces_offload: bool,
    ) -> Arc<Self> {
        let zone_count = has_zones.then(|| random_range(3..=4));
        Self { has_ownership, forces_offload, ..Self::new(directory, zone_count) }
            .bootstrap_nodes()
            .await
    }

    /// Starts a new cluster whose caches hold all pages, so that no page miss repeats a script.
    pub async fn start_with_large_caches(directory: PathBuf) -> Arc<Self> {
        Self { cache_size_exponents: 26..27, ..Self::new(directory, None) }.bootstrap_nodes().await
    }

    /// Loses every node, and starts a new cluster on the same object storage.
    pub async fn start_successor(&self) -> Arc<Self> {
        self.crash_nodes(self.disks.keys().copied()).await;
        let successor = Self {
            has_ownership: true,
            storage: self.storage.clone(),
            shard_config: self.shard_config.clone(),
            counters: self.counters.clone(),
            ..Self::new(self.directory.clone(), self.zone_count)
        };
        successor.bootstrap_nodes().await
    }

    async fn bootstrap_nodes(self) -> Arc<Self> {
        let world = Arc::new(self);
        for &node_id in world.disks.keys() {
            world.launch_node(node_id, node_id <= world.founding_nodes.len() as NodeId).await;
        }
        tokio::spawn(world.clone().monitor_leaders());
        if world.zone_count.is_some() {
            tokio::spawn(monitor_voter_zones(world.clone()));
        }
        world
    }

    fn new(directory: PathBuf, zone_count: Option<u64>) -> Self {
        let node_counts = if zone_count.is_some() { 4..=7 } else { 3..=5 };
        let (start_time, node_count) = (Instant::now(), random_range(node_counts));
        let dead_node_timeout = Duration::from_secs(random_range(3..10));
        let demotion_timeout = Duration::from_millis(random_range(500..3000));
        Self {
            directory,
            device_conditions: Mutex::default(),
            lease_log: Mutex::default(),
            marker_store: Arc::default(),
            network: MemoryNetwork::new(random()),
            disks: (1..=node_count).map(|id| (id, MemoryDisk::new(random()))).collect(),
            storage: FaultyStore::new(random()),
            has_ownership: false,
            forces_offload: false,
            zone_count,
            cache_size_exponents: 10..22,
            founding_nodes: (1..=3).map(|id| build_address(id, zone_count)).collect(),
            shard_config: draw_shard_config(start_time),
            placement_config: PlacementConfig {
                demotion_timeout,
                dead_node_timeout,
                ..Default::default()
            },
            start_time,
            nodes: Mutex::default(),
            directories: Mutex::default(),
            failing_disks: Mutex::default(),
            machine_snapshots: Mutex::default(),
            counters: Arc::default(),
        }
    }

    fn add_to_counter(&self, name: &'static str, amount: u64) {
        *self.counters.lock().entry(name).or_default() += amount;
    }

    pub fn count_event(&self, name: &'static str) {
        self.add_to_counter(name, 1);
    }

    pub fn get_counters(&self) -> BTreeMap<&'static str, u64> {
        let mut counters = self.counters.lock().clone();
        counters.insert("resumptions", self.marker_store.count_resumptions() as u64);
        counters
    }

    /// Counts `count` events, and adds `value` and the time to the history hash.
    pub fn record_history(&self, name: &'static str, count: u64, value: u64) {
        self.add_to_counter(name, count);
        let mut counters = self.counters.lock();
        let (hash, mut hasher) = (counters.entry(HISTORY_HASH).or_default(), DefaultHasher::new());
        (*hash, name, value, self.start_time.elapsed()).hash(&mut hasher);
        *hash = hasher.finish();
    }

    pub fn get_node(&self, node_id: NodeId) -> Option<Arc<Node>> {
        self.nodes.lock().get(&node_id).cloned()
    }

    pub fn choose_node_id(&self) -> NodeId {
        random_range(1..=self.disks.len() as NodeId)
    }

    pub fn list_replicas(&self, shard_id: GroupId) -> Vec<(Arc<Node>, Shard)> {
        let nodes = self.nodes.lock();
        nodes.values().filter_map(|node| Some((node.clone(), node.get_shard(shard_id)?))).collect()
    }

    pub fn choose_group(&self) -> GroupId {
        let shard_id = random_range(0..self.shard_config.shard_count);
        if rand::random_bool(0.8) { shard_id } else { METADATA_GROUP_ID }
    }

    /// Returns the membership as each replica of `group_id` knows it.
    pub fn list_memberships(&self, group_id: GroupId) -> BTreeMap<NodeId, Membership> {
        let nodes = self.nodes.lock();
        let memberships = nodes.iter().filter_map(|(node_id, node)| {
            Some((*node_id, node.placement.get_replica_status(group_id)?.membership))
        });
        memberships.filter(|(_, membership)| !membership.voters.is_empty()).collect()
    }

    /// Returns whether every node but `excluded` runs, knows the newest topology and has recovered.
    pub fn is_recovered_except(&self, excluded: Option<NodeId>) -> bool {
        let nodes = self.nodes.lock();
        let get_version = |node: &Arc<Node>| node.directory.get_topology().version;
        let list_groups = |node: &Arc<Node>| {
            let (topology, node_id) = (node.directory.get_topology(), node.host.get_node_id());
            let groups = topology.groups.iter().map(|(id, it)| (*id, it.has_host(node_id)));
            groups.collect::<Vec<_>>()
        };
        let Some(newest) = nodes.values().max_by_key(|node| get_version(node)) else {
            return false;
        };
        let newest = newest.directory.get_topology();
        self.disks.keys().filter(|id| Some(**id) != excluded).all(|id| {
            let expected = newest.groups.iter().map(|(group_id, it)| (*group_id, it.has_host(*id)));
            nodes.get(id).is_some_and(|it| it.placement.is_ready() && expected.eq(list_groups(it)))
        })
    }

    async fn launch_node(self: &Arc<Self>, node_id: NodeId, is_bootstrap: bool) {
        tracing::info!(node_id, "starting a node");
        self.failing_disks.lock().remove(&node_id);
        self.disks[&node_id].set_failing(false);
        // After a force, any node may be the only one that knows the cluster.
        let addresses = match self.has_ownership {
            true => self.disks.keys().map(|id| build_address(*id, self.zone_count)).collect(),
            false => {
                [&self.founding_nodes[..], &[build_address(node_id, self.zone_count)]].concat()
            }
        };
        let directory = self.directories.lock().remove(&node_id);
        let directory = directory.unwrap_or_else(|| Directory::open(None, &addresses));
        let node = Arc::new(Node::start(self, node_id, directory, is_bootstrap).await);
        self.nodes.lock().insert(node_id, node.clone());
        let world = self.clone();
        tokio::spawn(async move {
            if let Some(error) = node.run_until_crash(node.run_until_failure()).await {
                let is_injected = world.failing_disks.lock().contains(&node_id);
                assert!(is_injected, "node {node_id} failed: {error}");
                world.crash_nodes([node_id]).await;
            }
        });
    }

    pub async fn start_node(self: &Arc<Self>, node_id: NodeId) {
        self.launch_node(node_id, false).await;
    }

    pub async fn start_stopped_nodes(self: &Arc<Self>) {
        for node_id in self.disks.keys().filter(|id| self.get_node(**id).is_none()) {
            self.start_node(*node_id).await;
        }
    }

    /// Stops all of `node_ids` at the same instant. Half of the time, their machines keep running.
    pub async fn crash_nodes(&self, node_ids: impl IntoIterator<Item = NodeId>) {
        let (mut hosts, is_power_loss) = (Vec::new(), rand::random_bool(0.5));
        for node_id in node_ids {
            let Some(node) = self.nodes.lock().remove(&node_id) else { continue };
            tracing::info!(node_id, is_power_loss, "crashing a node");
            self.count_event("crashes");
            for shard in (0..self.shard_config.shard_count).filter_map(|id| node.get_shard(id)) {
                let statistics = shard.get_statistics();
                self.add_to_counter("flushes", statistics.flush_count);
                self.add_to_counter("compactions", statistics.compaction_count);
                self.add_to_counter("checkpoints", statistics.checkpoint_count);
                self.add_to_counter("deleted_objects", statistics.deleted_object_count);
            }
            node.stop_services();
            let disk = &self.disks[&node_id];
            match is_power_loss {
                true => disk.cut_power(),
                false => {
                    disk.kill_process();
                    let snapshot = (disk.get_image(), disk.get_sync_record());
                    self.machine_snapshots.lock().entry(node_id).or_default().push(snapshot);
                }
            }
            self.directories.lock().insert(node_id, node.directory.clone());
            hosts.extend(self.network.detach_host(node_id));
        }
        futures::future::join_all(hosts.iter().map(|host| host.shutdown())).await;
    }

    /// Cuts the power of all machines at the same instant, so that none keeps its sync record.
    pub async fn cut_all_power(&self) {
        self.crash_nodes(self.disks.keys().copied()).await;
        self.disks.values().for_each(MemoryDisk::cut_power);
    }

    /// Replaces the disk of a stopped node, which also loses its stored topology.
    pub fn replace_disk(&self, node_id: NodeId, image: DiskImage) {
        self.disks[&node_id].set_image(image);
        self.directories.lock().remove(&node_id);
    }

    /// Restores the memory of a stopped node's machine from a recent snapshot, and returns that
    /// snapshot's disk.
    pub fn restore_machine_memory(&self, node_id: NodeId) -> Option<DiskImage> {
        let snapshots = self.machine_snapshots.lock();
        let recent = snapshots.get(&node_id)?.iter().rev().take(3);
        let (image, sync_record) = recent.choose(&mut rand::rng())?.clone();
        self.count_event("restored_machine_snapshots");
        self.disks[&node_id].set_sync_record(sync_record);
        Some(image)
    }

    /// Makes a running node's disk fail until the node restarts.
    pub fn fail_disk(&self, node_id: NodeId) {
        if self.get_node(node_id).is_some() {
            self.failing_disks.lock().insert(node_id);
            self.disks[&node_id].set_failing(true);
        }
    }

    /// Checks that no term of a shard has two leaders, and counts membership changes.
    async fn monitor_leaders(self: Arc<Self>) {
        let mut grown_eras = BTreeSet::new();
        let (mut leaders, mut voters) = (BTreeMap::new(), BTreeMap::new());
        loop {
            sleep(Duration::from_millis(25)).await;
            for shard_id in 0..self.shard_config.shard_count {
                for (node, shard) in self.list_replicas(shard_id) {
                    let status = shard.get_status();
                    if !status.is_serving {
                        continue;
                    }
                    let leader = leaders.entry((shard_id, status.term)).or_insert_with(|| {
                        self.count_event("leader_changes");
                        node.clone()
                    });
                    assert!(Arc::ptr_eq(leader, &node), "term {} has two leaders", status.term);
                    let current = status.membership.voters;
                    // A forced group has one voter until it first grows.
                    let era = (shard_id, get_first_term_of_era(status.term));
                    if current.len() >= MIN_VOTER_COUNT {
                        grown_eras.insert(era);
                    } else {
                        assert!(
                            era.1 > 0 && !grown_eras.contains(&era),
                            "the voters are {current:?}"
                        );
                    }
                    if !status.membership.is_joint
                        && let Some(previous) = voters.insert(shard_id, current.clone())
                        && previous != current
                    {
                        self.count_event("membership_changes");
                        if !previous.is_disjoint(&status.membership.learners) {
                            self.count_event("demotions");
                        }
                    }
                }
            }
        }
    }

    pub fn has_unreachable_bound(&self) -> bool {
        let nodes = self.nodes.lock();
        let mut reports = nodes.values().flat_map(|it| it.placement.list_local_replicas());
        reports.any(|(_, it)| {
            matches!(it.status.recovery_blocker, Some(RecoveryBlocker::UnreachableBound { .. }))
        })
    }

    pub fn get_leader(&self, shard_id: GroupId) -> Result<Shard> {
        let mut shards = self.list_replicas(shard_id).into_iter().map(|(_, shard)| shard);
        let Some(leader) = shards.find(|shard| shard.get_status().is_serving) else {
            bail!(Unavailable, "shard {shard_id} has no leader");
        };
        Ok(leader)
    }

    /// Fails unless every replica has recovered, none is moving, and every shard has a leader.
    pub fn check_recovery(&self) -> Result<()> {
        let is_settled = |node: &Arc<Node>| node.directory.get_topology().is_settled();
        if !self.is_recovered_except(None) || !self.nodes.lock().values().all(is_settled) {
            bail!(Unavailable, "a replica is recovering or moving");
        }
        (0..self.shard_config.shard_count).try_for_each(|id| self.get_leader(id).map(drop))
    }

    pub fn log_state(&self) {
        for (node_id, node) in &*self.nodes.lock() {
            let (topology, replicas) =
                (node.directory.get_topology(), node.placement.list_local_replicas());
            tracing::info!(node_id, topology.version, ?topology.groups, ?replicas, "final state");
        }
    }
}

pub async fn retry_operation<T>(operation: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        match operation().await {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(200)).await,
            result => return result,
        }
    }
}
