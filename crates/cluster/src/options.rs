//! The options of a local cluster, and the deployment on loopback that follows from them.

use std::{num::NonZeroU64, path::PathBuf};

use anyhow::{Context, Result, ensure};
use lazypage_core::zones::MIN_ZONE_COUNT;
use lazypage_node::Tuning;
use lazypage_store::{S3Config, StoreTuning};

use crate::{
    Deployment, Machine, Role,
    deployment::{DEFAULT_SHARD_COUNT, PORTS_PER_MACHINE},
    ports::{PortAllocator, is_port_free},
};

const MAX_MACHINE_COUNT: usize = 100;

/// How to create a cluster. Opening one uses only `binary` and `is_detached`.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub node_count: usize,
    /// By default, as many as nodes.
    pub store_count: Option<usize>,
    pub shard_count: u32,
    /// Machine N is in the zone `zone{N % zone_count}`. By default, no machine has a zone.
    pub zone_count: Option<NonZeroU64>,
    /// The first of five consecutive ports per node. By default, free ports are chosen.
    pub base_port: Option<u16>,
    pub tuning: Tuning,
    pub store_tuning: StoreTuning,
    /// Replaces the stores.
    pub s3: Option<S3Config>,
    /// The `lazypage` executable. By default, [`crate::find_lazypage_binary`].
    pub binary: Option<PathBuf>,
    /// Whether processes outlive the [`crate::LocalCluster`] and the process that started them.
    pub is_detached: bool,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            node_count: 3,
            store_count: None,
            shard_count: DEFAULT_SHARD_COUNT,
            zone_count: None,
            base_port: None,
            tuning: Tuning::default(),
            store_tuning: StoreTuning::default(),
            s3: None,
            binary: None,
            is_detached: false,
        }
    }
}

impl ClusterOptions {
    /// The defaults with few shards, so that many clusters can start at once.
    pub fn for_tests() -> Self {
        Self { shard_count: 4, ..Self::default() }
    }
}

pub(crate) fn plan_deployment(
    options: &ClusterOptions,
    allocator: &mut PortAllocator,
) -> Result<Deployment> {
    let node_count = options.node_count;
    let store_count = options.store_count.unwrap_or(node_count);
    let machine_count = node_count.max(store_count);
    ensure!(
        machine_count <= MAX_MACHINE_COUNT,
        "{machine_count} nodes or stores were requested; a local cluster has at most {MAX_MACHINE_COUNT}"
    );
    if let Some(zone_count) = options.zone_count {
        ensure!(
            (MIN_ZONE_COUNT..=machine_count).contains(&(zone_count.get() as usize)),
            "{zone_count} zones were requested for {machine_count} machines; a cluster needs at \
             least {MIN_ZONE_COUNT} zones, with a machine in each"
        );
    }
    let mut machines = Vec::new();
    for index in 0..machine_count {
        let base_port = match options.base_port {
            Some(base_port) => check_ports(base_port, index as u16)?,
            None => allocator.allocate_ports(PORTS_PER_MACHINE)?,
        };
        let roles = [(Role::Node, node_count), (Role::Store, store_count)];
        let roles = roles.into_iter().filter(|&(_, count)| index < count).map(|(role, _)| role);
        let id = index as u64 + 1;
        let zone = options.zone_count.map(|zone_count| format!("zone{}", id % zone_count));
        machines.push(Machine { zone, ..Machine::on_loopback(id, base_port, roles.collect()) });
    }
    let deployment = Deployment {
        shard_count: options.shard_count,
        tuning: options.tuning.clone(),
        store_tuning: options.store_tuning.clone(),
        s3: options.s3.clone(),
        ..Deployment::new(machines)
    };
    deployment.validate()?;
    deployment.check_zone_count()?;
    Ok(deployment)
}

/// Returns the first port of the machine `machine_index`, if all its ports are free.
fn check_ports(base_port: u16, machine_index: u16) -> Result<u16> {
    let end_port = base_port.checked_add((machine_index + 1) * PORTS_PER_MACHINE);
    let end_port = end_port.with_context(|| format!("base port {base_port} is too high"))?;
    for port in end_port - PORTS_PER_MACHINE..end_port {
        ensure!(
            is_port_free(port),
            "port {port} is in use; choose a base port other than {base_port}"
        );
    }
    Ok(end_port - PORTS_PER_MACHINE)
}
