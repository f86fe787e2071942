//! The process faults of a run: those of the workload, and a seeded random schedule.
//!
//! Random faults overlap, and may stop a majority. Data is destroyed on one node and one store
//! only, chosen by the seed, since the promises do not cover the loss of two copies.

use lazypage_cluster::ClusterOptions;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::options::Variations;
use crate::random::{create_stream, draw_interarrival_s};
use crate::workload::{FaultNode, IsolateFrom, Workload, WorkloadAction, WorkloadFault};

/// The direction of the traffic that a partition drops, seen from its process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Both,
    Inbound,
    Outbound,
}

/// What happens to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Kill,
    /// Kills every node and store, whatever the target.
    KillAll,
    /// Kills every node and store in its zone.
    KillZone,
    Pause,
    /// Pauses every node and store in its zone.
    PauseZone,
    /// Kills it, and deletes its data.
    Wipe,
    /// Kills it, and replaces its data by an older copy.
    Rollback,
    /// `direction` applies to traffic between servers; devices are cut off in both directions.
    Partition {
        isolate_from: IsolateFrom,
        direction: Direction,
    },
    /// Drops the traffic with one other server.
    PartitionPair {
        other_index: usize,
        direction: Direction,
    },
    /// Moves its wall clock, and moves it back afterwards.
    ClockJump {
        offset_s: i64,
    },
}

/// The process of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// An index into the nodes and then the stores, modulo their count.
    Process(usize),
    /// The leader of the first database when the fault begins.
    Primary,
}

/// One fault. Times are seconds since the start of the load.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub at_s: f64,
    pub duration_s: f64,
    pub action: Action,
    pub target: Target,
}

impl Action {
    /// Returns whether traffic between servers must pass through proxies.
    pub fn needs_proxies(self) -> bool {
        match self {
            Self::Partition { isolate_from, .. } => isolate_from != IsolateFrom::Devices,
            Self::PartitionPair { .. } => true,
            _ => false,
        }
    }
}

impl From<&WorkloadFault> for Fault {
    fn from(fault: &WorkloadFault) -> Self {
        let action = match fault.action {
            WorkloadAction::Kill => Action::Kill,
            WorkloadAction::Pause => Action::Pause,
            WorkloadAction::Wipe => Action::Wipe,
            WorkloadAction::Partition => Action::Partition {
                isolate_from: fault.isolate_from.unwrap_or(IsolateFrom::All),
                direction: Direction::Both,
            },
        };
        let target = match fault.node {
            FaultNode::Index(index) => Target::Process(index),
            FaultNode::Name(_) => Target::Primary,
        };
        Self { at_s: fault.at_s, duration_s: fault.duration_s, action, target }
    }
}

/// Returns all process faults of a run, in the order of their start.
pub fn list_run_faults(workload: &Workload, variations: &Variations) -> Vec<Fault> {
    let duration_s = workload.duration_s;
    let mut faults: Vec<Fault> = workload.faults.iter().map(Fault::from).collect();
    let outages = [
        (variations.kill_primary_at_s, None, Action::Kill),
        (variations.kill_zone_at_s, variations.zone_outage_s, Action::KillZone),
        (variations.pause_zone_at_s, variations.zone_outage_s, Action::PauseZone),
    ];
    faults.extend(outages.into_iter().filter_map(|(at_s, outage_s, action)| {
        let duration_s = outage_s.unwrap_or(duration_s).min(duration_s - at_s?);
        Some(Fault { at_s: at_s?, duration_s, action, target: Target::Primary })
    }));
    faults.retain(|fault| fault.at_s < duration_s);
    if let Some(interval_s) = variations.process_fault_interval_s {
        let node_count = variations.node_count.unwrap_or(ClusterOptions::default().node_count);
        let mut drawn_faults = draw_faults(workload.seed, interval_s, duration_s, node_count);
        retarget_data_loss(&mut drawn_faults, &faults, node_count);
        faults.extend(drawn_faults);
    }
    faults.sort_by(|first, second| first.at_s.total_cmp(&second.at_s));
    faults
}

/// Moves the drawn wipes and rollbacks of nodes to the node that the workload wipes. They are
/// dropped if that node is not known in advance.
fn retarget_data_loss(drawn_faults: &mut Vec<Fault>, workload_faults: &[Fault], node_count: usize) {
    let Some(wipe) = workload_faults.iter().find(|fault| fault.action == Action::Wipe) else {
        return;
    };
    drawn_faults.retain_mut(|fault| {
        let is_on_node = matches!(fault.target, Target::Process(index) if index < node_count);
        if !is_on_node || !matches!(fault.action, Action::Wipe | Action::Rollback) {
            return true;
        }
        fault.target = wipe.target;
        wipe.target != Target::Primary
    });
}

/// Draws faults at a mean interval of `mean_interval_s`, for a cluster of `node_count` nodes and
/// as many stores. All of them end within `duration_s`.
pub fn draw_faults(
    seed: u64,
    mean_interval_s: f64,
    duration_s: f64,
    node_count: usize,
) -> Vec<Fault> {
    const HOUR_S: i64 = 3600;
    let random = &mut create_stream(seed, "process faults", "", 0);
    let process_count = 2 * node_count;
    let bad_node = random.random_range(0..node_count);
    let bad_store = random.random_range(node_count..process_count);
    let mut faults = Vec::new();
    let mut at_s = 0.0;
    loop {
        // Half of each interval is fixed, so that the cluster also makes progress between faults.
        at_s += mean_interval_s / 2.0 + draw_interarrival_s(random, 2.0 / mean_interval_s);
        // From far below an election timeout to far above it.
        let fault_duration_s = 0.05 * 80_f64.powf(random.random());
        if at_s >= duration_s {
            return faults;
        }
        let any_node = Target::Process(random.random_range(0..node_count));
        let any_store = Target::Process(random.random_range(node_count..process_count));
        let any_process = [Target::Primary, any_node, any_store][random.random_range(0..3)];
        let bad_process =
            Target::Process([bad_node, bad_node, bad_store][random.random_range(0..3)]);
        let direction =
            [Direction::Both, Direction::Inbound, Direction::Outbound][random.random_range(0..3)];
        let create_partition = |isolate_from| Action::Partition { isolate_from, direction };
        let other_index = random.random_range(0..node_count);
        let offset_s =
            [-24 * HOUR_S, -30, 30, HOUR_S, 100 * 24 * HOUR_S][random.random_range(0..5)];
        let choices = [
            (6, Action::Kill, any_process),
            (4, Action::Pause, any_process),
            (2, Action::Wipe, bad_process),
            (2, Action::Rollback, bad_process),
            (4, create_partition(IsolateFrom::Nodes), any_process),
            (1, create_partition(IsolateFrom::All), any_process),
            (1, create_partition(IsolateFrom::Devices), any_node),
            (2, Action::PartitionPair { other_index, direction }, any_process),
            (1, Action::ClockJump { offset_s }, any_node),
        ];
        if let Ok(&(_, action, target)) = choices.choose_weighted(random, |choice| choice.0) {
            faults.push(Fault {
                at_s,
                duration_s: fault_duration_s.min(duration_s - at_s),
                action,
                target,
            });
        }
    }
}
