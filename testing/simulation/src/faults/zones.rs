//! The outage or loss of a whole zone, often during a move, and the invariant that makes it harmless.

use std::sync::Arc;
use std::time::Duration;

use lazypage_consensus::{GroupId, MIN_VOTER_COUNT, Membership, NodeId};
use lazypage_core::{Result, bail};
use lazypage_placement::METADATA_GROUP_ID;
use rand::{random_bool, random_range};
use tokio::time::{Instant, sleep};

use super::{FaultInjector, choose_duration, choose_value};
use crate::world::{World, retry_operation};

/// How long a zone fault waits for the nodes to recover, and then for a joint change.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(4);
/// A leader without a quorum has stepped down after this long.
const STEP_DOWN_DELAY: Duration = Duration::from_secs(2);

fn list_zone_nodes(world: &World, node_id: NodeId) -> Vec<NodeId> {
    let zone_count = world.zone_count.expect("the world has zones");
    world.disks.keys().copied().filter(|id| id % zone_count == node_id % zone_count).collect()
}

fn iter_groups(world: &World) -> impl Iterator<Item = GroupId> {
    (0..world.shard_config.shard_count).chain([METADATA_GROUP_ID])
}

fn iter_memberships(world: &World) -> impl Iterator<Item = Membership> {
    iter_groups(world).flat_map(|group_id| world.list_memberships(group_id).into_values())
}

/// Checks that two voters share a zone only while a joint change exchanges them.
pub async fn monitor_voter_zones(world: Arc<World>) {
    loop {
        sleep(Duration::from_millis(10)).await;
        for Membership { voters, changing_voters, .. } in iter_memberships(&world) {
            for &voter in &voters {
                let zone_nodes = list_zone_nodes(&world, voter).into_iter();
                let max_count = 1 + usize::from(changing_voters.contains(&voter));
                assert!(
                    zone_nodes.filter(|id| voters.contains(id)).count() <= max_count,
                    "node {voter} shares its zone with another of the voters {voters:?}"
                );
            }
        }
    }
}

/// Returns whether `predicate` holds within `PREPARATION_TIMEOUT`.
async fn wait_until(predicate: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + PREPARATION_TIMEOUT;
    while !predicate() && Instant::now() < deadline {
        sleep(Duration::from_millis(2)).await;
    }
    predicate()
}

/// Fails unless each group serves outside `lost_nodes`, or may have had only two voters.
fn check_surviving_groups(world: &World, lost_nodes: &[NodeId]) -> Result<()> {
    for group_id in iter_groups(world) {
        let survivors = world.disks.keys().filter(|id| !lost_nodes.contains(id));
        let mut statuses =
            survivors.filter_map(|id| world.get_node(*id)?.placement.get_replica_status(group_id));
        let needs_lost_node = |Membership { voters, changing_voters, .. }: &Membership| {
            let mut required = voters.difference(changing_voters);
            voters.len() - changing_voters.len().min(1) <= MIN_VOTER_COUNT
                && required.any(|id| lost_nodes.contains(id))
        };
        if !statuses.any(|status| status.is_serving || needs_lost_node(&status.membership)) {
            bail!(Unavailable, "group {group_id} does not serve without the nodes {lost_nodes:?}");
        }
    }
    Ok(())
}

impl FaultInjector {
    /// Partitions, crashes or wipes the zone of `node_id`, if no other fault is in effect.
    pub(super) async fn inject_zone_fault(&mut self, node_id: NodeId) {
        let world = self.world.clone();
        world.disks.values().for_each(|disk| disk.set_failing(false));
        self.end_outages().await;
        sleep(STEP_DOWN_DELAY).await;
        if !wait_until(|| world.is_recovered_except(None)).await {
            return;
        }
        self.change_membership(self.choose_node(None));
        let is_moving =
            || iter_memberships(&world).any(|membership| membership.changing_voters.len() > 1);
        if random_bool(0.3) {
            sleep(random_range(Duration::ZERO..Duration::from_secs(2))).await;
        } else if wait_until(is_moving).await {
            world.count_event("zone_faults_in_joint_memberships");
        }

        let zone_nodes = list_zone_nodes(&world, node_id);
        let kind = choose_value(ZoneFault::ALL).expect("there are several kinds");
        tracing::info!(?zone_nodes, ?kind, "a zone fails");
        self.start_zone_fault(&zone_nodes, kind).await;
        sleep(STEP_DOWN_DELAY).await;
        let result = retry_operation(async || check_surviving_groups(&world, &zone_nodes)).await;
        result.inspect_err(|_| world.log_state()).expect("two zones serve");
        sleep(choose_duration([0, 3000, 12_000])).await;

        self.end_outages().await;
        if kind == ZoneFault::Loss {
            // The other faults assume that at most one disk is bad.
            let result = retry_operation(async || world.check_recovery()).await;
            result.inspect_err(|_| world.log_state()).expect("an empty zone recovers");
        }
    }

    async fn start_zone_fault(&self, zone_nodes: &[NodeId], kind: ZoneFault) {
        let world = &self.world;
        match kind {
            ZoneFault::Partition => {
                world.count_event("zone_partitions");
                for &other_id in world.disks.keys().filter(|id| !zone_nodes.contains(id)) {
                    for &node_id in zone_nodes {
                        world.network.block_link(node_id, other_id);
                        world.network.block_link(other_id, node_id);
                    }
                }
            }
            ZoneFault::Crash => {
                world.count_event("zone_crashes");
                world.crash_nodes(zone_nodes.iter().copied()).await;
            }
            ZoneFault::Loss => {
                world.count_event("zone_losses");
                world.crash_nodes(zone_nodes.iter().copied()).await;
                zone_nodes.iter().for_each(|id| world.replace_disk(*id, Default::default()));
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ZoneFault {
    Partition,
    Crash,
    /// A crash that also empties the disks.
    Loss,
}

impl ZoneFault {
    const ALL: [Self; 3] = [Self::Partition, Self::Crash, Self::Loss];
}
