//! The cluster's own view of its nodes, shards, hot volumes and stores.

mod durability;

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use lazypage_placement::{ClusterStatus, METADATA_GROUP_ID};
use lazypage_shard::{MissingObjects, StorageFault};
use lazypage_store::StoreReport;
use serde::Deserialize;
use serde_json::{Value, json};

use super::topology::Stores;
use crate::{
    context::GlobalArguments,
    output::{Report, format_objects, format_time},
};

#[derive(Deserialize)]
struct VolumeTotals {
    volume_count: u64,
    stored_bytes: u64,
    unflushed_bytes: u64,
    hot_volumes: Vec<Value>,
    shards: Vec<ShardReport>,
    deletes_deferred_until_ms: Option<u64>,
}

/// What a shard's leader reports, if it answers.
#[derive(Default, Deserialize)]
#[serde(default)]
struct ShardReport {
    leader: String,
    missing_objects: Option<MissingObjects>,
    storage_faults: Vec<StorageFault>,
}

pub fn report_status(global: &GlobalArguments) -> Result<Report> {
    let reply = global.connect_admin()?.get_cluster_status()?;
    let status: ClusterStatus = serde_json::from_str(&reply).context("cannot parse the status")?;
    let VolumeTotals {
        volume_count,
        stored_bytes,
        unflushed_bytes,
        hot_volumes,
        shards,
        deletes_deferred_until_ms,
    } = serde_json::from_str(&reply)?;

    let zone_column: &[&str] = if status.topology.has_zones() { &["zone"] } else { &[] };
    let node_columns = [
        "name",
        "state",
        "is_live",
        "replica_count",
        "leader_count",
        "cpu_percent",
        "max_lag_entries",
        "log_bytes",
        "max_cluster_version",
    ];
    let mut report =
        Report::from_list("nodes", list_nodes(&status), &[&node_columns, zone_column].concat());
    report.append_report(report_shards(&status));
    let blocked_replicas = list_blocked_replicas(&status);
    if !blocked_replicas.is_empty() {
        let columns = ["shard", "node", "reason"];
        report.append_report(Report::from_list("blocked_replicas", blocked_replicas, &columns));
    }
    let stores = Stores::connect(global).and_then(|stores| stores.list_stores());
    let unsafe_placements =
        durability::list_unsafe_placements(&status, stores.as_deref().unwrap_or_default());
    if !unsafe_placements.is_empty() {
        report.append_report(Report::from_list(
            "unsafe_placements",
            unsafe_placements,
            &["name", "reason"],
        ));
    }
    let audits = Vec::from_iter(shards.iter().map(|shard| shard.missing_objects.as_ref()));
    durability::append_missing_objects(&mut report, &audits);
    let storage_faults = list_storage_faults(&shards, stores.as_deref().unwrap_or_default());
    if !storage_faults.is_empty() {
        let columns = ["process", "step", "shard_count", "message"];
        report.append_report(Report::from_list("storage_faults", storage_faults, &columns));
    }
    let totals = json!({
        "cluster_version": status.topology.cluster_version,
        "volume_count": volume_count,
        "stored_bytes": stored_bytes,
        "unflushed_bytes": unflushed_bytes,
    });
    report.append_report(Report::from_fields(
        totals,
        &["cluster_version", "volume_count", "stored_bytes", "unflushed_bytes"],
    ));
    match stores {
        Ok(stores) if stores.is_empty() => {}
        Ok(stores) => {
            let columns = [
                "name",
                "state",
                "is_live",
                "object_count",
                "stored_bytes",
                "unconfirmed_object_count",
            ];
            report.append_report(Report::from_list(
                "stores",
                stores.iter().map(convert_store).collect(),
                &[&columns, zone_column].concat(),
            ));
        }
        Err(error) => eprintln!("note: the stores are not listed: {error:#}"),
    }
    if !hot_volumes.is_empty() {
        report.append_report(Report::from_list(
            "hot_volumes",
            hot_volumes,
            &["name", "commits_per_s"],
        ));
    }
    if let Some(end_ms) = deletes_deferred_until_ms {
        report.append_report(report_deferral(end_ms));
    }
    Ok(report)
}

/// Says that the cluster deletes no existing object before the Unix time `end_ms`.
pub fn report_deferral(end_ms: u64) -> Report {
    let text = format!(
        "Deletes are deferred, because all nodes have restarted. Objects remain in object storage, \
         also those of purged volumes, until `lazypage cluster activate NODE` or {}.",
        format_time(end_ms)
    );
    Report::new(json!({ "deferred_deletes": { "until_ms": end_ms, "message": text } }), text)
}

