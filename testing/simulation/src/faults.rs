//! Draws faults and operators' changes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lazypage_consensus::NodeId;
use lazypage_consensus::testing::{DiskImage, LinkConditions, MemoryNetwork};
use lazypage_placement::Change;
use rand::seq::IteratorRandom;
use rand::{random_bool, random_range};
use tokio::time::sleep;

use crate::device::network::NetworkConditions;
use crate::world::World;

mod outages;
mod zones;

pub use zones::monitor_voter_zones;

const MAX_SYNC_DELAYS_MS: [u64; 4] = [1, 10, 40, 300];
/// Above the timeouts of an election, a demotion and a dead node.
const MAX_STALL_DURATION: Duration = Duration::from_secs(15);

fn choose_value<T>(values: impl IntoIterator<Item = T>) -> Option<T> {
    values.into_iter().choose(&mut rand::rng())
}

fn choose_duration<const N: usize>(milliseconds: [u64; N]) -> Duration {
    Duration::from_millis(milliseconds[random_range(0..N)])
}

/// When a disk may go bad. No model allows a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultModel {
    /// While all other nodes run and are recovered. The cluster must end up available.
    Sequential,
    /// While no other disk is bad, and often just after a restart. A group may halt only with an
    /// unreachable bound, which its replicas must report.
    OverlappingRestarts,
    /// At any time, but only by wiping. Groups may halt.
    OverlappingWipes,
    /// While no other disk is bad, also while a node is down for long, and often at a step of a
    /// demotion or a promotion. A group may halt only with an unreachable bound.
    LongOutages,
}

impl FaultModel {
    pub fn draw_model() -> Self {
        match random_range(0..100) {
            0..15 => Self::OverlappingWipes,
            15..40 => Self::OverlappingRestarts,
            40..70 => Self::LongOutages,
            _ => Self::Sequential,
        }
    }
}

pub struct FaultInjector {
    world: Arc<World>,
    pub model: FaultModel,
    /// The node whose disk last went bad, until every node has been seen to be recovered.
    damaged_node: Option<NodeId>,
    /// Whether the disk of `damaged_node` was wiped, which its node can detect.
    is_damage_visible: bool,
    /// Earlier images of each disk.
    backups: BTreeMap<NodeId, Vec<DiskImage>>,
    /// The node that the last partition cut off.
    isolated_node: Option<NodeId>,
    change_count: u64,
}

impl FaultInjector {
    pub fn new(world: Arc<World>, model: FaultModel) -> Self {
        let backups = world.disks.iter().map(|(id, disk)| (*id, vec![disk.get_image()])).collect();
        Self {
            world,
            model,
            damaged_node: None,
            is_damage_visible: false,
            backups,
            isolated_node: None,
            change_count: 0,
        }
    }

    /// Injects one fault, and lets some time pass.
    pub async fn inject_fault(&mut self) {
        let world = self.world.clone();
        let node_id = self.choose_node(None);
        self.damaged_node.take_if(|_| world.is_recovered_except(None));
        for stopped_id in world.disks.keys().filter(|id| world.get_node(**id).is_none()) {
            if random_bool(0.5) {
                world.start_node(*stopped_id).await;
            }
        }
        if world.zone_count.is_some() && random_bool(0.25) {
            return self.inject_zone_fault(node_id).await;
        }
        if self.model == FaultModel::LongOutages && random_bool(0.6) {
            return self.inject_outage(node_id).await;
        }
        match random_range(0..21) {
            0..3 => self.partition_network(node_id),
            3..7 => self.heal_network(),
            7..9 => world.crash_nodes([node_id]).await,
            9 => {
                world.count_event("power_losses");
                world.cut_all_power().await;
                world.start_stopped_nodes().await;
            }
            10..14 => self.damage_disk().await,
            14 => self.change_conditions(),
            15 => {
                world.count_event("disk_failures");
                world.fail_disk(node_id);
            }
            16 => self.back_up_disks(),
            17 => self.stall_disk(node_id).await,
            _ => self.change_membership(node_id),
        }
        sleep(random_range(Duration::ZERO..choose_duration([50, 1000, 3000, 3000]))).await;
    }

    /// Each fsync that starts during this call takes up to [`MAX_STALL_DURATION`].
    async fn stall_disk(&self, node_id: NodeId) {
        tracing::info!(node_id, "stalling a disk");
        self.world.count_event("stalled_disks");
        let disk = &self.world.disks[&node_id];
        disk.set_max_sync_delay(MAX_STALL_DURATION);
        sleep(choose_duration([200, 1000])).await;
        disk.set_max_sync_delay(choose_duration(MAX_SYNC_DELAYS_MS));
    }

    fn back_up_disks(&mut self) {
        for (node_id, images) in &mut self.backups {
            images.push(self.world.disks[node_id].get_image());
        }
    }

    /// Chooses a node, half of the time a shard's leader.
    fn choose_node(&self, excluded: Option<NodeId>) -> NodeId {
        let replicas = self.world.list_replicas(0).into_iter();
        let leaders = replicas.filter(|(_, shard)| shard.get_status().is_serving);
        let leader = choose_value(leaders.map(|(node, _)| node.host.get_node_id()));
        let others = self.world.disks.keys().copied().filter(|id| Some(*id) != excluded);
        let leader = leader.filter(|id| Some(*id) != excluded && random_bool(0.5));
        leader.or(choose_value(others)).expect("there are several nodes")
    }

    fn heal_network(&mut self) {
        tracing::info!("healing the network");
        self.world.network.unblock_links();
        self.isolated_node = None;
    }

