//! Outages that outlast the demotion timeout, with a second fault at a step of the demotion or of
//! the promotion.

use std::time::Duration;

use lazypage_consensus::NodeId;
use rand::{random_bool, random_range};
use tokio::time::{Instant, sleep};

use super::{FaultInjector, choose_duration, choose_value};

/// Longer than an election and the longest demotion timeout together.
const MEMBERSHIP_CHANGE_TIMEOUT: Duration = Duration::from_secs(6);

impl FaultInjector {
    pub(super) async fn inject_outage(&mut self, node_id: NodeId) {
        let world = self.world.clone();
        tracing::info!(node_id, "starting an outage");
        world.count_event("outages");
        self.heal_network();
        world.start_stopped_nodes().await;
        if self.damaged_node.is_some() {
            self.wait_for_recovery().await;
        }
        if random_bool(0.15) {
            return self.lose_node_in_power_loss(node_id).await;
        }
        match random_bool(0.5) {
            true => world.crash_nodes([node_id]).await,
            false => self.partition_network(node_id),
        }
        self.inject_fault_at_step(node_id).await;
        if random_bool(0.2) {
            // Half of the time, the lost node is one of the two remaining voters.
            let other_id = self.choose_node(Some(node_id));
            self.recover_without_node(if random_bool(0.5) { node_id } else { other_id }).await;
        }
        tracing::info!(node_id, "ending an outage");
        self.heal_network();
        world.start_stopped_nodes().await;
        self.inject_fault_at_step(node_id).await;
    }

    async fn wait_for_recovery(&mut self) {
        let deadline = Instant::now() + MEMBERSHIP_CHANGE_TIMEOUT;
        while self.damaged_node.is_some() && Instant::now() < deadline {
            sleep(Duration::from_millis(20)).await;
            self.damaged_node.take_if(|_| self.world.is_recovered_except(None));
        }
    }

    /// Waits for up to six changes in any replica's view of a membership. Then it restarts a node,
    /// often with a bad disk, while another one may be cut off.
    async fn inject_fault_at_step(&mut self, absent_node: NodeId) {
        let world = self.world.clone();
        let deadline = Instant::now() + MEMBERSHIP_CHANGE_TIMEOUT;
        let group_id = world.choose_group();
        let (mut memberships, mut step_count) = (world.list_memberships(group_id), 0);
        let expected_step_count = random_range(0..=6);
        while step_count < expected_step_count && Instant::now() < deadline {
            sleep(Duration::from_millis(2)).await;
            let current = world.list_memberships(group_id);
            let has_changed = |(id, it)| memberships.get(id).is_some_and(|previous| previous != it);
            if current.iter().any(has_changed) {
                step_count += 1;
                self.back_up_disks();
            }
            memberships = current;
        }
        if random_bool(0.3) {
            sleep(random_range(Duration::ZERO..Duration::from_secs(1))).await;
        }
        let node_id = self.choose_node(random_bool(0.7).then_some(absent_node));
        let mut stale_node = absent_node;
        if random_bool(0.5) {
            // Another node misses the rest of the change, and the commits after it.
            stale_node = self.choose_third_node(node_id, absent_node);
            self.partition_network(stale_node);
            sleep(random_range(Duration::ZERO..Duration::from_secs(2))).await;
            memberships = world.list_memberships(group_id);
        }
        if random_bool(0.7) && self.damaged_node.is_none() {
            let is_joint = memberships.values().any(|membership| membership.is_joint);
            let is_demoted = memberships.values().any(|membership| membership.voters.len() == 2);
            match (is_joint, is_demoted) {
                (true, _) => world.count_event("bad_disks_in_joint_memberships"),
                (_, true) => world.count_event("bad_disks_with_two_voters"),
                _ => {}
            }
            self.restart_with_bad_disk(node_id).await;
        } else if random_bool(0.7) {
            world.crash_nodes([node_id]).await;
            world.start_node(node_id).await;
        }
        if random_bool(0.6) {
            // The restarted node may now reach only a replica that has missed the change.
            self.partition_network(self.choose_third_node(node_id, stale_node));
            world.start_stopped_nodes().await;
        }
        sleep(random_range(Duration::ZERO..choose_duration([500, 4000, 4000]))).await;
    }

    fn choose_third_node(&self, first_id: NodeId, second_id: NodeId) -> NodeId {
        let others = self.world.disks.keys().filter(|id| ![first_id, second_id].contains(id));
        *choose_value(others).expect("there are three nodes")
    }

    /// Cuts the power of all nodes, and recovers without `node_id`.
    async fn lose_node_in_power_loss(&mut self, node_id: NodeId) {
        let world = self.world.clone();
        world.count_event("power_losses");
        // One survivor may lack the last commits, and the other may lose its disk.
        self.partition_network(self.choose_node(Some(node_id)));
        sleep(random_range(Duration::ZERO..Duration::from_millis(1500))).await;
        world.cut_all_power().await;
        if self.damaged_node.is_none() && random_bool(0.3) {
            self.restart_with_bad_disk(self.choose_node(Some(node_id))).await;
        }
        self.recover_without_node(node_id).await;
    }

    /// Runs the operator's command, provided that no other disk may be an older copy.
    async fn recover_without_node(&mut self, node_id: NodeId) {
        let world = self.world.clone();
        let is_survivor_damaged = self.damaged_node.is_some_and(|id| id != node_id);
        if is_survivor_damaged && !self.is_damage_visible {
            return;
        }
        world.crash_nodes([node_id]).await;
        self.heal_network();
        for other_id in world.disks.keys().filter(|id| **id != node_id) {
            if world.get_node(*other_id).is_none() {
                world.start_node(*other_id).await;
            }
        }
        let Some(node) = world.get_node(self.choose_node(Some(node_id))) else { return };
        tracing::info!(node_id, "declaring a node lost");
        let result =
            node.run_until_crash(node.placement.recover_without_nodes([node_id].into())).await;
        tracing::info!(?result, "the recovery without a node has ended");
        world.count_event(match result {
            Some(Ok(())) => "recoveries_without_a_node",
            _ => "unfinished_recoveries_without_a_node",
        });
        // A lost voter does not know that a learner has replaced it, so its disk is an older copy.
        if !is_survivor_damaged {
            (self.damaged_node, self.is_damage_visible) = (Some(node_id), false);
        }
        sleep(random_range(Duration::ZERO..Duration::from_secs(1))).await;
        if !is_survivor_damaged && random_bool(0.5) {
            self.restart_with_bad_disk(node_id).await;
        }
    }
}
