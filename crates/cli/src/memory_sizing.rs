//! Derives the memory settings that a cluster file omits from the memory of the machine or cgroup.
//!
//! See `journal/decisions/memory-sizing.md`.

use std::net::IpAddr;

use lazypage_cluster::{Deployment, Machine, Role, Tuning};
use serde::Deserialize;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

const MIB: u64 = 1 << 20;
/// The memory that no setting counts: connections, shard state, partly used huge pages and a store.
const OVERHEAD_BYTES: u64 = 1024 * MIB;
const MIN_CACHE_BYTES: u64 = 128 * MIB;
const MIN_INLINE_SQL_BYTES: u64 = 192 * MIB;
const REPLICAS_PER_SHARD: u64 = 3;

/// The part of a cluster file that tells which memory settings it states.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct StatedSettings {
    tuning: StatedTuning,
}

#[derive(Default, Deserialize)]
struct StatedTuning {
    memory_cache_bytes: Option<u64>,
    inline_sql_memory_bytes: Option<u64>,
    max_backlog_bytes: Option<u64>,
}

/// Returns the tuning of `machine`'s node. Nodes that share a machine keep the fixed defaults.
pub fn size_node_memory(
    deployment: &Deployment,
    machine: &Machine,
    stated: &StatedSettings,
) -> Tuning {
    let mut tuning = deployment.tuning.clone();
    let memory_bytes = read_memory_limit();
    let replica_count = count_replicas(deployment);
    if let Some(memory_bytes) = memory_bytes.filter(|_| !shares_host(deployment, machine)) {
        derive_settings(&mut tuning, &stated.tuning, memory_bytes, replica_count);
    }
    let outage_bytes = count_outage_bytes(&tuning, replica_count);
    tracing::info!(
        memory_bytes,
        tuning.memory_cache_bytes,
        tuning.inline_sql_memory_bytes,
        tuning.request_memory_bytes,
        tuning.max_backlog_bytes,
        "the node's memory settings"
    );
    if memory_bytes.is_some_and(|memory_bytes| outage_bytes > memory_bytes) {
        tracing::warn!(
            memory_bytes,
            outage_bytes,
            replica_count,
            "in an outage of object storage, the node's settings permit more memory than it has"
        );
    }
    tuning
}

/// Returns the lowest of the machine's memory and the limits of this process's cgroup and its ancestors.
fn read_memory_limit() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let details = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, details);
    let cgroups = [system.process(pid).and_then(|it| it.cgroup_limits()), system.cgroup_limits()];
    let limits = cgroups.into_iter().flatten().map(|limits| limits.total_memory);
    limits.chain([system.total_memory()]).min().filter(|byte_count| *byte_count > 0)
}

fn shares_host(deployment: &Deployment, machine: &Machine) -> bool {
    let is_loopback =
        |host: &str| host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback());
    deployment.list_machines(Role::Node).any(|other| {
        other.id != machine.id && (other.host == machine.host || is_loopback(&other.host))
    })
}

/// Returns the number of shard replicas on a node. Above three nodes, it assumes that one has failed.
fn count_replicas(deployment: &Deployment) -> u64 {
    let surviving_count = (deployment.list_machines(Role::Node).count() as u64).saturating_sub(1);
    (u64::from(deployment.shard_count) * REPLICAS_PER_SHARD)
        .div_ceil(surviving_count.max(REPLICAS_PER_SHARD))
}

/// Returns the memory of a node whose budgets and backlogs are all full.
fn count_outage_bytes(tuning: &Tuning, replica_count: u64) -> u64 {
    let parts = [
        tuning.memory_cache_bytes,
        tuning.inline_sql_memory_bytes as u64,
        tuning.request_memory_bytes as u64,
        tuning.max_backlog_bytes.saturating_mul(replica_count),
    ];
    parts.into_iter().fold(OVERHEAD_BYTES, u64::saturating_add)
}

