//! Connects the node to the placement service: its local replicas, and where the others are.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, LazyLock},
    time::Duration,
};

use futures::future::BoxFuture;
use lazypage_consensus::{BoxError, GroupHandle, GroupId, GroupOptions, GroupStatus, Host, NodeId};
use lazypage_core::{Error, Result, TransactionId, error};
use lazypage_layers::LayerStore;
use lazypage_placement::{
    Change, Directory, LostNodes, NodeAddress, Placement, RequestCpuTimes, ShardHost,
};
use lazypage_shard::{Shard, ShardConfig};
use object_store::ObjectStore;
use parking_lot::{Mutex, RwLock};
use serde_json::{Value, json};
use tokio::time::Instant;

mod membership_markers;
mod peer_network;
mod processor_time;

pub use membership_markers::MembershipMarkers;
pub use peer_network::{PeerNetwork, create_guarded_handler, create_peer_handler};
pub use processor_time::read_busy_time;

/// The interval between queries for a shard's leader, and their timeout.
const LEADER_QUERY_INTERVAL: Duration = Duration::from_millis(100);

/// The shard replicas on this node.
pub struct LocalShards {
    pub host: Host,
    pub object_store: Arc<dyn ObjectStore>,
    pub layer_store: LayerStore,
    pub config: ShardConfig,
    pub shards: RwLock<HashMap<GroupId, Shard>>,
    pub read_busy_time: fn() -> Duration,
}

impl ShardHost for LocalShards {
    fn start_shard(
        &self,
        shard_id: GroupId,
        options: GroupOptions,
    ) -> Result<GroupHandle, BoxError> {
        let (object_store, layer_store) = (self.object_store.clone(), self.layer_store.clone());
        let config = self.config.clone();
        let shard = Shard::open(&self.host, shard_id, options, object_store, layer_store, config)?;
        let handle = shard.get_group().get_handle();
        self.shards.write().insert(shard_id, shard);
        Ok(handle)
    }

    fn stop_shard(&self, shard_id: GroupId) {
        if let Some(shard) = self.shards.write().remove(&shard_id) {
            shard.stop_background_tasks();
        }
    }

    fn read_busy_time(&self) -> Duration {
        (self.read_busy_time)()
    }

    fn read_request_cpu_times(&self) -> RequestCpuTimes {
        static PROCESSOR_COUNT: LazyLock<u32> =
            LazyLock::new(|| std::thread::available_parallelism().map_or(1, |it| it.get() as u32));
        let by_shard = self.shards.read().iter().map(|(id, it)| (*id, it.get_cpu_time())).collect();
        let withheld_time = processor_time::read_withheld_time();
        RequestCpuTimes { by_shard, withheld_time, processor_count: *PROCESSOR_COUNT }
    }

    fn probe_put(&self) -> BoxFuture<'_, bool> {
        Box::pin(async {
            let Some(ownership) = &self.config.ownership else { return false };
            ownership.probe_put().await.is_ok()
        })
    }
}

/// The last known leader of a shard that has no local replica.
#[derive(Default)]
pub struct LeaderHint {
    node_id: Option<NodeId>,
    query_time: Option<Instant>,
}

/// The revocations that this node has found in object storage, until the topology has them.
pub struct ListedRevocations {
    /// That of the topology before the listing.
    pub era: u64,
    /// Each device with the sequence of its record.
    pub devices: BTreeMap<String, u64>,
}

/// What this node knows of the cluster.
pub struct Topology {
    pub directory: Arc<Directory>,
    pub placement: Placement,
    pub local: Arc<LocalShards>,
    pub leader_hints: Arc<Mutex<HashMap<GroupId, LeaderHint>>>,
    pub listed_revocations: RwLock<Option<ListedRevocations>>,
    /// Held during an import of the stored revocations.
    pub import_lock: tokio::sync::Mutex<()>,
}

impl Topology {
    /// Returns the number of shards in the cluster.
    pub fn get_shard_count(&self) -> u32 {
        self.local.config.shard_count
    }

    /// Returns the local replica of a shard.
    pub fn get_shard(&self, shard_id: GroupId) -> Option<Shard> {
        self.local.shards.read().get(&shard_id).cloned()
    }

    /// Returns all local replicas.
    pub fn list_shards(&self) -> Vec<Shard> {
        self.local.shards.read().values().cloned().collect()
    }

    /// Returns the status of the local replica, if the leader keeps it informed.
    fn get_member_status(&self, shard_id: GroupId) -> Option<GroupStatus> {
        let topology = self.directory.get_topology();
        let is_leaving = (topology.groups.get(&shard_id)).is_some_and(|assignment| {
            !assignment.replicas.contains(&self.local.host.get_node_id())
        });
        Some(self.get_shard(shard_id)?.get_status()).filter(|it| it.is_recovered && !is_leaving)
    }

    /// Returns the leader that the local replica follows, or else the last one seen.
    pub fn find_leader(&self, shard_id: GroupId) -> Option<NodeId> {
        match self.get_member_status(shard_id) {
            Some(status) => status.leader,
            None => self.leader_hints.lock().get(&shard_id)?.node_id,
        }
    }

