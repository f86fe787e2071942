//! Clients that call the shards directly, and check each reply against a model of the pages.
//!
//! They bypass the node, so they also propose on stale heads, and read from deposed leaders.

mod client;
mod model;

use std::sync::Arc;
use std::time::Duration;

use lazypage_consensus::GroupId;
use lazypage_core::{PageSize, Result, VolumeId};
use parking_lot::Mutex;
use rand::random;
use tokio::task::JoinSet;

use self::client::{Client, PAGE_BYTES};
use self::model::VolumeModel;
use crate::faults::FaultInjector;
use crate::run::recover_cluster;
use crate::world::{World, retry_operation};

struct Volume {
    shard_id: GroupId,
    id: VolumeId,
    model: Mutex<VolumeModel>,
}

pub struct PageWorkload {
    world: Arc<World>,
    clients: Vec<(GroupId, Arc<Client>)>,
    client_tasks: JoinSet<()>,
}

async fn create_volume(world: &World, shard_id: GroupId, id: VolumeId) -> Result<Arc<Volume>> {
    let shard = world.get_leader(shard_id)?;
    shard.create_volume(&id.to_string(), id, PageSize::new(PAGE_BYTES as u32)?, false).await?;
    let model = Mutex::new(VolumeModel::new(shard.get_head(id)?.snapshot.id));
    Ok(Arc::new(Volume { shard_id, id, model }))
}

impl PageWorkload {
    pub async fn start(world: Arc<World>) -> Self {
        let (mut clients, mut client_tasks) = (Vec::new(), JoinSet::new());
        for volume_index in 0..2 {
            let (shard_id, id) =
                (volume_index % world.shard_config.shard_count, VolumeId(random()));
            let volume = retry_operation(async || create_volume(&world, shard_id, id).await).await;
            let volume = volume.expect("a new cluster is available");
            let create_client = |name| Arc::new(Client::new(world.clone(), volume.clone(), name));
            // The slowest client keeps old snapshots leased through many compactions.
            for max_think_ms in [150, 400, 6000] {
                let client = create_client(format!("device{max_think_ms}"));
                client_tasks
                    .spawn(client.clone().run_operations(Duration::from_millis(max_think_ms)));
                clients.push((shard_id, client));
            }
            client_tasks.spawn(create_client("prober".into()).probe_deposed_leaders());
        }
        Self { world, clients, client_tasks }
    }

    pub async fn stop_clients(&mut self) {
        self.client_tasks.shutdown().await;
    }

    /// See [`recover_cluster`]. The clients have stopped.
    pub async fn recover_cluster(&self, injector: FaultInjector) -> bool {
        recover_cluster(&self.world, injector, async || {}, async || self.check_final_state().await)
            .await
    }

    /// After a force or a rebuild, reads the successor of each volume. It must be a committed
    /// snapshot, and the last one unless `allows_loss`.
    pub async fn check_successors(&self, world: &World, allows_loss: bool) -> Result<()> {
        for (shard_id, client) in &self.clients {
            client.check_successor(&world.get_leader(*shard_id)?, allows_loss).await?;
        }
        Ok(())
    }

    /// Purges one volume, and returns the value of each page of its head.
    pub async fn purge_volume(&mut self) -> Vec<u64> {
        let volume = self.clients[0].1.volume.clone();
        self.clients.retain(|(_, client)| client.volume.id != volume.id);
        let purge = async || self.world.get_leader(volume.shard_id)?.purge_volume(volume.id).await;
        retry_operation(purge).await.expect("the shard is available");
        let model = volume.model.lock();
        model.get_proposal(model.get_head()).image.clone()
    }

    /// Reads the head, every lease and every outcome record from every replica.
    pub async fn check_final_state(&self) -> Result<()> {
        self.check_shards(|_| true, true).await
    }

    /// Like [`Self::check_final_state`], for the shards that serve although another group has halted.
    pub async fn check_serving_shards(&self) {
        let is_serving = |shard_id| {
            let mut replicas = self.world.list_replicas(shard_id).into_iter();
            self.world.get_leader(shard_id).is_ok()
                && replicas.all(|(_, it)| it.get_status().recovery_blocker.is_none())
        };
        let result = retry_operation(async || self.check_shards(is_serving, false).await).await;
        result.expect("a shard with a leader is readable");
    }

    /// A replica that has left its group is removed only while the metadata group serves.
    async fn check_shards(
        &self,
        is_included: impl Fn(GroupId) -> bool,
        reads_former_members: bool,
    ) -> Result<()> {
        for (shard_id, client) in self.clients.iter().filter(|(id, _)| is_included(*id)) {
            let leader = self.world.get_leader(*shard_id)?;
            client.read_leased_snapshots(&leader).await?;
            client.sync_head(&leader, true).await?;
            client.check_outcomes(&leader).await?;
            let membership = leader.get_status().membership;
            let members = &membership.voters | &membership.learners;
            for (node, shard) in self.world.list_replicas(*shard_id) {
                let result = client.read_leased_snapshots(&shard).await;
                if reads_former_members || members.contains(&node.host.get_node_id()) {
                    result?;
                }
            }
        }
        Ok(())
    }
}