fn list_nodes(status: &ClusterStatus) -> Vec<Value> {
    let groups = status.topology.groups.keys().filter(|&&group_id| group_id != METADATA_GROUP_ID);
    let leaders: Vec<_> = groups.filter_map(|&group_id| status.find_leader(group_id)).collect();
    let nodes = status.topology.nodes.iter().map(|(node_id, node)| {
        let observed = status.nodes.get(node_id).cloned().unwrap_or_default();
        let lags = leaders.iter().filter_map(|(_, leader)| {
            let matched_index = leader.metrics.matched_indexes.get(node_id)?;
            Some(leader.metrics.last_log_index.saturating_sub(*matched_index))
        });
        json!({
            "name": node.address.name,
            "zone": node.address.zone,
            "state": node.state,
            "is_live": observed.is_live,
            "device_address": node.address.device_address,
            "replica_count": observed.replicas.keys().filter(|&&id| id != METADATA_GROUP_ID).count(),
            "leader_count": leaders.iter().filter(|(leader_id, _)| leader_id == node_id).count(),
            "cpu_percent": (observed.load.utilization * 100.0).round() as u64,
            "max_lag_entries": lags.max().unwrap_or(0),
            "max_cluster_version": observed.is_live.then_some(observed.max_cluster_version),
            "log_bytes": observed.replicas.values().map(|it| it.metrics.log_bytes).sum::<u64>(),
        })
    });
    nodes.collect()
}

/// Lists each step that fails on a node once, with the error of one of its shards, and each
/// store that cannot write.
fn list_storage_faults(shards: &[ShardReport], stores: &[StoreReport]) -> Vec<Value> {
    let mut faults = BTreeMap::new();
    for shard in shards {
        for StorageFault { step, message, .. } in &shard.storage_faults {
            faults.entry((&shard.leader, step)).or_insert((0, message)).0 += 1;
        }
    }
    let rows = faults.into_iter().map(|((node, step), (shard_count, message))| {
        json!({ "process": node, "step": step, "shard_count": shard_count, "message": message })
    });
    let store_rows = stores.iter().filter_map(|store| {
        let message = store.status.as_ref()?.write_fault.as_ref()?;
        Some(json!({ "process": store.name, "step": "write", "message": message }))
    });
    rows.chain(store_rows).collect()
}

/// Lists the replicas whose recovery makes no progress.
fn list_blocked_replicas(status: &ClusterStatus) -> Vec<Value> {
    let live_nodes = status.nodes.iter().filter(|(_, node)| node.is_live);
    let replicas = live_nodes.flat_map(|(node_id, node)| {
        node.replicas.iter().filter_map(|(&group_id, replica)| {
            Some(json!({
                "shard": if group_id == METADATA_GROUP_ID { json!("metadata") } else { json!(group_id) },
                "node": status.topology.nodes.get(node_id)?.address.name,
                "reason": replica.status.recovery_blocker.as_ref()?.to_string(),
            }))
        })
    });
    replicas.collect()
}

/// The JSON has every shard. The text has only those that have no leader or are moving.
fn report_shards(status: &ClusterStatus) -> Report {
    let get_name = |node_id: &u64| status.topology.nodes.get(node_id).map(|it| &it.address.name);
    let groups = status.topology.groups.iter().filter(|(id, _)| **id != METADATA_GROUP_ID);
    let shards: Vec<Value> = groups
        .map(|(&shard, assignment)| {
            json!({
                "shard": shard,
                "leader": status.find_leader(shard).and_then(|(node_id, _)| get_name(&node_id)),
                "replicas": assignment.replicas.iter().map(get_name).collect::<Vec<_>>(),
                "is_moving": assignment.moving_since.is_some(),
            })
        })
        .collect();
    let is_unsettled = |shard: &&Value| shard["leader"].is_null() || shard["is_moving"] == true;
    let unsettled: Vec<Value> = shards.iter().filter(is_unsettled).cloned().collect();
    let text = if unsettled.is_empty() {
        format!("all {} shards have a leader, and none is moving", shards.len())
    } else {
        format_objects(&unsettled, &["shard", "leader", "replicas", "is_moving"])
    };
    Report::new(json!({ "shards": shards }), text)
}

fn convert_store(store: &StoreReport) -> Value {
    let mut json = store.status.as_ref().map_or_else(|| json!({}), |status| json!(status));
    json["name"] = json!(store.name);
    json["zone"] = json!(store.zone);
    json["state"] = json!(store.state);
    json["is_live"] = json!(store.status.is_some());
    json
}