    /// Lists the nodes that may lead a shard, the most likely first.
    pub fn list_leader_candidates(&self, shard_id: GroupId) -> Vec<NodeAddress> {
        let topology = self.directory.get_topology();
        let mut node_ids = match (self.get_member_status(shard_id), topology.groups.get(&shard_id))
        {
            (Some(status), _) => status.leader.into_iter().collect(),
            (_, Some(assignment)) => assignment.list_hosts(),
            (_, None) => self.directory.list_nodes(),
        };
        if node_ids.len() > 1 {
            let hint = self.find_leader(shard_id);
            node_ids.sort_by_key(|node_id| Some(*node_id) != hint);
        }
        node_ids.into_iter().filter_map(|node_id| self.directory.get_address(node_id)).collect()
    }

    /// Returns the node that leads a shard while `leader_id` is down.
    pub fn find_standby(&self, shard_id: GroupId, leader_id: NodeId) -> Option<NodeAddress> {
        self.directory.get_address(self.directory.get_topology().find_standby(shard_id, leader_id)?)
    }

    /// Notes that `node_id` served a request of the shard.
    pub fn record_leader(&self, shard_id: GroupId, node_id: NodeId) {
        self.leader_hints.lock().entry(shard_id).or_default().node_id = Some(node_id);
    }

    /// Asks a shard's replicas for their leader in the background, unless there is a local one or
    /// they were just asked. A machine that lost power refuses nothing, so only they can tell.
    pub fn refresh_leader_hint(&self, shard_id: GroupId) {
        if self.get_member_status(shard_id).is_some() {
            return;
        }
        let mut hints = self.leader_hints.lock();
        let query_time = &mut hints.entry(shard_id).or_default().query_time;
        if query_time.is_some_and(|time| time.elapsed() < LEADER_QUERY_INTERVAL) {
            return;
        }
        *query_time = Some(Instant::now());
        let (placement, hints) = (self.placement.clone(), self.leader_hints.clone());
        tokio::spawn(async move {
            if let Some(leader) = placement.query_leader(shard_id, LEADER_QUERY_INTERVAL).await {
                hints.lock().entry(shard_id).or_default().node_id = Some(leader);
            }
        });
    }

    /// Returns whether the tokens of `device` are refused.
    pub fn is_device_revoked(&self, device: &str) -> bool {
        let is_listed = |listed: &ListedRevocations| {
            listed.devices.get(device).is_some_and(|sequence| {
                !self.directory.get_topology().revocations.is_restored_after(device, *sequence)
            })
        };
        // A listed device is forgotten only once the topology has it, so this order misses none.
        self.listed_revocations.read().as_ref().is_some_and(is_listed)
            || self.directory.is_device_revoked(device)
    }

    /// Returns whether [`Self::is_device_revoked`] covers the revocations in object storage.
    pub fn knows_revocations(&self) -> bool {
        let topology = self.directory.get_topology();
        topology.revocations.is_imported
            || self.local.config.ownership.is_none()
            || self
                .listed_revocations
                .read()
                .as_ref()
                .is_some_and(|it| it.era == topology.get_era())
    }

    /// Commits the revocation of `device`. Other nodes learn it with their next heartbeat.
    pub async fn revoke_device(&self, id: TransactionId, device: &str) -> Result<()> {
        let change = Change::RevokeDevice(device.to_owned());
        self.submit_change(id, change).await
    }

    /// Carries out the [`Change`] or the [`LostNodes`] in `json`.
    pub async fn change_topology(&self, id: TransactionId, json: &str) -> Result<()> {
        if let Ok(LostNodes { lost_node_names }) = serde_json::from_str(json) {
            return self.recover_without_nodes(&lost_node_names).await;
        }
        let change = serde_json::from_str(json)
            .map_err(|error| error!(InvalidArgument, "invalid topology change: {error}"))?;
        self.submit_change(id, change).await
    }

    async fn recover_without_nodes(&self, names: &[String]) -> Result<()> {
        let find_node = |name: &String| {
            let node_ids = self.directory.list_nodes().into_iter();
            (node_ids.filter_map(|id| self.directory.get_address(id)))
                .find_map(|address| (address.name == *name).then_some(address.id))
                .ok_or_else(|| error!(InvalidArgument, "no node is named {name:?}"))
        };
        let node_ids = names.iter().map(find_node).collect::<Result<_>>()?;
        tracing::warn!(?names, "an operator has declared nodes lost");
        self.placement.recover_without_nodes(node_ids).await.map_err(convert_placement_error)
    }

    async fn submit_change(&self, id: TransactionId, change: Change) -> Result<()> {
        let change_id = u128::from_le_bytes(id.0) as u64;
        self.placement.submit_change(change_id, change).await.map_err(convert_placement_error)
    }

    /// Returns the controller's view of the nodes and their replicas, as a JSON object.
    pub async fn describe_cluster(&self) -> Result<Value> {
        Ok(json!(self.placement.get_cluster_status().await.map_err(convert_placement_error)?))
    }
}

pub fn convert_placement_error(error: lazypage_placement::Error) -> Error {
    match error {
        lazypage_placement::Error::Refused(message) => error!(InvalidArgument, "{message}"),
        lazypage_placement::Error::Unavailable(message) => error!(Unavailable, "{message}"),
    }
}