/// Of the memory beside the requests and the overhead, the cache gets 2/5, the inline workers 1/7 and
/// the backlogs at most 1/4. The rest, and the backlogs' part outside an outage, is the kernel's page cache.
fn derive_settings(
    tuning: &mut Tuning,
    stated: &StatedTuning,
    memory_bytes: u64,
    replica_count: u64,
) {
    let defaults = Tuning::default();
    let available_bytes = (memory_bytes.saturating_sub(OVERHEAD_BYTES))
        .saturating_sub(tuning.request_memory_bytes as u64);
    let cache_bytes = (available_bytes / 5 * 2).max(MIN_CACHE_BYTES);
    let inline_bytes = (available_bytes / 7).max(MIN_INLINE_SQL_BYTES);
    // A shard must accept writes while it flushes.
    let backlog_bytes = (available_bytes / 4 / replica_count)
        .max(tuning.flush_bytes.saturating_mul(2))
        .min(defaults.max_backlog_bytes);
    let count_excess = |value: Option<u64>, share| value.map_or(0, |it| it.saturating_sub(share));
    let excess_bytes = count_excess(stated.max_backlog_bytes, backlog_bytes)
        .saturating_mul(replica_count)
        .saturating_add(count_excess(stated.memory_cache_bytes, cache_bytes))
        .saturating_add(count_excess(stated.inline_sql_memory_bytes, inline_bytes));
    // What stated settings take beyond their shares reduces the others, down to the fixed defaults.
    let reduce_share =
        |share: u64, default| share.saturating_sub(excess_bytes).max(share.min(default));
    tuning.memory_cache_bytes = (stated.memory_cache_bytes)
        .unwrap_or(reduce_share(cache_bytes, defaults.memory_cache_bytes));
    tuning.inline_sql_memory_bytes = (stated.inline_sql_memory_bytes)
        .unwrap_or(reduce_share(inline_bytes, defaults.inline_sql_memory_bytes as u64))
        as usize;
    tuning.max_backlog_bytes = stated.max_backlog_bytes.unwrap_or(backlog_bytes);
}

#[cfg(test)]
mod tests {
    use proptest::{option, prelude::*};

    use super::*;

    const GIB: u64 = 1 << 30;

    fn derive_tuning(stated: &StatedTuning, memory_bytes: u64, replica_count: u64) -> Tuning {
        let mut tuning = Tuning::default();
        derive_settings(&mut tuning, stated, memory_bytes, replica_count);
        tuning
    }

    fn parse_deployment(hosts: &[&str]) -> Deployment {
        let format_machine = |(id, host)| format!("[[machines]]\nid = {id}\nhost = {host:?}\n");
        toml::from_str(&String::from_iter((1..).zip(hosts).map(format_machine))).unwrap()
    }

    #[test]
    fn settings_match_the_documented_table() {
        let page = include_str!("../../../docs/operating/operations.md");
        for memory_gib in [4, 8, 16, 32, 64] {
            let tuning = derive_tuning(&StatedTuning::default(), memory_gib * GIB, 24);
            let row = format!(
                "| {memory_gib} GiB | {:.1} GiB | {:.1} GiB | {} MiB |",
                tuning.memory_cache_bytes as f64 / GIB as f64,
                tuning.inline_sql_memory_bytes as f64 / GIB as f64,
                tuning.max_backlog_bytes / MIB
            );
            assert!(page.contains(&row), "{row}");
        }
    }

    #[test]
    fn only_a_node_with_a_host_of_its_own_is_sized() {
        for (hosts, expected) in [
            (&["10.0.0.1", "10.0.0.2", "10.0.0.2"][..], false),
            (&["127.0.0.1"], false),
            (&["a.example", "a.example"], true),
            (&["127.0.0.1", "127.0.0.2"], true),
            (&["::1", "localhost"], true),
        ] {
            let deployment = parse_deployment(hosts);
            assert_eq!(shares_host(&deployment, &deployment.machines[0]), expected, "{hosts:?}");
        }
    }

    #[test]
    fn replica_count_includes_those_of_a_failed_node() {
        let counts = [1, 3, 4, 6].map(|count| count_replicas(&parse_deployment(&vec!["a"; count])));
        assert_eq!(counts, [24, 24, 24, 15]);
    }

    #[test]
    fn large_stated_cache_leaves_the_workers_their_fixed_default() {
        let stated = StatedTuning { memory_cache_bytes: Some(24 * GIB), ..Default::default() };
        assert_eq!(derive_tuning(&stated, 32 * GIB, 24).inline_sql_memory_bytes as u64, GIB);
    }

    proptest! {
        #[test]
        fn derived_settings_fit_the_memory_in_an_outage(
            memory_mib in 3200..1_u64 << 21,
            replica_count in 1..500_u64,
        ) {
            let memory_bytes = (memory_mib + replica_count * 140) * MIB;
            let tuning = derive_tuning(&StatedTuning::default(), memory_bytes, replica_count);
            prop_assert!(count_outage_bytes(&tuning, replica_count) <= memory_bytes);
        }

        #[test]
        fn stated_settings_are_kept(
            values in [option::of(any::<u64>()), option::of(any::<u64>()), option::of(any::<u64>())],
            memory_bytes: u64,
        ) {
            let [memory_cache_bytes, inline_sql_memory_bytes, max_backlog_bytes] = values;
            let stated =
                StatedTuning { memory_cache_bytes, inline_sql_memory_bytes, max_backlog_bytes };
            let tuning = derive_tuning(&stated, memory_bytes, 24);
            let inline_bytes = tuning.inline_sql_memory_bytes as u64;
            let results = [tuning.memory_cache_bytes, inline_bytes, tuning.max_backlog_bytes];
            for (value, result) in values.into_iter().zip(results) {
                prop_assert!(value.map_or(result >= 64 * MIB, |value| value == result));
            }
        }
    }
}