    /// Cuts off `node_id`: completely, in one direction, or from some nodes.
    fn partition_network(&mut self, node_id: NodeId) {
        self.heal_network();
        self.isolated_node = Some(node_id);
        let kind = random_range(0..8);
        tracing::info!(node_id, kind, "partitioning the network");
        self.world.count_event("partitions");
        let block = if random_bool(0.5) {
            MemoryNetwork::block_link
        } else {
            MemoryNetwork::block_requests
        };
        for &other_id in self.world.disks.keys().filter(|_| kind != 0 || random_bool(0.5)) {
            if kind != 1 {
                block(&self.world.network, node_id, other_id);
            }
            if kind != 2 {
                block(&self.world.network, other_id, node_id);
            }
        }
    }

    /// Restarts a node with an empty, old or corrupt disk. Often the partition moves at the same
    /// moment, which leaves the node with a peer that lacks recent commits.
    async fn damage_disk(&mut self) {
        let world = self.world.clone();
        let node_id = self.choose_node(self.isolated_node);
        match self.model {
            FaultModel::Sequential if !world.is_recovered_except(Some(node_id)) => return,
            FaultModel::OverlappingRestarts | FaultModel::LongOutages
                if self.damaged_node.is_some() =>
            {
                return;
            }
            FaultModel::OverlappingRestarts => self.restart_other_nodes(node_id).await,
            _ => {}
        }
        self.restart_with_bad_disk(node_id).await;
        if random_bool(0.5) {
            self.partition_network(self.choose_node(Some(node_id)));
        }
    }

    async fn restart_with_bad_disk(&mut self, node_id: NodeId) {
        let world = self.world.clone();
        self.damaged_node = Some(node_id);
        world.crash_nodes([node_id]).await;
        let mut image = world.disks[&node_id].get_image();
        let kind = choose_value(["wipes", "rollbacks", "corruptions"]);
        let kind = kind.filter(|_| self.model != FaultModel::OverlappingWipes).unwrap_or("wipes");
        self.is_damage_visible = kind == "wipes";
        match kind {
            "wipes" => image.clear(),
            "rollbacks" if random_bool(0.3) => {
                image = world.restore_machine_memory(node_id).unwrap_or(image);
            }
            "rollbacks" => image = choose_value(&self.backups[&node_id]).cloned().unwrap_or(image),
            _ => {
                let bytes = image.values_mut().flatten();
                choose_value(bytes).into_iter().for_each(|byte| *byte ^= 1);
            }
        }
        tracing::info!(node_id, kind, "damaging a disk");
        world.count_event(kind);
        world.replace_disk(node_id, image);
        world.start_node(node_id).await;
    }

    /// Restarts one node other than `node_id`, or all nodes, and lets their recovery begin.
    async fn restart_other_nodes(&mut self, node_id: NodeId) {
        self.world.count_event("overlapping_restarts");
        match random_bool(0.3) {
            true => self.world.crash_nodes(self.world.disks.keys().copied()).await,
            false => self.world.crash_nodes([self.choose_node(Some(node_id))]).await,
        }
        sleep(random_range(Duration::ZERO..choose_duration([10, 500]))).await;
        self.heal_network();
        self.world.start_stopped_nodes().await;
        sleep(random_range(Duration::ZERO..choose_duration([100, 500]))).await;
    }

    pub fn change_conditions(&self) {
        let choose_probability = |high| choose_value([0.0, 0.0, 0.01, high]).unwrap_or_default();
        let link = LinkConditions {
            max_delay: choose_duration([0, 2, 10, 60]),
            loss_probability: choose_probability(0.05),
            duplication_probability: choose_probability(0.1),
        };
        let max_storage_delay = choose_duration([0, 10, 50, 400]);
        let storage_error_probability = choose_probability(0.3);
        tracing::info!(?link, ?max_storage_delay, storage_error_probability, "changing conditions");
        *self.world.device_conditions.lock() = NetworkConditions {
            max_delay: choose_duration([2, 20, 20, 200]),
            loss_probability: choose_probability(0.08),
            duplication_probability: choose_probability(0.5).max(0.05),
            resume_time: None,
        };
        self.world.network.set_conditions(link);
        self.world.storage.set_faults(storage_error_probability, max_storage_delay);
        for disk in self.world.disks.values() {
            disk.set_max_sync_delay(choose_duration(MAX_SYNC_DELAYS_MS));
        }
    }

    fn change_membership(&mut self, node_id: NodeId) {
        let Some(node) = self.world.get_node(self.choose_node(None)) else { return };
        let topology = node.directory.get_topology();
        let active_nodes = topology.list_active_nodes();
        let inactive = choose_value(topology.nodes.keys().filter(|id| !active_nodes.contains(id)));
        let change = match inactive {
            Some(id) if active_nodes.len() <= 3 || random_bool(0.3) => Change::ActivateNode(*id),
            _ => Change::DrainNode(node_id),
        };
        tracing::info!(?change, "changing the topology");
        self.change_count += 1;
        let change_id = self.change_count;
        tokio::spawn(async move {
            node.run_until_crash(node.placement.submit_change(change_id, change)).await
        });
    }

    /// Heals the network, and starts every node.
    pub async fn end_outages(&mut self) {
        self.heal_network();
        self.world.start_stopped_nodes().await;
    }

    /// Ends every fault.
    pub async fn end_faults(&mut self) {
        *self.world.device_conditions.lock() = NetworkConditions::default();
        self.world.network.set_conditions(LinkConditions::default());
        self.world.storage.set_faults(0.0, Duration::ZERO);
        for disk in self.world.disks.values() {
            disk.set_max_sync_delay(Duration::ZERO);
            disk.set_failing(false);
        }
        self.end_outages().await;
    }
}
